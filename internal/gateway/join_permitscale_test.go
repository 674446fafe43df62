package gateway

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func TestGatewayTakesOverThePermitsOfDegradedGateways(t *testing.T) {
	const hostCount, roomCount, otherGatewayCount = 2 * loopPermitCeiling, 1000, 4
	for degradedCount, expectedScale := range map[int]float64{0: 1, 1: 1.25, otherGatewayCount: maxPermitScale} {
		t.Run(fmt.Sprint(degradedCount), func(t *testing.T) {
			c := startCluster(t, Config{})
			for index := range otherGatewayCount {
				member := protocol.Member{
					ID: protocol.NodeID(fmt.Sprint("other-", index)), Role: protocol.RoleGateway,
					Incarnation: protocol.Incarnation(1000 + index), State: protocol.MemberActive,
				}
				if index < degradedCount {
					member.State = protocol.MemberDegraded
				}
				c.controller.AddMember(member)
			}
			for len(c.hosts) < hostCount {
				c.addHost()
			}
			setHolding := func(isHolding bool) {
				for _, host := range c.hosts {
					host.isHolding = isHolding
				}
			}

			setHolding(true)
			var clients []*client
			for index := range roomCount {
				clients = append(clients, c.dialSocket(fmt.Sprint("board/", index), ""))
			}
			c.RunFor(permitTimeout / 2)
			admittedCount := slicesx.Count(clients, func(client *client) bool { return client.isOpen })
			assert.Equal(t, len(c.gateway.workers)*int(expectedScale*loopPermitCeiling), admittedCount)
			setHolding(false)
		})
	}
}
