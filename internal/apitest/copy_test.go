package apitest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/app/copysource"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

// copyWorld records the events of all rooms of its type. A request's body is a list of
// commands "PATH:NAME=ARGUMENT", and its response describes the whole room.
type copyWorld struct {
	roomd.BaseHandler
	events  []string
	results []roomd.CopyResult
}

func (w *copyWorld) newType() *roomd.Type {
	newHandler := func(roomd.Object) (roomd.Handler, error) { return w, nil }
	tasks := map[string]roomd.TaskFunc{"task": func(context.Context, roomd.Task) ([]byte, error) { return nil, nil }}
	return &roomd.Type{Name: "box", New: newHandler, Tasks: tasks, ChildTypes: []*roomd.Type{
		{Name: "child", New: newHandler, Tasks: tasks}, {Name: "other", New: newHandler},
	}}
}

func (w *copyWorld) record(object roomd.Object, event string) error {
	w.events = append(w.events, fmt.Sprintf("%s/%s %s", object.RoomID(), object.Path(), event))
	return nil
}

func (w *copyWorld) OnCopyResult(object roomd.Object, result roomd.CopyResult) error {
	w.results = append(w.results, result)
	return nil
}

func (w *copyWorld) OnOpen(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	return socket.SetTags("tag")
}

func (w *copyWorld) OnChildOpen(roomd.Object, string, *roomd.Request) error { return nil }

func (w *copyWorld) OnAlarm(object roomd.Object, _ roomd.Alarm) error {
	return w.record(object, "alarm")
}

func (w *copyWorld) OnClose(object roomd.Object, _ roomd.Socket, _ roomd.CloseStatus) error {
	return w.record(object, "close")
}

func (w *copyWorld) OnTaskResult(object roomd.Object, result roomd.TaskResult) error {
	return w.record(object, "task "+string(result.Input))
}

func (w *copyWorld) OnMessage(object roomd.Object, _ roomd.Message) error {
	description, err := describeSubtree(object)
	return errors.Join(err, w.record(object, "message "+description))
}

func (w *copyWorld) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	for command := range strings.FieldsSeq(string(request.Body)) {
		if err := runCopyCommand(room, command); errors.Is(err, errInjected) {
			return roomd.Response{}, err
		} else if err != nil {
			return roomd.Response{Body: []byte(err.Error())}, nil
		}
	}
	description, _ := describeSubtree(room) // A deleted room has none.
	return roomd.Response{Body: []byte(description)}, nil
}

func runCopyCommand(object roomd.Object, command string) (err error) {
	path, command, _ := strings.Cut(command, ":")
	for name := range strings.FieldsFuncSeq(path, func(c rune) bool { return c == '/' }) {
		typeName := "child"
		if name == "other" {
			typeName = name
		}
		if object, err = object.EnsureChild(typeName, name); err != nil {
			return err
		}
	}
	switch name, argument, _ := strings.Cut(command, "="); name {
	case "copy":
		return object.CopyTo(argument)
	case "restore":
		return object.RestoreFrom(argument)
	case "send":
		return object.SendMessage(argument, nil)
	case "task":
		return getError(object.StartTask("task", []byte(argument)))
	case "alarm":
		return object.SetAlarm(object.Now().Add(time.Hour))
	case "delete":
		return object.Delete()
	case "fail":
		return errInjected
	case "fill": // with values of 64 KiB
		count, err := strconv.Atoi(argument)
		for index := range count {
			err = errors.Join(err, object.Storage().Put(fmt.Sprint("fill", index), bytes.Repeat([]byte{byte(index)}, 64<<10)))
		}
		return err
	default:
		return object.Storage().Put(name, []byte(argument))
	}
}

func describeSubtree(object roomd.Object) (string, error) {
	var fields []string
	fillCount := 0
	for entry, err := range object.Storage().List(roomd.Range{}) {
		if err != nil {
			return "", err
		} else if len(entry.Value) == 64<<10 && entry.Key == fmt.Sprint("fill", entry.Value[0]) {
			fillCount++
		} else {
			fields = append(fields, entry.Key+"="+string(entry.Value))
		}
	}
	if fillCount > 0 {
		fields = append(fields, fmt.Sprint("fill=", fillCount))
	}
	for name, err := range object.ListChildren(roomd.Range{}) {
		child, childError := object.GetChild(name)
		if err = errors.Join(err, childError); err != nil {
			return "", err
		}
		description, err := describeSubtree(child)
		if err != nil {
			return "", err
		}
		fields = append(fields, child.Path()+"("+description+")")
	}
	return strings.Join(fields, " "), nil
}

