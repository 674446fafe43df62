package replication

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// missingTimeout is how long a voter must be unreachable or behind before the controllers record it as missing.
// It separates an earlier outage from one power loss, in which the machines do not stop at the same instant.
const missingTimeout tick = 20

// addShardRecords adds to history what the controllers must store, and the shards for which the node waits until they have.
func (n *Node) addShardRecords(history *protocol.DiskHistory) {
	for _, g := range n.sortedGroups {
		if !n.IsLeader(g.shard) {
			continue
		}
		if record := g.updateShardRecord(); !record.IsZero() {
			history.LedShards = append(history.LedShards, record)
		}
		history.ReplicatedCommits.Raise(g.shard, g.getReplicatedCommit())
		if g.isGrowing() {
			history.GrowingShards = append(history.GrowingShards, g.shard)
		}
	}
	history.Commits.Merge(n.growthCommits)
	for shard, commit := range n.growthCommits {
		if commit.Index != 0 && n.view.Format >= protocol.Format6 {
			history.GrowingShards = append(history.GrowingShards, protocol.ShardID(shard))
		}
	}
}

// getReplicatedCommit returns a commit that every member has synced. Members that are added later begin after it.
func (g *group) getReplicatedCommit() protocol.LogPosition {
	return g.configuration.toLogPosition(g.log.skipEmptyEntries(g.leader.minMatchIndex))
}

// updateShardRecord returns what a leader tells the controllers about its voters. It
// returns zero at first, while the leader cannot tell a missing voter from one that has not answered yet.
func (g *group) updateShardRecord() protocol.ShardRecord {
	record := &g.leader.record
	var missingVoters []protocol.NodeID
	for _, member := range g.configuration.Replicas {
		f := g.getFollower(member.ID)
		switch {
		case f == nil || !isVoter(member) || g.isCurrent(member):
		case g.env.now-max(f.addedAt, f.currentAt) >= missingTimeout:
			missingVoters = append(missingVoters, member.Node)
		case f.currentAt == 0 && record.IsZero():
			return protocol.ShardRecord{}
		}
	}
	if g.env.view.Format < protocol.Format6 { // A leader of release 0.5.0 would never withdraw the list.
		missingVoters = nil
	}
	// Controllers sync a new revision at once, and a growth waits for that.
	isChanged := g.leader.recordedVersion != g.configuration.Version || !slices.Equal(missingVoters, record.MissingVoters)
	if isChanged {
		g.leader.recordedVersion = g.configuration.Version
		*record = protocol.ShardRecord{
			Shard: g.shard, Generation: g.getOwnGeneration(), Term: g.leader.term, Revision: record.Revision + 1,
			Voters: g.configuration.listNodes(isVoter), MissingVoters: missingVoters,
		}
	}
	return *record
}

// growthBarrier keeps a sole voter from promoting its learners until the controllers have synced a commit
// that includes them. Any copy of the disk that does not know those learners then lacks that commit.
type growthBarrier struct {
	// version is that of the configuration that commit includes.
	version uint64
	commit  protocol.LogPosition
}

// isGrowing reports whether the replica leads as the only voter, and has a learner.
func (g *group) isGrowing() bool {
	return g.leader != nil && g.configuration.isSoleVoter(g.id) && len(g.configuration.Replicas) > 1
}

// isAwaitingGrowthRecord reports whether the leader must not promote a learner yet.
// Below [protocol.Format6], controllers may have no disk, and [Config.OnGrowth] records the growth.
func (g *group) isAwaitingGrowthRecord() bool {
	if !g.isGrowing() || g.env.view.Format < protocol.Format6 {
		return false
	}
	barrier := &g.leader.growth
	if c := g.configuration; barrier.version != c.Version {
		*barrier = growthBarrier{version: c.Version, commit: c.toLogPosition(g.getLastDataCommit())}
	}
	return !g.env.continuity.IsCommitRecorded(g.shard, barrier.commit)
}
