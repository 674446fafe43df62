package roomstate

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// timeline says for which times a shard has its writes, up to [protocol.Format6]. No command's result depends on it.
// It lets a Yjs document recognize a lost copy whose marker has a time instead of a position.
//
// Below that format, each log entry has a mark with its leader's time.
type timeline struct {
	// lastEntryTime, in Unix milliseconds, is that of the last applied mark.
	lastEntryTime int64
	// lostPeriods has one element per forced recovery. Elements never change, because a checkpoint may be reading them.
	lostPeriods []protocol.LostPeriod
}

func (t *timeline) VisitFields(c *wire.Codec) {
	wire.Int(c, &t.lastEntryTime)
	wire.List(c, &t.lostPeriods)
}

// AppendTimeMark appends the mark of now to entry. [Machine.Apply] reports no result for it.
func AppendTimeMark(entry []byte, codec *wire.Codec, now time.Time) []byte {
	return AppendCommand(entry, codec, &protocol.Command{Operation: protocol.OpInspect, Epoch: protocol.Epoch(max(now.UnixMilli(), 1))})
}

// parseTimeMark must precede parseLeadershipMark, whose marks differ only by a zero Epoch.
func parseTimeMark(command *protocol.Command) (unixMilli int64, isMark bool) {
	return int64(command.Epoch), command.Operation == protocol.OpInspect && command.Room == "" && command.Epoch != 0
}

func (t *timeline) addForcedRecovery(now time.Time, fence protocol.ShardFence) {
	if fence.ClockEpoch == 0 {
		period := protocol.LostPeriod{StartTime: t.lastEntryTime, EndTime: now.UnixMilli(), EpochPrefix: fence.Number}
		t.lostPeriods = append(slices.Clip(t.lostPeriods), period)
	}
}
