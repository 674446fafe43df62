package apitest_test

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

// runRequest runs body as a turn, and returns its error.
func runRequest(host *apptest.Host, handler *recorder, body func(root roomd.Object) error) (err error) {
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		err = errors.New("the turn was unwound") // unless body returns
		err = body(root)
		return roomd.Response{}, err
	}
	host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventRequest, Request: &protocol.Request{}}})
	return err
}

func TestFullRoomIsNotMeasuredAgainAfterRollbackOrRangeDeletion(t *testing.T) {
	const entryCount, valueSize = 96, 1 << 20 // three times the cache
	handler, value := newRecorder(), make([]byte, valueSize)
	roomType := handler.newType()
	roomType.MaxStorageSize = entryCount*valueSize + valueSize/2
	host := apptest.NewHost(must(roomd.NewApplication(roomType)), protocol.RoomID(roomType.Name+"/full"), slog.New(slog.DiscardHandler))
	getKey := func(index int) string { return fmt.Sprintf("%03d", index) }
	appendEntry := func(index, firstKeptIndex int) error {
		return runRequest(host, handler, func(root roomd.Object) error {
			storage := root.Storage()
			return errors.Join(storage.Put("last", []byte(getKey(index))),
				storage.DeleteRange(roomd.Range{End: getKey(firstKeptIndex)}), storage.Put(getKey(index), value))
		})
	}
	for index := range entryCount {
		require.NoError(t, appendEntry(index, 0))
	}
	host.CrashRoom()
	for range 2 { // The first measurement follows a blind write, so a rollback cannot keep it.
		require.ErrorIs(t, appendEntry(entryCount, 0), roomd.ErrLimitExceeded)
	}
	host.Store.LoadedBytes = 0
	for index := range 5 {
		require.ErrorIs(t, appendEntry(entryCount+index, index), roomd.ErrLimitExceeded)
		require.NoError(t, appendEntry(entryCount+index, index+1))
	}
	require.Less(t, host.Store.LoadedBytes, 16*valueSize)

	var sizes []int64
	for range 3 {
		require.Error(t, runRequest(host, handler, func(root roomd.Object) error {
			sizes = append(sizes, must(root.MeasureRoomSize()))
			return errors.Join(root.Storage().Delete(getKey(entryCount)), errors.New("rollback"))
		}))
		if len(sizes) == 2 {
			host.CrashRoom()
		}
	}
	require.Equal(t, []int64{sizes[2], sizes[2]}, sizes[:2])
}

func TestDefaultRefusalOfChildSocketKeepsInstances(t *testing.T) {
	instanceCount := 0
	room := roomtest.New(t, &roomd.Type{Name: "private", New: func(root roomd.Object) (roomd.Handler, error) {
		instanceCount++
		return roomd.BaseHandler{}, root.Storage().Put("key", nil)
	}})
	refuseSockets := func() {
		for _, path := range []string{"child", ".."} {
			require.Equal(t, roomd.ClosePolicyViolation, room.ConnectWith(roomd.Request{Path: path}).CloseStatus().Code)
		}
	}
	room.Connect()
	refuseSockets()
	room.Connect()
	require.Equal(t, 1, instanceCount)

	room.Hibernate()
	refuseSockets()
	require.Equal(t, 3, instanceCount, "an instance whose write was rolled back must be discarded")
}

// refusingHandler does what the query of an open, or the text of a frame, says.
type refusingHandler struct{ roomd.BaseHandler }

func (h refusingHandler) OnOpen(root roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	return h.OnFrame(root, socket, roomd.Text(request.Query.Get("action")))
}

func (refusingHandler) OnFrame(root roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	refusal := fmt.Errorf("wrapped: %w", roomd.Refuse(4003, "editors only"))
	switch string(frame.Data) {
	case "refuse":
		return refusal
	case "write":
		return errors.Join(root.Storage().Put("key", nil), refusal)
	case "attach":
		return errors.Join(socket.SetAttachment([]byte("value")), refusal)
	case "close-error":
		return &roomd.CloseError{Code: 4003}
	}
	return nil
}

func TestRefusalKeepsInstancesUnlessTheTurnHadEffects(t *testing.T) {
	for action, isInstanceKept := range map[string]bool{"refuse": true, "write": false, "attach": false, "close-error": false} {
		instanceCount := 0
		host := apptest.NewHost(must(roomd.NewApplication(&roomd.Type{Name: "private", New: func(roomd.Object) (roomd.Handler, error) {
			instanceCount++
			return refusingHandler{}, nil
		}})), "private/room", slog.New(slog.DiscardHandler))
		runEvent := func(input protocol.Event) []protocol.Output {
			return host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: input}).Outputs
		}
		openSocket := func(id protocol.SocketID, action string) []protocol.Output {
			request := &protocol.Request{Query: "action=" + action}
			if id%4 < 2 {
				request.Session = fmt.Sprint(id)
			}
			return runEvent(protocol.Event{Kind: protocol.EventOpen, Socket: id, Request: request})
		}
		for id := protocol.SocketID(2); id < 42; id += 2 {
			require.Equal(t, protocol.OutputAccept, openSocket(id, "")[0].Kind)
			require.EqualValues(t, 4003, openSocket(id+1, action)[0].Code)
			require.Empty(t, runEvent(protocol.Event{Socket: id + 1, Payload: []byte(action)}), "the refused socket does not exist")
			require.EqualValues(t, 4003, runEvent(protocol.Event{Socket: id, Payload: []byte(action)})[0].Code)
		}
		require.Equal(t, isInstanceKept, instanceCount == 1, "action %q constructed %d instances", action, instanceCount)
	}
}

func TestClockThatWasAheadDoesNotDelayTaskInterruption(t *testing.T) {
	host, handler := newHost()
	correctTime := host.Now
	host.Now = correctTime.Add(1000 * time.Hour)
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error { return getError(root.StartTask("echo", nil)) }))
	host.Now = correctTime
	host.CrashRoom()
	require.NoError(t, runRequest(host, handler, func(roomd.Object) error { return nil }))
	require.Equal(t, correctTime.UnixMilli(), host.AlarmTime)
	host.RunTurn(app.Event{Kind: app.EventAlarm})
	require.Contains(t, fmt.Sprint(handler.takeEvents()), roomd.ErrTaskInterrupted.Error())
}
