package sandbox

import (
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Both processes run the same executable, so these messages have no version. Package rpc needs them exported.

// OpenRequest creates an instance.
type OpenRequest struct {
	Instance uint64
	Room     protocol.RoomID
	Epoch    protocol.Epoch
}

// TurnRequest starts a turn. Event.TaskResult holds an element of [TurnReply.TaskIDs], or is nil.
type TurnRequest struct {
	// SharedPendingCount is the result of planCodec.encodePlan for Event.Migrations.
	SharedPendingCount int
	Instance           uint64
	Event              app.Event
	EvictsIdle         bool
}

// ResumeRequest answers [TurnReply.LoadRange] with a page.
type ResumeRequest struct {
	Instance uint64
	Page     protocol.Page
}

// TaskRequest runs the next step of a task. The reply is the kind of the event that ends the step.
type TaskRequest struct {
	Instance, TaskID uint64
}

// BlobRequest reads the next Size bytes of the parts in [TurnReply.Blobs].
type BlobRequest struct {
	Instance uint64
	Size     int
}

// TurnReply has the range that the turn waits for, a need that the host must know before it continues, or the turn's [app.Effects].
type TurnReply struct {
	LoadRange *protocol.KeyRange
	Need      *app.MigrationNeed
	// HasExited says that the turn called [runtime.Goexit].
	HasExited bool
	// MemorySize is that of the instance after the turn.
	MemorySize int

	Writes               []protocol.Write
	LazyWriteCount       int
	RequiredSchema       uint32
	QueryCount           int
	Outputs              []protocol.Output
	Blobs                EncodedBlobs
	Presence             []protocol.PresenceValue
	TaskIDs              []uint64
	Messages             app.MessageEffects
	AlarmTime            int64
	AlarmChanged         bool
	Timers               app.TimerState
	ReplayNeed           app.ReplayNeed
	Failure              string
	FailureCount         int
	WaitShare            float64
	IsWaitSampled        bool
	Repeat               bool
	HasConversionStep    bool
	HasUnrecordedFailure bool
	Migrations           *app.MigrationPlan
	// SharedPendingCount is the result of planCodec.encodePlan for Migrations.
	SharedPendingCount int
}
