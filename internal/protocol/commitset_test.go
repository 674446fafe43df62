package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

func newCommits(leadershipID uint32, index uint64) *AcknowledgedCommits {
	leadership := LeadershipPrefix{EntryOrigin: EntryOrigin{ID: leadershipID, EntryCount: index}, FirstIndex: 1}
	return &AcknowledgedCommits{Entries: []CommittedEntry{{Term: 2, Index: index, Leadership: leadership}}}
}

func TestCommitSetPassesOnAnEarlierEntryOfAnotherLeadershipOnce(t *testing.T) {
	var set CommitSet
	set.AddCommits(newCommits(2, 50))
	set.AddCommits(newCommits(2, 40))
	revision := set.GetRevision()
	set.AddCommits(newCommits(1, 10))

	expected := newCommits(2, 50)
	expected.EarlierEntries = []ShardCommit{{Entry: newCommits(1, 10).Entries[0]}}
	var decoded AcknowledgedCommits
	require.NoError(t, wire.Decode(wire.Append(nil, set.ListChanges(0, revision)), &decoded))
	require.Equal(t, expected, &decoded)
	require.Equal(t, newCommits(2, 50), set.ListChanges(0, set.GetRevision()))
}

func TestFullCommitSetKeepsItsLatestEntry(t *testing.T) {
	var set CommitSet
	set.AddCommits(newCommits(1, 1000))
	for id := range uint32(2 * maxLeadershipCount) {
		set.AddCommits(newCommits(2+id, 10))
	}
	require.Len(t, set.ListEntries(0), maxLeadershipCount)
	require.Equal(t, newCommits(1, 1000), set.ListChanges(0, set.GetRevision()))
}
