package protocol

import (
	"cmp"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// CommittedEntry identifies a log entry of a shard that a quorum has synced. The zero value identifies none.
type CommittedEntry struct {
	Generation, Term, Index uint64
	// Leadership tells the entry from one of another history, also after the log has discarded it. It is zero
	// if the store did not know it. VisitFields omits it, and the enclosing value encodes it as a trailing field.
	Leadership LeadershipPrefix
}

// LeadershipPrefix identifies the entries that one process has proposed in one term, up to one of them.
type LeadershipPrefix struct {
	EntryOrigin
	FirstIndex uint64
}

func (l *LeadershipPrefix) VisitFields(c *wire.Codec) {
	l.EntryOrigin.VisitFields(c)
	wire.Uint(c, &l.FirstIndex)
}

// ShardCommit is a committed entry of Shard.
type ShardCommit struct {
	Shard ShardID
	Entry CommittedEntry
}

func (s *ShardCommit) VisitFields(c *wire.Codec) {
	wire.Uint(c, &s.Shard)
	s.Entry.VisitFields(c)
	s.Entry.Leadership.VisitFields(c)
}

// IsBehind reports whether e has an earlier generation than other, or precedes it in one log.
func (e CommittedEntry) IsBehind(other CommittedEntry) bool {
	return cmp.Or(
		cmp.Compare(e.Generation, other.Generation),
		cmp.Compare(e.Term, other.Term),
		cmp.Compare(e.Index, other.Index),
		// A leader can have committed several entries before it applies the first of them.
		cmp.Compare(e.Leadership.FirstIndex, other.Leadership.FirstIndex),
		cmp.Compare(e.Leadership.EntryCount, other.Leadership.EntryCount),
	) < 0
}

func (e *CommittedEntry) VisitFields(c *wire.Codec) {
	wire.Uint(c, &e.Generation)
	wire.Uint(c, &e.Term)
	wire.Uint(c, &e.Index)
}

// AcknowledgedCommits has the latest [StoreReply.Commit] of each shard that a client has received. It is on no
// store's disk, so it shows that stores have restarted from old ones. A client sends it first on each link to a store. A host
// also includes it in its [Report], and controllers pass that on, because an idle host opens no link.
type AcknowledgedCommits struct {
	Cluster ClusterID
	// Entries is indexed by shard. Trailing zeros are omitted.
	Entries []CommittedEntry
	// EarlierEntries are from other leaderships than Entries. Only a controller sends any; see [CommitSet].
	EarlierEntries []ShardCommit
}

func (*AcknowledgedCommits) Type() MessageType { return TypeAcknowledgedCommits }

func (m *AcknowledgedCommits) VisitFields(c *wire.Codec) {
	m.visitLeadingFields(c)
	if c.HasMore() {
		m.visitTrailingFields(c)
	}
}

// visitLeadingFields visits the fields that release 0.5.0 knows.
func (m *AcknowledgedCommits) visitLeadingFields(c *wire.Codec) {
	wire.Fixed64(c, &m.Cluster)
	wire.List(c, &m.Entries)
}

func (m *AcknowledgedCommits) visitTrailingFields(c *wire.Codec) {
	for index := range m.Entries {
		m.Entries[index].Leadership.VisitFields(c)
	}
	wire.List(c, &m.EarlierEntries)
}

// reportedCommits is an [AcknowledgedCommits] in a [Report], which has its trailing fields at the end.
type reportedCommits AcknowledgedCommits

func (m *reportedCommits) VisitFields(c *wire.Codec) { (*AcknowledgedCommits)(m).visitLeadingFields(c) }

// VisitEntries calls visit for each entry that is not zero.
func (m *AcknowledgedCommits) VisitEntries(visit func(ShardID, CommittedEntry)) {
	for _, earlier := range m.EarlierEntries {
		visit(earlier.Shard, earlier.Entry)
	}
	for shard, entry := range m.Entries {
		if entry.Index != 0 {
			visit(ShardID(shard), entry)
		}
	}
}

// GetEntry returns the entry of shard.
func (m *AcknowledgedCommits) GetEntry(shard ShardID) CommittedEntry {
	if int(shard) >= len(m.Entries) {
		return CommittedEntry{}
	}
	return m.Entries[shard]
}

// RaiseEntry sets the entry of shard, unless it is at least as late already.
func (m *AcknowledgedCommits) RaiseEntry(shard ShardID, entry CommittedEntry) {
	if m.GetEntry(shard).IsBehind(entry) {
		m.Entries = append(m.Entries, make([]CommittedEntry, max(int(shard)+1-len(m.Entries), 0))...)
		m.Entries[shard] = entry
	}
}
