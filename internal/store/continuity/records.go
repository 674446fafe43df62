package continuity

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// RecordSummary is what the controllers' answers say about one shard.
type RecordSummary struct {
	// Latest is the latest record of any answer, or zero.
	Latest protocol.ShardRecord
	// HolderCount is the number of answers with a record of the shard. A controller whose disk
	// was empty or corrupt has none until a leader of the shard reports to it.
	HolderCount int
	// AnswerCount is the number of controllers that have answered this process, of WitnessCount in all.
	AnswerCount, WitnessCount int
}

// GetMajority returns the least number of controllers that is a majority.
func (s RecordSummary) GetMajority() int { return s.WitnessCount/2 + 1 }

// SummarizeRecords returns the answers about shard, which must be among [protocol.DiskHistory.RecoveringShards].
func (t *Tracker) SummarizeRecords(shard protocol.ShardID) RecordSummary {
	summary := RecordSummary{AnswerCount: len(t.attestations), WitnessCount: len(t.witnesses)}
	for _, address := range t.witnesses {
		records := t.attestations[address].Shards
		index, isFound := slices.BinarySearchFunc(records, shard, func(record protocol.ShardRecord, shard protocol.ShardID) int {
			return cmp.Compare(record.Shard, shard)
		})
		if !isFound {
			continue
		}
		summary.HolderCount++
		if summary.Latest.IsBehind(&records[index]) {
			summary.Latest = records[index]
		}
	}
	return summary
}

// IsCommitRecorded reports whether every majority of the controllers includes one that has synced commit, or a later one.
// They state that only for [protocol.DiskHistory.GrowingShards].
func (t *Tracker) IsCommitRecorded(shard protocol.ShardID, commit protocol.LogPosition) bool {
	var syncedCount int
	for _, attestation := range t.attestations {
		if !attestation.SyncedCommits.Get(shard).IsBehind(commit) {
			syncedCount++
		}
	}
	return 2*syncedCount >= len(t.witnesses)
}

// HasContinuousLog reports whether an earlier process on this machine and boot had verified replica, and wrote exactly the log that this one found.
// That is less than a proof, because a copy of the disk may have run elsewhere since.
func (t *Tracker) HasContinuousLog(shard protocol.ShardID, replica protocol.ReplicaID) bool {
	return replica != 0 && t.inherited[shard].replica == replica
}
