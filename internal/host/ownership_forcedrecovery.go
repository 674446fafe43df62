package host

import "github.com/mabrook-studio/roomd/internal/protocol"

// dropFencedShards drops the rooms of the shards in recoveries. The store refuses their commands in any case,
// but a room that only reads sends none, and would keep answering from state that has been lost.
func (h *Host) dropFencedShards(recoveries protocol.ForcedRecoveries) {
	h.store.AddForcedRecoveries(recoveries)
	if h.agent.View() == nil {
		return
	}
	for _, r := range h.rooms.CopyItems() {
		if recoveries.HasFenced(r.getShard()) {
			r.dropFenced()
		}
	}
	for shard := range h.tombstones {
		if recoveries.HasFenced(shard) {
			delete(h.tombstones, shard) // Its revision may be lost, and would hide the recovered tombstone.
		}
	}
}
