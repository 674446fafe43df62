package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A link fails at a backlog of 256 MiB, which the presence of four full gateways exceeds.
func TestNewStreamGetsLargePresenceAtTheRateOfItsLink(t *testing.T) {
	const valueCount = 2500
	c := newCluster(t)
	owner, senderGateway, viewerGateway := c.addHost(Config{}), c.addGateway(), c.addGateway()
	sender := senderGateway.join(testRoom, owner)
	message := &protocol.Events{Stream: sender.attach.Stream, FirstSeq: sender.sentSeq + 1}
	for id := range protocol.SocketID(valueCount) {
		source := protocol.SocketKey{Gateway: senderGateway.incarnation, ID: id + 1}
		message.Presence = append(message.Presence, protocol.PresenceValue{Source: source, Version: protocol.MinRelayedVersion, Payload: make([]byte, 4000)})
	}
	sender.link.Send(message)
	c.RunFor(time.Second)

	c.Network.SetRouteBandwidth(owner.process.Machine(), viewerGateway.process.Machine(), simenv.Bandwidth{BytesPerSecond: 10e6})
	viewer := viewerGateway.newStream(testRoom)
	viewer.attachTo(owner)
	maxBacklog := 0
	c.waitUntil("the viewer has every value", func() bool {
		if s := owner.roomsByID[testRoom].streams.findStream(viewerGateway.incarnation, viewer.attach.Stream); s != nil {
			maxBacklog = max(maxBacklog, s.link.Backlog())
		}
		return len(viewer.presence) == valueCount
	})
	require.Less(t, maxBacklog, 2<<20)
}