func runCommands(room *roomtest.Room, commands string) string {
	return string(room.SendRequest(roomd.Request{Method: "POST", Body: []byte(commands)}).Body)
}

// runCopyTest gives test the rooms "box/test" and "box/b", under every disturbance.
func runCopyTest(t *testing.T, test func(t *testing.T, w *copyWorld, room, other *roomtest.Room)) {
	w := new(copyWorld)
	roomtest.Run(t, w.newType(), func(t *testing.T, room *roomtest.Room) {
		*w = copyWorld{}
		test(t, w, room, room.AddRoom(w.newType(), "b"))
	})
}

// requireResult takes the only result.
func (w *copyWorld) requireResult(t *testing.T, address string, expected error) roomd.CopyResult {
	t.Helper()
	require.Len(t, w.results, 1)
	result := w.results[0]
	require.Equal(t, address, result.Address)
	require.ErrorIs(t, result.Err, expected)
	w.results = nil
	return result
}

func TestCopyHasStorageChildrenAndAlarmsOnly(t *testing.T) {
	runCopyTest(t, func(t *testing.T, w *copyWorld, room, other *roomtest.Room) {
		client := room.Connect()
		const expected = "k=1 fill=20 a(k=2 a/z(fill=20)) c(k=3)"
		require.Equal(t, expected, runCommands(room, "c:k=3 :k=1 :fill=20 a:k=2 a/z:fill=20 a/z:alarm :task :send=box/absent :copy=box/b :send=box/b"))
		require.False(t, w.requireResult(t, "box/b", nil).IsRestore)
		require.Equal(t, []string{"b/ message " + expected}, w.events, "a later message follows the copy")
		require.Empty(t, other.ListPendingMessages())
		require.Zero(t, other.RunTasks())
		require.Equal(t, 1, room.RunTasks())

		require.Equal(t, "k=1 fill=20 a(k=2 a/y() a/z(fill=20)) c(k=4) d()", runCommands(other, "c:k=4 d:alarm a/y:alarm"))
		require.Equal(t, expected, runCommands(room, ""))
		w.events = nil
		room.AdvanceClock(2 * time.Hour)
		require.ElementsMatch(t, []string{"test/a/z alarm", "b/a/z alarm", "b/d alarm", "b/a/y alarm"}, w.events)
		require.True(t, client.IsOpen())
	})
}

func TestRolledBackTurnCopiesNothing(t *testing.T) {
	runCopyTest(t, func(t *testing.T, w *copyWorld, room, other *roomtest.Room) {
		runCommands(room, ":k=1")
		runCommands(room, ":copy=box/b :fail")
		require.Empty(t, runCommands(other, ""))
		require.Empty(t, w.results)
	})
}

func TestCopyToNeverOverwrites(t *testing.T) {
	for _, use := range []string{":k=2", "a:k=2", ":alarm", ":task", ":send=box/absent", "socket"} {
		t.Run(use, func(t *testing.T) {
			runCopyTest(t, func(t *testing.T, w *copyWorld, room, other *roomtest.Room) {
				if use == "socket" {
					other.Connect()
				} else {
					runCommands(other, use)
				}
				expected := runCommands(other, "")
				runCommands(room, ":k=1 :copy=box/b")
				w.requireResult(t, "box/b", roomd.ErrTargetExists)
				require.Equal(t, expected, runCommands(other, ""))
			})
		})
	}
}

func TestVisitedOrDeletedRoomTakesACopy(t *testing.T) {
	runCopyTest(t, func(t *testing.T, w *copyWorld, room, other *roomtest.Room) {
		require.Empty(t, runCommands(other, ""))
		for range 2 {
			runCommands(room, ":fill=40 :copy=box/b")
			w.requireResult(t, "box/b", nil)
			require.Equal(t, "fill=40", runCommands(other, ""))
			runCommands(other, ":k=1 :delete")
		}
	})
}

