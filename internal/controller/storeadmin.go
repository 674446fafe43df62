package controller

import (
	"encoding/json"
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
	case err != nil && d.forgetEvictedGateway(request.Node):
		progress.IsComplete, progress.IsGateway = true, true
		return progress, nil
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
	if request.HasStarted {
		return progress, fmt.Errorf("the decommissioning of store %q was canceled by undrain", store.ID)
	}
	remainingCount := slicesx.Count(d.cluster.peers.members[protocol.RoleStore], func(p *peer) bool { return p != store && d.isStaying(p) })
	if remainingCount < shardlayout.DataReplicaCount && !progress.IsComplete {
		return progress, fmt.Errorf("decommissioning store %q would leave %d running stores for %d replicas; add a store first",
			store.ID, remainingCount, shardlayout.DataReplicaCount)
	}
	d.startDrain(store)
	return progress, nil
}

// serveEraseStore needs no check of the store's state, because a store erases only what it has already dropped.
func (call *adminCall) serveEraseStore(request admin.NodeRequest) {
	store := call.cluster.directory.findStore(request.Node)
	if store == nil || !store.isAlive() {
		call.sendReply(admin.StoreErasure{IsDown: true}, nil)
		return
	}
	if err := store.checkUpgraded("delete its data"); err != nil {
		call.sendReply(nil, err)
		return
	}
	store.sendOrder(protocol.Order{Kind: protocol.OrderEraseStore}, func(body []byte, err error) {
		call.sendReply(json.RawMessage(body), err)
	})
}

// checkStop says whether every shard would keep a writable quorum without a store.
func (c *clusterState) checkStop(id protocol.NodeID) (admin.StopCheck, error) {
	store, err := c.findMemberWithRole(id, protocol.RoleStore)
	if err != nil {
		return admin.StopCheck{}, err
	}
	check := admin.StopCheck{Store: store.ID}
	for _, shard := range c.describeShards() {
		remainingCount := slicesx.Count(shard.Voters, func(id protocol.NodeID) bool {
			return id != store.ID && !slices.Contains(shard.Lagging, id) && c.isWritableVoter(id, shard.Shard)
		})
		if shard.State == admin.ShardUnavailable && (slices.Contains(shard.Stores, store.ID) || store.findReplica(shard.Shard) != nil) {
			check.Reasons = append(check.Reasons, fmt.Sprintf("shard %d has no leader", shard.Shard))
		} else if slices.Contains(shard.Voters, store.ID) && 2*remainingCount <= len(shard.Voters) {
			check.Reasons = append(check.Reasons,
				fmt.Sprintf("shard %d would have %d current voters of %d", shard.Shard, remainingCount, len(shard.Voters)))
		}
	}
	check.IsSafe = len(check.Reasons) == 0
	for _, p := range c.directory.stores {
		switch {
		case check.IsSafe || p.ID == store.ID:
		case p.store.IsDiskFull:
			check.Reasons = append(check.Reasons, fmt.Sprintf("store %q does not count, because its disk is full", p.ID))
		case p.hasCorruptState:
			check.Reasons = append(check.Reasons, fmt.Sprintf("store %q does not count, because its database is corrupt", p.ID))
		case p.isUnready:
			check.Reasons = append(check.Reasons, fmt.Sprintf("store %q does not count, because it is not ready, behind or stopping", p.ID))
		}
	}
	return check, nil
}

// isWritableVoter consults the running process of store id, because the leader's report may describe an earlier one.
func (c *clusterState) isWritableVoter(id protocol.NodeID, shard protocol.ShardID) bool {
	p := c.directory.findStore(id)
	if p == nil || !p.isAlive() || p.isUnready || p.store.IsDiskFull || p.hasCorruptState { // Earlier releases are ready despite the last two.
		return false
	}
	replica := p.findReplica(shard)
	return replica != nil && replica.WaitReason == "" && (replica.State == protocol.ReplicaFollower || replica.State == protocol.ReplicaLeader)
}
