package controller

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/controller/shardlayout"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// At most max(minConcurrentMoves, half the number of stores) shards copy data at once.
	minConcurrentMoves = 4
	// maxLeaderChanges bounds the leadership transfers per planInterval.
	maxLeaderChanges = 4
	// In a mass join, one in massJoinLeaderDivisor of the shards may transfer, so that concentrated leaderships spread within 4 s.
	massJoinLeaderDivisor = 12
)

// updateStoreStates only labels the stores. Raft fails over by itself, and sooner.
func (d *draft) updateStoreStates() {
	for _, p := range d.cluster.peers.members[protocol.RoleStore] {
		isLeaving := p.heartbeat.Intent == protocol.IntentLeave
		switch {
		case d.isStaying(p) && (isLeaving || d.cluster.observer.Stores.IsReliable() && d.cluster.isTimedOut(p, diagnosis.ReconnectTimeout)):
			d.editListing(p).State = protocol.MemberDown
			if !isLeaving {
				d.config.Logger.Warn("a store is down", "node_id", p.ID, "view", d.Version)
			}
		case p.hasState(protocol.MemberDown) && p.isAlive() && !isLeaving:
			d.editListing(p).State = protocol.MemberActive
		}
	}
}

// placeShards takes the next steps toward the ideal layout: repairs first, then
// balance. The shards' leaders carry them out, and their reports pace the next ones.
func (d *draft) placeShards(loads *shardlayout.LoadMeter) {
	shards, l := d.cluster.describeShards(), d.buildLayout(loads)
	// A move that waits for an unavailable or full store copies nothing, and must not block repairs.
	isCopying := func(shard admin.ShardStatus) bool {
		return shard.State == admin.ShardMoving && !slices.ContainsFunc(shard.Stores, func(id protocol.NodeID) bool {
			return !slices.Contains(shard.Voters, id) && (!d.cluster.directory.isStoreAlive(id) || d.cluster.directory.findStore(id).isFull())
		})
	}
	moveBudget := max(minConcurrentMoves, len(d.cluster.peers.members[protocol.RoleStore])/2) - slicesx.Count(shards, isCopying)
	leaderBudget, unlimitedBudget := maxLeaderChanges, len(shards)
	if d.cluster.health.HasMassJoin() {
		leaderBudget = max(leaderBudget, len(shards)/massJoinLeaderDivisor)
	}
	isChanged := make([]bool, len(shards))
	applyStep := func(step func(protocol.ShardID) bool, budget *int, states ...admin.ShardState) {
		for _, shard := range shards {
			if *budget > 0 && !isChanged[shard.Shard] && slices.Contains(states, shard.State) && step(shard.Shard) {
				*budget--
				isChanged[shard.Shard] = true
				d.Shards = append(d.Shards, protocol.ShardChange{Shard: shard.Shard, Placement: l.GetPlacement(shard.Shard)})
			}
		}
	}
	applyStep(l.ReplaceDegradedLeader, &unlimitedBudget, admin.ShardHealthy, admin.ShardDegraded, admin.ShardMoving, admin.ShardUnavailable)
	applyStep(l.RepairShard, &moveBudget, admin.ShardDegraded, admin.ShardMoving)
	applyStep(func(id protocol.ShardID) bool { return l.AbandonMove(id, shards[id].Voters) }, &moveBudget, admin.ShardMoving)
	applyStep(l.RepairShard, &moveBudget, admin.ShardHealthy)
	applyStep(func(id protocol.ShardID) bool { return l.MoveFullReplica(id, shards[id].Lagging[0]) }, &moveBudget, admin.ShardDegraded)
	applyStep(l.BalanceReplicas, &moveBudget, admin.ShardHealthy)
	applyStep(l.BalanceLeader, &leaderBudget, admin.ShardHealthy)
}

// removeDecommissionedStores keeps a store listed while it runs, or it would join again as a new one.
func (d *draft) removeDecommissionedStores() (removed []protocol.NodeID) {
	for _, p := range d.cluster.peers.members[protocol.RoleStore] {
		if d.hasState(p, protocol.MemberDraining) && d.cluster.isTimedOut(p, diagnosis.ReconnectTimeout) && countDependentShards(d.cluster.describeShards(), p) == 0 {
			d.removeMember(p)
			removed = append(removed, p.ID)
			d.config.Logger.Info("removing a decommissioned store", "node_id", p.ID, "view", d.Version)
		}
	}
	return removed
}

