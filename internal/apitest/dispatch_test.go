package apitest_test

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// overwritingHandler records the data of each event, and then overwrites it in place.
type overwritingHandler struct {
	roomd.BaseHandler
	received []string
}

func (h *overwritingHandler) consumeData(data []byte) {
	h.received = append(h.received, string(data))
	clear(data)
}

func (h *overwritingHandler) OnFrame(root roomd.Object, _ roomd.Socket, frame roomd.Frame) error {
	h.consumeData(frame.Data)
	return getError(root.StartTask("task", nil))
}

func (h *overwritingHandler) OnRequest(_ roomd.Object, request *roomd.Request) (roomd.Response, error) {
	h.consumeData(request.Body)
	return roomd.Response{}, nil
}

func (h *overwritingHandler) OnTaskResult(_ roomd.Object, result roomd.TaskResult) error {
	h.consumeData(result.Output)
	return nil
}

// The host and the room both run an event again after they have discarded the effects of its turn.
func TestHandlerCannotModifyItsEvent(t *testing.T) {
	handler, taskOutput := new(overwritingHandler), []byte("output")
	host := apptest.NewHost(must(roomd.NewApplication(&roomd.Type{
		Name: "root", New: func(roomd.Object) (roomd.Handler, error) { return handler, nil },
		Tasks: map[string]roomd.TaskFunc{"task": func(context.Context, roomd.Task) ([]byte, error) { return taskOutput, nil }},
	})), "root/test", slog.New(slog.DiscardHandler))
	host.RunTurn(newOpenEvent(1, protocol.Request{}))
	frame, request := newFrameEvent(1, "frame"), newOpenEvent(2, protocol.Request{})
	request.Input.Kind, request.Input.Payload = protocol.EventRequest, []byte("body")
	for _, event := range []app.Event{frame, frame, request, request} {
		host.RunTurn(event)
	}
	host.RunTurn(app.Event{Kind: app.EventTaskResult, TaskResult: host.Tasks[0](t.Context())})
	require.Equal(t, []string{"frame", "frame", "body", "body", "output"}, handler.received)
	require.Equal(t, "output", string(taskOutput))
}

func TestNilPointerAsAnErrorFailsOnlyItsTurn(t *testing.T) {
	var nilError *fs.PathError
	for _, err := range []error{nilError, errors.Join(&roomd.CloseError{Code: 4000}, nilError)} {
		f := newFixture(t)
		f.ErrorContains(f.tryTurn(func(roomd.Object) error { return err }), "nil pointer dereference")
		f.runTurn(func(roomd.Object) {})
	}
}
