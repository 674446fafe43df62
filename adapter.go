package roomd

import (
	"context"
	"iter"

	"github.com/mabrook-studio/roomd/internal/engine"
)

// This file converts between the types of this package and those of the engine. Aliases would
// need no conversion, but the documentation would then omit their fields and methods.

// convertTypes adds each result to converted, so that a cycle in ChildTypes ends, and the engine can report it.
func convertTypes(types []*Type, converted map[*Type]*engine.Type) []*engine.Type {
	return convertSlice(types, func(definition *Type) *engine.Type {
		if definition != nil && converted[definition] == nil {
			converted[definition] = definition.toEngine()
			converted[definition].ChildTypes = convertTypes(definition.ChildTypes, converted)
		}
		return converted[definition]
	})
}

// toEngine omits ChildTypes.
func (t *Type) toEngine() *engine.Type {
	result := &engine.Type{
		Name:                t.Name,
		Tasks:               make(map[string]engine.TaskFunc, len(t.Tasks)),
		MigrateStep:         convertStepFunc(t.MigrateStep),
		RevertStep:          convertStepFunc(t.RevertStep),
		OpenSendsSnapshot:   t.OpenSendsSnapshot,
		ResumeGracePeriod:   t.ResumeGracePeriod,
		TypeOptions:         t.Internal,
		Schema:              t.Schema,
		AutoResponses:       t.AutoResponses,
		Subprotocols:        t.Subprotocols,
		RefusalCode:         t.RefusalCode,
		AcceptsTokenMessage: t.AcceptsTokenMessage,
		AcceptsIDMessage:    t.AcceptsIDMessage,
		MaxMessageSize:      t.MaxMessageSize,
		MaxStorageSize:      t.MaxStorageSize,
		DevPage:             t.DevPage,
	}
	if t.New != nil {
		result.New = func(object engine.Object) (engine.Handler, error) {
			handler, err := t.New(Object(object))
			if handler == nil {
				return nil, err
			}
			return handlerAdapter{handler}, err
		}
	}
	if t.Migrate != nil {
		result.Migrate = func(object engine.Object, fromSchema uint32) error {
			return t.Migrate(Object(object), fromSchema)
		}
	}
	for name, run := range t.Tasks {
		if run != nil {
			result.Tasks[name] = func(ctx context.Context, task engine.Task) ([]byte, error) { return run(ctx, convertTask(task)) }
		}
	}
	if t.Departure != nil {
		result.Departure = func(last engine.Frame) (engine.Frame, error) {
			frame, err := t.Departure(Frame(last))
			return engine.Frame(frame), err
		}
	}
	if t.OnToken != nil {
		result.OnToken = func(object engine.Object, socket engine.Socket, request *engine.Request) error {
			return t.OnToken(Object(object), Socket(socket), (*Request)(request))
		}
	}
	if t.HasDeletedData != nil {
		result.HasDeletedData = func(entries []engine.Entry) (bool, error) {
			return t.HasDeletedData(convertSlice(entries, func(entry engine.Entry) Entry { return Entry(entry) }))
		}
	}
	return result
}

func convertTask(task engine.Task) Task {
	return Task{
		ID: task.ID, RoomType: task.RoomType, RoomID: task.RoomID, Epoch: task.Epoch,
		Input: task.Input, Logger: task.Logger, emit: task.Emit,
	}
}

// handlerAdapter implements [engine.Handler].
type handlerAdapter struct{ handler Handler }

func (a handlerAdapter) GetInstance() any { return a.handler }

func (a handlerAdapter) OnOpen(object engine.Object, socket engine.Socket, request *engine.Request) error {
	return a.handler.OnOpen(Object(object), Socket(socket), (*Request)(request))
}

func (a handlerAdapter) OnFrame(object engine.Object, socket engine.Socket, frame engine.Frame) error {
	return a.handler.OnFrame(Object(object), Socket(socket), Frame(frame))
}

func (a handlerAdapter) OnClose(object engine.Object, socket engine.Socket, status engine.CloseStatus) error {
	return a.handler.OnClose(Object(object), Socket(socket), CloseStatus(status))
}

func (a handlerAdapter) OnChildOpen(object engine.Object, name string, request *engine.Request) error {
	return a.handler.OnChildOpen(Object(object), name, (*Request)(request))
}

func (a handlerAdapter) OnRequest(object engine.Object, request *engine.Request) (engine.Response, error) {
	r, err := a.handler.OnRequest(Object(object), (*Request)(request))
	return engine.Response{Status: r.Status, Header: r.Header, Body: r.Body, Parts: convertParts(r.Parts)}, err
}

func (a handlerAdapter) OnAlarm(object engine.Object, alarm engine.Alarm) error {
	return a.handler.OnAlarm(Object(object), Alarm(alarm))
}

func (a handlerAdapter) OnTaskOutput(object engine.Object, output engine.TaskOutput) error {
	if handler, handlesOutputs := a.handler.(TaskOutputHandler); handlesOutputs {
		return handler.OnTaskOutput(Object(object), TaskOutput(output))
	}
	return nil
}

func (a handlerAdapter) OnTaskResult(object engine.Object, result engine.TaskResult) error {
	return a.handler.OnTaskResult(Object(object), TaskResult(result))
}

func (a handlerAdapter) OnMessage(object engine.Object, message engine.Message) (hasMethod bool, err error) {
	if handler, hasMethod := a.handler.(MessageHandler); hasMethod {
		return true, handler.OnMessage(Object(object), Message(message))
	}
	return false, nil
}

func (a handlerAdapter) OnMessageFailure(object engine.Object, failure engine.MessageFailure) (hasMethod bool, err error) {
	if handler, hasMethod := a.handler.(MessageFailureHandler); hasMethod {
		return true, handler.OnMessageFailure(Object(object), MessageFailure(failure))
	}
	return false, nil
}

func (a handlerAdapter) OnCopyResult(object engine.Object, result engine.CopyResult) (hasMethod bool, err error) {
	if handler, hasMethod := a.handler.(CopyResultHandler); hasMethod {
		return true, handler.OnCopyResult(Object(object), CopyResult(result))
	}
	return false, nil
}

func (r Recipients) toEngine() engine.Recipients {
	return engine.Recipients{Tags: r.Tags, Except: engine.Socket(r.Except)}
}

func (r PresenceRelay) toEngine() engine.PresenceRelay {
	return engine.PresenceRelay{
		Match:        engine.FramePattern(r.Match),
		JSONPrefix:   r.JSONPrefix,
		EndsWithJSON: r.EndsWithJSON,
		Discard:      engine.FramePattern(r.Discard),
		Tag:          r.Tag,
		Echo:         r.Echo,
		Initial:      engine.Frame(r.Initial),
	}
}

func convertParts(parts []Part) []engine.Part {
	return convertSlice(parts, func(part Part) engine.Part { return engine.Part(part) })
}

func convertSlice[From, To any](values []From, convert func(From) To) []To {
	results := make([]To, len(values))
	for index, value := range values {
		results[index] = convert(value)
	}
	return results
}

func convertSequence[From, To any](values iter.Seq2[From, error], convert func(From) To) iter.Seq2[To, error] {
	return func(yield func(To, error) bool) {
		values(func(value From, err error) bool { return yield(convert(value), err) })
	}
}
