package replication

import "slices"

// reconcilePlacement makes a leader take the next step towards the shard's placement. A replica
// that is lost counts as absent, so the same steps replace it on its own store.
func (g *group) reconcilePlacement() {
	// Only the log shows whether a change is pending. After it has dropped one at the limit of
	// uncommitted entries, ProposeConfChange replaces the next by an empty entry and returns nil.
	if g.leader.transferTarget != nil || slices.ContainsFunc(g.log.getSuffix(g.applied.Index), isConfigurationEntry) {
		return
	}
	planner := changePlanner{
		current: g.configuration, stores: g.getPlacement().Stores,
		isLost: g.isLost, isCaughtUp: g.isCurrent, getSession: g.getLearnerSession,
	}
	next, hasChange := planner.planChange()
	if next.isJoint() && g.isAwaitingGrowthRecord() {
		return
	}
	// An outgoing leader first transfers its leadership, which avoids an election timeout.
	mustTransfer := !g.configuration.getReplica(g.id).IsVoter && g.env.now-g.leader.transferStartedAt >= retryInterval
	if !hasChange || mustTransfer || g.env.disk.checkWritable() != nil {
		g.startTransfer()
		return
	}
	if err := g.raft.ProposeConfChange(g.configuration.encodeChange(next)); err == nil {
		g.scheduleReady()
		g.env.logger.Debug("changing a shard's configuration", "shard", g.shard, "replicas", next.Replicas)
	}
}
