package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// leaderlessTimeout is how long a shard must be seen without a leader before its
// recovery is forced. A healthy shard has none during an election or a transfer.
const leaderlessTimeout = 3 * time.Second

// recoveryOrderLifetime bounds the delay of an order to force a recovery, from the store's next heartbeat. A store that
// was paused could otherwise execute it after the operator has given up and started stores with later writes.
const recoveryOrderLifetime = 2 * time.Second

func (call *adminCall) serveForceRecover(request admin.ForceRecoverRequest) {
	var leaderlessFor time.Duration
	var ticker env.Timer
	ticker = env.Repeat(call.loop, tickInterval, func() {
		err := call.cluster.checkLeaderless(request.Shard)
		leaderlessFor += tickInterval
		if err == nil && leaderlessFor < leaderlessTimeout {
			return
		}
		ticker.Stop()
		if err != nil {
			call.sendReply(nil, err)
		} else if !call.link.IsClosed() {
			call.forceRecovery(request)
		}
	})
	call.cancel = ticker.Stop
}

func (c *clusterState) checkLeaderless(shard protocol.ShardID) error {
	if int(shard) >= len(c.view.Shards) {
		return fmt.Errorf("shard %d does not exist: the cluster has shards 0 to %d", shard, c.view.DataShardCount())
	}
	if leader := c.describeShards()[shard].Leader; leader != "" {
		return fmt.Errorf("shard %d needs no recovery: store %q leads it", shard, leader)
	}
	return nil
}

func (call *adminCall) forceRecovery(request admin.ForceRecoverRequest) {
	store, err := call.cluster.chooseRecoverySource(request)
	if err != nil {
		call.sendReply(nil, err)
		return
	}
	for _, p := range slicesx.Filter(call.cluster.directory.stores, (*peer).isAlive) {
		if replica := p.findReplica(request.Shard); replica != nil && replica.WaitReason == "" {
			call.sendReply(nil, fmt.Errorf("shard %d needs no recovery: store %q follows a leader that controller %q cannot reach",
				request.Shard, p.ID, call.config.ID))
			return
		}
	}
	replica := store.findReplica(request.Shard)
	result := admin.ForceRecoverResult{Shard: request.Shard, Store: store.ID, LastTerm: replica.LastTerm, LastIndex: replica.LastIndex}
	call.config.Logger.Warn("forcing the recovery of a shard", "shard", request.Shard, "node_id", store.ID)
	call.witness.RecordForcedRecovery(request.Shard, store.diskHistory)
	order := protocol.Order{Kind: protocol.OrderForceRecover, Shard: request.Shard, StoppedControllers: request.StoppedControllers}
	order.Deadline = store.heartbeat.SentAt + int64(store.heartbeat.ExtraDelay+recoveryOrderLifetime)
	store.sendOrder(order, func(_ []byte, err error) {
		// The client must not retry, because a second order could go to another store, and lose what only this one has.
		if errors.Is(err, errOrderTimeout) || errors.As(err, new(retryableError)) {
			err = fmt.Errorf("%s; %s", err.Error(), admin.ForceRecover.UnknownOutcome)
		}
		call.sendReply(result, err)
	})
}

// chooseRecoverySource returns the store from which request should recover its shard.
func (c *clusterState) chooseRecoverySource(request admin.ForceRecoverRequest) (*peer, error) {
	candidates := slicesx.Filter(c.directory.stores, func(p *peer) bool {
		return p.isAlive() && p.findReplica(request.Shard) != nil && (request.Store == "" || p.ID == request.Store)
	})
	if len(candidates) == 0 && request.Store != "" {
		return nil, fmt.Errorf("store %q is not running or has no replica of shard %d", request.Store, request.Shard)
	} else if len(candidates) == 0 {
		return nil, fmt.Errorf("no running store has a replica of shard %d", request.Shard)
	}
	if description := describeUnorderedHistories(request.Shard, candidates); description != "" {
		return nil, fmt.Errorf("%s; choose one with --from", description)
	}
	isDiverged := func(p *peer) bool { return p.findReplica(request.Shard).State == protocol.ReplicaDiverged }
	if request.Store == "" && slices.ContainsFunc(candidates, isDiverged) {
		return nil, fmt.Errorf("shard %d has two histories, because an old disk has served; choose one with --from", request.Shard)
	}
	hasState := func(p *peer) bool {
		replica := p.findReplica(request.Shard)
		return replica.State != protocol.ReplicaDamaged || replica.LastIndex > 0
	}
	if request.Store == "" && !slices.ContainsFunc(candidates, hasState) {
		return nil, fmt.Errorf("every running replica of shard %d has lost its state; start a store that has the shard, or restart it empty with --from %s",
			request.Shard, candidates[0].ID)
	}
	return chooseLatestReplica(request.Shard, candidates)
}

