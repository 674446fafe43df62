package roomd

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"

	"github.com/mabrook-studio/roomd/internal/engine"
)

// Handler is the in-memory instance of an object. Embed [BaseHandler] and
// implement the methods that the object needs.
//
// The handlers of a room and its children never run concurrently. Each event is a
// turn, whose writes and outputs commit atomically. If a method returns an error
// or panics, the turn is rolled back and the room's instances are discarded.
// Handlers must not block: use [Object.StartTask] for I/O.
type Handler interface {
	// OnOpen handles a new WebSocket. An error refuses the socket, which then gets
	// no OnClose. The close code is 1011, unless the error is from [Refuse] or a [CloseError].
	//
	// If it stores nothing but the socket's tags and attachment, the frames that it sends
	// to the socket are not logged. If a crash then loses them, the socket closes with
	// code 1006 and opens again under a new ID, which its client does not notice. If the
	// room has sent it any other frame meanwhile, the client is closed with code 1013 instead.
	// With [Type.OpenSendsSnapshot], broadcasts do not count as such frames.
	OnOpen(object Object, socket Socket, request *Request) error

	// OnFrame handles a WebSocket message. A socket's frames arrive in order, and
	// each commits once. An error closes the socket as it does in OnOpen, and none
	// of the socket's later frames run. frame.Data is valid until OnFrame returns.
	OnFrame(object Object, socket Socket, frame Frame) error

	// OnClose runs once for each accepted socket, whichever side closed it, and also
	// if its gateway crashed. The socket's tags and attachment are still readable.
	OnClose(object Object, socket Socket, status CloseStatus) error

	// OnChildOpen authorizes a WebSocket for /rooms/TYPE/ID/PATH. It runs on each
	// ancestor of the addressed child, from the root down, and name is the next
	// element of PATH. It may create that child. An error refuses the socket as it
	// does in OnOpen. Only the addressed child receives the socket's other events.
	// It also runs before that child's [Type.OnToken].
	OnChildOpen(object Object, name string, request *Request) error

	// OnRequest handles an HTTP request for /rooms/TYPE/ID or a path below it. It
	// runs only on the root. An error is answered with status 500.
	OnRequest(object Object, request *Request) (Response, error)

	// OnAlarm handles the alarm of [Object.SetAlarm]. After an error it is retried
	// up to [MaxAlarmRetries] times, with a delay that doubles from 2 seconds.
	OnAlarm(object Object, alarm Alarm) error

	// OnTaskResult handles the outcome of [Object.StartTask]. After an error the
	// result is discarded.
	OnTaskResult(object Object, result TaskResult) error
}

// BaseHandler provides the default for every method of [Handler].
type BaseHandler struct{}

// OnOpen accepts the socket.
func (BaseHandler) OnOpen(Object, Socket, *Request) error { return nil }

// OnFrame ignores the frame.
func (BaseHandler) OnFrame(Object, Socket, Frame) error { return nil }

// OnClose does nothing.
func (BaseHandler) OnClose(Object, Socket, CloseStatus) error { return nil }

// OnChildOpen refuses the socket with code 1008 or [Type.RefusalCode], so children are private by default.
func (BaseHandler) OnChildOpen(object Object, name string, _ *Request) error {
	return Refuse(engine.Object(object).GetRefusalCode(), fmt.Sprintf("child %q does not accept sockets", name))
}

// OnRequest answers with status 404.
func (BaseHandler) OnRequest(Object, *Request) (Response, error) {
	response := engine.NewErrorResponse(http.StatusNotFound)
	return Response{Status: response.Status, Header: response.Header, Body: response.Body}, nil
}

// OnAlarm does nothing.
func (BaseHandler) OnAlarm(Object, Alarm) error { return nil }

// OnTaskResult discards the result.
func (BaseHandler) OnTaskResult(Object, TaskResult) error { return nil }

// Discarder is a [Handler] that holds something which garbage collection does not release, such
// as a share of a metric or memory from cgo.
type Discarder interface {
	// OnDiscard runs once after the instance's last turn, whatever ended the instance: hibernation,
	// a move, a failed turn, [Object.Abort] or [Object.Delete]. It has a goroutine of its own, so it may
	// block, and may overlap the turns of the next instance. It cannot use the room, and it does
	// not run if the process exits first or the last turn never returns.
	OnDiscard()
}

// Alarm describes a call of [Handler.OnAlarm].
type Alarm struct {
	// RetryCount is the number of earlier attempts at this occurrence that failed.
	RetryCount int
}

// Request is an HTTP request to a room, or the upgrade request of a WebSocket.
type Request struct {
	Method string
	// Path is the decoded URL path after "/rooms/TYPE/ID/", or empty.
	Path       string
	Query      url.Values
	Header     http.Header
	RemoteAddr string
	// Subject is the "sub" claim of the token that the gateway verified, and Claims
	// is the JSON object of all its claims. Both are empty for an anonymous client.
	Subject string
	Claims  json.RawMessage
	Body    []byte
	// Subprotocol is the element of [Type.Subprotocols] that a WebSocket speaks. It is
	// empty if the client offered none of them, or offered roomd.v1.
	Subprotocol string
}

// Response answers a [Request]. It is sent once the turn has committed.
type Response struct {
	// Status is in 200-599. Zero means 200.
	Status int
	Header http.Header
	// Body is streamed from the host's memory if it exceeds 4 MiB. If the host
	// crashes meanwhile, the client's connection is reset.
	Body []byte
	// Parts continue Body. Those of a large response are not copied, as in [Socket.SendParts].
	Parts []Part
}
