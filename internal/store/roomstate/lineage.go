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
	ended []leadership
	// current has a zero ID until the replica applies a mark.
	current leadership
}

type leadership struct {
	protocol.EntryOrigin
	firstIndex uint64
}

func (l *leadership) VisitFields(c *wire.Codec) {
	l.EntryOrigin.VisitFields(c)
	wire.Uint(c, &l.firstIndex)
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
	l.current = leadership{EntryOrigin: protocol.EntryOrigin{ID: id}, firstIndex: index}
}

func (l *lineage) countEntry() {
	if l.current.ID != 0 {
		l.current.EntryCount++
	}
}

// hasDivergedFrom reports whether position follows an entry that this log does not have.
func (l *lineage) hasDivergedFrom(position *protocol.LogPosition) bool {
	writer := l.current
	for index := len(l.ended) - 1; index >= 0 && writer.firstIndex > position.Index; index-- {
		writer = l.ended[index]
	}
	if position.Origin.ID == 0 || writer.ID == 0 || writer.firstIndex > position.Index {
		return false // An earlier release has issued the position, or has applied its entries here.
	}
	return writer.ID != position.Origin.ID || writer.EntryCount < position.Origin.EntryCount
}

// forgetBefore drops the leaderships that only positions below startIndex can name.
func (l *lineage) forgetBefore(startIndex uint64) {
	for len(l.ended) > 1 && l.ended[1].firstIndex <= startIndex {
		l.ended = l.ended[1:]
	}
}
