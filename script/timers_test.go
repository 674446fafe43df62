package script

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/script/internal/pool"
)

// ticker is a constructor whose interval broadcasts the object's path and the number of its instance.
const ticker = `constructor(object) {
	const text = object.path + "#" + (Number(object.storage.getText("generation") ?? 0));
	this.interval = setInterval((root) => root.broadcast(text), 100);
}`

func requireFrames(t *testing.T, room *roomtest.Room, client *roomtest.Client, duration time.Duration, expected ...string) {
	t.Helper()
	room.AdvanceClock(duration)
	require.Equal(t, expected, client.ReceiveText())
}

func TestTimerEndsWithTheInstanceThatSetIt(t *testing.T) {
	const members = evaluator + `
		schedule(text) { setTimeout((root) => root.broadcast(text), 10); }
		static childTypes = { note: class {
			schedule(text) { setTimeout((root) => root.broadcast(text), 10); }
			onAlarm(note) {
				this.schedule("by its handler");
				note.getParent().getInstance(Room).schedule("of the root");
			}
		} };`
	for source, expected := range map[string][]string{
		`0`:                                      {"by its method", "by its handler", "of the root"},
		`note.delete()`:                          {"of the root"},
		`note.abort()`:                           {"of the root"},
		`room.discardChild("a")`:                 {"of the root"},
		`note.restoreFrom("room/test/template")`: {"of the root"},
		`room.abort()`:                           nil,
	} {
		room := roomtest.New(t, loadClass(t, members))
		client := room.Connect()
		client.SendText(`room.ensureChild("note", "template").storage.put("k", "v");
			const note = room.ensureChild("note", "a"); note.getInstance(Object).schedule("by its method"); note.setAlarm(room.now)`)
		client.SendText(`const note = room.getChild("a"); ` + source)
		require.Len(t, client.Receive(), 2, source)
		room.AdvanceClock(time.Second)
		require.Equal(t, expected, client.ReceiveText(), source)
	}
}

func TestRefusedTurnNeitherSetsNorClearsATimer(t *testing.T) {
	room := roomtest.New(t, loadClass(t, ticker+`
		onOpen(room, socket, request) {
			if (!request.subject) return;
			clearInterval(this.interval);
			setTimeout((root) => root.broadcast("refused"), 10);
			throw new Refusal(4003);
		}`))
	client := room.Connect()
	room.AdvanceClock(50 * time.Millisecond)
	require.Equal(t, 4003, room.ConnectWith(roomd.Request{Subject: "visitor"}).CloseStatus().Code)
	requireFrames(t, room, client, 50*time.Millisecond, "#0")
}

func TestRefusedTurnKeepsTheTimerOfAnInstanceThatItConstructs(t *testing.T) {
	room := roomtest.New(t, loadClass(t, evaluator+`
		static childTypes = { note: class { `+ticker+` onOpen() { throw new Refusal(4003); } } };
		onChildOpen() {}`))
	client := room.Connect()
	requireValues(t, client, `void room.ensureChild("note", "a")`, `undefined`)
	require.Equal(t, 4003, room.ConnectWith(roomd.Request{Path: "a"}).CloseStatus().Code)
	requireValues(t, client, `void room.getChild("a").getInstance(Object)`, `undefined`)
	requireFrames(t, room, client, 100*time.Millisecond, "a#0")
}

func TestInstancesThatLoseTheirTimersAreConstructedAgain(t *testing.T) {
	room := roomtest.New(t, loadClass(t, ticker+evaluator+`static childTypes = { note: class { `+ticker+` } };`))
	client := room.Connect()
	requireValues(t, client, `const note = room.ensureChild("note", "a"); note.getInstance(Object); note.storage.put("generation", "1")`, `undefined`)
	requireFrames(t, room, client, 100*time.Millisecond, "#0", "a#0")

	room.Connect().SendText(`throw new Error()`)
	requireFrames(t, room, client, 100*time.Millisecond, "#0", "a#1")
	room.Move()
	requireFrames(t, room, client, 100*time.Millisecond, "#0", "a#1")
	room.Crash()
	requireFrames(t, room, client, 100*time.Millisecond, "#0")
	require.Len(t, room.TakeFailures(), 1)
}

func TestFailedTimerIsATurnOfItsOwnAndRestartsAfterASecond(t *testing.T) {
	for _, exception := range []string{`new Error()`, `new Refusal(4000)`} {
		room := roomtest.New(t, loadClass(t, `constructor() {
			setTimeout((root) => root.broadcast("committed"));
			setTimeout(() => { throw `+exception+`; });
		}`))
		requireFrames(t, room, room.Connect(), 2500*time.Millisecond, "committed", "committed", "committed")
	}
}

