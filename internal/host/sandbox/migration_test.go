package sandbox_test

import (
	"os"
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
	host := apptest.NewHost(must(app.New(newParentType(0))), "parent/room", discardLogger)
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
