package protocol

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// EventKind says what happened at a gateway.
type EventKind uint8

const (
	// EventFrame is a complete WebSocket message: Binary, IsVolatile and Payload. With [Format6], a volatile one
	// can instead have a Request: that of the socket, with a new token.
	EventFrame EventKind = iota
	// EventOpen is a new WebSocket: Request. Its frames may follow at once.
	EventOpen
	// EventClose is the last event of a WebSocket: Code, and the reason in Payload.
	// It has no effect on a socket that the room has already closed.
	EventClose
	// EventRequest is an HTTP request: Request, and the body in Payload.
	EventRequest
)

// Event is one numbered input of a stream. Kind says which fields are used.
type Event struct {
	Kind   EventKind
	Binary bool
	// IsVolatile says that the socket's session does not count the frame.
	IsVolatile bool
	// HasNoPresence says that a closing socket has never had a presence value. It needs [Format6].
	HasNoPresence bool
	// MayResume says that only the connection of a closing socket has ended, and that its client has a [ReplayCursor].
	MayResume bool
	Code      CloseCode
	Socket    SocketID
	Payload   []byte
	// Tail continues a Payload above MaxFrameSize. It is not encoded: see [EventPart].
	Tail    [][]byte
	Request *Request
}

// HasToken reports whether e replaces the token of its socket.
func (e *Event) HasToken() bool { return e.Kind == EventFrame && e.Request != nil }

// eventOverhead approximates the memory of an event apart from its variable-length fields.
const eventOverhead = 64

// Size returns the bytes that e counts against flow-control windows and buffer limits.
func (e *Event) Size() int {
	size := eventOverhead + len(e.Payload)
	if e.IsLarge() {
		size = StreamWindowBytes // it has a budget of its own, and must not fill its link's window
	}
	if request := e.Request; request != nil {
		size += len(request.Path) + len(request.Query) + len(request.Claims)
		for _, field := range request.Header {
			size += len(field.Name) + len(field.Value)
		}
	}
	return size
}

func (e *Event) VisitFields(c *wire.Codec) {
	wire.Uint(c, &e.Kind)
	wire.Uint(c, &e.Socket)
	wire.Bytes(c, &e.Payload)
	switch e.Kind {
	case EventFrame:
		e.visitFrameFields(c)
	case EventClose:
		e.visitCloseFields(c)
	case EventOpen, EventRequest:
		if wire.Optional(c, &e.Request); e.Request == nil {
			c.Fail()
		}
	default:
		c.Fail()
	}
}

func (e *Event) visitFrameFields(c *wire.Codec) {
	hasToken := e.Request != nil
	if wire.Flags(c, &e.Binary, &e.IsVolatile, &hasToken); !hasToken {
		return
	}
	if wire.Optional(c, &e.Request); e.Request == nil {
		c.Fail()
		return
	}
	wire.Uint(c, &e.Request.ClaimsDigest)
}

// The bits above a close's code encode [Event.HasNoPresence] and [Event.MayResume].
const (
	noPresenceBit = 1 << (16 + iota)
	mayResumeBit
)

func (e *Event) visitCloseFields(c *wire.Codec) {
	bits := uint32(e.Code)
	if e.HasNoPresence {
		bits |= noPresenceBit
	}
	if e.MayResume {
		bits |= mayResumeBit
	}
	initialBits := bits
	if wire.Uint(c, &bits); bits != initialBits {
		e.Code, e.HasNoPresence, e.MayResume = CloseCode(bits), bits&noPresenceBit != 0, bits&mayResumeBit != 0
	}
}

// Request describes the HTTP request behind an EventOpen or an EventRequest.
type Request struct {
	Method string
	// Path is the decoded URL path after "/rooms/TYPE/NAME/". For a WebSocket it
	// is the path of the addressed child, or empty for the root.
	Path       string
	Query      string
	Header     []HeaderField
	RemoteAddr string
	// Subject and Claims (a JSON object) come from the verified token. They are
	// empty for an anonymous client.
	Subject string
	Claims  []byte
	// Session is the secret ID of a roomd.v1 session, or empty for a plain
	// WebSocket. The room counts a session's committed frames across its sockets.
	Session string
	// Resume says that Session must exist and belong to Subject. The room closes
	// the session's previous socket first, so that the count is final.
	Resume bool
	// FallbackSession is set with Resume. If Session does not exist, the room begins
	// a new session under this ID. Reusing the expired ID would make a second
	// attempt look like a successful resume with no committed frames.
	FallbackSession string
	// Attempt numbers the connections of the session's client, or is zero. The room refuses a number below the last
	// that it has accepted. It needs [Format6], so it also allows the room to store what that format adds to a socket.
	Attempt uint64
	// CanTransfer says that the client can move to another gateway. It requires Attempt.
	CanTransfer bool
	// Replaces, unless zero, makes the open a [Rebind] of the session's socket, which must be on that connection. It requires CanTransfer.
	Replaces SocketKey
	// CanReplay says that the client keeps a cursor. It requires CanTransfer.
	CanReplay bool
	// Cursor, unless nil, asks a resume to continue the session's socket. It requires CanReplay, and excludes Replaces.
	Cursor *ReplayCursor
	// ClaimsDigest is a hash of Claims without "exp", "nbf", "iat" and "jti", or zero. It is encoded only with Attempt, or in a frame.
	ClaimsDigest uint64

	// Only a gateway has the remaining fields.

	// TokenLifetime is the time from the token's verification until it would be refused. It is zero without a token.
	TokenLifetime time.Duration
	// CanRefreshToken says that the client of a session can be asked for a token. It requires CanTransfer.
	CanRefreshToken bool
}

// IsTransfer reports whether the request continues an open socket.
func (r *Request) IsTransfer() bool { return r.Replaces.ID != 0 }

func (r *Request) VisitFields(c *wire.Codec) {
	wire.String(c, &r.Method)
	wire.String(c, &r.Path)
	wire.String(c, &r.Query)
	wire.List(c, &r.Header)
	wire.String(c, &r.RemoteAddr)
	wire.String(c, &r.Subject)
	wire.Bytes(c, &r.Claims)
	wire.String(c, &r.Session)
	hasAttempt := r.Attempt != 0
	wire.BoolPair(c, &r.Resume, &hasAttempt)
	wire.String(c, &r.FallbackSession)
	if hasAttempt {
		wire.Uint(c, &r.Attempt)
		wire.BoolPair(c, &r.CanTransfer, &r.CanReplay)
		r.Replaces.VisitFields(c)
		wire.Uint(c, &r.ClaimsDigest)
		if r.CanReplay {
			wire.Optional(c, &r.Cursor)
		}
	}
}

// MessageAddressHeader is the field of [Request.Header] that holds, path-escaped, the string with which a
// socket's messages start. The gateway sets it if it has read a message of Hocuspocus before the socket opens.
const MessageAddressHeader = "Roomd-Message-Address"

// SubprotocolHeader is the field of [Request.Header] that holds the one of [TypeSettings.Subprotocols] that the gateway selected.
const SubprotocolHeader = "Sec-Websocket-Protocol"

// HeaderField is one HTTP header line.
type HeaderField struct {
	Name, Value string
}

func (f *HeaderField) VisitFields(c *wire.Codec) {
	wire.String(c, &f.Name)
	wire.String(c, &f.Value)
}
