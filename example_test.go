package roomd_test

import (
	"fmt"
	"strconv"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

// counter broadcasts the number of frames that the room has received.
type counter struct {
	roomd.BaseHandler
	count int
}

func newCounter(object roomd.Object) (roomd.Handler, error) {
	stored, err := object.Storage().Get("count")
	if stored == nil {
		return &counter{}, err
	}
	count, err := strconv.Atoi(string(stored))
	return &counter{count: count}, err
}

func (c *counter) incrementCount(object roomd.Object) error {
	c.count++
	return object.Storage().Put("count", []byte(strconv.Itoa(c.count)))
}

func (c *counter) OnFrame(room roomd.Object, _ roomd.Socket, _ roomd.Frame) error {
	if err := c.incrementCount(room); err != nil {
		return err
	}
	return room.Broadcast(roomd.Text(fmt.Sprintf("count %d, epoch %d", c.count, room.Epoch())))
}

// A socket and the stored state survive the crash of the room's host.
func Example() {
	room := roomtest.New(nil, &roomd.Type{Name: "counter", New: newCounter})
	client := room.Connect()
	client.SendText("increment")
	room.Crash()
	client.SendText("increment")
	fmt.Printf("%q\n", client.ReceiveText())
	// Output: ["count 1, epoch 1" "count 2, epoch 2"]
}
