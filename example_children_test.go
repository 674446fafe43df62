package roomd_test

import (
	"fmt"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

// poll keeps a child for each option.
type poll struct{ roomd.BaseHandler }

func (poll) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	child, err := room.EnsureChild("option", string(frame.Data))
	if err != nil {
		return err
	}
	instance, err := roomd.GetInstance[option](child)
	if err != nil {
		return err
	}
	isNew, err := instance.addVoter(child, socket.Subject())
	if err != nil || !isNew {
		return err
	}
	return room.Broadcast(roomd.Text(socket.Subject() + " voted for " + child.Name()))
}

type option struct{ roomd.BaseHandler }

func (option) addVoter(object roomd.Object, voter string) (isNew bool, err error) {
	if stored, err := object.Storage().Get(voter); err != nil || stored != nil {
		return false, err
	}
	return true, object.Storage().Put(voter, nil)
}

func ExampleGetInstance() {
	room := roomtest.New(nil, &roomd.Type{
		Name: "poll",
		New:  func(roomd.Object) (roomd.Handler, error) { return poll{}, nil },
		ChildTypes: []*roomd.Type{
			{Name: "option", New: func(roomd.Object) (roomd.Handler, error) { return option{}, nil }},
		},
	})
	client := room.ConnectWith(roomd.Request{Subject: "alice"})
	client.SendText("tea")
	client.SendText("tea")
	client.SendText("coffee")
	fmt.Printf("%q\n", client.ReceiveText())
	// Output: ["alice voted for tea" "alice voted for coffee"]
}
