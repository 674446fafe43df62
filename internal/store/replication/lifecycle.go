package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Bootstrap creates this node's replicas of a new cluster, from the view that
// every initial store is given, and calls done once they are durable. It implies
// SetView. It leaves existing replicas as they are, so it can be repeated.
//
// The new replicas recover like restarted ones. A shard therefore starts once its
// stores are bootstrapped, and bootstrapping a store that lost its disk is a rollback.
func (n *Node) Bootstrap(view *protocol.View, done func(error)) {
	n.SetView(view)
	n.deferCallback(func() {
		n.disk.wal.AfterSync(func() { // the startup record precedes the first position
			for shard, placement := range view.Shards {
				n.bootstrapShard(protocol.ShardID(shard), placement.Stores)
			}
			n.requestCheckpoint(done)
		})
	})
}

func (n *Node) bootstrapShard(shard protocol.ShardID, stores []protocol.NodeID) {
	id := protocol.ReplicaID(slices.Index(stores, n.id) + 1)
	if id <= n.lastCreated[shard] || n.groups[shard] != nil || !slices.Contains(n.getPlacement(shard).Stores, n.id) {
		return
	}
	replicas := make([]protocol.Replica, len(stores))
	for index, store := range stores {
		replicas[index] = protocol.Replica{ID: protocol.ReplicaID(index + 1), Node: store, IsVoter: true}
	}
	n.createGroup(shard, position{
		id:            id,
		applied:       protocol.EntryID{Term: 1, Index: 1},
		configuration: newConfiguration(uint64(len(stores)), replicas),
	})
}

// createGroup adds a replica that starts after the next checkpoint.
func (n *Node) createGroup(shard protocol.ShardID, initial position) {
	n.lastCreated[shard] = initial.id
	n.addGroup(shard, initial)
	n.RequestCheckpoint()
}

// ReportCorruption stops the replica of shard, whose stored state is damaged. Nothing
// more is applied to it or checkpointed until a peer's snapshot has replaced it.
func (n *Node) ReportCorruption(shard protocol.ShardID, cause error) {
	if g := n.groups[shard]; g != nil {
		g.isAppliedStateLost = true
		g.isStoredStateDiscarded = g.isStoredStateDiscarded || errors.Is(cause, ErrStateDiscarded)
		g.markDamaged(fmt.Errorf("its state is corrupt: %w", cause))
	}
}

func (g *group) markDamaged(cause error) {
	if g.phase == phaseDamaged || g.phase == phaseDropping || g.phase == phaseStaged && g.damage != nil {
		return
	}
	g.env.logger.Error("a replica is damaged and waits to be replaced", "shard", g.shard, "replica", g.id, "cause", cause)
	g.env.metrics.damagedReplicas.Inc()
	g.damage = cause
	g.env.continuity.DiscardEvidence(g.shard)
	if g.phase != phaseStaged { // Otherwise its forced recovery decides what becomes of it.
		g.stopRaft(phaseDamaged)
	}
	g.persistState(func() {})
}

// isSafeToDrop reports whether a quorum durably knows that this replica was removed.
// Until then the remaining voters may restart into a configuration that needs its vote.
func (g *group) isSafeToDrop() bool {
	r := &g.recovery
	isIdle := g.phase == phaseRunning || g.phase == phaseRecovering || g.phase == phaseDamaged
	// This replica's reports speak for a lost voter on the same store.
	isSuccessor := slices.ContainsFunc(r.newest.Replicas, func(member protocol.Replica) bool {
		return member.Node == g.env.id && isVoter(member)
	})
	return isIdle && !isSuccessor && !g.mustKeepData(r.newest) && r.newest.hasRemoved(g.id) &&
		r.newest.hasQuorum(func(member protocol.Replica) bool {
			report := r.getReport(member)
			return report != nil && !report.IsDamaged && report.IsDurable && configuration{report.Configuration}.hasRemoved(g.id)
		})
}

// dropGroup deletes the replica. The log records that first, so that a restart does not
// take the missing state for damage.
func (n *Node) dropGroup(g *group) {
	n.continuity.DiscardEvidence(g.shard)
	g.stopRaft(phaseDropping)
	g.persistState(func() { n.deleteState(g) })
}

func (n *Node) deleteState(g *group) {
	n.operations.enqueueOperation(func(finish func()) {
		n.machine.Drop(g.shard, n.guardCallback(func(err error) {
			if err != nil {
				n.logger.Warn("cannot delete a removed replica", "shard", g.shard, "error", err)
				n.loop.AfterFunc(retryInterval.toDuration(), func() { n.deleteState(g) })
			} else {
				n.removeGroup(g)
			}
			finish()
		}))
	})
}
