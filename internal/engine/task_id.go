package engine

import (
	"encoding/binary"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/keycache"
)

// taskIDsPerCountedEpoch keeps task IDs below [protocol.MinClockEpoch] for 25 million epochs.
const taskIDsPerCountedEpoch = 1 << 28

// allocateTaskID returns an ID above every earlier one of the room. A pruned, restored or force-recovered room
// has lost its last ID, so its epoch must imply a bound.
//
// Each counted epoch has its own range. After a clock epoch, the IDs count on from that epoch. Pruning then raises
// the epoch to the last ID, and the clock of a restore, a deletion or a forced recovery has passed it.
func (r *room) allocateTaskID() uint64 {
	epoch := r.config.Epoch
	if epoch.IsCounted() {
		r.record.lastID = max(r.record.lastID, (epoch.Compact()-1)*taskIDsPerCountedEpoch)
		return r.allocateID()
	}
	value, _ := r.cache.Get(app.LastTaskIDKey)
	lastID, _ := binary.Uvarint(keycache.ViewBytes(value))
	id := max(lastID, uint64(epoch)) + 1
	r.putKey(app.LastTaskIDKey, string(binary.AppendUvarint(nil, id)))
	return id
}
