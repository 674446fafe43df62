package host

import (
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A room that an unfinished restore has written serves as usual, but does not act on other rooms, which that restore may
// still write: see [protocol.RestoreState]. Its messages stay stored, and are offered once a view shows the restore's end.

func (r *room) isRestoreUnfinished() bool {
	return r.host.agent.View().IsRestoreUnfinished(r.getHostState().LastRestore.BeginView)
}

// withholdMessages reports whether messages must wait, and then keeps them. They also wait behind earlier ones.
func (r *room) withholdMessages(messages []protocol.RoomMessage) bool {
	m := r.ensureMessages()
	if len(m.withheld) == 0 {
		if !r.isRestoreUnfinished() {
			return false
		}
		r.host.messages.withholdingRooms.Add(r)
	}
	m.withheld = append(m.withheld, messages...)
	return true
}

// offerWithheldMessages follows each view.
func (h *Host) offerWithheldMessages() {
	for _, r := range h.messages.withholdingRooms.CopyItems() {
		if !r.isRestoreUnfinished() {
			h.messages.withholdingRooms.Remove(r)
			messages := r.messages.withheld
			r.messages.withheld = nil
			r.addToChannels(messages)
		}
	}
}
