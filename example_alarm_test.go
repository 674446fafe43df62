package roomd_test

import (
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

// meeting deletes itself an hour after the latest join.
type meeting struct{ roomd.BaseHandler }

func (meeting) OnOpen(room roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
	return room.SetAlarm(room.Now().Add(time.Hour))
}

func (meeting) OnAlarm(room roomd.Object, _ roomd.Alarm) error { return room.Delete() }

func ExampleObject_SetAlarm() {
	room := roomtest.New(nil, &roomd.Type{
		Name: "meeting",
		New:  func(roomd.Object) (roomd.Handler, error) { return meeting{}, nil },
	})
	client := room.Connect()
	room.Hibernate()
	room.AdvanceClock(time.Hour)
	fmt.Printf("%+v\n", client.CloseStatus())
	// Output: {Code:1000 Reason:object deleted}
}