func TestCopyOfAChild(t *testing.T) {
	runCopyTest(t, func(t *testing.T, w *copyWorld, room, other *roomtest.Room) {
		runCommands(room, ":fill=20 0:fill=20 a/b:k=1 a/b/c:fill=20 z:fill=20 a/b:copy=box/b/x")
		w.requireResult(t, "box/b/x", roomd.ErrNotFound)
		runCommands(other, "p:k=2")
		runCommands(room, "a/b:copy=box/b/p/x")
		w.requireResult(t, "box/b/p/x", nil)
		require.Equal(t, "p(k=2 p/x(k=1 p/x/c(fill=20)))", runCommands(other, ""))

		runCommands(other, "p/x:copy=box/b/p")
		w.requireResult(t, "box/b/p", roomd.ErrTargetExists)
		runCommands(other, "p:copy=box/b/p/v")
		w.requireResult(t, "box/b/p/v", nil)
		const expected = "p(k=2 p/v(k=2 p/v/x(k=1 p/v/x/c(fill=20))) p/x(k=1 p/x/c(fill=20)))"
		require.Equal(t, expected, runCommands(other, ""))

		runCommands(other, "1/2/3/4/5:k=1 p:copy=box/b/1/2/3/4/5/6")
		w.requireResult(t, "box/b/1/2/3/4/5/6", roomd.ErrLimitExceeded)
		require.Equal(t, expected, runCommands(other, "1:delete"))
	})
}

func TestRestoreReplacesTheSubtreeAndClosesItsSockets(t *testing.T) {
	runCopyTest(t, func(t *testing.T, w *copyWorld, room, _ *roomtest.Room) {
		runCommands(room, ":k=1 a:fill=40 :copy=box/b")
		w.requireResult(t, "box/b", nil)
		runCommands(room, ":k=2 :later=1 a:k=2 a:alarm c:k=2")
		clients := []*roomtest.Client{room.Connect(), room.ConnectWith(roomd.Request{Path: "a"})}
		runCommands(room, ":task=root a:task=child :restore=box/b")
		require.True(t, w.requireResult(t, "box/b", nil).IsRestore)
		require.Equal(t, "k=1 a(fill=40)", runCommands(room, ""))
		for _, client := range clients {
			require.Equal(t, roomd.CloseTryAgainLater, client.CloseStatus().Code)
		}
		room.RunTasks()
		room.AdvanceClock(2 * time.Hour)
		require.ElementsMatch(t, []string{"test/ close", "test/a close", "test/ task root"}, w.events)
	})
}

func TestRestoreOfAChildKeepsTheRestOfTheRoom(t *testing.T) {
	runCopyTest(t, func(t *testing.T, w *copyWorld, room, other *roomtest.Room) {
		runCommands(other, "v:k=1 v/c:fill=20 other:k=1")
		runCommands(room, ":k=2 a:k=2 a/d:k=2 z:k=2")
		client := room.Connect()
		runCommands(room, "a:restore=box/b/v")
		w.requireResult(t, "box/b/v", nil)
		const expected = "k=2 a(k=1 a/c(fill=20)) z(k=2)"
		require.Equal(t, expected, runCommands(room, ""))
		require.True(t, client.IsOpen())

		runCommands(room, "a:restore=box/b/other")
		require.ErrorContains(t, w.results[0].Err, `has type "other", not "child"`)
		require.Equal(t, expected, runCommands(room, ""))
	})
}

func TestRestoreFromAMissingSourceChangesNothing(t *testing.T) {
	runCopyTest(t, func(t *testing.T, w *copyWorld, room, other *roomtest.Room) {
		runCommands(other, "")
		for _, command := range []string{":restore=box/absent", ":restore=box/b", "a:restore=box/b/absent"} {
			runCommands(room, "a:k=1 "+command)
			w.requireResult(t, strings.Split(command, "=")[1], roomd.ErrNotFound)
			require.Equal(t, "a(k=1)", runCommands(room, ""))
		}
	})
}

func TestSuccessorOfTheCallerIsNeitherCopiedNorRestored(t *testing.T) {
	runCopyTest(t, func(t *testing.T, w *copyWorld, room, other *roomtest.Room) {
		runCommands(other, "v:k=1")
		runCommands(room, "a:restore=box/b/v a:copy=box/b/x a:delete a:k=2")
		require.Equal(t, "a(k=2)", runCommands(room, ""))
		require.Equal(t, "v(k=1)", runCommands(other, ""))
		require.Empty(t, w.results)
		require.Empty(t, room.ListPendingMessages())
	})
}

