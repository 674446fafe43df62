package gateway

import (
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

var closeForcedRecovery = closure{protocol.CloseTryAgainLater, "forced_recovery", "forced recovery: the room may have lost its latest state"}

// closeFencedShards closes the clients that may have seen a room of a shard in recoveries before its recovery.
// The room's next owner cannot end all of their streams, because the record of a stream may be lost too.
func (w *worker) closeFencedShards(recoveries protocol.ForcedRecoveries) {
	if w.view == nil {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(w.streamsByID)) {
		st := w.streamsByID[id]
		if st.epoch != 0 && !st.isEnding && recoveries.HasFenced(st.room.Shard(max(w.view.DataShardCount(), 1))) {
			st.closeClientsAndEnd(closeForcedRecovery)
		}
	}
}
