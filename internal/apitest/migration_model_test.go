package apitest_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var (
	modelSeedCount = flag.Uint64("model-seeds", 200, "the number of seeds of TestMigrationInvariants")
	firstModelSeed = flag.Uint64("first-model-seed", 0, "the first seed of TestMigrationInvariants")
)

const (
	// missingTypeText identifies an error of the runtime whose type is not exported.
	missingTypeText = "is not in ChildTypes"
	// bulkSocketCount sockets with the largest attachment exceed MaxTurnSize if their closes are stored.
	bulkSocketCount = roomd.MaxTurnSize / roomd.MaxAttachmentSize
	// maxTurnsPerEvent allows a turn for each socket.
	maxTurnsPerEvent = bulkSocketCount + 1000
)

// TestMigrationInvariants runs random events and deploys on the application of migration_model_app_test.go.
//
//  1. A failed Migrate commits nothing, and only a committed creation or migration raises the schema.
//  2. No handler sees unmigrated data or attachments of its object, and each object is migrated once.
//  3. Each close, alarm and task result is handled once, and uses no retry. Only DiscardChild discards a close.
//  4. Any build whose schema is at least the room's can run the room.
//  5. A turn reports each failed migration, and otherwise only a missing type. It commits at most MaxTurnSize.
//  6. An open or a request is answered once, after the turns of its migrations.
//  7. A client gets no CloseError from a turn in which a migration failed.
//  8. The turn of a migration runs no handler but OnClose. Any other Migrate is reported to the host, and takes no space from full storage.
//  9. A client is refused only after a reported failure in the turns of its event, or an error for a missing type.
func TestMigrationInvariants(t *testing.T) {
	t.Parallel()
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount; seed++ {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { runMigrationModel(t, seed) }) {
			return
		}
	}
}

// TestMigrationInvariantsIfStoredClosesDoNotFit adds a Migrate that exceeds MaxTurnSize together with its stored closes.
func TestMigrationInvariantsIfStoredClosesDoNotFit(t *testing.T) {
	t.Parallel()
	inlineCloseCount := 0
	for seed := *firstModelSeed; seed < *firstModelSeed+*modelSeedCount/20; seed++ {
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := newMigrationModel(t, seed)
			m.runClosingMigrationEvents()
			m.handleRemainingEvents()
			inlineCloseCount += m.inlineCloseCount
		}) {
			return
		}
	}
	require.NotZero(t, inlineCloseCount, "no migration ran the OnClose calls of the sockets that it closed")
}

// migrationModel derives the expected state of a room from the facts that its handlers broadcast.
// A broadcast leaves only with a commit, so the model never sees an attempt that was rolled back.
type migrationModel struct {
	t      *testing.T
	host   *apptest.Host
	random *rand.Rand
	app    *modelApp
	// roomSchema is the highest RequiredSchema. objectSchemas has the existing objects, by path.
	roomSchema    uint32
	objectSchemas map[string]uint32
	// expectedEvents has the path of the object for each event that is still to be handled.
	expectedEvents map[string]string
	// omitsTypes lets deploys omit a child type.
	omitsTypes bool
	// inlineCloseCount counts the OnClose calls that committed in the turn of the migration that closed their sockets.
	inlineCloseCount int
}

// newMigrationModel returns a model after 40 rounds of random events.
func newMigrationModel(t *testing.T, seed uint64) *migrationModel {
	random := rand.New(rand.NewPCG(seed, 0))
	m := &migrationModel{t: t, random: random, objectSchemas: map[string]uint32{}, expectedEvents: map[string]string{}}
	m.app = &modelApp{t: t, random: random, usesPadding: seed%10 == 0, targetPaths: modelPaths}
	m.host = apptest.NewHost(must(roomd.NewApplication(m.app.newType())), "root/test", slog.New(slog.DiscardHandler))
	m.omitsTypes = seed%3 == 0
	m.app.host, m.app.hasSlowHandlers = m.host, seed%2 == 1
	for socket := range protocol.SocketID(40) {
		m.runRandomEvents(socket + 1)
	}
	return m
}

