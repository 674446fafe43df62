// Package proberoom is the room type that package probe verifies. It is separate because
// the command line, which package roomd imports, includes that client.
package proberoom

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
)

// Type is the room type "probe". Any client can make it fail or delete a room, so
// only test clusters serve it.
var Type = NewType(0)

const (
	childTypeName = "probe-child"
	logPrefix     = "log/"
)

// NewType returns [Type] with the given schema.
func NewType(schema uint32) *roomd.Type {
	startTime := time.Now()
	return NewTypeWithClock(schema, func() env.Instant { return env.Instant(time.Since(startTime)) })
}

// NewTypeWithClock is like [NewType] for a host whose monotonic clock is getInstant.
func NewTypeWithClock(schema uint32, getInstant func() env.Instant) *roomd.Type {
	h := handler{schema, getInstant}
	child := roomd.Type{
		Name: childTypeName,
		New:  func(roomd.Object) (roomd.Handler, error) { return h, nil },
		Migrate: func(object roomd.Object, _ uint32) error {
			return h.recordEvent(object, &probe.Event{Command: probe.Command{Kind: probe.KindMigrate}})
		},
		Tasks: map[string]roomd.TaskFunc{
			string(probe.KindStartTask): func(_ context.Context, task roomd.Task) ([]byte, error) {
				return json.Marshal(taskOutput{Token: string(task.Input), Epoch: task.Epoch})
			},
			string(probe.KindStartEndlessTask): func(ctx context.Context, _ roomd.Task) ([]byte, error) {
				<-ctx.Done()
				return nil, ctx.Err()
			},
		},
	}
	root := child
	root.Name, root.Schema, root.ChildTypes = "probe", schema, []*roomd.Type{&child}
	root.AutoResponses = map[string]string{probe.AutoRequest: probe.AutoResponse}
	return &root
}

// taskOutput is the result of a KindStartTask.
type taskOutput struct {
	Token string
	Epoch uint64
}

// handler serves the root and every child.
type handler struct {
	schema     uint32
	getInstant func() env.Instant
}

func (handler) OnChildOpen(object roomd.Object, name string, _ *roomd.Request) error {
	_, err := object.EnsureChild(childTypeName, name)
	return err
}

func (h handler) OnOpen(object roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	return h.handleSocketEvent(object, socket, &probe.Event{Command: probe.Command{Kind: probe.KindOpen, Token: request.Query.Get("token")}})
}

func (h handler) OnClose(object roomd.Object, socket roomd.Socket, status roomd.CloseStatus) error {
	return h.handleSocketEvent(object, socket, &probe.Event{Command: probe.Command{Kind: probe.KindClose}, CloseCode: status.Code})
}

func (h handler) OnFrame(object roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	var event probe.Event
	if json.Unmarshal(frame.Data, &event.Command) != nil {
		event.Command = probe.Command{Kind: probe.KindUnexpected, Token: string(frame.Data)}
	}
	return h.handleSocketEvent(object, socket, &event)
}

func (h handler) OnAlarm(object roomd.Object, _ roomd.Alarm) error {
	return h.recordEvent(object, &probe.Event{Command: probe.Command{Kind: probe.KindAlarm}, Instant: h.getInstant()})
}

func (h handler) OnTaskResult(object roomd.Object, result roomd.TaskResult) error {
	if errors.Is(result.Err, roomd.ErrTaskInterrupted) {
		return h.recordEvent(object, &probe.Event{Command: probe.Command{Kind: probe.KindTaskInterrupted, Token: string(result.Input)}})
	}
	var output taskOutput
	_ = json.Unmarshal(result.Output, &output) // The model rejects an empty token.
	return h.recordEvent(object, &probe.Event{Command: probe.Command{Kind: probe.KindTaskResult, Token: output.Token}, TaskEpoch: output.Epoch})
}

// OnRequest answers a GET with the [probe.Log], and a [probe.Command] with its [probe.Event].
func (h handler) OnRequest(root roomd.Object, request *roomd.Request) (roomd.Response, error) {
	if request.Method == http.MethodGet {
		return encodeResponse(h.readLog(root))
	}
	var event probe.Event
	if err := json.Unmarshal(request.Body, &event.Command); err != nil {
		return roomd.Response{}, err
	}
	return encodeResponse(&event, h.handleEvent(root, roomd.Socket{}, &event))
}

