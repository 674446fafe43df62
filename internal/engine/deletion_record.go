package engine

import (
	"crypto/sha256"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A forced recovery that loses an object leaves no key of it, and neither does a deletion. A Yjs document must accept its
// clients' copies in the first case and refuse them in the second, so a room that can have one records the time of each deletion.
//
// The record of a path covers its descendants. Before a shard's first forced recovery, a room has only the record of its root,
// which also stands for the deletions of children, and which is pruned with the room. Afterwards each path has its own, and stores keep them.

// deletionKeyHashSize is the size of the hash that replaces a path in a key, so that a deleted child's name is not stored.
const deletionKeyHashSize = 16

func getDeletionKey(path string) string {
	if path == "" {
		return deletionPrefix
	}
	hash := sha256.Sum256([]byte(path))
	return deletionPrefix + string(hash[:deletionKeyHashSize])
}

// recordDeletion stores a time that follows every forced recovery so far, whatever the host's clock says.
func (o *objectState) recordDeletion() {
	r := o.room
	if !r.definition.hasDeletionRecords || r.turn.format < protocol.FormatEpochPrefixes {
		return
	}
	key, deletionTime := getDeletionKey(""), r.turn.getUnixMilli()
	if history := r.turn.history; history != nil && len(history.LostPeriods) > 0 {
		key = getDeletionKey(o.path)
		for _, period := range history.LostPeriods {
			deletionTime = max(deletionTime, period.EndTime)
		}
	}
	if deletionTime > r.readDeletionTime(key) {
		r.putKey(key, encodeUint64(uint64(deletionTime)))
	}
}

func (r *room) readDeletionTime(key string) int64 {
	if value, found := r.cache.Get(key); found {
		return int64(decodeUint64(value))
	}
	return 0
}

// FindDeletionTime returns the time of the last recorded deletion that covers the object's path, or zero.
func (o Object) FindDeletionTime() (unixMilli int64) {
	for object := o.state; object != nil; object = object.parent {
		unixMilli = max(unixMilli, object.room.readDeletionTime(getDeletionKey(object.path)))
	}
	return unixMilli
}