func runMigrationModel(t *testing.T, seed uint64) {
	m := newMigrationModel(t, seed)
	if seed%20 == 3 {
		m.runBulkEvents()
	}
	m.handleRemainingEvents()
}

func chooseElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// runBulkEvents lets the root's handlers close or delete the bulk sockets while their child cannot be migrated.
func (m *migrationModel) runBulkEvents() {
	a, path := m.app, chooseElement(m.random, modelPaths[1:]...)
	m.handleRemainingEvents()
	for index := range protocol.SocketID(bulkSocketCount) {
		m.runEvent(newOpenEvent(2000+index, protocol.Request{Path: path, Subject: bulkSubject}))
	}
	if a.isTypeMissing = m.omitsTypes; !a.isTypeMissing || !strings.Contains(path, "b") {
		a.faults = map[modelCall]func() error{{"Migrate", formatModelPath(path)}: func() error { return errInjected }}
	}
	m.deployBuild(a.schema + 1)
	a.targetPaths = []string{""}
	for socket := range protocol.SocketID(20) {
		a.isPassive = true
		m.runEvent(newOpenEvent(100+socket, protocol.Request{}))
		a.isPassive = false
		m.runEvent(newCloseEvent(100 + socket))
	}
}

// runClosingMigrationEvents sends requests that need the Migrate of closingPath, and that may not fit in one turn with it.
func (m *migrationModel) runClosingMigrationEvents() {
	a, path := m.app, chooseElement(m.random, modelPaths[1:]...)
	m.handleRemainingEvents()
	for index, otherPath := range modelPaths {
		m.runEvent(newOpenEvent(protocol.SocketID(100+index), protocol.Request{Path: otherPath}))
	}
	for index := range protocol.SocketID(bulkSocketCount / 2) {
		m.runEvent(newOpenEvent(2000+index, protocol.Request{Path: path, Subject: bulkSubject}))
	}
	a.closingPath, a.targetPaths = formatModelPath(path), []string{"", path, path, chooseElement(m.random, modelPaths...)}
	a.usesPadding, a.isPassive = true, false
	a.drawFaults()
	m.deployBuild(a.schema + 1)
	for range 10 {
		m.runEvent(newRequestEvent())
	}
}

// handleRemainingEvents deploys a passive build without faults, and requires that it gets every expected event.
func (m *migrationModel) handleRemainingEvents() {
	m.app.faults, m.app.usesPadding, m.app.isPassive, m.app.isTypeMissing = nil, false, true, false
	m.deployBuild(m.roomSchema + m.random.Uint32N(2))
	m.runEvent(app.Event{Kind: app.EventStreamEnd, Gateway: 1, Stream: 1})
	for range 3 {
		m.advanceClock(time.Minute)
	}
	require.Empty(m.t, m.expectedEvents, "events were lost")
}

func (m *migrationModel) deployBuild(schema uint32) {
	m.app.schema = schema
	m.host.Application = must(roomd.NewApplication(m.app.newType()))
	m.host.CrashRoom()
}

