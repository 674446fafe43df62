package diagnosis

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestHostThatSeveralGatewaysWaitForSharesTheFaultOfItsMachine(t *testing.T) {
	f := newFleet(24)
	f.hosts[0].Machine, f.hosts[1].Machine = "shared", "shared"
	for witnessCount, expected := range map[int][]protocol.NodeID{minWitnessMachines - 1: nil, minWitnessMachines: {"host-1"}} {
		for index := range f.gateways {
			f.gateways[index].Lagging = nil
		}
		reportLag(f.gateways[:witnessCount], f.hosts[1:2])
		d := Diagnose(f.nodes, false)
		assert.False(t, d.StalledNodes["host-1"])
		assert.Equal(t, expected, d.ListHostsWithSameFault("host-0"))
	}
}
