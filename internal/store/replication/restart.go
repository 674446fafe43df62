package replication

import (
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// SetMemory supplies [Config.Memory] to a node that was opened without one.
func (n *Node) SetMemory(memory continuity.Memory) { n.continuity.SetMemory(memory) }

// GetDiskHistory returns what the store must report to each of [Config.Witnesses].
func (n *Node) GetDiskHistory() protocol.DiskHistory {
	history := n.continuity.GetHistory()
	for _, g := range n.sortedGroups {
		history.Generations.Raise(g.shard, g.getGeneration())
		if g.phase == phaseRunning || g.phase == phaseRecovering {
			history.Commits.Raise(g.shard, g.configuration.toLogPosition(g.getLastDataCommit()))
		}
		if g.phase == phaseRecovering {
			history.RecoveringShards = append(history.RecoveringShards, g.shard)
		}
	}
	n.addShardRecords(&history)
	for _, recovery := range n.knownRecoveries {
		history.Generations.Raise(recovery.Shard, recovery.Generation)
	}
	return history
}

// OnAttestation takes the answer of the witness at address.
func (n *Node) OnAttestation(address string, attestation *protocol.Attestation) {
	if attestation.IsListIncomplete && !n.continuity.HasUnlistedWitness() {
		n.logger.Error("--controllers omits a controller; restart the store with all", "reported_by", address)
	}
	n.continuity.OnAttestation(address, attestation)
}

// ListFailingWitnesses returns those of [Config.Witnesses] that could not record a forced recovery.
func (n *Node) ListFailingWitnesses() []string { return n.continuity.ListFailingWitnesses() }

// recordVerifiedReplicas keeps the evidence current with which the next process can recover.
func (n *Node) recordVerifiedReplicas() {
	replicas := make([]continuity.Replica, 0, len(n.sortedGroups))
	for _, g := range n.sortedGroups {
		switch r := &g.recovery; {
		case g.isDurablyVerified():
			replicas = append(replicas, continuity.Replica{Shard: g.shard, ID: g.id, Members: g.configuration.Replicas})
		case g.phase == phaseRunning && !r.isAwaitingSync && g.isLogVerified():
			r.isAwaitingSync = true
			n.disk.wal.AfterSync(func() { r.isDurablyVerified = r.isAwaitingSync }) // A repeated recovery resets it.
		}
	}
	n.continuity.RecordVerified(replicas)
}

func (g *group) isDurablyVerified() bool {
	return (g.recovery.hasProof || g.recovery.isDurablyVerified) && (g.phase == phaseRunning || g.phase == phaseRecovering)
}