func (m *migrationModel) runRandomEvents(newSocket protocol.SocketID) {
	random := m.random
	m.runEvent(newOpenEvent(newSocket, protocol.Request{Path: chooseElement(random, modelPaths...), Session: chooseElement(random, "", "", "", "1")}))
	if random.IntN(4) == 0 {
		m.app.drawFaults()
		m.app.isTypeMissing = m.omitsTypes && random.IntN(2) == 0
		m.deployBuild(m.roomSchema + chooseElement[uint32](random, 0, 1, 1, 2))
	}
	socket := 1 + protocol.SocketID(random.IntN(int(newSocket)))
	switch choice := random.IntN(40); {
	case choice < 8:
		m.runEvent(newFrameEvent(socket, ""))
	case choice < 16:
		m.runEvent(newCloseEvent(socket))
	case choice < 22:
		m.runEvent(newRequestEvent())
	case choice < 30:
		m.advanceClock(chooseElement(random, time.Second, time.Minute))
	case choice < 31:
		m.runEvent(app.Event{Kind: app.EventStreamEnd, Gateway: 1, Stream: 1})
	case choice < 33:
		m.runEvent(app.Event{Kind: app.EventConstruct, Object: "o"})
	case choice < 36 && len(m.host.Tasks) > 0:
		task := m.host.Tasks[0]
		m.host.Tasks = m.host.Tasks[1:]
		m.runEvent(app.Event{Kind: app.EventTaskResult, TaskResult: task(context.Background())})
	default:
		chooseElement(random, m.host.CrashRoom, m.host.MoveRoom, m.host.Room.EvictIdle)()
	}
}

func (m *migrationModel) advanceClock(duration time.Duration) {
	m.host.Now = m.host.Now.Add(duration)
	for turnCount := 0; m.host.AlarmTime != 0 && m.host.AlarmTime <= m.host.Now.UnixMilli(); turnCount++ {
		require.Less(m.t, turnCount, maxTurnsPerEvent, "a timer stays due")
		m.runEvent(app.Event{Kind: app.EventAlarm})
	}
}

func (m *migrationModel) runEvent(event app.Event) {
	for turnCount := 0; m.runTurn(&event); turnCount++ {
		require.Less(m.t, turnCount, maxTurnsPerEvent, "the event is repeated without progress")
	}
}

// runTurn may add what a host reports after a timeout or on full storage.
func (m *migrationModel) runTurn(event *app.Event) (repeat bool) {
	m.app.beginTurn(event.Migrations != nil && len(event.Migrations.Pending) > 0)
	event.IsStorageFull = false
	switch choice := m.random.IntN(30); {
	case m.app.isPassive:
	case choice < 2 && m.app.isMigrationTurn:
		event.Failure = errInjected // The migration timed out.
		m.app.failureCount++
	case choice == 2:
		event.IsStorageFull, event.AcceptsMigrations = true, m.random.IntN(2) == 0
	}
	effects := m.host.RunSingleTurn(*event)
	m.checkFailure(event, effects)
	m.checkRefusal(event, effects)
	// These functions assume more overhead per element than MaxTurnSize does.
	require.LessOrEqual(m.t, app.MeasureWrites(effects.Writes)+app.MeasureOutputs(effects.Outputs), roomd.MaxTurnSize+64<<10)
	if input := event.Input; event.Kind == app.EventInput && (input.Kind == protocol.EventOpen || input.Kind == protocol.EventRequest) {
		isAnswered := slices.ContainsFunc(effects.Outputs, func(output protocol.Output) bool { return output.Socket.ID == input.Socket })
		require.NotEqual(m.t, isAnswered, effects.Repeat, "an open or a request must be either answered or repeated")
	}
	m.applyFacts(event, effects)
	event.PrepareRepetition(effects)
	return effects.Repeat
}

