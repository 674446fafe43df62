package sandbox_test

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newParentType returns a type whose sockets load a child when they open and close. The child's migration ends the process.
func newParentType(schema uint32) *roomd.Type {
	construct := func(roomd.Object) (roomd.Handler, error) { return parentHandler{}, nil }
	return &roomd.Type{Name: "parent", Schema: schema, New: construct, ChildTypes: []*roomd.Type{{
		Name: "child", New: construct,
		Migrate: func(roomd.Object, uint32) error {
			os.Exit(3)
			return nil
		},
	}, {
		Name: "healthy", New: construct, Migrate: func(roomd.Object, uint32) error { return nil },
	}}}
}

type parentHandler struct{ roomd.BaseHandler }

func (parentHandler) OnOpen(room roomd.Object, _ roomd.Socket, _ *roomd.Request) error {
	_, err := room.EnsureChild("child", "child")
	return err
}

func (parentHandler) OnClose(room roomd.Object, _ roomd.Socket, _ roomd.CloseStatus) error {
	_, err := room.GetChild("child")
	return err
}

const healthyChildCount = 5

// OnRequest loads healthyChildCount children. If the body names a directory, it then adds a file to that and ends the process.
func (parentHandler) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	for index := range healthyChildCount {
		if _, err := room.EnsureChild("healthy", strconv.Itoa(index)); err != nil {
			return roomd.Response{}, err
		}
	}
	if len(request.Body) > 0 {
		must(0, os.WriteFile(filepath.Join(string(request.Body), rand.Text()), nil, 0o600))
		os.Exit(3)
	}
	return roomd.Response{}, nil
}

// observedApplication counts the calls of [app.RoomConfig.OnChildMigration].
type observedApplication struct {
	app.Application
	migrationCount atomic.Int32
}

func (a *observedApplication) NewRoom(config app.RoomConfig) app.Room {
	config.OnChildMigration = func(string) { a.migrationCount.Add(1) }
	return a.Application.NewRoom(config)
}

func TestCrashInAChildMigrationKeepsTheCloseEventOfItsParent(t *testing.T) {
	host := apptest.NewHost(must(roomd.NewApplication(newParentType(0))), "parent/room", discardLogger)
	host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventOpen, Socket: 1, Request: &protocol.Request{}}})
	observed := &observedApplication{Application: newFixture(t, 1, "parent/room")}
	host.Application = observed
	host.CrashRoom()
	defer host.Room.Close()
	require.EqualValues(t, 1, host.RunTurn(newFrameEvent(1, "")).RequiredSchema, "the root is migrated")

	host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventClose, Socket: 1, Code: 1000}})
	require.Equal(t, host.Now.Add(time.Minute).UnixMilli(), host.AlarmTime)
	require.EqualValues(t, 2, observed.migrationCount.Load(), "the host learns of the migration in both attempts")
}

func TestCrashAfterMigrationsIsNotRepeatedForEachChild(t *testing.T) {
	host := apptest.NewHost(must(roomd.NewApplication(newParentType(0))), "parent/room", discardLogger)
	event := app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventRequest, Socket: 2, Request: &protocol.Request{}}}
	host.RunTurn(event)
	host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventOpen, Socket: 1, Request: &protocol.Request{}}})
	host.Application = newFixture(t, 1, "parent/room")
	host.CrashRoom()
	defer host.Room.Close()
	require.EqualValues(t, 1, host.RunTurn(newFrameEvent(1, "")).RequiredSchema, "the root is migrated")

	crashDirectory := t.TempDir()
	event.Input.Payload = []byte(crashDirectory)
	effects := app.Effects{Repeat: true}
	for effects.Repeat {
		effects = app.Effects{}
		require.NoError(t, host.Room.RunTurn(&event, &effects))
		host.Store.ApplyWrites(effects.Writes)
	}
	require.EqualValues(t, 500, effects.Outputs[0].Status)
	require.Len(t, must(os.ReadDir(crashDirectory)), 2, "the attempt that counts the migration as failed does not crash")
}