func (d *draft) buildLayout(loads *shardlayout.LoadMeter) *shardlayout.Layout {
	var stores []*shardlayout.Store
	for _, p := range d.cluster.peers.members[protocol.RoleStore] {
		store := &shardlayout.Store{Member: p.listing, IsDegraded: d.hasState(p, protocol.MemberDegraded), LeaderShare: d.cluster.health.GetCondition(p.ID).WorkShare}
		store.LoadPermille = loads.AddSample(p.ID, p.cpuPermille, p.outputKiBPerSecond)
		store.ExpectsLoad = d.cluster.health.HasMassJoin()
		switch {
		case d.hasState(p, protocol.MemberDraining) || d.getListing(p) != nil && d.cluster.isTimedOut(p, d.config.StoreReplaceDelay):
			store.Condition = shardlayout.Retired
		case !p.isAlive() || !d.isStaying(p) || p.heartbeat.Intent != protocol.IntentServe:
			store.Condition = shardlayout.Unavailable
		case p.isFull():
			store.Condition = shardlayout.Full
		}
		stores = append(stores, store)
	}
	return shardlayout.New(stores, d.cluster.view.Shards)
}

// countDependentShards counts the shards that have, or may have, a voter on store.
func countDependentShards(shards []admin.ShardStatus, store *peer) int {
	return slicesx.Count(shards, func(shard admin.ShardStatus) bool {
		return slices.Contains(shard.Stores, store.ID) || slices.Contains(shard.Voters, store.ID) ||
			shard.State == admin.ShardUnavailable && (!store.isAlive() || store.findReplica(shard.Shard) != nil)
	})
}

// isFull reports whether the store has no space for another replica.
func (p *peer) isFull() bool { return p.store.IsDiskFull || p.lacksReplicaSpace }

// findReplica returns the store's report on its replica of shard, or nil.
func (p *peer) findReplica(shard protocol.ShardID) *protocol.ReplicaStatus {
	for index := range p.store.Replicas {
		if replica := &p.store.Replicas[index]; replica.Shard == shard {
			return replica
		}
	}
	return nil
}

// describeShards combines the view with the reports of the live stores.
func (c *clusterState) describeShards() []admin.ShardStatus {
	shards := make([]admin.ShardStatus, len(c.view.Shards))
	for index, placement := range c.view.Shards {
		shards[index] = admin.ShardStatus{Shard: protocol.ShardID(index), State: admin.ShardUnavailable, Stores: placement.Stores}
	}
	leaderReports := make([]*protocol.ReplicaStatus, len(shards))
	// A store knows before the leader that its replica no longer follows.
	inactiveStores := make([][]protocol.NodeID, len(shards))
	for _, p := range slicesx.Filter(c.directory.stores, (*peer).isAlive) {
		for index, replica := range p.store.Replicas {
			if int(replica.Shard) >= len(shards) {
				continue
			}
			shard := &shards[replica.Shard]
			if replica.WaitReason != "" {
				shard.WaitReasons = append(shard.WaitReasons, string(p.ID)+": "+replica.WaitReason)
			}
			switch {
			case replica.State == protocol.ReplicaLeader && replica.Term >= shard.Term:
				shard.Leader, shard.Term, leaderReports[replica.Shard] = p.ID, replica.Term, &p.store.Replicas[index]
			case replica.State != protocol.ReplicaLeader && replica.State != protocol.ReplicaFollower:
				inactiveStores[replica.Shard] = append(inactiveStores[replica.Shard], p.ID)
			}
		}
	}
	for index, report := range leaderReports {
		if report != nil {
			recordVoters(&shards[index], report, inactiveStores[index])
		}
	}
	c.explainGrowthWaits(shards)
	return shards
}

// recordVoters completes shard from its leader's replica.
func recordVoters(shard *admin.ShardStatus, replica *protocol.ReplicaStatus, inactiveStores []protocol.NodeID) {
	shard.Learners = replica.Learners
	shard.Voters = slices.Sorted(slices.Values(replica.Voters))
	shard.Lagging = slicesx.Filter(shard.Voters, func(id protocol.NodeID) bool {
		return !slices.Contains(replica.CurrentVoters, id) || slices.Contains(inactiveStores, id)
	})
	switch {
	case !slices.Equal(shard.Voters, shard.Stores) || len(shard.Learners) > 0:
		shard.State = admin.ShardMoving
	case len(shard.Lagging) > 0:
		shard.State = admin.ShardDegraded
	default:
		shard.State = admin.ShardHealthy
	}
}
