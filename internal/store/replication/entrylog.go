package replication

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// entryOverhead is the approximate memory of an entry beyond its data, in bytes.
const entryOverhead = 128

// entryLog is the part of a shard's log that is in memory. The write-ahead log is read
// only at startup, so a follower that needs earlier entries gets a snapshot.
type entryLog struct {
	// base is the entry before the first one.
	base protocol.EntryID
	// entries is shared with Raft, so its elements are never overwritten.
	entries []*raftpb.Entry
	size    int
}

func getEntryID(entry *raftpb.Entry) protocol.EntryID {
	return protocol.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
}

func isConfigurationEntry(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryConfChangeV2
}

func sumEntrySizes(entries []*raftpb.Entry) (size int) {
	for _, entry := range entries {
		size += entryOverhead + len(entry.Data)
	}
	return size
}

func (l *entryLog) getLastIndex() uint64 { return l.base.Index + uint64(len(l.entries)) }

func (l *entryLog) getEnd() protocol.EntryID { return l.getID(l.getLastIndex()) }

// skipEmptyEntries returns the highest index up to index whose entry is not known to be empty.
func (l *entryLog) skipEmptyEntries(index uint64) uint64 {
	for index > l.base.Index && len(l.entries[index-l.base.Index-1].Data) == 0 {
		index--
	}
	return index
}

func (l *entryLog) getExtent() protocol.LogExtent {
	return protocol.LogExtent{End: l.getEnd(), DataIndex: l.skipEmptyEntries(l.getLastIndex())}
}

// getID returns the ID of the entry at index. Its term is zero if it is not known.
func (l *entryLog) getID(index uint64) protocol.EntryID {
	switch {
	case index == l.base.Index:
		return l.base
	case index < l.base.Index || index > l.getLastIndex():
		return protocol.EntryID{Index: index}
	}
	return getEntryID(l.entries[index-l.base.Index-1])
}

func (l *entryLog) hasEntry(id protocol.EntryID) bool { return id.Term != 0 && l.getID(id.Index) == id }

// getRange returns the entries with an index in (after, last].
func (l *entryLog) getRange(after, last uint64) []*raftpb.Entry {
	return slices.Clip(l.entries[after-l.base.Index : last-l.base.Index])
}

func (l *entryLog) getSuffix(after uint64) []*raftpb.Entry {
	return l.getRange(after, l.getLastIndex())
}

// replaceSuffix replaces the entries whose index is above after.
func (l *entryLog) replaceSuffix(after uint64, entries []*raftpb.Entry) {
	if after < l.getLastIndex() {
		l.size -= sumEntrySizes(l.getSuffix(after))
		l.entries = l.getRange(l.base.Index, after)
	}
	l.entries = append(l.entries, entries...)
	l.size += sumEntrySizes(entries)
}

// compactEntries discards the entries up to index.
func (l *entryLog) compactEntries(index uint64) {
	if index > l.base.Index {
		l.setBase(l.getID(index))
	}
}

// setBase makes the log start after base. It keeps the later entries if they follow base.
func (l *entryLog) setBase(base protocol.EntryID) {
	var entries []*raftpb.Entry
	if l.hasEntry(base) {
		entries = append(entries, l.getSuffix(base.Index)...)
	}
	*l = entryLog{base: base, entries: entries, size: sumEntrySizes(entries)}
}

// encoder holds the memory that is reused for each outgoing message and log record.
type encoder struct {
	entries []protocol.LogEntry
	message protocol.RaftMessage
	record  record
}

// encodeEntries returns the wire form of entries, which is valid until the next call.
func (e *encoder) encodeEntries(entries []*raftpb.Entry) []protocol.LogEntry {
	clear(e.entries)
	e.entries = e.entries[:0]
	for _, entry := range entries {
		e.entries = append(e.entries, protocol.LogEntry{
			Term: entry.GetTerm(), IsConfiguration: isConfigurationEntry(entry), Data: entry.Data,
		})
	}
	return e.entries
}

// decodeEntries numbers encoded from after+1. It copies their data, which would
// otherwise keep a whole network or file buffer in memory.
func decodeEntries(after uint64, encoded []protocol.LogEntry) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, len(encoded))
	for offset, source := range encoded {
		// One allocation holds the entry and the values that its fields point to.
		e := &struct {
			raftpb.Entry
			term, index uint64
			kind        raftpb.EntryType
		}{term: source.Term, index: after + 1 + uint64(offset)}
		if source.IsConfiguration {
			e.kind = raftpb.EntryConfChangeV2
		}
		e.Term, e.Index, e.Type, e.Data = &e.term, &e.index, &e.kind, bytes.Clone(source.Data)
		entries[offset] = &e.Entry
	}
	return entries
}

// raftStorage presents a group as a [raft.Storage].
type raftStorage struct{ *group }

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	hardState := &raftpb.HardState{Term: new(s.term), Vote: new(s.vote), Commit: new(s.commit)}
	return hardState, s.configuration.toConfState(), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }

func (s raftStorage) LastIndex() (uint64, error) { return s.log.getLastIndex(), nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.log.base.Index:
		return 0, raft.ErrCompacted
	case index > s.log.getLastIndex():
		return 0, raft.ErrUnavailable
	}
	return s.log.getID(index).Term, nil
}

func (s raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	if low <= s.log.base.Index {
		return nil, raft.ErrCompacted
	}
	entries := s.log.getRange(low-1, high-1)
	var size uint64
	for count, entry := range entries {
		size += uint64(entryOverhead + len(entry.Data))
		if size > maxSize && count > 0 {
			return entries[:count:count], nil
		}
	}
	return entries, nil
}

// Snapshot returns a placeholder, because the state travels outside Raft's messages.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: new(s.log.base.Index), Term: new(s.log.base.Term)}}, nil
}
