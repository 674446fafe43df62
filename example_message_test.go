package roomd_test

import (
	"fmt"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

// mentionBoard mentions the user whom a frame names.
type mentionBoard struct{ roomd.BaseHandler }

func (mentionBoard) OnFrame(room roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
	return room.SendMessage("inbox/"+string(frame.Data), []byte("you were mentioned"))
}

type mentionInbox struct{ roomd.BaseHandler }

func (mentionInbox) OnMessage(room roomd.Object, message roomd.Message) error {
	return room.Broadcast(roomd.Text(message.Sender + ": " + string(message.Data)))
}

func ExampleObject_SendMessage() {
	boardType := &roomd.Type{Name: "board", New: func(roomd.Object) (roomd.Handler, error) { return mentionBoard{}, nil }}
	inboxType := &roomd.Type{Name: "inbox", New: func(roomd.Object) (roomd.Handler, error) { return mentionInbox{}, nil }}

	room := roomtest.New(nil, boardType)
	bob := room.AddRoom(inboxType, "bob").Connect()
	room.Connect().SendText("bob")
	fmt.Println(bob.ReceiveText())
	// Output: [board/test: you were mentioned]
}
