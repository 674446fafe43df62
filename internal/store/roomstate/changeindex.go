package roomstate

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// The change index lists a shard's rooms by the log index of their latest change. Applying a command only
// sets record.changeIndex, and a checkpoint then moves the entry of each changed room once.
//
// Invariant: a room whose latest change has a log index above changeCoverage.startIndex is either dirty with that
// changeIndex, or has an entry under it. Extra entries are harmless, because a reader reports the room's current state.
//
// Earlier releases keep the index's keys, and copy them in snapshots, but do not update them. The index therefore needs
// no new format, only a check: each checkpoint stores its log index in changeCoverage.endIndex. If that differs from the
// shard's position, an earlier release wrote the last checkpoint, and the index starts again at that position.

// marksPerRetention is the number of steps in which the entries of Config.ChangeRetention expire.
const marksPerRetention = 7

// changeCoverage says for which log indexes the change index is complete: those in (startIndex, endIndex].
type changeCoverage struct {
	startIndex, endIndex uint64
	// marks, oldest first, are the future values of startIndex.
	marks   []changeMark
	lineage lineage
	// timeline, fences and postponed are stored with the coverage, and are independent of the index.
	timeline  timeline
	fences    deferredFences
	postponed postponedCommands
}

// changeMark says that the shard had applied index at unixMilli.
type changeMark struct {
	unixMilli int64
	index     uint64
}

func (v *changeCoverage) VisitFields(c *wire.Codec) {
	wire.Uint(c, &v.startIndex)
	wire.Uint(c, &v.endIndex)
	wire.ListFunc(c, &v.marks, func(c *wire.Codec, mark *changeMark) {
		wire.Int(c, &mark.unixMilli)
		wire.Uint(c, &mark.index)
	})
	if c.HasMore() {
		v.lineage.VisitFields(c)
	}
	if c.HasMore() {
		v.timeline.VisitFields(c)
	}
	if c.HasMoreIf(len(v.fences) > 0 || v.postponed.isUsed) {
		v.fences.VisitFields(c)
	}
	if c.HasMoreIf(v.postponed.isUsed) {
		v.postponed.VisitFields(c)
	}
}

// adoptCoverage takes the coverage from a state that was stored at appliedIndex.
func (s *shard) adoptCoverage(stored changeCoverage, appliedIndex uint64) {
	s.coverage, s.storedStartIndex = stored, stored.startIndex
	s.appliedIndex = appliedIndex
	if stored.endIndex != appliedIndex {
		s.coverage = changeCoverage{
			startIndex: appliedIndex, endIndex: appliedIndex, timeline: stored.timeline, fences: stored.fences, postponed: stored.postponed,
		}
	}
}

// hasChangesBetween reports whether the index has every change between since and position, which is that of the applied state.
func (v *changeCoverage) hasChangesBetween(since *protocol.LogPosition, position protocol.LogPosition) bool {
	isPrefix := since.Generation == position.Generation && since.Index <= position.Index && !v.lineage.hasDivergedFrom(since)
	return isPrefix && since.Index >= v.startIndex
}

// advanceTo prepares the coverage for a checkpoint at appliedIndex. A position that was read within retention stays covered.
func (v *changeCoverage) advanceTo(appliedIndex uint64, now time.Time, retention time.Duration) {
	getAge := func(mark changeMark) time.Duration { return now.Sub(time.UnixMilli(mark.unixMilli)) }
	v.endIndex = appliedIndex
	for len(v.marks) > 0 && getAge(v.marks[0]) > retention {
		v.expireThrough(v.marks[0].index)
		v.marks = v.marks[1:]
	}
	v.lineage.forgetBefore(v.startIndex)
	if count := len(v.marks); count == 0 || getAge(v.marks[count-1]) >= retention/marksPerRetention {
		v.marks = append(slices.Clip(v.marks), changeMark{now.UnixMilli(), appliedIndex}) // a checkpoint may be reading marks
	}
}

// expireThrough makes the next checkpoint delete the entries up to logIndex.
func (v *changeCoverage) expireThrough(logIndex uint64) { v.startIndex = max(v.startIndex, logIndex) }

// headerContent is the part of a header whose change is a change of the room.
type headerContent struct {
	alarmTime int64
	schema    uint32
	// isRestoring makes the end of a restore a change, since exports omit the room until then.
	isRestoring bool
}

func getHeaderContent(header *protocol.RoomHeader) headerContent {
	return headerContent{header.Metadata.AlarmTime, header.Metadata.Schema, header.IsRestoring()}
}

// recordChange notes command, which was applied to r at index, if it has changed the room.
func (m *Machine) recordChange(r *room, index uint64, command *protocol.Command, encoded encodedCommit, previous headerContent) {
	isPrune := command.Operation == protocol.OpPrune
	hasWrites := (command.Operation == protocol.OpCommit || isPrune) && len(command.Batch.Writes) > 0
	if !hasWrites && !isPrune && previous == getHeaderContent(&r.header) {
		return
	}
	r.changeIndex = index
	if history := r.shard.history; history != nil {
		if !hasWrites {
			encoded = nil
		}
		history.changes = append(history.changes, recentChange{index: index, room: r.id, commit: encoded, needsWholeRoom: previous.isRestoring || isPrune})
	}
}

func newChangeSpace(shard protocol.ShardID) keySpace { return encodeSectionKey(shard, sectionChanges) }

func encodeChangeKey(index uint64, room protocol.RoomID) []byte {
	return append(binary.BigEndian.AppendUint64(make([]byte, 0, changePrefixSize+len(room)), index), room...)
}

// writeChangeIndex deletes the expired entries, and moves those of the changed rooms.
func (c *shardChanges) writeChangeIndex(table *tableWriter) {
	var writes writeLog
	if c.storedStartIndex < c.coverage.startIndex {
		writes = append(writes, protocol.Write{Kind: protocol.WriteDeleteRange, Value: encodeChangeKey(c.coverage.startIndex+1, "")})
	}
	for index := range c.rooms {
		r := &c.rooms[index]
		if r.record.changeIndex == r.storedChangeIndex {
			continue
		}
		if r.storedChangeIndex > c.coverage.startIndex {
			writes = append(writes, protocol.Write{Kind: protocol.WriteDelete, Key: encodeChangeKey(r.storedChangeIndex, r.room.id)})
		}
		if r.record.changeIndex > c.coverage.startIndex {
			writes = append(writes, protocol.Write{Kind: protocol.WritePut, Key: encodeChangeKey(r.record.changeIndex, r.room.id)})
		}
	}
	newOverlay(newChangeSpace(c.shard.id), writes, protocol.KeyRange{}).writeTo(table)
	table.setKey(encodeSectionKey(c.shard.id, sectionCoverage), wire.Append(nil, &c.coverage))
}
