package host

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestDrainPacesTheOutputThatIsRetainedForACrashedGateway(t *testing.T) {
	c := newCluster(t)
	source, target, crashedGateway := c.addHost(Config{}), c.addHost(Config{}), c.addGateway()
	const roomCount = 20
	streams := c.addGateway().joinRooms(roomCount, source)
	crashedGateway.joinRooms(roomCount, source)
	crashedGateway.process.Kill()
	for _, s := range streams {
		s.commit(slices.Repeat([]string{"add 100000"}, 20)...)
	}
	// The output of one room takes 0.2 s, and that of all rooms 4 s.
	c.Network.SetRouteBandwidth(source.process.Machine(), target.process.Machine(), simenv.Bandwidth{BytesPerSecond: 10e6})
	c.controller.SetMemberState(source.config.ID, protocol.MemberDraining)
	maxBacklog := 0
	c.waitUntil("the host is empty", func() bool {
		if destination := source.mover.targets[target.agent.Incarnation()]; destination != nil && destination.links[protocol.ClassData] != nil {
			maxBacklog = max(maxBacklog, destination.links[protocol.ClassData].Backlog())
		}
		return len(source.roomsByID) == 0
	})
	require.Less(t, maxBacklog, 8<<20, "largest backlog of the data link")
}
