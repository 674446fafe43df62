package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// LostPeriod is the time whose writes a forced recovery of a shard may have lost, in Unix milliseconds by the stores' clocks.
type LostPeriod struct {
	// StartTime is when the recovered replica's last log entry was proposed, or zero if that is unknown.
	StartTime int64
	// EndTime is that of the recovery.
	EndTime int64
	// EpochPrefix is that of the recovery's [ShardFence].
	EpochPrefix uint32
}

func (p *LostPeriod) VisitFields(c *wire.Codec) {
	wire.Int(c, &p.StartTime)
	wire.Int(c, &p.EndTime)
	wire.Uint(c, &p.EpochPrefix)
}

// VisitLostPeriods visits periods at the end of a top-level value. They stay empty if the encoder omitted them.
func VisitLostPeriods(c *wire.Codec, periods *[]LostPeriod) {
	if c.HasMore() {
		wire.List(c, periods)
	}
}

// RoomHistory has the operator's actions that a room's epoch and keys do not show. It is immutable.
type RoomHistory struct {
	// LostPeriods are those of the room's shard.
	LostPeriods []LostPeriod
	// RestoreEpoch is that of [HostState.LastRestore], and AbortEpoch is [HostState.AbortEpoch].
	RestoreEpoch, AbortEpoch Epoch
	// ExtraAbortedGaps is [HostState.ExtraAbortedGaps].
	ExtraAbortedGaps uint32
	// RestoreWriter is the Writer of [HostState.LastRestore], which is random.
	RestoreWriter Incarnation
}
