package host

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// writeIntervals has the last [protocol.WriteIntervals] of a link. Keepalives bound both waits, whatever the gateway asks for.
type writeIntervals struct{ presence, broadcast time.Duration }

// handleWriteIntervals also prepares the link for loss, because the gateway's machine is overloaded.
// With exponential backoff, three losses of one confirmation would close the sockets of all the link's rooms.
func (g *gatewayLink) handleWriteIntervals(message *protocol.WriteIntervals) {
	g.SetLinearRetransmission()
	g.writeIntervals = writeIntervals{
		presence:  time.Duration(message.PresenceMilliseconds) * time.Millisecond,
		broadcast: time.Duration(message.BroadcastMilliseconds) * time.Millisecond,
	}
}

// getOutputInterval returns how long after the link's last write outputs may wait, if they answer no event of its gateway.
func (w writeIntervals) getOutputInterval(outputs []protocol.Output) time.Duration {
	isForOneSocket := func(output protocol.Output) bool {
		return output.Kind != protocol.OutputBroadcast && output.Kind != protocol.OutputPresence && output.Kind != protocol.OutputClearPresence
	}
	if w.broadcast == 0 || slices.ContainsFunc(outputs, isForOneSocket) {
		return 0
	}
	return w.broadcast
}
