package engine

import (
	"crypto/sha256"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A child without a deletion record of its own is noted in a table of 4,096 slots, by a hash of its path. The table never
// names a child that was not deleted, and it bounds the room's growth: a later deletion in the same slot replaces the entry.

// getDeletedChildEntry returns the key of the slot of path, and the value that identifies path.
func getDeletedChildEntry(path string) (key, value string) {
	hash := sha256.Sum256([]byte(path))
	return app.DeletedChildKeyPrefix + string([]byte{hash[0] & 0x0f, hash[1]}), string(hash[2:10])
}

func (o *objectState) noteDeletedChild() { o.room.putKey(getDeletedChildEntry(o.path)) }

// HasKnownDeletion reports whether the room still knows of a deletion or a restore that covers the object's path.
func (o Object) HasKnownDeletion() bool {
	record, _ := o.FindLifetimeRecord()
	// Below format 6, the time in the root's record can be that of any child.
	if record.Deletion != (protocol.RoomPosition{}) || o.state.parent == nil && record.LegacyDeletionTime != 0 {
		return true
	}
	for child := o.state; child.parent != nil; child = child.parent {
		key, expected := getDeletedChildEntry(child.path)
		if value, _ := child.room.cache.Get(key); value == expected {
			return true
		}
	}
	return false
}