func TestCopyRefusesBadAddresses(t *testing.T) {
	room := roomtest.New(t, new(copyWorld).newType())
	for command, expected := range map[string]string{
		":copy=box": "must be TYPE/ID", ":copy=chat/1": `must have the room type "box"`, ":restore=box/test": "that of the object itself",
		":copy=box/b/a": "both be roots", "a:restore=box/b": "both be roots",
	} {
		require.Contains(t, runCommands(room, command), expected)
	}
	require.Empty(t, room.ListPendingMessages())
}

func TestCopyRespectsTheTargetsStorageLimit(t *testing.T) {
	w := new(copyWorld)
	limited := w.newType()
	limited.MaxStorageSize = 3 << 20
	room := roomtest.New(t, limited)
	runCommands(room, "a:fill=20 a:copy=box/test/b")
	w.requireResult(t, "box/test/b", nil)
	runCommands(room, "a:copy=box/test/c")
	w.requireResult(t, "box/test/c", roomd.ErrLimitExceeded)
	runCommands(room, "a:restore=box/test/b")
	w.requireResult(t, "box/test/b", nil)
	require.Contains(t, runCommands(room, ":fill=10"), "limit exceeded", "the copies count")
}

func TestCopyIsMigratedAndNeverRunsUnderALowerSchema(t *testing.T) {
	w := new(copyWorld)
	newer := w.newType()
	newer.Schema = 1
	newer.Migrate = func(object roomd.Object, _ uint32) error { return object.Storage().Put("migrated", nil) }
	room := roomtest.New(t, w.newType())
	other, older := room.AddRoom(newer, "b"), room.AddRoom(w.newType(), "c")
	runCommands(room, ":k=1 :copy=box/b")
	w.requireResult(t, "box/b", nil)
	require.Equal(t, "k=1 migrated=", runCommands(other, ":copy=box/c"))
	require.ErrorContains(t, w.results[0].Err, "has schema 1, and the target's host has 0")
	require.Empty(t, runCommands(older, ""))
}

// copyTarget is the room "box/b", which gets the parts of a copy one by one.
type copyTarget struct {
	*apptest.Host
	delivery *protocol.MessageDelivery
	parts    []*app.CopyPart
}

func newCopyHost(t *testing.T, id protocol.RoomID) *apptest.Host {
	application, err := roomd.NewApplication(new(copyWorld).newType())
	require.NoError(t, err)
	return apptest.NewHost(application, id, slog.New(slog.DiscardHandler))
}

func newCopyRequest(commands string) app.Event {
	return app.Event{Input: protocol.Event{Kind: protocol.EventRequest, Request: &protocol.Request{Method: "POST"}, Payload: []byte(commands)}}
}

func runHostCommands(host *apptest.Host, commands string) *app.Effects {
	effects := host.RunTurn(newCopyRequest(commands))
	for effects.Repeat {
		effects = host.RunTurn(newCopyRequest(commands))
	}
	return effects
}

func describeHost(host *apptest.Host) string {
	return string(runHostCommands(host, "").Outputs[0].Payload)
}

func readCopyParts(source *apptest.Host) (parts []*app.CopyPart) {
	selector, keys := copysource.NewSelector(""), protocol.KeyRange{End: []byte{0xff}, MaxBytes: 256 << 10}
	for len(parts) == 0 || !parts[len(parts)-1].IsLast {
		page := source.Store.ReadPage(keys)
		parts = append(parts, selector.SelectPart(&protocol.RoomPart{Page: page}))
		keys.Start = append(page.Entries[len(page.Entries)-1].Key, 0)
	}
	return parts
}

// newCopyTarget returns the target of a copy of "fill=50", which restores "k=old" if isRestore is set.
func newCopyTarget(t *testing.T, isRestore bool) *copyTarget {
	source, target := newCopyHost(t, "box/a"), newCopyHost(t, "box/b")
	message := runHostCommands(source, ":fill=50 :copy=box/b").Messages.Sent[0]
	if isRestore {
		message = runHostCommands(target, ":k=old :restore=box/a").Messages.Sent[0]
	}
	return &copyTarget{target, &protocol.MessageDelivery{Message: message}, readCopyParts(source)}
}

