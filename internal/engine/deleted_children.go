package engine

import (
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A deleted or replaced child document is noted in a table of 4,096 slots, by a hash of its path. The table never
// names a child that did not exist, and it bounds the room's growth: a later deletion in the same slot replaces the entry.

// saveDocumentRecords precedes the removal of the keys of o and its descendants: see [app.DocumentScan].
func (o *objectState) saveDocumentRecords() {
	r := o.room
	if !r.definition.hasDeletionRecords {
		return
	}
	scan := app.DocumentScan{ScanPrefix: r.scanPrefix, NotesDeletions: r.turn.format >= protocol.Format6}
	records := scan.CollectRecords(o.prefix, o.path)
	for _, key := range slices.Sorted(maps.Keys(records)) {
		if value, found := r.cache.Get(key); !found || value != records[key] {
			r.putKey(key, records[key])
		}
	}
}

// HasKnownDeletion reports whether the room still knows that an object at this path was deleted or replaced.
// The record of an ancestor or of a restore does not show that for a child, which may never have existed.
func (o Object) HasKnownDeletion() bool {
	if o.state.parent == nil {
		record, _ := o.FindLifetimeRecord()
		return record.Deletion != (protocol.RoomPosition{}) || record.LegacyDeletionTime != 0
	}
	r := o.state.room
	key, expected := app.GetDeletedChildEntry(o.state.path)
	value, _ := r.cache.Get(key)
	return value == expected || r.readLifetimeRecord(o.state.path).Deletion != (protocol.RoomPosition{})
}
