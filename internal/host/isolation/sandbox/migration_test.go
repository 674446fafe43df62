package sandbox_test

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strconv"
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
	tasks := map[string]roomd.TaskFunc{"task": func(context.Context, roomd.Task) ([]byte, error) { return []byte("output"), nil }}
	return &roomd.Type{Name: "parent", Schema: schema, New: construct, Tasks: tasks, ChildTypes: []*roomd.Type{{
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

func (parentHandler) OnFrame(room roomd.Object, _ roomd.Socket, frame roomd.Frame) (err error) {
	if string(frame.Data) == "task" {
		_, err = room.StartTask("task", nil)
	}
	return err
}

// OnTaskResult broadcasts the result after it has loaded the children of OnRequest.
func (h parentHandler) OnTaskResult(room roomd.Object, result roomd.TaskResult) error {
	_, err := h.OnRequest(room, &roomd.Request{})
	return errors.Join(err, result.Err, room.Broadcast(roomd.Text(string(result.Output))))
}

const healthyChildCount = 5

// OnRequest loads healthyChildCount children. If the body names a directory, it then adds a file to that and ends the process.
// With the method EXIT, it ends the process if a child cannot be loaded. With EXIT_FIRST, it loads none while the directory is empty.
func (parentHandler) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	for index := range healthyChildCount {
		if request.Method == "EXIT_FIRST" && len(must(os.ReadDir(string(request.Body)))) == 0 {
			break
		}
		if _, err := room.EnsureChild("healthy", strconv.Itoa(index)); err != nil {
			if request.Method == "EXIT" {
				os.Exit(3)
			}
			return roomd.Response{}, err
		}
	}
	if len(request.Body) > 0 {
		must(0, os.WriteFile(filepath.Join(string(request.Body), rand.Text()), nil, 0o600))
		os.Exit(3)
	}
	return roomd.Response{}, nil
}

func TestCrashInAChildMigrationKeepsTheCloseEventOfItsParent(t *testing.T) {
	host := apptest.NewHost(must(roomd.NewApplication(newParentType(0))), "parent/room", discardLogger)
	host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventOpen, Socket: 1, Request: &protocol.Request{}}})
	host.Application = newFixture(t, 1, "parent/room")
	host.CrashRoom()
	defer host.Room.Close()
	require.EqualValues(t, 1, host.RunTurn(newFrameEvent(1, "")).RequiredSchema, "the root is migrated")

	effects := host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventClose, Socket: 1, Code: 1000}})
	require.Equal(t, host.Now.Add(time.Minute).UnixMilli(), host.AlarmTime)
	require.Contains(t, effects.Failure, `migrate object "child": the room's process ended`)
}

func TestCrashAfterMigrationsIsNotRepeatedForEachChild(t *testing.T) { testCrashCount(t, "GET") }

func TestCrashCountOutlastsTheTurnsOfMigrations(t *testing.T) { testCrashCount(t, "EXIT_FIRST") }

func testCrashCount(t *testing.T, method string) {
	host := apptest.NewHost(must(roomd.NewApplication(newParentType(0))), "parent/room", discardLogger)
	event := app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventRequest, Socket: 2, Request: &protocol.Request{}}}
	host.RunTurn(event)
	host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventOpen, Socket: 1, Request: &protocol.Request{}}})
	host.Application = newFixture(t, 1, "parent/room")
	host.CrashRoom()
	defer host.Room.Close()
	require.EqualValues(t, 1, host.RunTurn(newFrameEvent(1, "")).RequiredSchema, "the root is migrated")

	crashDirectory := t.TempDir()
	event.Input.Payload, event.Input.Request.Method = []byte(crashDirectory), method
	require.EqualValues(t, 500, host.RunTurn(event).Outputs[0].Status)
	require.Len(t, must(os.ReadDir(crashDirectory)), 2, "an event ends two processes before it fails")
}

func TestRequestSucceedsIfItsHandlerExitsAfterTheErrorForAStaleChild(t *testing.T) {
	host := apptest.NewHost(must(roomd.NewApplication(newParentType(0))), "parent/room", discardLogger)
	input := protocol.Event{Kind: protocol.EventRequest, Socket: 2, Request: &protocol.Request{Method: "EXIT"}}
	host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: input})
	host.Application = newFixture(t, 1, "parent/room")
	host.CrashRoom()
	defer host.Room.Close()
	require.EqualValues(t, 200, host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: input}).Outputs[0].Status)
}

func TestTaskResultSurvivesTheMigrationsOfItsHandler(t *testing.T) {
	host := apptest.NewHost(must(roomd.NewApplication(newParentType(0))), "parent/room", discardLogger)
	host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventRequest, Socket: 2, Request: &protocol.Request{}}})
	host.RunTurn(app.Event{Gateway: 1, Stream: 1, Input: protocol.Event{Kind: protocol.EventOpen, Socket: 1, Request: &protocol.Request{}}})
	host.Application = newFixture(t, 1, "parent/room")
	host.CrashRoom()
	defer host.Room.Close()
	task := host.RunTurn(newFrameEvent(1, "task")).Tasks[0]

	effects := host.RunTurn(app.Event{Kind: app.EventTaskResult, TaskResult: task(t.Context())})
	require.Empty(t, effects.Failure)
	require.EqualValues(t, 1, effects.RequiredSchema, "the children are migrated")
	require.Len(t, effects.Outputs, 1)
	require.Equal(t, "output", string(effects.Outputs[0].Payload))
}
