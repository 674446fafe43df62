package script

import (
	"github.com/mabrook-studio/roomd"
)

// Release 0.6.0 ran a room's timers through the alarm of a hidden child, which was at most 4 s away.
// A room that it has stored can still have that child. The alarm restarts the root's timers, and deletes it.
const legacyTimerChildName = "\x00timers"

var legacyTimerType = &roomd.Type{
	Name: "roomd-script-timers",
	New:  func(roomd.Object) (roomd.Handler, error) { return legacyTimerHandler{}, nil },
}

type legacyTimerHandler struct{ roomd.BaseHandler }

func (legacyTimerHandler) OnOpen(roomd.Object, roomd.Socket, *roomd.Request) error {
	return roomd.Refuse(roomd.ClosePolicyViolation, "the child does not exist")
}

func (legacyTimerHandler) OnAlarm(object roomd.Object, _ roomd.Alarm) error {
	root, err := object.GetParent()
	if err == nil {
		err = root.DiscardChild(legacyTimerChildName)
	}
	if err == nil {
		_, err = findHandler(root)
	}
	return err
}

func isLegacyTimerChild(parent roomd.Object, name string) bool {
	if name != legacyTimerChildName {
		return false
	}
	child, err := parent.GetChild(name)
	return err == nil && child.TypeName() == legacyTimerType.Name
}
