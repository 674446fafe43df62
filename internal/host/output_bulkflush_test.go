package host

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The other rooms have few but large outputs, so they bypass the bulk queue. They congest the link whenever it has drained.
func TestBulkOutputKeepsItsPositionOnACongestedLink(t *testing.T) {
	const outputCount = 2 * maxImmediateOutputs
	c := newCluster(t)
	h, slow, fast := c.addHost(Config{}), c.addGateway(), c.addGateway()
	viewer, editor := slow.join(testRoom, h), fast.join(testRoom, h)
	slow.joinRooms(8, h)
	senders := fast.joinRooms(8, h)
	c.Network.SetRouteBandwidth("host-0", string(slow.id), simenv.Bandwidth{BytesPerSecond: 4 << 20})
	env.Repeat(fast.process, 100*time.Millisecond, func() {
		for _, s := range senders {
			s.send("add 80000")
		}
	})
	c.RunFor(2 * time.Second)

	editor.commit(slices.Repeat([]string{"add"}, outputCount)...)
	c.RunFor(protocol.HandoffDeadline + time.Second)
	require.Equal(t, outputCount, len(viewer.listOutputs(protocol.OutputBroadcast)))
	viewer.requireCounts(outputCount)
}
