package controller

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/shardlayout"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// decommissionStore starts to empty a store, and returns its progress. The client polls,
// also after the store has been removed, and is then among decommissioned.
func (d *draft) decommissionStore(request admin.NodeRequest, decommissioned []protocol.NodeID) (admin.DecommissionProgress, error) {
	progress := admin.DecommissionProgress{Store: request.Node}
	store, err := d.cluster.findMemberWithRole(request.Node, protocol.RoleStore)
	switch {
	case err != nil && slices.Contains(decommissioned, request.Node):
		progress.IsComplete = true
		return progress, nil
	case err != nil:
		return progress, err
	case d.getListing(store) == nil:
		return progress, newRetryableError("store %q is restarting", store.ID)
	}
	progress.ReplicaCount = countDependentShards(d.cluster.describeShards(), store)
	progress.IsComplete = progress.ReplicaCount == 0
	if d.hasState(store, protocol.MemberDraining) {
		return progress, nil
	}
	remainingCount := slicesx.Count(d.cluster.peers.members[protocol.RoleStore], func(p *peer) bool { return p != store && d.isStaying(p) })
	if remainingCount < shardlayout.DataReplicaCount && !progress.IsComplete {
		return progress, fmt.Errorf("decommissioning store %q would leave %d running stores for %d replicas; add a store first",
			store.ID, remainingCount, shardlayout.DataReplicaCount)
	}
	d.startDrain(store)
	return progress, nil
}

// checkStop says whether every shard would keep a quorum without a store.
func (c *clusterState) checkStop(id protocol.NodeID) (admin.StopCheck, error) {
	store, err := c.findMemberWithRole(id, protocol.RoleStore)
	if err != nil {
		return admin.StopCheck{}, err
	}
	check := admin.StopCheck{Store: store.ID}
	for _, shard := range c.describeShards() {
		remainingCount := slicesx.Count(shard.Voters, func(id protocol.NodeID) bool {
			return id != store.ID && !slices.Contains(shard.Lagging, id) && c.directory.isStoreAlive(id)
		})
		if shard.State == admin.ShardUnavailable && (slices.Contains(shard.Stores, store.ID) || store.findReplica(shard.Shard) != nil) {
			check.Reasons = append(check.Reasons, fmt.Sprintf("shard %d has no leader", shard.Shard))
		} else if slices.Contains(shard.Voters, store.ID) && 2*remainingCount <= len(shard.Voters) {
			check.Reasons = append(check.Reasons,
				fmt.Sprintf("shard %d would have %d current voters of %d", shard.Shard, remainingCount, len(shard.Voters)))
		}
	}
	check.IsSafe = len(check.Reasons) == 0
	return check, nil
}
