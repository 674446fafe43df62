package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Each former owner has a hint that names the next one, and a gateway delays its attempts after the third.
func TestJoinDoesNotVisitEveryFormerOwner(t *testing.T) {
	t.Parallel()
	const hostCount = 24
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: hostCount, gatewayCount: 2})
	r := countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
	r.dialClient("")
	r.world.RunFor(time.Second)
	firstOwner := r.findOwner(t)
	for index := range hostCount {
		if host := protocol.NodeID(fmt.Sprint("host-", index)); host != firstOwner {
			r.moveRoom(t, host)
			r.world.RunFor(time.Second)
		}
	}
	r.gatewayIndex = 1
	client := r.dialClient("")
	start := r.world.Now()
	r.world.RunUntil(protocol.StallTimeout, func() bool { return len(client.messages) > 0 || client.closeCode != 0 })
	t.Logf("the join took %v", r.world.Now().Sub(start))
	require.Zero(t, client.closeCode, client.closeReason)
	require.Less(t, r.world.Now().Sub(start), 200*time.Millisecond)
}

func (r countedRoom) findOwner(t *testing.T) (owner protocol.NodeID) {
	admin.Start(r.cluster.operator, admin.Inspect, admin.InspectRequest{Room: "whiteboard/a"}, time.Second, func(result admin.RoomDescription, err error) {
		require.NoError(t, err)
		owner = result.Owner
	})
	require.True(t, r.world.RunUntil(time.Second, func() bool { return owner != "" }))
	return owner
}
