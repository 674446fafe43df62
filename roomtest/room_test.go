package roomtest_test

import (
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
)

// defectiveRoom does not store its count, and its alarm schedules itself without a delay.
type defectiveRoom struct {
	roomd.BaseHandler
	count int
}

func (d *defectiveRoom) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	if string(frame.Data) == "alarm" {
		return d.OnAlarm(room, roomd.Alarm{})
	}
	d.count++
	return socket.Send(roomd.Text(fmt.Sprintf("count %d epoch %d", d.count, room.Epoch())))
}

func (*defectiveRoom) OnAlarm(room roomd.Object, _ roomd.Alarm) error {
	return room.SetAlarm(room.Now())
}

var defectiveType = &roomd.Type{Name: "defective", New: func(roomd.Object) (roomd.Handler, error) { return &defectiveRoom{}, nil }}

func TestRunExposesStateThatIsNotStored(t *testing.T) {
	results := map[string]string{}
	roomtest.Run(t, defectiveType, func(t *testing.T, room *roomtest.Room) {
		client := room.Connect()
		client.SendText("")
		client.SendText("")
		results[path.Base(t.Name())] = strings.Join(client.ReceiveText(), ", ")
	})
	require.Equal(t, map[string]string{
		"undisturbed": "count 1 epoch 1, count 2 epoch 1",
		"hibernate":   "count 1 epoch 1, count 1 epoch 1",
		"move":        "count 1 epoch 3, count 1 epoch 4",
		"crash":       "count 1 epoch 3, count 1 epoch 4",
	}, results)
}

func TestMisuseIsReported(t *testing.T) {
	require.PanicsWithValue(t, "roomd: type at index 0 is nil", func() { roomtest.New(nil, nil) })
	client := roomtest.New(nil, defectiveType).ConnectWith(roomd.Request{Path: "child"})
	require.Panics(t, func() { client.SendText("on a refused socket") })
	require.Panics(t, func() { roomtest.New(nil, defectiveType).Connect().SendText("alarm") })
}
