package host

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// takeoverAnswerInterval is a fraction of the time in which a host acquires its rooms of a lost zone.
const takeoverAnswerInterval = 50 * time.Millisecond

// getAnswerInterval returns how long after the link's last write the answer to attach may wait. A takeover's acquisitions
// end one by one, so each answer would be a packet. The last answer on a link does not wait, nor does that to a new event.
func (g *gatewayLink) getAnswerInterval(attach *protocol.Attach) time.Duration {
	if len(g.waiting) == 0 || attach.PreviousOwner == 0 || g.host.agent.View().FindByIncarnation(attach.PreviousOwner) != nil {
		return 0
	}
	return takeoverAnswerInterval
}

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
