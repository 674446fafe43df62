package engine

import (
	"crypto/sha256"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A forced recovery that loses an object leaves no key of it, and neither does a deletion. A Yjs document must accept its
// clients' copies in the first case and refuse them in the second, so a room that can have one records each deletion.
//
// The record of a path covers its descendants. Until a shard's first forced recovery, every absent object was deleted, so a child
// needs no record of its own, and only the bounded table of deleted_children.go notes it. Afterwards each path has one.

// deletionKeyHashSize is the size of the hash that replaces a path in a key, so that a deleted child's name is not stored.
const deletionKeyHashSize = 16

func getDeletionKey(path string) string {
	if path == "" {
		return deletionPrefix
	}
	hash := sha256.Sum256([]byte(path))
	return deletionPrefix + string(hash[:deletionKeyHashSize])
}

// recordDeletion follows the deletion of o.
func (o *objectState) recordDeletion() {
	r := o.room
	if !r.definition.hasDeletionRecords || r.turn.format < protocol.FormatEpochPrefixes {
		return
	}
	_, history := Object{state: o}.DescribeRoom()
	root, position := r.readLifetimeRecord(""), r.getPosition()
	// A visit shows that the format has risen, even if this host's view does not.
	if r.turn.format < protocol.Format6 && root.Visit == (protocol.Visit{}) {
		o.recordDeletionTime(history.LostPeriods)
		return
	}
	position.DeletionCount++
	root.LastDeletion = position
	switch {
	case o.path == "":
		root.Deletion, root.Visit = position, protocol.Visit{}
	case history.HasForcedRecovery():
		r.writeRecord(getDeletionKey(o.path), &protocol.LifetimeRecord{Deletion: position})
	default:
		root.ChildDeletion = position
	}
	r.writeRecord(getDeletionKey(""), &root)
}

// recordDeletionTime is for a cluster below [protocol.Format6]. The time follows all periods, whatever the host's clock says.
// Without any, the root's record stands for its children.
func (o *objectState) recordDeletionTime(periods []protocol.LostPeriod) {
	path, deletionTime := "", o.room.turn.getUnixMilli()
	for _, period := range periods {
		path, deletionTime = o.path, max(deletionTime, period.EndTime)
	}
	record := o.room.readLifetimeRecord(path).Merge(protocol.LifetimeRecord{LegacyDeletionTime: deletionTime})
	o.room.writeRecord(getDeletionKey(path), &record)
}

func (r *room) readLifetimeRecord(path string) (record protocol.LifetimeRecord) {
	r.readRecord(getDeletionKey(path), &record)
	return record
}

func (r *room) getPosition() protocol.RoomPosition {
	return r.readLifetimeRecord("").LastDeletion.Merge(protocol.RoomPosition{Epoch: r.config.Epoch})
}

// GetPosition returns the current position of the object's room.
func (o Object) GetPosition() protocol.RoomPosition { return o.state.room.getPosition() }

// FindLifetimeRecord combines the records of the object's path and its ancestors with those of restores and of pruned rooms.
// It also returns the epoch under which the root was created.
func (o Object) FindLifetimeRecord() (record protocol.LifetimeRecord, rootEpoch protocol.Epoch) {
	_, history := o.DescribeRoom()
	record = history.GetRootRecord()
	for object := o.state; object != nil; object = object.parent {
		record = record.Merge(object.room.readLifetimeRecord(object.path))
		rootEpoch = object.record.creationEpoch
	}
	return record, rootEpoch
}

// SaveVisit stores visit for the root, until that is deleted or restored. It needs [protocol.Format6].
// Unlike a key of the root, it lets the room be reported as deleted and pruned, and it outlasts that pruning.
func (o Object) SaveVisit(visit protocol.Visit) {
	record := o.state.room.readLifetimeRecord("")
	record.Visit = visit
	o.state.room.writeRecord(getDeletionKey(""), &record)
}