func TestTimersContinueAfterACallbackClosesASocket(t *testing.T) {
	room := roomtest.New(t, loadClass(t, evaluator+`onClose() { setTimeout((root) => root.broadcast("left"), 10); }`))
	client := room.Connect()
	room.Connect().SendText(`const { id } = socket; setTimeout((root) => root.getSocket(id).close(), 10)`)
	requireFrames(t, room, client, time.Second, "left")
}

func TestTimerIsNotStored(t *testing.T) {
	roomType := loadClass(t, evaluator+`static maxStorageSize = 2000;`)
	room := roomtest.New(t, roomType)
	client := room.Connect()
	requireValues(t, client, `try { for (let i = 0; ; i++) room.storage.put(String(i), "") } catch (e) { e.code }`, `"LimitExceeded"`,
		`this.size = room.measureRoomSize(); void setTimeout((root) => root.broadcast("fired"), 10)`, `undefined`,
		`room.measureRoomSize() - this.size`, `0`)
	requireFrames(t, room, client, time.Second, "fired")
}

func TestCopyOfARoomWithATimerDoesNotWake(t *testing.T) {
	roomType := loadClass(t, evaluator+`
		constructor() { setInterval((root) => root.storage.put("step", String(Number(root.storage.getText("step") ?? 0) + 1)), 100); }
		onRequest(room) { return { body: room.storage.getText("step") }; }`)
	room := roomtest.New(t, roomType)
	saved, client := room.AddRoom(roomType, "saved"), room.Connect()
	room.AdvanceClock(250 * time.Millisecond)
	client.SendText(`room.copyTo("room/saved")`)
	room.AdvanceClock(10 * time.Second)
	require.Equal(t, "2", string(saved.SendRequest(roomd.Request{}).Body))
}

func newTestHost(t *testing.T, roomType *roomd.Type) *apptest.Host {
	application, err := roomd.NewApplication(roomType)
	require.NoError(t, err)
	return apptest.NewHost(application, protocol.RoomID(roomType.Name+"/test"), nil)
}

// sendRequest returns the response's body, or the turn's failure.
func sendRequest(host *apptest.Host, body string) string {
	input := protocol.Event{Kind: protocol.EventRequest, Socket: 1, Request: &protocol.Request{Method: "POST"}, Payload: []byte(body)}
	effects := host.RunTurn(app.Event{Input: input})
	return effects.Failure + string(effects.Outputs[len(effects.Outputs)-1].Payload)
}

const requestEvaluator = `onRequest(room, request) { return { body: String(eval(request.text)) }; }`

func TestIdleChildWithATimerKeepsItsInstance(t *testing.T) {
	host := newTestHost(t, loadClass(t, requestEvaluator+`static childTypes = { note: class { timer = setTimeout(() => {}, 1000); } };`))
	const readTimer = `room.ensureChild("note", "a").getInstance(Object).timer`
	timer := sendRequest(host, readTimer)
	host.Room.EvictIdle()
	host.Room.EvictIdle()
	require.Equal(t, timer, sendRequest(host, readTimer))

	sendRequest(host, "clearTimeout("+timer+")")
	host.Room.EvictIdle()
	host.Room.EvictIdle()
	require.NotEqual(t, timer, sendRequest(host, readTimer))
}

// holdRuntimes takes count runtimes. Those without a room come first.
func holdRuntimes(t *testing.T, p *program, count int) (release func()) {
	var leases []*pool.Lease[*runtime]
	for range count {
		lease, err := p.rooms.Acquire()
		require.NoError(t, err)
		leases = append(leases, lease)
	}
	return func() {
		for _, lease := range leases {
			lease.Release()
		}
	}
}

func TestRoomWithATimerWaitsForASlowNeighbor(t *testing.T) {
	p, types := loadProgram(t, `export default { room: class { `+evaluator+` } };`, Options{})
	room := roomtest.New(t, types[0])
	client := room.Connect()
	requireValues(t, client, `void setTimeout((root) => root.broadcast("fired"), 10)`, `undefined`)
	time.AfterFunc(100*time.Millisecond, holdRuntimes(t, p, 32))
	requireFrames(t, room, client, time.Second, "fired")
}

func TestNeighborThatExceedsALimitRestartsTimersOnlyOnce(t *testing.T) {
	p, types := loadProgram(t, `export default { room: class { `+ticker+evaluator+` } };`, Options{})
	room := roomtest.New(t, types[0])
	client := room.Connect()
	holdRuntimes(t, p, 31)
	faulty := roomtest.New(t, types[0]).AddRoom(types[0], "faulty")
	faulty.Connect().SendText(`new Uint8Array(1 << 30)`)
	requireFrames(t, room, client, 250*time.Millisecond, "#0")
	require.EqualValues(t, 1, p.rooms.RelocationCount.Load())

	for range 3 {
		faulty.Connect().SendText(`new Uint8Array(1 << 30)`)
	}
	requireFrames(t, room, client, 50*time.Millisecond, "#0")
	require.EqualValues(t, 1, p.rooms.RelocationCount.Load())
}

