package replication

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A forced recovery excludes every other replica of its shard. Whatever those acknowledge afterwards would be lost as well.
//
//   - A replica that learns of a recovery with a higher generation never runs again, even if that recovery was not completed.
//   - A replica deletes its data only for a recovery that knew of its history; see [protocol.AreHistoriesOrdered].

// AddForcedRecoveries takes recoveries of any shards, and stops the replicas that they exclude.
func (n *Node) AddForcedRecoveries(recoveries protocol.ForcedRecoveries) {
	n.knownRecoveries, _ = n.knownRecoveries.Merge(recoveries)
	n.stopExcludedReplicas()
}

// StopReplacedCluster excludes every replica until the process ends, because init has replaced the cluster. They keep their data.
func (n *Node) StopReplacedCluster() {
	n.isClusterReplaced = true
	n.stopExcludedReplicas()
}

// ListHistories returns, for each replica, the forced recovery that began its history and the earlier ones that this knew of.
// The controller ranks the sources of a forced recovery by this, so it describes the stored state, which can be older than the replica's ID, or missing.
func (n *Node) ListHistories() (recoveries protocol.ForcedRecoveries) {
	for _, g := range n.sortedGroups {
		switch {
		case errors.Is(g.damage, errStateLost):
			recoveries = append(recoveries, completeHistory(g.shard, g.durable.id, g.history)...)
		case g.phase != phaseCreating:
			recoveries = append(recoveries, g.getHistory()...)
		}
	}
	return recoveries
}

// getOwnGeneration returns the generation of the replica's history. Unlike its position, its ID survives the loss of its state.
func (g *group) getOwnGeneration() uint64 { return g.id >> generationShift }

func (g *group) getHistory() protocol.ForcedRecoveries {
	return completeHistory(g.shard, g.id, g.history)
}

// completeHistory supplies the recovery of replica id if history lacks it, as in a position that an earlier release has written.
func completeHistory(shard protocol.ShardID, id protocol.ReplicaID, history protocol.ForcedRecoveries) protocol.ForcedRecoveries {
	if generation := id >> generationShift; generation != 0 {
		history, _ = history.Merge(protocol.ForcedRecoveries{{Shard: shard, Generation: generation}})
	}
	return history
}

// observeHistory takes the history of another replica.
func (g *group) observeHistory(id protocol.ReplicaID, history protocol.ForcedRecoveries) {
	history = completeHistory(g.shard, id, history)
	if history.GetLatest(g.shard).Generation > max(g.getOwnGeneration(), g.excludingHistory.GetLatest(g.shard).Generation) {
		g.excludingHistory = history
	}
	g.env.knownRecoveries, _ = g.env.knownRecoveries.Merge(history)
	g.stopIfExcluded()
}

func (g *group) isExcluded() bool {
	return g.env.isClusterReplaced || g.env.knownRecoveries.GetLatest(g.shard).Generation > g.getOwnGeneration()
}

// isExcludedWithoutOrder reports whether the recovery that excludes the replica may have preceded the replica's own.
func (g *group) isExcludedWithoutOrder() bool {
	return !protocol.AreHistoriesOrdered(g.shard, g.getHistory(), g.excludingHistory)
}

// isExcludedByRuledOutRecovery reports whether the replica has served after the recovery that excludes it, whose operator thus accepted no loss of those writes.
func (g *group) isExcludedByRuledOutRecovery() bool {
	generation := g.excludingHistory.GetLatest(g.shard).Generation
	return generation != 0 && generation <= g.ruledOutGeneration
}

func (n *Node) stopExcludedReplicas() {
	for _, g := range n.sortedGroups {
		g.stopIfExcluded()
	}
}

func (g *group) stopIfExcluded() {
	if g.phase == phaseRunning && g.isExcluded() {
		g.env.logger.Warn("stopping an excluded replica", "shard", g.shard, "reason", g.explainExclusion())
		g.stopRaft(phaseRecovering)
	}
}

// listUnorderedStores returns the stores that report a history which cannot be ordered with the replica's.
// It returns none if another replica serves this history already, because waiting would then protect nothing.
func (g *group) listUnorderedStores() (stores []protocol.NodeID) {
	for _, store := range slices.Sorted(maps.Keys(g.recovery.reports)) {
		switch report := g.recovery.reports[store]; {
		case report.Replica>>generationShift == g.getOwnGeneration() && !report.IsUnverified:
			return nil
		case !protocol.AreHistoriesOrdered(g.shard, g.getHistory(), completeHistory(g.shard, report.Replica, report.History)):
			stores = append(stores, store)
		}
	}
	return stores
}

// explainExclusion says why a forced recovery or a new cluster keeps the replica from starting, or returns "".
func (g *group) explainExclusion() string {
	const remedy = "empty the stores with the unwanted history, or choose one with force-recover --from"
	switch {
	case g.env.isClusterReplaced:
		return "the replica has stopped and keeps its data, because the init command has replaced its cluster"
	case g.isExcludedWithoutOrder():
		return "the replica has stopped and keeps its data, because another forced recovery did not know of its own; " + remedy
	case g.isExcludedByRuledOutRecovery():
		return "the replica has stopped and keeps its data, because it has served after a forced recovery that confirm-disks ruled out; " + remedy
	case g.isExcluded():
		const reason = "a later forced recovery has excluded the replica"
		hint := "if force-recover failed after its decision, repeat it"
		if g.excludingHistory.GetLatest(g.shard).Generation == g.env.knownRecoveries.GetLatest(g.shard).Generation {
			hint = "that recovery is complete, and its leader replaces this replica" // A peer has reported a replica of it.
		}
		if silent := g.recovery.filterUnanswered(g.getPlacement().Stores); len(silent) > 0 {
			return fmt.Sprintf("%s: no answer from %v; %s", reason, silent, hint)
		}
		return reason + "; " + hint
	case g.phase == phaseRecovering && len(g.listUnorderedStores()) > 0:
		return fmt.Sprintf("the replicas on %v are from a forced recovery that may be later than that of this one; %s", g.listUnorderedStores(), remedy)
	}
	return ""
}
