// Package roomtest unit-tests a room type in process, without a cluster.
//
// It runs the production object runtime over a store in memory. Every call returns
// once its turns have committed and their output has been delivered, and time passes
// only in [Room.AdvanceClock], so tests neither wait nor poll.
//
//	room := roomtest.New(t, chat.Type)
//	alice, bob := room.Connect(), room.Connect()
//	room.Crash()
//	alice.SendText("hello")
//	received := bob.ReceiveText() // ["hello"]
//
// The most common defect in a room type is state that lives only in its instance.
// [Run] finds it by repeating a test with the instances discarded before every turn.
//
// A Room and its clients are not safe for concurrent use.
package roomtest

import (
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxAlarmsPerInstant detects an alarm that keeps scheduling itself for the current time.
const maxAlarmsPerInstant = 100_000

// Room is a room with the ID "test", or that of [Room.AddRoom]. Its clock starts on January 1, 2030 UTC.
type Room struct {
	t        reporter
	id       protocol.RoomID
	group    *group
	host     *apptest.Host
	gateway  gateway
	presence map[protocol.SocketKey]*protocol.PresenceValue
	// beforeTurn, unless nil, discards the instances.
	beforeTurn func(*Room)
	failures   []error
	// lastMessageID is that of the last message that the room has sent.
	lastMessageID protocol.MessageID
	// schema is the highest of the room's stored objects.
	schema uint32

	sessionCount         int
	disconnectedSessions map[*session]bool
}

// New returns an empty room. It fails the test if roomType is invalid. In an
// example, which has no test, t is nil and a failure panics.
func New(t testing.TB, roomType *roomd.Type) *Room {
	if t == nil {
		return newRoom(panicReporter{}, new(group), roomType, "test")
	}
	t.Helper()
	return newRoom(t, new(group), roomType, "test")
}

func newRoom(t reporter, rooms *group, roomType *roomd.Type, id string) *Room {
	t.Helper()
	room := &Room{t: t, group: rooms, gateway: newGateway(1), presence: map[protocol.SocketKey]*protocol.PresenceValue{}}
	room.disconnectedSessions = map[*session]bool{}
	application := newApplication(room.t, roomType)
	logger := slog.New(slog.NewTextHandler(room.t.Output(), &slog.HandlerOptions{ReplaceAttr: room.recordFailure}))
	room.id = protocol.RoomID(roomType.Name + "/" + id)
	room.host = apptest.NewHost(application, room.id, logger)
	rooms.rooms = append(rooms.rooms, room)
	return room
}

// Run runs test four times, as subtests with a new room each: once undisturbed, and
// once each with [Room.Hibernate], [Room.Move] and [Room.Crash] before every turn.
// The epoch differs between the runs; nothing else that a client observes should.
//
// Those three would interrupt a pending task, so a room that has one instead loses its instances,
// as it does after a failed turn. To test the interruption itself, call [Room.Crash].
//
// An event whose progress is only in memory starts again after each disturbance,
// and gets one turn further each time. It is thus disturbed once after each of its turns.
func Run(t *testing.T, roomType *roomd.Type, test func(t *testing.T, room *Room)) {
	t.Helper()
	for _, mode := range []struct {
		name       string
		beforeTurn func(*Room)
	}{{"undisturbed", nil}, {"hibernate", (*Room).Hibernate}, {"move", (*Room).Move}, {"crash", (*Room).Crash}} {
		t.Run(mode.name, func(t *testing.T) {
			room := New(t, roomType)
			room.beforeTurn = mode.beforeTurn
			test(t, room)
		})
	}
}

func newApplication(t reporter, roomType *roomd.Type) app.Application {
	t.Helper()
	application, err := roomd.NewApplication(roomType)
	if err != nil {
		t.Fatalf("%v", err)
	}
	return application
}

// Hibernate discards the room's instances and cached keys, and keeps its epoch. As
// on a host, it has no effect while a task or a script's timer is pending.
func (r *Room) Hibernate() {
	if len(r.host.Tasks) == 0 && !r.host.Timers.IsPending {
		r.host.ReloadRoom()
	}
}

// Move hands the room to another host: the epoch increases, the instances are
// discarded, the cached keys are transferred, and pending tasks are interrupted.
func (r *Room) Move() { r.host.MoveRoom() }

// Crash is like [Room.Move], except that the next host starts from the store alone.
func (r *Room) Crash() { r.host.CrashRoom() }

// Deploy moves the room to a host that runs another version of its type.
func (r *Room) Deploy(roomType *roomd.Type) {
	r.t.Helper()
	r.host.Application = newApplication(r.t, roomType)
	r.Move()
}

// CrashGateway disconnects every client without a Close frame, like [Client.LoseConnection].
func (r *Room) CrashGateway() {
	crashed := r.gateway
	r.gateway = newGateway(crashed.incarnation + 1)
	for _, client := range crashed.clients {
		client.markDisconnected()
	}
	r.runEvent(app.Event{Kind: app.EventStreamEnd, Gateway: crashed.incarnation, Stream: streamID})
	r.AdvanceClock(0)
}

// Now returns the time of the room's clock.
func (r *Room) Now() time.Time { return r.host.Now }

// AdvanceClock advances the clock by duration, and runs each alarm and each retry of a message at its due time.
// An interrupted task is reported within 2 seconds.
func (r *Room) AdvanceClock(duration time.Duration) {
	end := r.host.Now.Add(duration)
	for count := 0; ; count++ {
		dueTime, runWork := r.group.findNextWork()
		if runWork == nil || dueTime.After(end) {
			break
		}
		if dueTime.After(r.host.Now) {
			r.group.setClock(dueTime)
			count = 0
		} else if count == maxAlarmsPerInstant {
			r.t.Fatalf("roomtest: %d alarms were due at %v, counting messages; "+
				"an alarm probably schedules itself without a delay, or messages form a cycle", count, r.host.Now)
		}
		runWork()
	}
	r.group.setClock(end)
}

// findNextWork returns the earliest delivery, alarm or timer of any room. runWork is nil if there is none.
func (g *group) findNextWork() (dueTime time.Time, runWork func()) {
	if message := g.findNextMessage(); message != nil {
		dueTime, runWork = message.retryTime, func() { g.deliverMessage(message) }
	}
	for _, room := range g.rooms {
		if alarmTime := time.UnixMilli(room.host.AlarmTime); room.host.AlarmTime != 0 && (runWork == nil || alarmTime.Before(dueTime)) {
			dueTime, runWork = alarmTime, func() { room.runEvent(app.Event{Kind: app.EventAlarm}) }
		}
		if timerTime := time.Unix(0, int64(room.host.Timers.DueTime)); room.host.Timers.IsPending && (runWork == nil || timerTime.Before(dueTime)) {
			dueTime, runWork = timerTime, func() { room.runEvent(app.Event{Kind: app.EventTimer}) }
		}
	}
	return dueTime, runWork
}

func (g *group) setClock(now time.Time) {
	for _, room := range g.rooms {
		room.host.Now = now
	}
}

// RunTasks runs the pending tasks in the order in which they were started, delivers
// their outputs and results, and returns their number. Tasks that these results start stay pending.
func (r *Room) RunTasks() int {
	count := len(r.host.Tasks)
	for range count {
		for !r.runTaskStep() {
		}
	}
	r.AdvanceClock(0)
	return count
}

// StepTask runs the first pending task until its next [roomd.Task.Emit] or its end, and delivers that output or
// result. A test can thus send frames or crash the room between two outputs. It fails the test if no task is pending.
func (r *Room) StepTask() (isFinished bool) {
	r.t.Helper()
	if len(r.host.Tasks) == 0 {
		r.t.Fatalf("roomtest: StepTask needs a pending task")
	}
	isFinished = r.runTaskStep()
	r.AdvanceClock(0)
	return isFinished
}

func (r *Room) runTaskStep() (isFinished bool) {
	event := r.host.RunTaskStep(r.t.Context())
	r.runEvent(event)
	if isFinished = event.Kind == app.EventTaskResult; isFinished {
		r.host.Tasks = r.host.Tasks[1:]
	}
	return isFinished
}

// TakeFailures returns the errors and panics that failed a turn since the previous
// call, other than a [roomd.CloseError]. They are also written to the test's log.
func (r *Room) TakeFailures() []error {
	failures := r.failures
	r.failures = nil
	return failures
}

func (r *Room) recordFailure(_ []string, attribute slog.Attr) slog.Attr {
	if failure, isFailure := attribute.Value.Any().(app.TurnError); isFailure {
		r.failures = append(r.failures, failure.Cause)
	}
	return attribute
}

func (r *Room) runTurn(event app.Event) *app.Effects {
	effects := r.host.RunSingleTurn(event)
	r.gateway.deliverEffects(effects)
	r.schema = max(r.schema, effects.RequiredSchema)
	r.addMessages(effects.Messages.Sent)
	r.deleteReceipts(effects.Messages.IdleReceipts)
	for disconnected := range r.disconnectedSessions {
		disconnected.recordOutputs(effects.Outputs)
	}
	for _, value := range effects.Presence {
		r.storePresence(value)
	}
	for _, output := range effects.Outputs {
		for _, departures := range app.TakeTagRemoval(&output, r.encodeScope) {
			for !departures.IsEmpty() {
				r.runEvent(departures.TakeEvent())
			}
		}
		if last := r.presence[output.Socket]; last != nil && output.Kind == protocol.OutputClearPresence {
			delete(r.presence, output.Socket)
			if departure, isNeeded := app.NewDeparture(&output, last); isNeeded {
				r.runEvent(departure)
			}
		}
	}
	return effects
}

// runEvent runs turns until event is consumed, and returns the effects of the last.
func (r *Room) runEvent(event app.Event) *app.Effects {
	// undisturbedCount counts the turns since the last disturbance, and the next one follows after turnLimit.
	undisturbedCount, turnLimit := 0, 0
	for {
		if undisturbedCount >= turnLimit {
			r.disturbRoom(&event)
			undisturbedCount, turnLimit = 0, turnLimit+1
		}
		effects := r.runTurn(event)
		if !effects.Repeat {
			return effects
		}
		event.PrepareRepetition(effects)
		if undisturbedCount++; len(effects.Writes) > 0 || effects.Migrations != nil {
			turnLimit = 0 // The turn's progress outlives the instances.
		}
	}
}

func (r *Room) disturbRoom(event *app.Event) {
	switch {
	case r.beforeTurn == nil:
	case event.Kind == app.EventTimer: // It would only construct the instances again, and no timer would ever run.
	case len(r.host.Tasks) > 0:
		r.host.DiscardInstances()
	default:
		r.beforeTurn(r)
	}
}

// encodeScope implements the parameter of [app.TakeTagRemoval].
func (r *Room) encodeScope(scope string) [][]byte {
	var values []protocol.PresenceValue
	for _, key := range slices.SortedFunc(maps.Keys(r.presence), protocol.SocketKey.Compare) {
		if value := r.presence[key]; value.Scope == scope {
			values = append(values, *value)
		}
	}
	return app.EncodeDepartedValues(values)
}

func (r *Room) storePresence(value protocol.PresenceValue) {
	r.presence[value.GetSocket()] = &value
}

// runInput runs an event from the gateway, and then the alarms that are due.
func (r *Room) runInput(input protocol.Event) { r.runInputEvent(app.Event{Input: input}) }

func (r *Room) runInputEvent(event app.Event) {
	r.gateway.eventSeq++
	event.Gateway, event.Stream, event.Seq = r.gateway.incarnation, streamID, r.gateway.eventSeq
	r.runEvent(event)
	r.AdvanceClock(0)
}
