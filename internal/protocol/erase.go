package protocol

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// EraseStep says what an [EraseRequest] asks for. The steps after the first need [Format6].
type EraseStep uint8

const (
	// EraseValues removes from a store's files what the room had deleted or overwritten by Epoch and CommitSeq.
	EraseValues EraseStep = iota
	// EraseValuesAndID also removes the room's ID, if the room has been pruned.
	EraseValuesAndID
	// ErasePlanPruning asks a replica for the OpPrune of the room. A host releases the room instead, if it is unused.
	ErasePlanPruning
	// EraseListBackups asks a store for the continuous backups that it has heard from. It names no room.
	EraseListBackups
)

// EraseRequest asks any store, or the owner of Room, for one step of an erasure.
type EraseRequest struct {
	Shard     ShardID
	Room      RoomID
	Epoch     Epoch
	CommitSeq uint64
	// OutputSeq is the last output that must have left the stored outbox, since frames can contain
	// deleted values. A host that receives the request commits the trim of what it has delivered.
	OutputSeq uint64
	Step      EraseStep
}

func (*EraseRequest) Type() MessageType { return TypeEraseRequest }

func (m *EraseRequest) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Shard)
	wire.String(c, &m.Room)
	wire.Uint(c, &m.Epoch)
	wire.Uint(c, &m.CommitSeq)
	wire.Uint(c, &m.OutputSeq)
	if c.HasMoreIf(m.Step != EraseValues) {
		wire.Uint(c, &m.Step)
	}
}

// EraseReply answers an EraseRequest. After an Error, the request may be repeated.
type EraseReply struct {
	Error string
	// CopyCount is the number of copies of the shard that the store's process had received when the erasure began.
	CopyCount uint64
	// ChangeIndex, unless it is zero, says that nothing was erased, because the change index still lists the pruned room
	// under this log index. An OpExpireChanges must precede the next request.
	ChangeIndex uint64
	Backups     []BackupState
	PrunePlan
}

// PrunePlan answers [ErasePlanPruning]. It is zero if the room does not exist or stores something.
type PrunePlan struct {
	// NeedsRelease says that the room stores nothing, but has an owner, which can still change it.
	NeedsRelease bool
	Prune        *Command
}

func (*EraseReply) Type() MessageType { return TypeEraseReply }

func (m *EraseReply) VisitFields(c *wire.Codec) {
	wire.String(c, &m.Error)
	hasFormat6Fields := m.ChangeIndex != 0 || m.PrunePlan != PrunePlan{} || len(m.Backups) > 0
	if c.HasMoreIf(m.CopyCount != 0 || hasFormat6Fields) {
		wire.Uint(c, &m.CopyCount)
	}
	if c.HasMoreIf(hasFormat6Fields) {
		wire.Uint(c, &m.ChangeIndex)
		wire.List(c, &m.Backups)
		wire.Bool(c, &m.NeedsRelease)
		wire.Optional(c, &m.Prune) // It has trailing fields of its own, so it must stay last.
	}
}

// BackupState is what a store knows of one continuous backup.
type BackupState struct {
	// Reader and Process are those of the backup's [ExportRequest].
	Reader, Process uint64
	// NextErasure is above the number of every erasure that the backup has applied, and not above that of any
	// other. It is zero for a backup of release 0.5.0, which applies none.
	NextErasure Epoch
	// Silence is the time since the backup's last request.
	Silence time.Duration
}

func (s *BackupState) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &s.Reader)
	wire.Fixed64(c, &s.Process)
	wire.Uint(c, &s.NextErasure)
	wire.Int(c, &s.Silence)
}

// StoreErasure is the JSON reply to [OrderEraseStore].
type StoreErasure struct {
	// WaitReason, unless it is empty, says why the order must be repeated.
	WaitReason string `json:"wait_reason,omitempty"`
}
