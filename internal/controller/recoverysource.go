package controller

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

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
