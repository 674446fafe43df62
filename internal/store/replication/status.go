package replication

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// IsLeader reports what [StateMachine.OnLeadershipChange] last reported for shard.
func (n *Node) IsLeader(shard protocol.ShardID) bool { return n.getLedGroup(shard) != nil }

// GetLeader returns the store that probably leads shard, or "" if none is known.
func (n *Node) GetLeader(shard protocol.ShardID) protocol.NodeID {
	g := n.groups[shard]
	switch {
	case g == nil:
		return ""
	case g.leader != nil && g.leader.transferTarget != nil:
		return g.leader.transferTarget.peer.id
	}
	return g.getLeaderNode()
}

// GetTerm returns the Raft term of this node's replica of shard, or zero if it has none.
func (n *Node) GetTerm(shard protocol.ShardID) uint64 {
	if g := n.groups[shard]; g != nil {
		return g.term
	}
	return 0
}

// GetLogPosition returns the position of the applied state of shard, of which this node must have a replica.
func (n *Node) GetLogPosition(shard protocol.ShardID) protocol.LogPosition {
	g := n.groups[shard]
	return protocol.LogPosition{Generation: g.configuration.Version >> generationShift, Index: g.applied.Index}
}

func (g *group) getLeaderNode() protocol.NodeID {
	if p := g.routes[g.election.leaderID]; p != nil {
		return p.id
	}
	return g.configuration.getReplica(g.election.leaderID).Node
}

// CheckReady returns nil if this node counts towards the quorum of every shard that
// is placed on it, so that a rolling restart may go on to the next store.
func (n *Node) CheckReady() error {
	for _, status := range n.GetStatus() {
		if status.WaitReason != "" {
			return fmt.Errorf("shard %d: %s", status.Shard, status.WaitReason)
		}
	}
	for shard, placement := range n.view.Shards {
		switch g := n.groups[protocol.ShardID(shard)]; {
		case !slices.Contains(placement.Stores, n.id):
		case g == nil || g.phase != phaseRunning:
			return fmt.Errorf("shard %d: the store has not received its replica yet", shard)
		case !g.configuration.getReplica(g.id).IsVoter || g.configuration.isJoint():
			return fmt.Errorf("shard %d: the voters are still changing", shard)
		case !g.isLogVerified():
			return fmt.Errorf("shard %d: the replica is catching up", shard)
		case n.hasCorruptState && g.configuration.hasQuorum(func(r protocol.Replica) bool { return r.ID != g.id }):
			// Its next entry can end the replica. A shard with fewer than three voters tolerates no stop anyway.
			return fmt.Errorf("shard %d: the store has a corrupt database, and waits until the other replicas can restore it", shard)
		}
	}
	return nil
}

// GetStatus describes each replica on this node, in shard order.
func (n *Node) GetStatus() []protocol.ReplicaStatus {
	statuses := make([]protocol.ReplicaStatus, 0, len(n.sortedGroups))
	for _, g := range n.sortedGroups {
		if g.phase != phaseDropping {
			status := g.getStatus()
			if g.phase == phaseStaged {
				status.WaitReason = n.forcedRecoveries[g.shard].explainWait()
			}
			statuses = append(statuses, status)
		}
	}
	return statuses
}

func (g *group) getStatus() protocol.ReplicaStatus {
	end := g.log.getEnd()
	status := protocol.ReplicaStatus{
		Shard:        g.shard,
		State:        g.getState(),
		Leader:       g.getLeaderNode(),
		Term:         g.term,
		LastTerm:     end.Term,
		LastIndex:    end.Index,
		AppliedIndex: g.applied.Index,
		Voters:       g.configuration.listNodes(isVoter),
		Learners:     g.configuration.listNodes(isLearner),
		WaitReason:   g.getWaitReason(),
	}
	if status.State == protocol.ReplicaLeader {
		status.CurrentVoters = g.configuration.listNodes(func(r protocol.Replica) bool { return isVoter(r) && g.isCurrent(r) })
	}
	return status
}

func (g *group) getState() protocol.ReplicaState {
	switch {
	case g.isDiverged():
		return protocol.ReplicaDiverged
	case g.damage != nil:
		return protocol.ReplicaDamaged
	case g.phase == phaseCreating || g.phase == phaseRecovering || g.phase == phaseStaged:
		return protocol.ReplicaRecovering
	case g.phase == phaseRunning && !g.election.hasLeader() && !g.isLogVerified(): // It may need a confirmation of its disk.
		return protocol.ReplicaRecovering
	case g.leader != nil && g.leader.isAnnounced:
		return protocol.ReplicaLeader
	case isLearner(g.configuration.getReplica(g.id)):
		return protocol.ReplicaLearner
	}
	return protocol.ReplicaFollower
}

func (g *group) getWaitReason() string {
	r := &g.recovery
	switch {
	case g.isDiverged():
		return fmt.Sprintf("%v; this replica has the one with voters %v, up to index %d; choose one with force-recover --from",
			g.damage, g.getCommittedConfiguration().listNodes(isVoter), g.log.getLastIndex())
	case g.damage != nil:
		return fmt.Sprintf("the replica waits for a leader to replace it, because %v", g.damage)
	case g.env.disk.wal.Err() != nil:
		return fmt.Sprintf("the log cannot be written: %v", g.env.disk.wal.Err())
	case g.env.disk.checkpoints.err != nil:
		return fmt.Sprintf("the state cannot be written: %v", g.env.disk.checkpoints.err)
	case !g.env.disk.isLogAvailable():
		return "the disk is stalled"
	case g.explainExclusion() != "":
		return g.explainExclusion()
	case r.newest.hasRemoved(g.id):
		return "the replica was removed, and keeps its data until a quorum confirms that"
	case g.phase == phaseRecovering && !r.isComplete:
		return g.explainRecovery()
	case g.phase != phaseRunning:
		return "the replica is writing its state to disk"
	case g.election.hasLeader():
		return ""
	case !g.isLogVerified():
		return g.explainRecovery()
	}
	return fmt.Sprintf("no leader: an election needs a majority of %v", g.configuration.listNodes(isVoter))
}

func (g *group) explainRecovery() string {
	r := &g.recovery
	cause := cmp.Or(g.explainSoleVoterWait(), g.explainLoss(), g.explainSilentLog())
	switch {
	case cause != "":
	case r.newest.hasAllVoters(r.hasAnswered) || r.isLogConfirmed():
		cause = cmp.Or(g.explainColdStartWait(), r.explainWait())
	case r.isFromDisk && (!r.isComplete || g.isRequiredLogAbsent()) && r.newest.hasQuorum(r.hasAnswered):
		remedy := "start those stores with their disks" + r.explainAlternative()
		if !r.mayLackRecords {
			remedy = cmp.Or(g.explainColdStartWait(), remedy)
		}
		cause = r.explainWait() + "; " + remedy
	default:
		cause = r.explainWait()
	}
	if len(g.getPlacement().Stores) == 0 {
		cause = "the store has no view"
	}
	return fmt.Sprintf("the replica has restarted and cannot verify that its disk is current (%s): %s", g.recovery.explainMissingProof(g.env.continuity), cause)
}
