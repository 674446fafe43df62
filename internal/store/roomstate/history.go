package roomstate

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxHistoryBytes bounds the log entries that the histories of all shards retain.
	maxHistoryBytes = 64 << 20
	// historyTimeout is how long a lease outlives the last request of its backup.
	historyTimeout = 30 * time.Second
	// initialLeaseTimeout is how long a replica that has just loaded its state waits for the lease of a backup.
	initialLeaseTimeout = 5 * time.Second
	// anonymousReader holds that initial lease. It is also the ID of every backup of an earlier release.
	anonymousReader = 0
)

// changeHistory has a shard's changes since the positions of the continuous backups, so that a backup can get a room's
// writes instead of all its keys. It exists only in memory, for as long as a backup has a lease on it. A backup renews
// its leases on every replica, whatever it is reading, so the history survives a slow export and a leader change.
// Without it, the backup gets each changed room whole, once.
type changeHistory struct {
	// changes has every change whose log index is above startIndex, in order.
	// Elements never change, so a copy of the slice is a snapshot that any goroutine may read.
	changes    []recentChange
	startIndex uint64
	// entries has the log entries that changes retains, in order, and byteCount is their size.
	entries   []retainedEntry
	byteCount int
	// leases has an element for each [protocol.ExportRequest.Reader].
	leases map[uint64]historyLease
	// isLeader says that the replica led the shard at the last request.
	isLeader bool
}

// historyLease retains the changes after index until expiryTime.
type historyLease struct {
	index      uint64
	expiryTime env.Instant
}

type recentChange struct {
	index uint64
	room  protocol.RoomID
	// commit is nil for a change of the header alone.
	commit encodedCommit
	// needsWholeRoom says that the reader may lack the room's previous state.
	needsWholeRoom bool
}

type retainedEntry struct {
	index uint64
	size  int
}

// RenewHistoryLease makes the replica of position.Shard, if this store has one, retain the changes after position.Index for reader.
func (m *Machine) RenewHistoryLease(reader uint64, position protocol.ShardPosition, isLeader bool) {
	s := m.shards[position.Shard]
	if s == nil || s.isDamaged {
		return
	}
	h := s.ensureHistory()
	h.isLeader = isLeader
	// The lease is already further if an export is in progress, and a follower may be behind the reader.
	index := max(h.leases[reader].index, min(position.Index, s.appliedIndex))
	m.setHistoryLease(h, reader, index, historyTimeout)
}

// beginInitialHistory covers the entries with which a replica catches up, since it may lead right afterwards.
func (m *Machine) beginInitialHistory(s *shard) {
	m.setHistoryLease(s.ensureHistory(), anonymousReader, s.appliedIndex, initialLeaseTimeout)
}

func (s *shard) ensureHistory() *changeHistory {
	if s.history == nil {
		s.history = &changeHistory{startIndex: s.appliedIndex, leases: map[uint64]historyLease{}}
	}
	return s.history
}

// readHistory returns the changes after request.Since, if the history has them all. It
// retains what the reader needs next, and makes sure that the changes after appliedIndex will be recorded.
func (m *Machine) readHistory(s *shard, request *protocol.ExportRequest, appliedIndex uint64) (changes []recentChange, isComplete bool) {
	h, since := s.ensureHistory(), request.Since
	h.isLeader = true
	if since == nil || since.Index < h.startIndex {
		m.setHistoryLease(h, request.Reader, appliedIndex, historyTimeout)
		return nil, false
	}
	m.setHistoryLease(h, request.Reader, since.Index, historyTimeout)
	return h.listChangesAfter(since.Index), true
}

func (h *changeHistory) listChangesAfter(logIndex uint64) []recentChange {
	return h.changes[sort.Search(len(h.changes), func(index int) bool { return h.changes[index].index > logIndex }):]
}

func (m *Machine) setHistoryLease(h *changeHistory, reader, index uint64, timeout time.Duration) {
	h.leases[reader] = historyLease{index: index, expiryTime: m.config.Loop.Now().Add(timeout)}
	m.trimHistory(h, h.findLowestLease(0))
}

// findLowestLease returns the lowest leased index that is at least minIndex, or MaxUint64.
func (h *changeHistory) findLowestLease(minIndex uint64) uint64 {
	lowest := uint64(math.MaxUint64)
	for _, lease := range h.leases {
		if lease.index >= minIndex {
			lowest = min(lowest, lease.index)
		}
	}
	return lowest
}

// trimHistory forgets the changes up to lastIndex.
func (m *Machine) trimHistory(h *changeHistory, lastIndex uint64) {
	previousStartIndex := h.startIndex
	for len(h.entries) > 0 && h.entries[0].index <= lastIndex {
		h.startIndex = h.entries[0].index
		h.byteCount -= h.entries[0].size
		m.historyBytes -= h.entries[0].size
		h.entries = h.entries[1:]
	}
	if h.startIndex != previousStartIndex {
		h.changes = slices.Clone(h.listChangesAfter(h.startIndex))
	}
}

// countRetainedEntry accounts for the entry that was just applied. Past the limit,
// the history with the lowest priority loses what only its slowest reader needs.
func (m *Machine) countRetainedEntry(s *shard, index uint64, size int) {
	h := s.history
	if h == nil || len(h.changes) == 0 || h.changes[len(h.changes)-1].index != index {
		return
	}
	h.entries = append(h.entries, retainedEntry{index, size})
	h.byteCount += size
	m.historyBytes += size
	for m.historyBytes > maxHistoryBytes {
		trimmed := m.selectHistoryToTrim()
		m.trimHistory(trimmed, trimmed.findLowestLease(trimmed.entries[0].index))
	}
}

// historyPriority says what the loss of a history's oldest entry costs.
type historyPriority uint8

const (
	priorityIncomplete historyPriority = iota // nothing, since its reader already lacks an earlier entry
	priorityFollower                          // a whole copy, if the leader changes
	priorityLeader                            // a whole copy
)

func (h *changeHistory) getPriority() historyPriority {
	switch {
	case h.findLowestLease(h.startIndex) >= h.entries[0].index:
		return priorityIncomplete
	case h.isLeader:
		return priorityLeader
	default:
		return priorityFollower
	}
}

// selectHistoryToTrim returns the largest history of the lowest priority.
func (m *Machine) selectHistoryToTrim() *changeHistory {
	candidates := slices.DeleteFunc(slices.Collect(maps.Values(m.shards)), func(s *shard) bool { return s.history == nil || len(s.history.entries) == 0 })
	return slices.MinFunc(candidates, func(a, b *shard) int {
		return cmp.Or(cmp.Compare(a.history.getPriority(), b.history.getPriority()), b.history.byteCount-a.history.byteCount, cmp.Compare(a.id, b.id))
	}).history
}

func (m *Machine) dropHistory(s *shard) {
	if s.history != nil {
		m.historyBytes -= s.history.byteCount
		s.history = nil
	}
}

func (m *Machine) dropUnusedHistories() {
	now := m.config.Loop.Now()
	for _, s := range m.shards {
		h := s.history
		if h == nil {
			continue
		}
		maps.DeleteFunc(h.leases, func(_ uint64, lease historyLease) bool { return lease.expiryTime < now })
		if len(h.leases) == 0 {
			m.dropHistory(s)
		}
	}
}