// receiveParts begins an attempt, and returns its last status.
func (c *copyTarget) receiveParts(parts []*app.CopyPart) (status protocol.MessageStatus) {
	for _, part := range append([]*app.CopyPart{nil}, parts...) {
		if status = c.receivePart(part); status != protocol.MessageCopying {
			break
		}
	}
	return status
}

func (c *copyTarget) receivePart(part *app.CopyPart) protocol.MessageStatus {
	for {
		effects := c.RunTurn(app.Event{Kind: app.EventMessage, Message: &app.MessageEvent{Delivery: c.delivery, IsVerified: true, Part: part}})
		if !effects.Repeat {
			return effects.Messages.Results[0].Outcome.Status
		}
	}
}

func (c *copyTarget) measureStore() (size int) {
	for _, value := range c.Store.Keys.Values() {
		size += len(value)
	}
	return size
}

func TestTargetIsUnchangedUntilTheLastPartAndWholeAfterIt(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		for _, partCount := range []int{0, 1, len(newCopyTarget(t, isRestore).parts) - 1} {
			checkInterruptedCopy(t, isRestore, partCount)
		}
	}
}

// checkInterruptedCopy crashes the target after partCount parts, and repeats the copy.
func checkInterruptedCopy(t *testing.T, isRestore bool, partCount int) {
	previous := map[bool]string{false: "", true: "k=old"}[isRestore]
	c := newCopyTarget(t, isRestore)
	require.Equal(t, protocol.MessageCopying, c.receiveParts(c.parts[:partCount]))
	c.CrashRoom()
	require.Equal(t, previous, describeHost(c.Host))
	require.Equal(t, protocol.MessageCopied, c.receiveParts(c.parts))
	c.CrashRoom()
	require.Equal(t, "fill=50", describeHost(c.Host))

	runHostCommands(c.Host, ":k=new")
	require.Equal(t, protocol.MessageCopied, c.receiveParts(c.parts))
	require.Equal(t, "k=new fill=50", describeHost(c.Host), "a repeated delivery has no effect")
	require.Less(t, c.measureStore(), 51*64<<10, "no staged key is left")
}

func TestWriteToTheTargetDuringACopyWins(t *testing.T) {
	c := newCopyTarget(t, false)
	c.receiveParts(c.parts[:3])
	runHostCommands(c.Host, ":k=client")
	require.Equal(t, protocol.MessageRejected, c.receivePart(c.parts[3]))
	require.Equal(t, "k=client", describeHost(c.Host))
	require.Less(t, c.measureStore(), 1<<10)
}

func TestTimerEndsAnAbandonedCopy(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		c := newCopyTarget(t, isRestore)
		c.receiveParts(c.parts[:3])
		for end := c.Now.Add(2 * time.Minute); c.AlarmTime <= end.UnixMilli(); {
			c.Now = time.UnixMilli(c.AlarmTime)
			c.RunTurn(app.Event{Kind: app.EventAlarm})
		}
		require.Less(t, c.measureStore(), 1<<10)
		require.Equal(t, protocol.MessageRetry, c.receivePart(c.parts[3]))
	}
}

func TestInstallationFinishesWithoutAClientAndHidesTheRoomOnFullStorage(t *testing.T) {
	c := newCopyTarget(t, true)
	require.Equal(t, protocol.MessageCopied, c.receiveParts(c.parts))
	require.LessOrEqual(t, c.AlarmTime, c.Now.UnixMilli())

	other := newCopyTarget(t, true)
	require.Equal(t, protocol.MessageRetry, other.receiveParts(readCopyParts(c.Host)), "a half-installed room is no source")

	c.CrashRoom()
	request := newCopyRequest("")
	request.IsStorageFull = true
	require.EqualValues(t, 507, c.RunTurn(request).Outputs[0].Status)
	stepCount := 0
	for ; c.RunTurn(app.Event{Kind: app.EventAlarm}).Repeat; stepCount++ {
		c.CrashRoom()
	}
	require.Greater(t, stepCount, 1)
	require.Equal(t, "fill=50", string(c.RunTurn(request).Outputs[0].Payload))
}
