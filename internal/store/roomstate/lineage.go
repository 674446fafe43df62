package roomstate

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// lineage says which leaderships wrote a shard's log, so that a replica can tell whether a reader's position is in that log.
//
// If all stores return to a copy of their disks, they reuse both log indexes and Raft terms for other entries. The first
// entry of each leadership therefore starts with a mark, whose ID differs in every process.
//
// The mark is a command without an effect for earlier releases. Their checkpoints discard the lineage as a whole,
// so it has every leadership since its first one, and says nothing about the positions before that.
type lineage struct {
	// ended is in log order. Elements never change, because a checkpoint may be reading them.
	ended []protocol.LeadershipPrefix
	// current has a zero ID until the replica applies a mark.
	current protocol.LeadershipPrefix
}

func (l *lineage) VisitFields(c *wire.Codec) {
	wire.List(c, &l.ended)
	l.current.VisitFields(c)
}

// AppendLeadershipMark appends the mark of the leadership id, which must not be zero, to entry. [Machine.Apply] reports no result for it.
func AppendLeadershipMark(entry []byte, codec *wire.Codec, id uint32) []byte {
	return AppendCommand(entry, codec, &protocol.Command{Operation: protocol.OpInspect, CommitSeq: uint64(id)})
}

// parseLeadershipMark relies on the leader, which answers the OpInspect of a client without logging it.
func parseLeadershipMark(command *protocol.Command) (id uint32, isMark bool) {
	return uint32(command.CommitSeq), command.Operation == protocol.OpInspect && command.Room == ""
}

func (l *lineage) beginLeadership(id uint32, index uint64) {
	if l.current.ID != 0 {
		l.ended = append(slices.Clip(l.ended), l.current)
	}
	l.current = protocol.LeadershipPrefix{EntryOrigin: protocol.EntryOrigin{ID: id}, FirstIndex: index}
}

func (l *lineage) countEntry() {
	if l.current.ID != 0 {
		l.current.EntryCount++
	}
}

// hasDivergedFrom reports whether position follows an entry that this log does not have.
func (l *lineage) hasDivergedFrom(position *protocol.LogPosition) bool {
	writer := l.current
	for index := len(l.ended) - 1; index >= 0 && writer.FirstIndex > position.Index; index-- {
		writer = l.ended[index]
	}
	if position.Origin.ID == 0 || writer.ID == 0 || writer.FirstIndex > position.Index {
		return false // An earlier release has issued the position, or has applied its entries here.
	}
	return writer.ID != position.Origin.ID || writer.EntryCount < position.Origin.EntryCount
}

// forgetBefore drops the leaderships that only positions below startIndex can name.
func (l *lineage) forgetBefore(startIndex uint64) {
	for len(l.ended) > 1 && l.ended[1].FirstIndex <= startIndex {
		l.ended = l.ended[1:]
	}
}

// GetLeadership identifies the applied entries of shard. During [Machine.Apply] it includes the entry that is being applied.
func (m *Machine) GetLeadership(shard protocol.ShardID) protocol.LeadershipPrefix {
	return m.getShard(shard).coverage.lineage.current
}

// HasDiverged reports whether the applied entries of shard are known to lack one of leadership, which is from [Machine.GetLeadership].
func (m *Machine) HasDiverged(shard protocol.ShardID, leadership protocol.LeadershipPrefix) bool {
	position := protocol.LogPosition{Index: leadership.FirstIndex, Origin: leadership.EntryOrigin}
	return m.getShard(shard).coverage.lineage.hasDivergedFrom(&position)
}
