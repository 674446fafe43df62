package probe

import "github.com/mabrook-studio/roomd/internal/env"

// The gateway answers the frame AutoRequest with AutoResponse.
const (
	AutoRequest  = "ping"
	AutoResponse = "pong"
)

// Kind is the type of a command or an event.
type Kind string

// The kinds that clients send.
const (
	KindSetTag           Kind = "set-tag"   // sets the sender's tag to Tag and its attachment to Token
	KindBroadcast        Kind = "broadcast" // reaches the object's sockets with Tag, or all if it is empty
	KindSetAlarm         Kind = "set-alarm"
	KindDeleteAlarm      Kind = "delete-alarm"
	KindStartTask        Kind = "start-task"
	KindStartEndlessTask Kind = "start-endless-task" // blocks, so the simulator cannot run it
	KindAbort            Kind = "abort"
	KindDelete           Kind = "delete"
	KindFail             Kind = "fail" // fails the turn after recording its event
)

// The kinds that only the room records.
const (
	KindOpen            Kind = "open"
	KindClose           Kind = "close"
	KindAlarm           Kind = "alarm"
	KindTaskResult      Kind = "task-result"
	KindTaskInterrupted Kind = "task-interrupted"
	KindMigrate         Kind = "migrate"
	KindUnexpected      Kind = "unexpected" // a frame that is not a command, such as AutoRequest
)

// Command is the JSON content of a client's frame or POST request.
type Command struct {
	Kind Kind
	// Token is unique within the room.
	Token string `json:",omitempty"`
	// Child is the path of the target, relative to the object that receives the command.
	Child string `json:",omitempty"`
	Tag   string `json:",omitempty"`
	// DueTime is in Unix milliseconds, like all times here.
	DueTime int64 `json:",omitempty"`
}

// Event records one call of a handler. Every socket receives it, unless it is a KindBroadcast.
type Event struct {
	Command
	// Number counts the events of the room, and ObjectNumber those of Object. The
	// latter is in Object's own storage.
	Number, ObjectNumber int
	Object               string `json:",omitempty"`
	Epoch                uint64
	Schema               uint32 `json:",omitempty"`
	Time                 int64
	// Instant is the host's monotonic time of a KindAlarm. Instants of one epoch are comparable.
	Instant env.Instant `json:",omitempty"`
	// SocketTag and Attachment are the state of Socket before the command.
	Socket, SocketTag, Attachment string `json:",omitempty"`
	CloseCode                     int    `json:",omitempty"`
	// IsTaskDeferred says that the command's task does not start with this turn, because the room is about to move.
	IsTaskDeferred bool `json:",omitempty"`
	// TaskEpoch is the epoch in which the function of a KindTaskResult ran.
	TaskEpoch uint64 `json:",omitempty"`
}

// Log holds all events of a room at Time and Instant.
type Log struct {
	Epoch   uint64
	Time    int64
	Instant env.Instant
	Events  []Event
}
