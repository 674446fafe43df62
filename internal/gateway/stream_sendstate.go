package gateway

// sendState says why a stream cannot send its next event to its host, or that it can.
//
// Waiting loses nothing, because the stream retains every event until it has committed. For example, a stream
// in sendAwaitsGrant keeps its next frame, and sends it from the first tick at which the room's credit allows it.
type sendState uint8

const (
	sendReady sendState = iota
	// sendAwaitsHost lasts until the stream has a link to the room's owner.
	sendAwaitsHost
	// sendAwaitsWindow says that the stream has no unsent event, or that its sent ones fill its window until they commit.
	sendAwaitsWindow
	// sendAwaitsEnd follows the event that ends the stream. Later events belong to its successor.
	sendAwaitsEnd
	// sendAwaitsRecall lasts until the host has returned the events that it has not begun.
	sendAwaitsRecall
	// sendAwaitsLink says that the unacknowledged events of all streams fill the budget of the link.
	sendAwaitsLink
	// sendAwaitsFanout says that the room produces output faster than this gateway writes it.
	// More events would close sockets that do read.
	sendAwaitsFanout
	// sendAwaitsGrant says that the stream has used the credit that its room has granted.
	sendAwaitsGrant
)

// getSendState returns the first condition that the next event waits for.
func (st *stream) getSendState() sendState {
	switch {
	case st.host == nil:
		return sendAwaitsHost
	case st.sentCount == len(st.events): // Most calls end here, without a cache miss on the link's budget.
		return sendAwaitsWindow
	case !st.hasEventInWindow(st.host.getStreamWindowBytes(st.shard)):
		return sendAwaitsWindow
	case st.hasSentFinalEvent():
		return sendAwaitsEnd
	case st.reordering.isRecalling:
		return sendAwaitsRecall
	case st.isBlockedByLink():
		return sendAwaitsLink
	case st.isRoundLate():
		return sendAwaitsFanout
	case st.creditBalance.CanSend(st.worker.loop.Now()):
		return sendReady
	case st.handoff.IsAwaitingAnswer && st.sentCount == 0: // The event whose answer ends a handoff needs no credit.
		return sendReady
	default:
		return sendAwaitsGrant
	}
}

func (st *stream) canSendEvent() bool { return st.getSendState() == sendReady }
