package protocol

import "slices"

// maxLeadershipCount bounds the entries of one shard in a [CommitSet].
const maxLeadershipCount = 16

// CommitSet has, for each shard, the latest known commit of each of its recently reported leaderships.
//
// The latest commit of a shard does not suffice. Suppose that old disks have begun a second history while one
// host was cut off. The entry of that host is the only evidence, and any commit of the second history may be later.
type CommitSet struct {
	// shards is indexed by shard, and lists each one's entries in the order of their first addition.
	shards   [][]revisedEntry
	revision uint64
}

type revisedEntry struct {
	CommittedEntry
	// revision is that of the set when the entry last changed.
	revision uint64
}

// AddCommits adds every entry of commits.
func (s *CommitSet) AddCommits(commits *AcknowledgedCommits) {
	commits.VisitEntries(s.addEntry)
}

func (s *CommitSet) addEntry(shard ShardID, entry CommittedEntry) {
	s.shards = append(s.shards, make([][]revisedEntry, max(int(shard)+1-len(s.shards), 0))...)
	entries := s.shards[shard]
	index := slices.IndexFunc(entries, func(known revisedEntry) bool { return known.Leadership.ID == entry.Leadership.ID })
	if index >= 0 && !entries[index].IsBehind(entry) {
		return
	}
	s.revision++
	if index >= 0 {
		entries[index] = revisedEntry{entry, s.revision}
		return
	}
	if len(entries) == maxLeadershipCount {
		evictedIndex := 0
		if findLatestEntry(entries) == entries[0].CommittedEntry {
			evictedIndex = 1
		}
		entries = slices.Delete(entries, evictedIndex, evictedIndex+1)
	}
	s.shards[shard] = append(entries, revisedEntry{entry, s.revision})
}

func findLatestEntry(entries []revisedEntry) (latest CommittedEntry) {
	for _, entry := range entries {
		if latest.IsBehind(entry.CommittedEntry) {
			latest = entry.CommittedEntry
		}
	}
	return latest
}

// GetRevision returns a number that rises with each change of s.
func (s *CommitSet) GetRevision() uint64 { return s.revision }

// ListEntries returns the entries of shard.
func (s *CommitSet) ListEntries(shard ShardID) (entries []CommittedEntry) {
	if int(shard) < len(s.shards) {
		for _, entry := range s.shards[shard] {
			entries = append(entries, entry.CommittedEntry)
		}
	}
	return entries
}

// ListChanges returns the latest entry of each shard, and the other entries that have changed after revision.
func (s *CommitSet) ListChanges(cluster ClusterID, revision uint64) *AcknowledgedCommits {
	commits := &AcknowledgedCommits{Cluster: cluster, Entries: slices.Grow([]CommittedEntry(nil), len(s.shards))}
	for index, entries := range s.shards {
		shard, latest := ShardID(index), findLatestEntry(entries)
		commits.RaiseEntry(shard, latest)
		for _, entry := range entries {
			if entry.revision > revision && entry.CommittedEntry != latest {
				commits.EarlierEntries = append(commits.EarlierEntries, ShardCommit{shard, entry.CommittedEntry})
			}
		}
	}
	return commits
}
