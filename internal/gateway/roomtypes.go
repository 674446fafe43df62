package gateway

import (
	"maps"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// typeRetention is how long a room type stays known after its last host has left, if the controller does not fill [protocol.View.KnownTypes].
const typeRetention = protocol.TypeRetention

// retainRoomTypes must be called before the view is replaced.
func (w *worker) retainRoomTypes() {
	if w.view == nil {
		return
	}
	if w.typeExpiryTimes == nil {
		w.typeExpiryTimes = map[string]env.Instant{}
	}
	expiryTime := w.loop.Now().Add(typeRetention)
	for _, host := range w.view.ListMembers(protocol.RoleHost) {
		for _, roomType := range host.RoomTypes {
			w.typeExpiryTimes[roomType.Name] = expiryTime
		}
	}
}

// updateTypeSettings follows a new view. A type without a host keeps the settings of its last one,
// because a socket that joins before the next host does has them for its whole life.
func (w *worker) updateTypeSettings() { maps.Insert(w.typeSettings, w.view.IterateTypeSettings()) }

// findSettingsRefusal returns a temporary refusal if the settings of roomType are unknown, as on a gateway
// that has started during an outage of its hosts. The defaults could admit an invalid request, or refuse a valid one permanently.
func (w *worker) findSettingsRefusal(roomType string) (refusal closure, isFound bool) {
	if w.view == nil {
		return closeNotMember, true
	}
	_, hasSettings := w.typeSettings[roomType]
	return closeHandoffTimeout, !hasSettings && !w.isUnknownType(roomType)
}

// findMessageRefusal returns the reason why the messages of a socket of roomType cannot be searched for its token or ID now.
func (w *worker) findMessageRefusal(roomType string) (refusal closure, isFound bool) {
	if w.isDraining {
		return refuseDraining, true
	}
	return w.findSettingsRefusal(roomType)
}
