package roomtest_test

import (
	"context"
	"fmt"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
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

// continuingRoom needs four turns without writes for a frame, and keeps their count only in its instance.
type continuingRoom struct {
	roomd.BaseHandler
	turnCount int
}

func (c *continuingRoom) OnFrame(_ roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	if c.turnCount++; c.turnCount < 4 {
		return app.ErrContinueFrame
	}
	return socket.Send(frame)
}

func TestRunDisturbsAnEventAfterEachTurnWithoutWrites(t *testing.T) {
	var instances []*continuingRoom
	roomType := &roomd.Type{Name: "continuing", New: func(roomd.Object) (roomd.Handler, error) {
		instances = append(instances, &continuingRoom{})
		return instances[len(instances)-1], nil
	}}
	roomtest.Run(t, roomType, func(t *testing.T, room *roomtest.Room) {
		instances = nil
		client := room.Connect()
		client.SendText("frame")
		require.Equal(t, []string{"frame"}, client.ReceiveText())
		var turnCounts []int
		for _, instance := range instances {
			if instance.turnCount > 0 {
				turnCounts = append(turnCounts, instance.turnCount)
			}
		}
		if path.Base(t.Name()) == "undisturbed" {
			require.Equal(t, []int{4}, turnCounts)
		} else {
			require.Equal(t, []int{1, 2, 3, 4}, turnCounts)
		}
	})
}

// forgetfulRoom does not store which request its task belongs to.
type forgetfulRoom struct {
	roomd.BaseHandler
	request string
}

func (f *forgetfulRoom) OnFrame(room roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
	f.request = string(frame.Data)
	_, err := room.StartTask("task", nil)
	return err
}

func (f *forgetfulRoom) OnTaskResult(room roomd.Object, result roomd.TaskResult) error {
	return room.Broadcast(roomd.Text(fmt.Sprintf("%s: %s", f.request, result.Output)))
}

func TestRunExposesStateThatIsNotStoredWhileATaskIsPending(t *testing.T) {
	roomType := &roomd.Type{
		Name: "forgetful", New: func(roomd.Object) (roomd.Handler, error) { return &forgetfulRoom{}, nil },
		Tasks: map[string]roomd.TaskFunc{"task": func(context.Context, roomd.Task) ([]byte, error) { return []byte("done"), nil }},
	}
	results := map[string]string{}
	roomtest.Run(t, roomType, func(t *testing.T, room *roomtest.Room) {
		client := room.Connect()
		client.SendText("request")
		require.Equal(t, 1, room.RunTasks())
		results[path.Base(t.Name())] = strings.Join(client.ReceiveText(), ", ")
	})
	require.Equal(t, map[string]string{"undisturbed": "request: done", "hibernate": ": done", "move": ": done", "crash": ": done"}, results)
}
