package replication

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A sole voter has no other voter to ask, and its disk may predate the addition of voters on stores that it has
// never heard of. It therefore asks every process that could know of those. The controllers do, because a shard grows
// only once they have synced that; see [growthBarrier]. If their disks are as old, it serves, and divergence.go applies later.

// listKnownStores returns the stores of the placement, those that send heartbeats, and those of the view that could take a replica.
// Any other store of the view may never return. It can have a replica only if it has joined again, like a store that was added later.
func (g *group) listKnownStores() []protocol.NodeID {
	stores := slices.Clone(g.getPlacement().Stores)
	for _, p := range g.env.peers.ordered {
		canTakeReplica := p.isInView && slices.ContainsFunc(g.env.view.Members, func(member protocol.Member) bool {
			return member.ID == p.id && member.State != protocol.MemberDown && member.State != protocol.MemberDraining
		})
		if (canTakeReplica || p.isAlive(g.env.now)) && !slices.Contains(stores, p.id) {
			stores = append(stores, p.id)
		}
	}
	return stores
}

// explainSoleVoterWait says what a restarted sole voter lacks. It returns "" if the replica is none, or lacks nothing.
func (g *group) explainSoleVoterWait() string {
	r := &g.recovery
	switch {
	case !r.isRestartedSoleVoter():
		return ""
	case len(g.getPlacement().Stores) == 0:
		return "the store has no view"
	case !r.isDiskConfirmed && r.isUnconfirmedSoleVoter(g.listKnownStores()):
		return fmt.Sprintf("no answer from %v", r.filterUnanswered(g.listKnownStores()))
	case g.env.now-r.startedAt < peerTimeout:
		return "stores that were added later may still connect"
	case r.isOnOldDisk && g.explainLoss() == "":
		return "a disk is old: another shard's only replica on this store lacks committed entries"
	}
	return ""
}

// detectOldDisk marks a restarted sole voter if any sole voter on its disk lacks committed entries. If
// it served from that disk, the newer disk would lack its writes, and neither disk would have every shard.
func (g *group) detectOldDisk() {
	lacksEntries := func(other *group) bool {
		r := &other.recovery
		return other.phase == phaseRecovering && !r.isComplete && r.isRestartedSoleVoter() &&
			other.evaluateLoss() != lossNotEvident
	}
	if r := &g.recovery; r.isRestartedSoleVoter() && !r.isComplete && !r.isOnOldDisk {
		r.isOnOldDisk = slices.ContainsFunc(g.env.listGroups(), lacksEntries)
	}
}

// chooseSoleVoterTerm returns a term above every one that another copy of the disk has used, unless the clock has stepped back.
// Two histories that begin with this disk then never have different entries with the same term and index.
func (g *group) chooseSoleVoterTerm() uint64 {
	return uint64(max(g.env.loop.WallTime().UnixMilli(), 0))
}

// isRunningAlone reports whether the replica commits without any other, and has not begun to add a voter.
func (g *group) isRunningAlone() bool {
	return g.configuration.isSoleVoter(g.id) && g.damage == nil && g.recovery.isComplete && g.isLogVerified() &&
		g.getConfigurationAt(g.log.getLastIndex()).isSoleVoter(g.id)
}

// getLearnerSession returns the session of store if the leader may add a learner on it, or else zero. A sole
// voter first needs the store's report, because another history may have a replica with the learner's ID there.
func (g *group) getLearnerSession(store protocol.NodeID) uint64 {
	if g.isRunningAlone() && g.recovery.isUnresponsive(store) {
		return 0
	}
	return g.env.getPeerSession(store)
}

// reportGrowth calls [Config.OnGrowth] once for each configuration in which all other members were added after g.
// From [protocol.Format6] on, the controllers record that instead.
func (n *Node) reportGrowth(g *group) {
	c := g.configuration
	if n.view.Format >= protocol.Format6 || g.phase != phaseRunning || g.recovery.reportedVersion == c.Version {
		return
	}
	g.recovery.reportedVersion = c.Version
	isInitial := func(member protocol.Replica) bool { return member.Session == 0 }
	if len(c.Replicas) > 1 && c.Replicas[0].ID == g.id && !slices.ContainsFunc(c.Replicas[1:], isInitial) {
		n.growthCommits.Raise(g.shard, c.toLogPosition(g.applied.Index))
		n.config.OnGrowth(slices.Clone(n.growthCommits))
	}
}

// releaseGrowthCommits ends the growth record once the controllers have synced all of it.
func (n *Node) releaseGrowthCommits() {
	if len(n.growthCommits) == 0 || n.view.Format < protocol.Format6 {
		return
	}
	for shard, commit := range n.growthCommits {
		if !n.continuity.IsCommitRecorded(protocol.ShardID(shard), commit) {
			return
		}
	}
	n.growthCommits = nil
	n.config.OnGrowth(nil)
}
