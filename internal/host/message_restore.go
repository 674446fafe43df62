package host

import (
	"maps"
	"slices"
)

// A room that an unfinished restore has written serves as usual, but does not act on other rooms, which that restore may
// still write: see [protocol.RestoreState]. Its messages stay in their channels, and are offered once a view shows the restore's end.

func (r *room) isRestoreUnfinished() bool {
	return r.host.agent.View().IsRestoreUnfinished(r.getHostState().LastRestore.BeginView)
}

// offerWithheldMessages follows each view.
func (h *Host) offerWithheldMessages() {
	for _, r := range h.messages.withholdingRooms.CopyItems() {
		if !r.isRestoreUnfinished() {
			h.messages.withholdingRooms.Remove(r)
			for _, receiver := range slices.Sorted(maps.Keys(r.messages.channels)) {
				r.messages.channels[receiver].offerMessages()
			}
		}
	}
}
