package roomd

import (
	"io/fs"
	"time"

	"github.com/mabrook-studio/roomd/internal/engine"
)

// Type defines a kind of object: a room, which clients reach at /rooms/NAME/ID, or
// a child within a room. It must not be modified after it is passed to [Main].
type Type struct {
	// Name identifies the type in URLs and in stored data. It has 1 to 64 ASCII
	// letters, digits, hyphens and underscores.
	Name string

	// New returns the in-memory instance of an object. It runs before the object's
	// first event, and again after hibernation, a move, a crash or a failed turn.
	// An instance must therefore hold only what it can rebuild from storage. See also [Discarder].
	//
	// The target of a planned move runs New while the source still serves. It discards
	// the result if New wrote or sent anything, or if the room changed meanwhile.
	New func(object Object) (Handler, error)

	// Migrate converts the storage of an object that last ran under fromSchema to
	// the root type's Schema. It commits once per object, before New. It may be nil.
	// A handler that needs the object first gets an error, and runs again after the migration's own turn.
	// Once such restarts have cost a room 10 ms, Migrate is tried within the handler's turn instead.
	//
	// If it fails, panics or times out, the event that needs the object fails too. Closes, alarms and
	// task results that need the object are kept, and tried again once per minute.
	// Such a task is then reported with [ErrTaskInterrupted], even if it had finished.
	// [Object.ListSockets] and [Object.GetSocket] also give it the closed sockets that await
	// [Handler.OnClose], so that it can convert their attachments and tags.
	Migrate func(object Object, fromSchema uint32) error

	// MigrateStep replaces Migrate for an object that may be too large for one turn. Each call converts a part, and returns
	// the cursor of the next, or "" after the last. A step commits together with that cursor, so each part is converted
	// exactly once, through moves and crashes. The room's events wait meanwhile, and its sockets stay open.
	// A step that fails is like a Migrate that fails, and the earlier steps stay committed. See [Step.ConvertValues].
	MigrateStep func(object Object, step Step) (nextCursor string, err error)

	// RevertStep converts an object back to the Schema of the previous build, in steps like those of MigrateStep.
	// It lets a rollout have a higher Schema, and runs on the new build before the room returns to the previous one.
	// It must convert all that the new build has written, and stop at [Step.End].
	// A room type needs it in each of its types that has Migrate or MigrateStep.
	//
	// Children are reverted before their parent. RevertStep gets other objects as they are stored, and no instances.
	RevertStep func(object Object, step Step) (nextCursor string, err error)

	// Tasks holds the functions that [Object.StartTask] can run, by name.
	Tasks map[string]TaskFunc

	// Departure derives, from the last presence of a socket that has closed, the frame that the recipients of
	// that presence get next. An empty frame is not sent. It runs in a turn after the one that closed the socket,
	// even if [Handler.OnClose] is postponed. It can run more than once for a socket, but each recipient gets one frame.
	// It also runs for the values of open sockets, when a recipient loses their [PresenceRelay.Tag]. It may be nil.
	Departure func(last Frame) (Frame, error)

	// OnToken runs when a client replaces the token of an open socket, in order with its frames. request is the socket's
	// upgrade request with the new Claims, which the gateway has verified, and the same Subject. An error closes the socket
	// as it does in [Handler.OnFrame]. Use [GetInstance] to reach the object's instance.
	// For a child's socket, [Handler.OnChildOpen] of each ancestor runs first, as for a new socket.
	//
	// If it is nil, a token whose claims differ in more than "exp", "nbf", "iat" and "jti" closes the socket with
	// [CloseTryAgainLater], so that the client reconnects and [Handler.OnOpen] gets them.
	OnToken func(object Object, socket Socket, request *Request) error

	// OpenSendsSnapshot declares that the frames which [Handler.OnOpen] sends to its socket make all earlier
	// broadcasts obsolete, as a copy of the current state does. A socket that joins a busy room then stays
	// open if the host fails. Leave it unset if a client needs every broadcast, as in a message queue.
	OpenSendsSnapshot bool

	// HasDeletedData reports whether an object's keys and values, in ascending order, still hold data that users have
	// deleted. The command erase calls it for each object without a cleanup alarm, and fails if it is true. It may be nil.
	// The object is not migrated first, so entries can have any older Schema, or two if a conversion is unfinished.
	HasDeletedData func(entries []Entry) (bool, error)

	// Internal is reserved for the packages of roomd, such as yjs.
	Internal engine.TypeOptions

	// The remaining fields apply to a whole room, and are set only on a root type.

	// ChildTypes lists the types of the room's children, at any depth.
	ChildTypes []*Type

	// ResumeGracePeriod is how long the socket of a Go or TypeScript client outlives a lost connection. If the client
	// returns in time, it gets the frames that it has missed, and neither [Handler.OnClose] nor [Handler.OnOpen] runs.
	// Until then the socket is open to the room, and keeps its presence. If the period ends, or the missed frames are
	// no longer available, it closes with [CloseAbnormal]. It is at most [MaxResumeGracePeriod]. Zero closes a socket at once.
	ResumeGracePeriod time.Duration

	// Schema is the version of the room's stored data. Increase it when earlier code
	// could not read what the current code writes: a room never runs under a lower
	// Schema than one under which it created or migrated an object, unless RevertStep has undone that.
	Schema uint32

	// AutoResponses maps text frames to replies that the gateway sends by itself,
	// without waking the room. Use it for application-level heartbeats.
	AutoResponses map[string]string

	// Subprotocols lists the WebSocket subprotocols that the room speaks, in order of
	// preference. The gateway selects the first that a client offers: see [Request.Subprotocol].
	Subprotocols []string

	// RefusalCode replaces 1008 when the runtime refuses a socket, for its token or origin, for example,
	// and 1009 when it refuses a message. Set it, in 3000-4999, if the room's clients retry after those.
	RefusalCode int

	// AcceptsTokenMessage lets a socket send its JSON Web Token within a message, as Hocuspocus does.
	// Unless its request has a verified token, a socket then opens only after it has sent a message.
	AcceptsTokenMessage bool

	// AcceptsIDMessage lets a socket connect to /rooms/TYPE, as Hocuspocus does. Its first message
	// must then start with the size of the room's ID, as a varint, and that ID, which ends at any zero byte.
	AcceptsIDMessage bool

	// MaxMessageSize limits a client's message or HTTP body, in bytes, up to [MaxMessageSize]. Zero means
	// the gateway's --max-frame-size. A turn can store only [MaxTurnSize] of it.
	MaxMessageSize int

	// MaxStorageSize limits [Object.MeasureRoomSize], in bytes. Zero means
	// [DefaultMaxStorageSize].
	MaxStorageSize int64

	// DevPage holds index.html and the other files of a web page, which the dev
	// command serves at /NAME/. No other command uses it. It may be nil.
	DevPage fs.FS
}
