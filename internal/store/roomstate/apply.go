package roomstate

import (
	"fmt"
	"slices"
	"unsafe"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	writeOverheadBytes = int(unsafe.Sizeof(protocol.Write{}))
	// dirtyRoomBytes exceeds the memory of a room, so that the limit on dirty bytes also
	// limits the number of records that a checkpoint captures on the loop.
	dirtyRoomBytes = 2 << 10
)

// Apply applies the entry at index, from [BeginEntry], and retains data. Unless report is nil, it
// receives the result of each command in order, which is valid only during the call.
func (m *Machine) Apply(id protocol.ShardID, index uint64, data []byte, report func(protocol.Result)) {
	if err := m.applyEntry(m.getShard(id), index, data, report); err != nil {
		m.markDamaged(id, fmt.Errorf("apply a log entry: %w", err))
	}
}

// SalvageEntry implements [replication.StateMachine]. It skips the commands of the rooms whose headers are corrupt.
func (m *Machine) SalvageEntry(id protocol.ShardID, index uint64, data []byte) {
	if s := m.getShard(id); s.skippedRooms == nil {
		s.skippedRooms = map[protocol.RoomID]bool{}
	}
	m.Apply(id, index, data, nil)
}

// shouldSkipRoom reports whether s is being salvaged, and the header of room has been found corrupt since that began.
func (m *Machine) shouldSkipRoom(s *shard, room protocol.RoomID) bool {
	if s.skippedRooms == nil {
		return false
	}
	if s.skippedRooms[room] {
		return true
	}
	_, err := m.getRoom(s, room)
	if !isCorruption(err) || s.isDamaged {
		return false
	}
	m.config.Logger.Error("the forced recovery loses the recent writes of a room whose header is corrupt", "shard", s.id, "room", room, "error", err)
	s.skippedRooms[room] = true
	return true
}

func (m *Machine) applyEntry(s *shard, index uint64, data []byte, report func(protocol.Result)) error {
	if s.isDamaged {
		return errDamaged
	}
	data, err := stripVersion(data, FormatVersion)
	if err != nil {
		return err
	}
	m.addDirtyBytes(s, len(data))
	entrySize := len(data)
	prefetchBytes(data, prefetchedEntryBytes)
	// An entry counts for the leadership whose mark it begins with, and before any of its results is reported.
	isCounted := false
	for command := &m.command; len(data) > 0; {
		var encoded []byte
		if encoded, data, err = cutCommand(data); err != nil {
			return err
		}
		command.Recycle()
		if err := m.codec.Decode(encoded, command); err != nil {
			return err
		}
		if unixMilli, isMark := parseTimeMark(command); isMark {
			s.coverage.timeline.lastEntryTime = unixMilli
			continue
		}
		if id, isMark := parseLeadershipMark(command); isMark {
			s.coverage.lineage.beginLeadership(id, index)
			continue
		}
		if !isCounted {
			s.coverage.lineage.countEntry()
			isCounted = true
		}
		if command.Operation == protocol.OpSweep {
			s.applySweep(command) // its empty Room does not exist, and is unaffected
		}
		if command.Operation == protocol.OpRaiseTombstone {
			s.tombstone = s.tombstone.ApplyRaise(command)
		}
		if command.Operation == protocol.OpExpireChanges {
			s.coverage.expireThrough(min(command.CommitSeq, index))
		}
		if m.shouldSkipRoom(s, command.Room) {
			continue
		}
		r, err := m.getRoom(s, command.Room)
		if err != nil {
			if !m.postponeCommand(s, index, command, encoded) {
				return err
			}
			if report != nil { // The client repeats the command, as if it did not know the outcome.
				report(protocol.Result{Status: protocol.StatusNotLeader})
			}
			continue
		}
		if status := m.executeCommand(r, index, command, encoded); report != nil {
			report(r.buildResult(command.Operation, status))
		}
	}
	s.appliedIndex = index
	if !isCounted {
		s.coverage.lineage.countEntry()
	}
	m.countRetainedEntry(s, index, entrySize)
	return nil
}

// executeCommand applies command if its condition holds.
func (m *Machine) executeCommand(r *room, index uint64, command *protocol.Command, encoded []byte) protocol.Status {
	status, hasEffect := r.header.CheckCommand(command)
	if hasEffect {
		previous := getHeaderContent(&r.header)
		m.applyCommand(r, command, encoded)
		m.recordChange(r, index, command, encoded, previous)
	}
	return status
}

func (m *Machine) applyCommand(r *room, command *protocol.Command, encoded []byte) {
	s := r.shard
	r.changeCount++
	if r.changeCount == 1 {
		m.removeFromCache(r)
		s.dirtyRooms = append(s.dirtyRooms, r)
		m.addDirtyBytes(s, dirtyRoomBytes)
	}
	if r.hasDeferredFence {
		r.completeDeferredFence()
	}
	oldOwner, oldAlarmTime, oldIndexWriteCount := r.header.Owner, r.header.Metadata.AlarmTime, len(s.indexWrites)
	r.unshareRecord()
	if command.Operation == protocol.OpPrune {
		s.tombstone, r.outbox, r.remnant = s.tombstone.ApplyPrune(command, &r.header), nil, command.Remnant
		s.deleteReleaseEntries(r.id)
	}
	isNew := !r.header.Exists()
	r.header.ApplyCommand(command)
	if isNew {
		r.inheritProvenance()
	}
	s.updateIndexes(r, oldOwner, oldAlarmTime)
	if command.Operation == protocol.OpCommit || command.Operation == protocol.OpPrune {
		r.applyBatch(&command.Batch, encoded)
	}
	m.config.Loop.CountSource(r.id.Hash())
	m.addDirtyBytes(s, (len(command.Batch.Writes)+len(s.indexWrites)-oldIndexWriteCount)*writeOverheadBytes)
}

func (m *Machine) addDirtyBytes(s *shard, count int) {
	s.dirtyBytes += count
	m.dirtyBytes += count
}

func (r *room) applyBatch(batch *protocol.Batch, encoded encodedCommit) {
	if len(batch.Writes) > 0 {
		r.log.commits = append(r.log.commits, encoded)
	}
	trimCount := 0
	for trimCount < len(r.outbox) && r.outbox[trimCount].LastSeq <= batch.TrimSeq {
		trimCount++
	}
	r.outbox = slices.Delete(r.outbox, 0, trimCount)
	if batch.Outbox.LastSeq != 0 {
		r.outbox = append(r.outbox, batch.Outbox)
	}
}

func (r *room) buildResult(operation protocol.Operation, status protocol.Status) protocol.Result {
	result := protocol.Result{Status: status}
	if operation == protocol.OpAcquire || operation == protocol.OpInspect || operation == protocol.OpRestore {
		result.Header = &r.header
	}
	if operation == protocol.OpAcquire && status == protocol.StatusOK {
		result.Outbox, result.Tombstone = r.header.OmitSpill(r.outbox), r.shard.tombstone
		result.LostPeriods = r.shard.coverage.timeline.lostPeriods
	}
	return result
}
