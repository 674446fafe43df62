package roomstate

import (
	"slices"
	"sort"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxHistoryBytes bounds the log entries that the histories of all shards retain.
	maxHistoryBytes = 64 << 20
	// historyTimeout is how long a history outlives the last request of a backup.
	historyTimeout = 30 * time.Second
)

// changeHistory has a shard's changes since a continuous backup last read it, so that the backup can get a
// room's writes instead of all its keys. It exists only in the memory of a replica that serves such a backup.
// Without it, as after a leader change, the backup gets each changed room whole, once.
type changeHistory struct {
	// changes has every change whose log index is above startIndex, in order.
	// Elements never change, so a copy of the slice is a snapshot that any goroutine may read.
	changes    []recentChange
	startIndex uint64
	// entries has the log entries that changes retains, in order.
	entries      []retainedEntry
	lastReadTime env.Instant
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

// readHistory returns the changes after since, if the history has them all. It forgets
// the earlier ones, and makes sure that the changes after appliedIndex will be recorded.
func (m *Machine) readHistory(s *shard, since *protocol.LogPosition, appliedIndex uint64) (changes []recentChange, isComplete bool) {
	if s.history == nil {
		s.history = &changeHistory{startIndex: appliedIndex}
	}
	h := s.history
	h.lastReadTime = m.config.Loop.Now()
	if since == nil || since.Index < h.startIndex {
		return nil, false
	}
	h.startIndex = since.Index
	h.changes = slices.Clone(h.changes[sort.Search(len(h.changes), func(index int) bool { return h.changes[index].index > since.Index }):])
	for len(h.entries) > 0 && h.entries[0].index <= since.Index {
		m.historyBytes -= h.entries[0].size
		h.entries = h.entries[1:]
	}
	return h.changes, true
}

// countRetainedEntry accounts for the entry that was just applied. Past the limit, the shard loses its history.
func (m *Machine) countRetainedEntry(s *shard, index uint64, size int) {
	h := s.history
	if h == nil || len(h.changes) == 0 || h.changes[len(h.changes)-1].index != index {
		return
	}
	h.entries = append(h.entries, retainedEntry{index, size})
	m.historyBytes += size
	if m.historyBytes > maxHistoryBytes {
		m.dropHistory(s)
	}
}

func (m *Machine) dropHistory(s *shard) {
	if s.history == nil {
		return
	}
	for _, entry := range s.history.entries {
		m.historyBytes -= entry.size
	}
	s.history = nil
}

func (m *Machine) dropUnusedHistories() {
	for _, s := range m.shards {
		if s.history != nil && m.config.Loop.Now().Sub(s.history.lastReadTime) > historyTimeout {
			m.dropHistory(s)
		}
	}
}