func encodeResponse(value any, err error) (response roomd.Response, _ error) {
	if err == nil {
		response.Body, err = json.Marshal(value)
	}
	return response, err
}

func (h handler) handleSocketEvent(object roomd.Object, socket roomd.Socket, event *probe.Event) error {
	tags, tagsError := socket.GetTags()
	attachment, attachmentError := socket.GetAttachment()
	event.Socket, event.SocketTag, event.Attachment = socket.ID(), strings.Join(tags, ","), string(attachment)
	return cmp.Or(tagsError, attachmentError, h.handleEvent(object, socket, event))
}

// handleEvent records event and applies its command.
func (h handler) handleEvent(object roomd.Object, socket roomd.Socket, event *probe.Event) (err error) {
	for name := range strings.FieldsFuncSeq(event.Child, func(character rune) bool { return character == '/' }) {
		if object, err = object.EnsureChild(childTypeName, name); err != nil {
			return err
		}
	}
	if event.Kind == probe.KindStartTask || event.Kind == probe.KindStartEndlessTask {
		id, err := object.StartTask(string(event.Kind), []byte(event.Token))
		if err != nil {
			return err
		}
		event.IsTaskDeferred = engine.Object(object).IsTaskDeferred(id)
	}
	if err := h.recordEvent(object, event); err != nil {
		return err
	}
	switch event.Kind {
	case probe.KindSetTag:
		return cmp.Or(socket.SetTags(event.Tag), socket.SetAttachment([]byte(event.Token)))
	case probe.KindSetAlarm:
		return object.SetAlarm(time.UnixMilli(event.DueTime))
	case probe.KindDeleteAlarm:
		return object.DeleteAlarm()
	case probe.KindAbort:
		return object.Abort()
	case probe.KindDelete:
		// Neither this task's result nor this alarm may reach a successor.
		_, err = object.StartTask(string(probe.KindStartTask), []byte(event.Token))
		return cmp.Or(err, object.SetAlarm(object.Now()), object.Delete())
	case probe.KindFail:
		return errors.New("probe: failure requested by the client")
	}
	return err
}

// recordEvent completes event, appends it to the root's log and broadcasts it.
func (h handler) recordEvent(object roomd.Object, event *probe.Event) (err error) {
	root := object
	for root.Path() != "" {
		if root, err = root.GetParent(); err != nil {
			return err
		}
	}
	if event.Number, err = incrementCounter(root, "event-count"); err != nil {
		return err
	}
	if event.ObjectNumber, err = incrementCounter(object, "object-event-count"); err != nil {
		return err
	}
	event.Object, event.Epoch, event.Schema, event.Time = object.Path(), object.Epoch(), h.schema, object.Now().UnixMilli()
	data, err := json.Marshal(event)
	audience, recipients := root, roomd.Recipients{}
	if event.Kind == probe.KindBroadcast {
		audience, recipients.Tags = object, strings.Fields(event.Tag)
	}
	return cmp.Or(err,
		root.Storage().Put(fmt.Sprintf("%s%09d", logPrefix, event.Number), data),
		audience.BroadcastTo(recipients, roomd.Frame{Data: data}))
}

func incrementCounter(object roomd.Object, key string) (int, error) {
	stored, err := object.Storage().Get(key)
	count, _ := strconv.Atoi(string(stored)) // An absent counter is 0.
	return count + 1, cmp.Or(err, object.Storage().Put(key, []byte(strconv.Itoa(count+1))))
}

func (h handler) readLog(root roomd.Object) (probe.Log, error) {
	log := probe.Log{Epoch: root.Epoch(), Time: root.Now().UnixMilli(), Instant: h.getInstant()}
	for entry, err := range root.Storage().List(roomd.Range{Prefix: logPrefix}) {
		var event probe.Event
		if err := cmp.Or(err, json.Unmarshal(entry.Value, &event)); err != nil {
			return log, err
		}
		log.Events = append(log.Events, event)
	}
	return log, nil
}