func TestRoomThatMovesDuringALoadLeavesItsRuntimeUsable(t *testing.T) {
	p, types := loadProgram(t, `export default { room: class { `+requestEvaluator+` } };`, Options{})
	host := newTestHost(t, types[0])
	sendRequest(host, `for (let i = 0; i < 99; i++) room.storage.put("k" + i, "v".repeat(50000))`)
	host.CrashRoom()
	sendRequest(host, ``)
	host.LoadError = fmt.Errorf("the room has moved")
	require.PanicsWithError(t, "the room has moved", func() {
		sendRequest(host, `try { [...room.storage.list()] } catch {}`)
	})
	require.False(t, p.quarantine.hasRoom("room/test"))
}

func TestRoomWithTheTimerChildOfRelease060Opens(t *testing.T) {
	// That release had this child and its alarm while a timer was pending.
	previous := &roomd.Type{Name: "room", ChildTypes: []*roomd.Type{legacyTimerType}, New: func(root roomd.Object) (roomd.Handler, error) {
		child, err := root.EnsureChild("roomd-script-timers", "\x00timers")
		if err == nil {
			err = child.SetAlarm(root.Now().Add(4 * time.Second))
		}
		return roomd.BaseHandler{}, err
	}}
	for _, isUsedFirst := range []bool{false, true} {
		room := roomtest.New(t, previous)
		client := room.Connect()
		room.Hibernate()
		room.Deploy(loadClass(t, strings.Replace(ticker, "100", "4500", 1)+evaluator+`static childTypes = { note: class {} };`))
		if isUsedFirst {
			requireValues(t, client, `[[...room.listChildren()], room.getChild("\0timers")]`, `[[],null]`)
		}
		requireFrames(t, room, client, 8500*time.Millisecond, "#0")
		requireValues(t, client, `room.ensureChild("note", "\0timers"); [...room.listChildren()]`, `["\u0000timers"]`)
	}
}

func TestMoveAfterAFailedTimerRestartsTheTimersOfChildren(t *testing.T) {
	room := roomtest.New(t, loadClass(t, evaluator+`static childTypes = { note: class { `+ticker+` } };`))
	client := room.Connect()
	requireValues(t, client, `room.ensureChild("note", "a").getInstance(Object); void setTimeout(() => { throw new Error(); }, 10)`, `undefined`)
	room.AdvanceClock(50 * time.Millisecond)
	room.Move()
	requireFrames(t, room, client, 100*time.Millisecond, "a#0")
	require.Len(t, room.TakeFailures(), 1)
}

// A move constructs only the first instances of a room that has many.
func TestInstancesWithTimersAreListedFirst(t *testing.T) {
	host := newTestHost(t, loadClass(t, requestEvaluator+`static childTypes = { note: class { start() { setTimeout(() => {}, 1000); } } };`))
	sendRequest(host, `for (const name of "abc") room.ensureChild("note", name).getInstance(Object)`)
	objects := host.Room.ListInstances()
	require.Len(t, objects, 4)
	sendRequest(host, `room.getChild("c").getInstance(Object).start()`)
	require.Equal(t, []string{objects[0], objects[3], objects[1], objects[2]}, host.Room.ListInstances())
}

func TestTimersRestartAfterOneHasTimedOut(t *testing.T) {
	host := newTestHost(t, loadClass(t, ticker+requestEvaluator))
	sendRequest(host, ``)
	host.ReloadRoom()
	host.RunTurn(app.Event{Kind: app.EventTimer, Failure: fmt.Errorf("the turn timed out")})
	require.True(t, host.Timers.IsPending)
	host.Now = host.Now.Add(time.Second)
	require.EqualValues(t, host.Now.UnixNano(), host.Timers.DueTime)
	host.RunTurn(app.Event{Kind: app.EventTimer})
	host.Now = host.Now.Add(100 * time.Millisecond)
	require.Len(t, host.RunTurn(app.Event{Kind: app.EventTimer}).Outputs, 1)
}

func TestTimerOfAChildEndsInTheTurnThatEndsTheChild(t *testing.T) {
	const setTimer = `setTimeout((root) => root.broadcast("fired"), 10);`
	for source, expected := range map[string][]string{
		setTimer:                    {"fired"},
		setTimer + `note.delete();`: nil,
		setTimer + `note.abort();`:  nil,
		`note.delete();` + setTimer: nil,
		`note.abort();` + setTimer:  nil,
	} {
		room := roomtest.New(t, loadClass(t, evaluator+`static childTypes = { note: class { onAlarm(note) { `+source+` } } };`))
		client := room.Connect()
		requireValues(t, client, `room.ensureChild("note", "a").setAlarm(room.now + 1)`, `undefined`)
		room.AdvanceClock(time.Second)
		require.Equal(t, expected, client.ReceiveText(), source)
	}
}
