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

// updateTypeSettings follows a new view. A type without a host keeps its message limit and its settings for new tokens,
// because a socket that joins before the next host does has them for its whole life.
func (w *worker) updateTypeSettings() {
	for name, previous := range w.typeSettings {
		w.typeSettings[name] = protocol.TypeSettings{
			MaxMessageSize: previous.MaxMessageSize, HandlesTokens: previous.HandlesTokens, SpeaksHocuspocus: previous.SpeaksHocuspocus,
		}
	}
	maps.Insert(w.typeSettings, w.view.IterateTypeSettings())
}

// findMessageRefusal returns the reason why the messages of a socket of roomType cannot be searched for
// its token or ID now. Without a host of the type, it is unknown whether they may have one.
func (w *worker) findMessageRefusal(roomType string) (refusal closure, isFound bool) {
	switch {
	case w.isDraining:
		return refuseDraining, true
	case w.view == nil:
		return closeNotMember, true
	}
	return closeHandoffTimeout, w.findHostOfType(roomType, nil) == nil && !w.isUnknownType(roomType)
}
