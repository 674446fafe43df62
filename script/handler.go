package script

import (
	"net/http"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/script/internal/quickjs"
)

// handler is the [roomd.Handler] of an object whose instance is in JavaScript.
type handler struct {
	*class
	room       *room
	instanceID int
	// origin is the handle that the constructor got. It only identifies the instance.
	origin roomd.Object
}

// messageHandler is a separate type, so that the messages for a class without onMessage stay pending.
type messageHandler struct{ *handler }

// scriptHandler is either of the two.
type scriptHandler interface{ getHandler() *handler }

func (h *handler) getHandler() *handler { return h }

func (c *class) newHandler(object roomd.Object) (roomd.Handler, error) {
	h := &handler{class: c, room: getRoom(object), origin: object}
	err := h.room.runCall(callScope{&object, h}, func(r *runtime) error {
		h.instanceID = r.addMember(h.room)
		h.room.handlers[h.instanceID] = h
		return r.call(nil, "construct", h.index, h.instanceID, r.addHandle(object))
	})
	switch {
	case err != nil:
		return nil, err // That fails the turn, which discards the room with all that it has in the runtime.
	case c.Functions["onMessage"]:
		return messageHandler{h}, nil
	}
	return h, nil
}

// findHandler constructs the object's instance if necessary.
func findHandler(object roomd.Object) (*handler, error) {
	instance, err := roomd.GetInstance[scriptHandler](object)
	if err != nil {
		return nil, err
	}
	return instance.getHandler(), nil
}

// OnDiscard implements [roomd.Discarder].
func (h *handler) OnDiscard() { h.room.lease.DiscardInstance(h.instanceID) }

// callMethod calls a dispatcher of prelude/dispatch.ts with the instance's ID, the handle of object, and args.
// A [roomd.Socket] among those becomes a handle.
func (h *handler) callMethod(object roomd.Object, readResult func(quickjs.Args), name string, args ...any) error {
	return h.room.runCall(callScope{&object, h}, func(r *runtime) error {
		allArgs := append(make([]any, 0, 2+len(args)), h.instanceID, r.addHandle(object))
		for _, arg := range args {
			if socket, isSocket := arg.(roomd.Socket); isSocket {
				arg = r.addHandle(socket)
			}
			allArgs = append(allArgs, arg)
		}
		return r.call(readResult, name, allArgs...)
	})
}

func (h *handler) OnOpen(object roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	return h.callMethod(object, nil, "onOpen", socket, convertRequest(request))
}

// callOnToken implements [roomd.Type.OnToken].
func callOnToken(object roomd.Object, socket roomd.Socket, request *roomd.Request) error {
	h, err := findHandler(object)
	if err != nil {
		return err
	}
	return h.callMethod(object, nil, "onToken", socket, convertRequest(request))
}

func (h *handler) OnFrame(object roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	return h.callMethod(object, nil, "onFrame", socket, convertFrame(frame))
}

func (h *handler) OnClose(object roomd.Object, socket roomd.Socket, status roomd.CloseStatus) error {
	return h.callMethod(object, nil, "onClose", socket, status.Code, status.Reason)
}

func (h *handler) OnChildOpen(object roomd.Object, name string, request *roomd.Request) error {
	var hasMethod bool
	err := h.callMethod(object, func(result quickjs.Args) { hasMethod = result.GetBool(0) }, "onChildOpen", name, convertRequest(request))
	if err == nil && !hasMethod {
		return roomd.BaseHandler{}.OnChildOpen(object, name, request)
	}
	return err
}

func (h *handler) OnRequest(object roomd.Object, request *roomd.Request) (roomd.Response, error) {
	response, err := roomd.BaseHandler{}.OnRequest(object, request)
	readResponse := func(result quickjs.Args) {
		if fields := result.GetArray(0); fields != nil {
			response = roomd.Response{Status: fields.GetInt(0), Header: readHeader(fields, 1), Body: fields.GetBytes(2)}
		}
	}
	if err == nil {
		err = h.callMethod(object, readResponse, "onRequest", convertRequest(request))
	}
	return response, err
}

func (h *handler) OnAlarm(object roomd.Object, alarm roomd.Alarm) error {
	return h.callMethod(object, nil, "onAlarm", alarm.RetryCount)
}

func (h *handler) OnTaskOutput(object roomd.Object, output roomd.TaskOutput) error {
	return h.callMethod(object, nil, "onTaskOutput", int(output.ID), output.Name, output.Data)
}

func (h *handler) OnTaskResult(object roomd.Object, result roomd.TaskResult) error {
	return h.callMethod(object, nil, "onTaskResult", int(result.ID), result.Name, result.Input, result.Output, describeError(result.Err))
}

func (h messageHandler) OnMessage(object roomd.Object, message roomd.Message) error {
	return h.callMethod(object, nil, "onMessage", message.Sender, message.Data, message.RetryCount)
}

func (h *handler) OnMessageFailure(object roomd.Object, failure roomd.MessageFailure) error {
	return h.callMethod(object, nil, "onMessageFailure", failure.Address, failure.Data, describeError(failure.Err))
}

func (h *handler) OnCopyResult(object roomd.Object, result roomd.CopyResult) error {
	return h.callMethod(object, nil, "onCopyResult", result.Address, result.IsRestore, describeError(result.Err))
}

func convertFrame(frame roomd.Frame) any {
	if frame.Binary {
		return frame.Data
	}
	return quickjs.Text(frame.Data)
}

func readFrame(args quickjs.Args, index int) roomd.Frame {
	_, isText := args.Get(index).(string)
	return roomd.Frame{Data: args.GetBytes(index), Binary: !isText}
}

func readOptionalFrame(args quickjs.Args, index int) roomd.Frame {
	if args.Get(index) == nil {
		return roomd.Frame{}
	}
	return readFrame(args, index)
}

// convertRequest returns the RequestFields of prelude/request.ts.
func convertRequest(r *roomd.Request) []any {
	return []any{r.Method, r.Path, r.Query.Encode(), convertHeader(r.Header), r.RemoteAddr, r.Subject, quickjs.Text(r.Claims), r.Body, r.Subprotocol}
}

// convertHeader returns pairs of a name and a value.
func convertHeader(header http.Header) (pairs []any) {
	for name, values := range header {
		for _, value := range values {
			pairs = append(pairs, []any{name, value})
		}
	}
	return pairs
}

func readHeader(args quickjs.Args, index int) http.Header {
	header, pairs := http.Header{}, args.GetArray(index)
	for position := range pairs {
		pair := pairs.GetArray(position)
		header.Add(pair.GetString(0), pair.GetString(1))
	}
	return header
}