func (m *migrationModel) checkFailure(event *app.Event, effects *app.Effects) {
	a := m.app
	// A handler may answer a missing type with an error of its own.
	isPermitted := a.missingTypeCount > 0 || a.isTypeMissing && strings.Contains(effects.Failure, missingTypeText)
	// The OnClose calls that a migration runs itself can fill the turn.
	isPermitted = isPermitted || a.isMigrationTurn && a.hasClosedBulkSocket && strings.Contains(effects.Failure, roomd.ErrLimitExceeded.Error())
	if a.isMigrationTurn { // An object cannot be migrated if its ancestor has failed.
		for _, failure := range event.Migrations.Failures {
			isPermitted = isPermitted || failure.Cause == effects.Failure
		}
	}
	// A migration that must wait for another is rolled back, and its next turn reports what fails then.
	isWaiting := a.isMigrationTurn && effects.Migrations != nil && len(effects.Migrations.Pending) > len(event.Migrations.Pending)
	if a.failureCount == 0 && !isPermitted {
		require.Empty(m.t, effects.Failure)
	} else if a.failureCount > 0 && (!isWaiting || !a.hasClosedBulkSocket) {
		require.NotEmpty(m.t, effects.Failure, "a failed migration was not reported")
	}
	for _, output := range effects.Outputs {
		require.False(m.t, output.Kind == protocol.OutputClose && output.Code == 4000 && a.missingTypeCount == 0, "a CloseError hid a failed migration")
	}
}

// checkRefusal relies on checkFailure, which has validated each reported failure.
func (m *migrationModel) checkRefusal(event *app.Event, effects *app.Effects) {
	hasFault := effects.Failure != "" || m.app.missingTypeCount > 0 || event.Migrations != nil && len(event.Migrations.Failures) > 0
	for _, output := range effects.Outputs {
		isRefusal := output.Status == 500 || output.Kind == protocol.OutputClose && output.Code == protocol.CloseHandlerFailed
		require.False(m.t, isRefusal && !hasFault, "a client was refused without a fault")
	}
}

func (m *migrationModel) applyFacts(event *app.Event, effects *app.Effects) {
	var expectedSchema uint32
	migrationCount, isRoomDeleted := 0, false
	for _, output := range effects.Outputs {
		if output.Kind != protocol.OutputBroadcast || output.Binary {
			continue
		}
		fields := strings.Split(string(output.Payload), " ")
		fact, path, argument := fields[0], fields[1], fields[2]
		if isRoomDeleted && fact == "create" {
			m.deleteSubtree("/", false)
			isRoomDeleted = false
		}
		switch fact {
		case "begin-migration":
			require.True(m.t, m.app.isMigrationTurn || !event.IsStorageFull || !app.NeedsSpace(effects.Writes), "an inline migration has used full storage")
			require.Equal(m.t, strconv.Itoa(int(m.objectSchemas[path])), argument, "fromSchema of %s", path)
			require.Less(m.t, m.objectSchemas[path], m.app.schema, "%s is migrated twice", path)
			migrationCount++
		case "end-migration":
			migrationCount--
			fallthrough
		case "create":
			m.objectSchemas[path], expectedSchema = m.app.schema, m.app.schema
		case "expect":
			m.expectedEvents[argument] = path
		case "handle":
			require.Contains(m.t, m.expectedEvents, argument)
			if m.app.isMigrationTurn && m.expectedEvents[argument] == m.app.closingPath && m.app.hasClosedBulkSocket {
				m.inlineCloseCount++
			}
			delete(m.expectedEvents, argument)
		case "delete":
			m.deleteSubtree(path, false)
		case "discard":
			m.deleteSubtree(path+argument+"/", true)
		case "delete-room":
			isRoomDeleted = true
		}
	}
	if isRoomDeleted {
		m.deleteSubtree("/", false)
	}
	require.Zero(m.t, migrationCount, "a failed Migrate has committed")
	require.Equal(m.t, expectedSchema, effects.RequiredSchema)
	m.roomSchema = max(m.roomSchema, effects.RequiredSchema)
}

func (m *migrationModel) deleteSubtree(root string, mayDiscardCloses bool) {
	maps.DeleteFunc(m.objectSchemas, func(path string, _ uint32) bool { return strings.HasPrefix(path, root) })
	maps.DeleteFunc(m.expectedEvents, func(event, path string) bool {
		if !strings.HasPrefix(path, root) {
			return false
		}
		require.True(m.t, mayDiscardCloses || !strings.HasPrefix(event, "close"), "Delete of %s discarded %s of %s", root, event, path)
		return true
	})
}