// chooseLatestReplica fails if the latest replica of shard is damaged and another is intact. Each then has data
// that the other lacks, and the recovery deletes the one that it does not choose.
func chooseLatestReplica(shard protocol.ShardID, stores []*peer) (*peer, error) {
	// Terms and indexes are comparable only within a generation.
	compareProgress := func(a, b *peer) int {
		first, second := a.findReplica(shard), b.findReplica(shard)
		return cmp.Or(cmp.Compare(a.getGeneration(shard), b.getGeneration(shard)),
			cmp.Compare(first.LastTerm, second.LastTerm), cmp.Compare(first.LastIndex, second.LastIndex))
	}
	latest := slices.MaxFunc(stores, compareProgress)
	intact := slicesx.Filter(stores, func(p *peer) bool { return !p.hasCorruptState && p.findReplica(shard).State != protocol.ReplicaDamaged })
	if len(intact) == 0 {
		return latest, nil
	}
	latestIntact := slices.MaxFunc(intact, compareProgress)
	if compareProgress(latestIntact, latest) < 0 {
		return nil, fmt.Errorf("store %q has the latest replica of shard %d but damaged data, and store %q has an earlier, intact one; choose one with --from",
			latest.ID, shard, latestIntact.ID)
	}
	return latestIntact, nil
}

// getGeneration returns the generation of the store's replica of shard.
func (p *peer) getGeneration(shard protocol.ShardID) uint64 {
	return p.histories.GetLatest(shard).Generation
}

// describeUnorderedHistories names two of stores whose histories of shard cannot be ordered, or returns "".
func describeUnorderedHistories(shard protocol.ShardID, stores []*peer) string {
	stores = slicesx.Filter(stores, func(p *peer) bool { return p.histories.GetLatest(shard).Generation != 0 })
	if len(stores) == 0 {
		return ""
	}
	highest := slices.MaxFunc(stores, func(a, b *peer) int { return cmp.Compare(a.getGeneration(shard), b.getGeneration(shard)) })
	for _, p := range stores {
		if !protocol.AreHistoriesOrdered(shard, p.histories, highest.histories) {
			return fmt.Sprintf("stores %q and %q have shard %d from two forced recoveries, of which neither knew of the other", highest.ID, p.ID, shard)
		}
	}
	return ""
}

// listHistoryProblems describes the first shard whose histories cannot be ordered.
func (c *clusterState) listHistoryProblems() []string {
	stores := slicesx.Filter(c.directory.stores, func(p *peer) bool { return p.isAlive() && len(p.histories) > 0 })
	for shard := range protocol.ShardID(len(c.view.Shards)) {
		if description := describeUnorderedHistories(shard, stores); description != "" {
			return []string{description + "; both keep their data until you empty the stores with the unwanted history, or choose one with force-recover --from"}
		}
	}
	return nil
}

func (s *session) recordRecoveries(recoveries protocol.ForcedRecoveries) {
	s.peer.unmergedRecoveries, _ = s.peer.unmergedRecoveries.Merge(recoveries)
	s.shareRecoveries()
}

// shareRecoveries adopts the forced recoveries that the session's node knows of, and passes them on at once.
func (s *session) shareRecoveries() {
	c, p := s.controller.cluster, s.peer
	if !c.isOwnNode(p) {
		return
	}
	var added protocol.ForcedRecoveries
	c.recoveries, added = c.recoveries.Merge(p.unmergedRecoveries)
	p.unmergedRecoveries = nil
	if len(added) > 0 {
		s.controller.store.AddForcedRecoveries(c.recoveries)
		for _, receiver := range c.peers.all {
			c.sendRecoveries(receiver)
		}
	}
}

// sendRecoveries sends the known forced recoveries to p, unless it has them.
func (c *clusterState) sendRecoveries(p *peer) {
	if s := p.session; s != nil && c.isOwnNode(p) && !slices.Equal(s.sentRecoveries, c.recoveries) {
		s.sentRecoveries = c.recoveries
		s.link.Send(&protocol.RecoveryList{Recoveries: c.recoveries})
	}
}
