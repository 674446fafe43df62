package roomstate

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// A remnant is the [protocol.Provenance] that a pruned room leaves to its successor, under a hash of its ID.
// Most rooms leave none. Three kinds do, because a Yjs client can return with a copy at any time:
//
//   - A room with deletions, in a shard that has had a forced recovery. The copy would otherwise look lost, and undo them.
//   - A document that was only visited. The copy would otherwise look deleted, and lose its offline edits.
//   - A deleted document from before stored format 6. The copy would otherwise look like one from another cluster.
//
// Invariant: a remnant is read only while its room has no record, and each pruning replaces or deletes it. A replica can
// therefore keep an outdated one, or omit one, while the room exists.

// remnantHashSize is the size of the hash in a key.
const remnantHashSize = 16

func encodeRemnantKey(shard protocol.ShardID, room protocol.RoomID) []byte {
	hash := sha256.Sum256([]byte(room))
	return append(encodeSectionKey(shard, sectionRemnants), hash[:remnantHashSize]...)
}

// readRemnant follows the reading of the record of r.
func (m *Machine) readRemnant(r *room) error {
	if r.header.Exists() || r.shard.tombstone == nil || !r.shard.tombstone.HasRemnants {
		return nil
	}
	var remnant protocol.Provenance
	err := m.db.readValue(encodeRemnantKey(r.shard.id, r.id), &remnant)
	if remnant != (protocol.Provenance{}) {
		r.remnant = &remnant
	}
	return err
}

// inheritProvenance follows the command that has created r.
func (r *room) inheritProvenance() {
	inherited := r.shard.tombstone.BuildProvenance(r.remnant)
	r.remnant = nil
	if inherited.RecordedEpoch != 0 { // The room is newer than every forced recovery so far.
		inherited.RewindEpoch = r.header.Epoch
	}
	if inherited != (protocol.Provenance{}) {
		r.header.EditProvenance(func(provenance *protocol.Provenance) { *provenance = inherited })
	}
}

// writeRemnants replaces or deletes those of the pruned rooms.
func (c *shardChanges) writeRemnants(table *tableWriter) {
	if c.tombstone == nil || !c.tombstone.HasRemnants {
		return
	}
	var entries []protocol.Entry
	for index := range c.rooms {
		if r := &c.rooms[index]; !r.record.header.Exists() {
			entry := protocol.Entry{Key: encodeRemnantKey(c.shard.id, r.room.id)}
			if remnant := r.record.remnant; remnant != nil {
				entry.Value = wire.Append(nil, remnant)
			}
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b protocol.Entry) int { return bytes.Compare(a.Key, b.Key) })
	for _, entry := range entries {
		if entry.Value != nil {
			table.setKey(entry.Key, entry.Value)
		} else {
			table.deleteKey(entry.Key)
		}
	}
}
