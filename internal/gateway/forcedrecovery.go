package gateway

import (
	"errors"
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

var closeForcedRecovery = closure{protocol.CloseTryAgainLater, "forced_recovery", "forced recovery: the room may have lost its latest state"}

var errHostIgnoresRecovery = errors.New("the host is of release 0.5.0, and could use replicas that a forced recovery has excluded; upgrade it")

// confirmRecovery replies once every worker has taken recovery, which may be zero. From then on, no acknowledgment of a
// replica that it excludes reaches a client: the earlier streams have ended, and later ones follow a [protocol.RecoveryNotice].
// A host of release 0.5.0 ignores that message, so the gateway accepts nothing more from one.
func (g *Gateway) confirmRecovery(recovery protocol.ForcedRecovery, reply func(body []byte, err error)) {
	if recovery.Generation != 0 {
		g.agent.AddRecoveries(protocol.ForcedRecoveries{recovery})
	}
	remainingCount := len(g.workers)
	g.postToWorkers(func(w *worker) {
		if recovery.Generation != 0 {
			w.minHostFormat = protocol.Format6
		}
		g.workers[0].loop.Post(func() {
			if remainingCount--; remainingCount == 0 {
				reply(nil, nil)
			}
		})
	})
}

func (w *worker) addRecoveries(added protocol.ForcedRecoveries) {
	w.recoveries, _ = w.recoveries.Merge(added)
	for _, incarnation := range slices.Sorted(maps.Keys(w.hosts)) {
		w.hosts[incarnation].sendRecoveries(added)
	}
	w.closeFencedShards(added)
}

func (h *hostLink) sendRecoveries(recoveries protocol.ForcedRecoveries) {
	if h.link != nil && len(recoveries) > 0 {
		h.link.Send(&protocol.RecoveryNotice{Recoveries: recoveries})
	}
}

// closeFencedShards closes the clients that may have seen a room of a shard in recoveries before its recovery.
// The room's next owner cannot end all of their streams, because the record of a stream may be lost too.
func (w *worker) closeFencedShards(recoveries protocol.ForcedRecoveries) {
	if w.view == nil {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(w.streamsByID)) {
		st := w.streamsByID[id]
		if !st.isEnding && recoveries.HasFenced(st.room.Shard(max(w.view.DataShardCount(), 1))) {
			st.closeClientsAndEnd(closeForcedRecovery)
		}
	}
}
