package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// HostStateFormat is the version of the encoding of [HostState].
const HostStateFormat = 1

// HostState is the content of [RoomMetadata.HostState]. Most rooms have none.
type HostState struct {
	// PrunedView is the newest view under which the state of a removed gateway was
	// deleted. Under an older view, a delayed copy of that gateway's stream would look new.
	PrunedView ViewVersion
	// LastRestore is zero unless a restore or a deletion has replaced the room. Hosts only preserve it.
	LastRestore RestoreRecord
	// AbortEpoch is zero, or the counted epoch under which the last abort of a restore returned the room's previous content. Hosts only preserve it.
	AbortEpoch Epoch
	// ExtraAbortedGaps is how often, beyond once, aborted restores have added [RestoreEpochGap] in the run of such gaps that ends at AbortEpoch.
	// Only release 0.5.0 counts them.
	ExtraAbortedGaps uint32
	// HasPendingMessages says that the room stores messages for other rooms, which its next owner must deliver.
	// A restore by release 0.6.0 does not update it. It needs [Format6].
	HasPendingMessages bool
	// HasTimers says that the room's instances have had timers since it woke, so its next owner must construct the root.
	// It needs [Format6]. Release 0.6.0 ignores it.
	HasTimers bool
	// MaxAlarmDelaySeconds, unless zero, exceeds the time that remained until [RoomMetadata.AlarmTime] when that was set.
	// More can remain only on a clock that is behind the one that set it. It needs [Format7].
	MaxAlarmDelaySeconds uint8
	Replay               ReplayState
	// Spill is nil unless the outbox exceeds its owner's memory.
	Spill *Spill
	// Provenance has optional fields of its own, so it must be encoded last.
	Provenance Provenance
}

// RestoreRecord is committed with the last part of a restored room. It tells a later command what this one has done.
type RestoreRecord struct {
	// Writer owned the room under Epoch.
	Writer Incarnation
	Epoch  Epoch
	// Digest is a hash of the keys, values, alarm time and schema that it wrote.
	Digest uint64
	// ReplacedOwner is the owner that it had to tell of Epoch, or zero.
	ReplacedOwner Incarnation
	// BeginView is zero, or the [RestoreState.BeginView] of a whole backup's restore. [HostState] encodes it, and it needs [Format7].
	BeginView ViewVersion
}

func (r *RestoreRecord) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &r.Writer)
	wire.Uint(c, &r.Epoch)
	wire.Fixed64(c, &r.Digest)
	wire.Fixed64(c, &r.ReplacedOwner)
}

func (s *HostState) VisitFields(c *wire.Codec) {
	format := uint8(HostStateFormat)
	if wire.Uint(c, &format); format != HostStateFormat {
		c.Fail()
	}
	wire.Uint(c, &s.PrunedView)
	// Release 0.2.0 stored a list of crash markers here. If it has any, they are the rest of the record, and are skipped.
	var markerCount uint32
	wire.Uint(c, &markerCount)
	hasProvenance := s.Provenance != Provenance{}
	hasBeginView := s.LastRestore.BeginView != 0
	hasAlarmDelay := s.MaxAlarmDelaySeconds != 0
	needsFormat6 := hasProvenance || hasBeginView || hasAlarmDelay || s.HasPendingMessages || s.HasTimers || s.Replay.IsEnabled || s.Spill != nil
	if markerCount != 0 || !c.HasMoreIf(s.LastRestore != RestoreRecord{} || s.AbortEpoch != 0 || needsFormat6) {
		return
	}
	s.LastRestore.VisitFields(c)
	if c.HasMoreIf(s.AbortEpoch != 0 || needsFormat6) {
		wire.Uint(c, &s.AbortEpoch)
	}
	if c.HasMoreIf(s.ExtraAbortedGaps != 0 || needsFormat6) {
		wire.Uint(c, &s.ExtraAbortedGaps)
	}
	hasSpill := s.Spill != nil
	if c.HasMoreIf(needsFormat6) {
		wire.Flags(c, &s.HasPendingMessages, &s.Replay.IsEnabled, &hasSpill, &s.HasTimers, &hasBeginView, &hasAlarmDelay)
	}
	if hasAlarmDelay {
		wire.Uint(c, &s.MaxAlarmDelaySeconds)
	}
	if hasBeginView {
		wire.Uint(c, &s.LastRestore.BeginView)
	}
	if hasSpill {
		wire.Optional(c, &s.Spill)
	}
	if s.Replay.IsEnabled {
		s.Replay.visitEnabledFields(c)
	}
	if c.HasMoreIf(hasProvenance) {
		s.Provenance.VisitFields(c)
	}
}

// DecodeHostState returns the zero value if m has no HostState.
func (m *RoomMetadata) DecodeHostState() (state HostState, err error) {
	if data := m.HostState; len(data) > 0 {
		decoded := new(HostState)
		err = wire.Decode(data, decoded)
		state = *decoded
	}
	return state, err
}

// GetHistory returns the history of a room with s, in a shard with periods.
func (s *HostState) GetHistory(periods []LostPeriod) RoomHistory {
	return RoomHistory{
		LostPeriods: periods, Provenance: s.Provenance, RestoreEpoch: s.LastRestore.Epoch, RestoreWriter: s.LastRestore.Writer,
		AbortEpoch: s.AbortEpoch, ExtraAbortedGaps: s.ExtraAbortedGaps,
	}
}
