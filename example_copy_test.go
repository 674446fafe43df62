package roomd_test

import (
	"fmt"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

// versionedNote stores a text, and can save and restore one version of it.
type versionedNote struct{ roomd.BaseHandler }

func (versionedNote) OnOpen(room roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	text, err := room.Storage().Get("text")
	if err != nil {
		return err
	}
	return socket.Send(roomd.Text("text: " + string(text)))
}

func (versionedNote) OnFrame(room roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
	switch version := "note/" + room.RoomID() + ":v1"; string(frame.Data) {
	case "save":
		return room.CopyTo(version)
	case "restore":
		return room.RestoreFrom(version)
	default:
		return room.Storage().Put("text", frame.Data)
	}
}

func (versionedNote) OnCopyResult(_ roomd.Object, result roomd.CopyResult) error {
	fmt.Println(result.Address, result.IsRestore, result.Err)
	return nil
}

func ExampleObject_CopyTo() {
	noteType := &roomd.Type{Name: "note", New: func(roomd.Object) (roomd.Handler, error) { return versionedNote{}, nil }}

	room := roomtest.New(nil, noteType)
	room.AddRoom(noteType, "test:v1")
	client := room.Connect()
	for _, frame := range []string{"first", "save", "second", "restore"} {
		client.SendText(frame)
	}
	fmt.Println(client.CloseStatus().Code, room.Connect().ReceiveText())
	// Output:
	// note/test:v1 false <nil>
	// note/test:v1 true <nil>
	// 1013 [text: first]
}
