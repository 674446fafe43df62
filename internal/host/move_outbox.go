package host

import "github.com/mabrook-studio/roomd/internal/protocol"

// A HandoffCommit carries the room's outbox, which holds up to Config.MaxOutboxBytes while a gateway acknowledges nothing.
// Its encoding blocks the loop, and its transmission delays the HandoffCommit of every room that stops later.
// A room with a large outbox therefore keeps serving until the outboxes before it have left.
const (
	// maxUnpacedOutboxBytes exempts the outbox of a room whose gateways all acknowledge.
	maxUnpacedOutboxBytes = 32 << 10
	// maxStoppedOutboxBytes bounds the paced outboxes of the rooms that have stopped, unless there is only one.
	maxStoppedOutboxBytes = 2 << 20
)

// getPacedOutboxBytes returns what the room's outbox counts against maxStoppedOutboxBytes.
func (r *room) getPacedOutboxBytes() int {
	if size := r.outbox.GetSize(); size > maxUnpacedOutboxBytes {
		return size
	}
	return 0
}

// canSendOutbox reports whether the room may stop now.
func (m *outgoingMove) canSendOutbox() bool {
	size := m.room.getPacedOutboxBytes()
	if size == 0 {
		return true
	}
	if m.target.isLinkCongested(protocol.ClassData) {
		return false
	}
	stoppedBytes := m.room.host.mover.countStoppedOutboxBytes()
	return stoppedBytes == 0 || stoppedBytes+size <= maxStoppedOutboxBytes
}

func (m *mover) countStoppedOutboxBytes() (byteCount int) {
	for _, r := range m.leaving.Items {
		if r.outgoing != nil && r.outgoing.step == stepTransfer {
			byteCount += r.getPacedOutboxBytes()
		}
	}
	return byteCount
}
