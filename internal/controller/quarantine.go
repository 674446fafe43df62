package controller

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// listQuarantineProblems names the damaged files of each store that lacks space, and says whether a shard may still need them.
func (c *clusterState) listQuarantineProblems(shards []admin.ShardStatus) (problems []string) {
	for _, p := range c.directory.stores {
		if !p.isAlive() || len(p.quarantinedPaths) == 0 {
			continue
		}
		advice := "deleting them is safe now, because every shard has a leader and two current, intact replicas"
		if index := slices.IndexFunc(shards, c.lacksRedundancy); index >= 0 {
			advice = fmt.Sprintf("add space or move them to another disk, but do not delete them, because shard %d lacks a leader or two current, intact replicas", shards[index].Shard)
		}
		problems = append(problems, fmt.Sprintf("store %q lacks disk space, and keeps the damaged files %q; %s", p.ID, p.quarantinedPaths, advice))
	}
	return problems
}

// lacksRedundancy reports whether fewer than two voters of shard are current and have no known corruption.
func (c *clusterState) lacksRedundancy(shard admin.ShardStatus) bool {
	return slicesx.Count(shard.Voters, func(id protocol.NodeID) bool { // A shard without a leader lists no voters.
		store := c.directory.findStore(id)
		if store == nil || !store.isAlive() || store.hasCorruptState || slices.Contains(shard.Lagging, id) {
			return false
		}
		replica := store.findReplica(shard.Shard)
		return replica != nil && (replica.State == protocol.ReplicaLeader || replica.State == protocol.ReplicaFollower)
	}) < 2
}
