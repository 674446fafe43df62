package protocol

import (
	"cmp"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// CommittedEntry identifies a log entry of a shard that a quorum has synced. The zero value identifies none.
type CommittedEntry struct {
	Generation, Term, Index uint64
}

// IsBehind reports whether e has an earlier generation than other, or precedes it in one log.
func (e CommittedEntry) IsBehind(other CommittedEntry) bool {
	return cmp.Or(cmp.Compare(e.Generation, other.Generation), cmp.Compare(e.Term, other.Term), cmp.Compare(e.Index, other.Index)) < 0
}

func (e *CommittedEntry) VisitFields(c *wire.Codec) {
	wire.Uint(c, &e.Generation)
	wire.Uint(c, &e.Term)
	wire.Uint(c, &e.Index)
}

// AcknowledgedCommits has the latest [StoreReply.Commit] of each shard that a client has received. It is on no
// disk, so it shows that stores have restarted from old ones. A client sends it first on each link to a store. A host
// also includes it in its [Report], and controllers pass that on, because an idle host opens no link.
type AcknowledgedCommits struct {
	Cluster ClusterID
	// Entries is indexed by shard. Trailing zeros are omitted.
	Entries []CommittedEntry
}

func (*AcknowledgedCommits) Type() MessageType { return TypeAcknowledgedCommits }

func (m *AcknowledgedCommits) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &m.Cluster)
	wire.List(c, &m.Entries)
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
