package host

import "github.com/mabrook-studio/roomd/internal/protocol"

// transferHint names the host to which this one has just transferred a room.
//
// A gateway whose redirect was delayed by packet loss can attach to a host that has passed the room on
// meanwhile. Asking the store would add a commit, on a link that may be as lossy, to a handoff that is already late.
// The hint is only a route: its target is subject to the same epoch checks as any other.
type transferHint struct {
	epoch protocol.Epoch // of the target
	owner protocol.Incarnation
}

// recordTransfer keeps a hint for as long as a gateway's handoff can last.
func (h *Host) recordTransfer(id protocol.RoomID, hint transferHint) {
	h.transferHints[id] = hint
	h.loop.AfterFunc(protocol.HandoffDeadline, func() {
		if h.transferHints[id] == hint {
			delete(h.transferHints, id)
		}
	})
}

// redirectByHint reports whether it has answered attach, which is for a room that the host does not hold.
// The redirect raises the stream's epoch to that of the hint, so no stream gets one hint twice.
func (g *gatewayLink) redirectByHint(attach *protocol.Attach) bool {
	hint := g.host.transferHints[attach.Room]
	if attach.Epoch == 0 || attach.Epoch >= hint.epoch {
		return false
	}
	owner := g.host.agent.View().FindByIncarnation(hint.owner)
	if owner == nil {
		return false
	}
	g.refuseAttach(attach, protocol.Detach{
		StreamHeader: protocol.StreamHeader{Epoch: hint.epoch},
		Reason:       protocol.DetachRedirect, Owner: owner.Incarnation, Address: owner.Address,
	})
	return true
}
