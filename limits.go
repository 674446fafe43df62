package roomd

import "github.com/mabrook-studio/roomd/internal/engine"

// Limits. Sizes are in bytes. A call that would exceed one returns an error that
// wraps [ErrLimitExceeded], and has no effect.
const (
	// MaxKeySize bounds a storage key.
	MaxKeySize = engine.MaxKeySize // 2 KiB
	// MaxCursorSize bounds a cursor that [Type.MigrateStep] or [Type.RevertStep] returns.
	MaxCursorSize = engine.MaxCursorSize // 4 KiB
	// MaxValueSize bounds a storage value.
	MaxValueSize = engine.MaxValueSize // 2 MiB
	// DefaultMaxStorageSize is the default of [Type.MaxStorageSize].
	DefaultMaxStorageSize = engine.DefaultMaxStorageSize // 256 MiB

	// MaxSendSize bounds a frame for one socket.
	MaxSendSize = engine.MaxSendSize // 512 MiB
	// MaxBroadcastSize bounds a broadcast frame.
	MaxBroadcastSize = engine.MaxBroadcastSize // 4 MiB
	// MaxResponseSize bounds the body of an HTTP response.
	MaxResponseSize = engine.MaxResponseSize // 512 MiB
	// MaxMessageSize bounds [Type.MaxMessageSize].
	MaxMessageSize = engine.MaxMessageSize // 128 MiB
	// MaxPresenceSize bounds a presence frame.
	MaxPresenceSize = engine.MaxPresenceSize // 4 KiB
	// MaxAutoResponseSize bounds each request and response of [Type.AutoResponses].
	MaxAutoResponseSize = engine.MaxAutoResponseSize // 2 KiB

	// MaxTagCount bounds the tags of a socket, and those of a broadcast.
	MaxTagCount = engine.MaxTagCount // 16
	// MaxTagSize bounds a tag.
	MaxTagSize = engine.MaxTagSize // 256
	// MaxAttachmentSize bounds the attachment of a socket.
	MaxAttachmentSize = engine.MaxAttachmentSize // 16 KiB

	// MaxChildDepth bounds the nesting of children. A child of the root has depth 1.
	MaxChildDepth = engine.MaxChildDepth // 8
	// MaxChildNameSize bounds the name of a child.
	MaxChildNameSize = engine.MaxChildNameSize // 256

	// MaxTaskCount bounds the running tasks of a room.
	MaxTaskCount = engine.MaxTaskCount // 64
	// MaxTaskInputSize bounds the input of a task.
	MaxTaskInputSize = engine.MaxTaskInputSize // 128 KiB
	// MaxEmitSize bounds the data of one call of [Task.Emit].
	MaxEmitSize = engine.MaxEmitSize // 128 KiB
)

const (
	// MaxTurnSize bounds the writes and outputs of one turn, each of which counts 32
	// bytes more than its data. A frame above 128 KiB for one socket is not stored,
	// so its data does not count. A turn that exceeds the limit fails.
	MaxTurnSize = engine.MaxTurnSize // 16 MiB
	// MaxAlarmRetries is how often a failing [Handler.OnAlarm] is retried.
	MaxAlarmRetries = engine.MaxAlarmRetries // 6
	// SessionTimeout is the least time for which a roomd.v1 client can resume after its socket closed.
	SessionTimeout = engine.SessionTimeout // 10 minutes
)

var (
	// ErrLimitExceeded is wrapped by the error of a call that would exceed a limit.
	ErrLimitExceeded = engine.ErrLimitExceeded
	// ErrStaleHandle is returned by a handle whose turn has ended, or whose object
	// was aborted or deleted.
	ErrStaleHandle = engine.ErrStaleHandle
	// ErrNotFound is returned for a child or a socket that does not exist.
	ErrNotFound = engine.ErrNotFound
	// ErrSocketClosed is returned for an operation that needs an open socket.
	ErrSocketClosed = engine.ErrSocketClosed
	// ErrTaskInterrupted is the [TaskResult.Err] of a task whose room changed hosts, or had a
	// turn time out, before its result committed. The task may have run in part or in full.
	ErrTaskInterrupted = engine.ErrTaskInterrupted
)

// MaxResumeGracePeriod bounds [Type.ResumeGracePeriod].
const MaxResumeGracePeriod = engine.MaxResumeGracePeriod
