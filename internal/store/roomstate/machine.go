// Package roomstate is the replicated state machine of a store: the rooms of all
// its shards, in memory and in one Pebble database.
//
// The Raft log already makes an entry durable, so applying one touches only memory:
// it updates the room's header and outbox and appends the writes to a list. Sorting
// those lists is left to the two consumers, which run off the loop. A load merges a
// list with Pebble's keys. A checkpoint reduces all lists to their net effect, writes
// it to an sstable together with the log positions, and has Pebble ingest the table.
// Pebble therefore always holds exactly the state at the stored positions, and never
// sees a value that was overwritten or an output that was trimmed between checkpoints.
package roomstate

import (
	"cmp"
	"container/list"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/replication"
)

// healthCheckInterval is how often the machine polls for errors of Pebble's goroutines.
const healthCheckInterval = time.Second

var errDamaged = errors.New("roomstate: the shard is damaged and waits for a snapshot")

var errKeptCorruption = errors.New("roomstate: the database was found corrupt earlier, and was kept until its shards had other replicas")

// Config configures a [Machine]. Every field is required.
type Config struct {
	Loop      env.Loop
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	// CacheBytes bounds the cache of unchanged rooms, and separately Pebble's block cache.
	CacheBytes int
	// OnDamage reports that the state of shard is lost until a snapshot replaces it. It may repeat.
	OnDamage func(shard protocol.ShardID, cause error)
	// IsOnlyCopy reports whether a shard is not known to have another replica from which it could be restored.
	IsOnlyCopy func() bool
	// OnUnrepairable reports the first corruption in a database that is kept because it is the only copy.
	// [Open] does not call it for corruption from before a restart, which only [Machine.IsUnrepairable] reports.
	OnUnrepairable func()
	// SavePrunedFormat runs off the loop, before a tombstone is stored. See [PrunedFormatVersion].
	SavePrunedFormat func() error
	// GetFormat returns the cluster's stored format.
	GetFormat func() protocol.Format
	// GetAppliedIndex returns the log index of position.
	GetAppliedIndex func(position replication.Position) uint64
	// ChangeRetention is how long the change index keeps a change, at least.
	ChangeRetention time.Duration
}

// Machine implements the storage methods of [replication.StateMachine]. It must be used only on its loop.
type Machine struct {
	config Config
	db     *database
	shards map[protocol.ShardID]*shard
	// incomingCopies has an entry for each shard of which the machine has begun to receive a snapshot.
	incomingCopies map[protocol.ShardID]*copyCounts
	// dirtyBytes estimates the memory that the next checkpoint will free.
	dirtyBytes int
	// cache lists the unchanged rooms that are in memory, least recently used first.
	cache      list.List
	cacheBytes int
	// historyBytes is the size of the log entries that the shards' histories retain.
	historyBytes int

	healthTimer    env.Timer
	scrubber       scrubber
	recheck        recheck
	isUnrepairable bool
	isClosed       bool

	// wasCheckpointOutOfSpace makes the next checkpoint check the free space before it writes.
	wasCheckpointOutOfSpace bool
	reclaimsDeletes         bool
	reclaimQueue            []span // the first is being compacted

	// The scratch space of Apply.
	codec   wire.Codec
	command protocol.Command
}

// shard is the part of a shard's state that is in memory.
type shard struct {
	id protocol.ShardID
	// rooms has the rooms in dirtyRooms and the shard's rooms in the cache.
	rooms       map[protocol.RoomID]*room
	dirtyRooms  []*room
	dirtyBytes  int
	indexWrites writeLog
	owners      ownerCounts
	tombstone   *protocol.Tombstone
	// alarmLowerBound is at most the earliest time in the alarm index.
	alarmLowerBound uint64
	isDamaged       bool
	// skippedRooms is nil except from the first [Machine.SalvageEntry] until the fence is stored.
	skippedRooms map[protocol.RoomID]bool

	coverage changeCoverage
	// storedStartIndex is the coverage's startIndex in Pebble. Entries up to it have been deleted.
	storedStartIndex uint64
	// appliedIndex is that of the last applied entry with commands, or of the stored state.
	appliedIndex uint64
	// history is nil unless it has a lease.
	history *changeHistory
}

// Open opens the database and returns the position of each stored shard. It reads no
// room. A corrupt database is renamed and replaced by an empty one.
func Open(config Config) (*Machine, []replication.Position, error) {
	m := &Machine{config: config}
	positions, err := m.loadOrReplaceDatabase()
	if err != nil {
		return nil, nil, fmt.Errorf("open the room database in %s: %w", config.Directory, err)
	}
	if m.db.storedEvidence != evidenceNone {
		m.isUnrepairable = true
		m.recordEvidence(m.db.storedEvidence)
		config.Logger.Error("the room database was found corrupt before the restart; serving its intact rooms until the other replicas can restore all its shards",
			"marker", m.db.getCorruptionMarkerPath())
	}
	m.healthTimer = env.Repeat(config.Loop, healthCheckInterval, m.checkHealth)
	m.scrubber = scrubber{cursor: scrubStart, timer: config.Loop.AfterFunc(0, m.runScrubStep)}
	return m, positions, nil
}

// GetDirtyBytes estimates the memory that a checkpoint would free.
func (m *Machine) GetDirtyBytes() int { return m.dirtyBytes }

// GetCacheBytes estimates the memory of the cached, unchanged rooms.
func (m *Machine) GetCacheBytes() int { return m.cacheBytes }

// Close closes the database without a checkpoint. No callback runs afterwards.
func (m *Machine) Close() {
	m.isClosed = true
	m.healthTimer.Stop()
	m.scrubber.timer.Stop()
	m.db.close()
}

func (m *Machine) loadOrReplaceDatabase() ([]replication.Position, error) {
	if err := checkPebbleFormat(m.config.FS, m.config.Directory); err != nil {
		return nil, err
	}
	positions, err := m.loadDatabase()
	if err == nil || isEnvironmentError(err) { // Pebble does not mark every damaged file as corruption
		return positions, err
	}
	if err := m.quarantineDatabase(err); err != nil {
		return nil, err
	}
	return m.loadDatabase()
}

func (m *Machine) loadDatabase() (positions []replication.Position, err error) {
	if m.db, err = openDatabase(&m.config); err != nil {
		return nil, err
	}
	m.shards = map[protocol.ShardID]*shard{}
	if positions, err = m.loadShards(); err != nil {
		m.db.close()
	}
	return positions, err
}

func (m *Machine) loadShards() ([]replication.Position, error) {
	positions, err := m.db.scanPositions()
	if pebble.IsCorruptionError(err) {
		positions, err = m.db.probePositions()
	}
	for _, position := range positions {
		err = cmp.Or(err, m.loadShard(position))
	}
	return positions, err
}

// loadShard reads what is kept in memory of the shard that is stored at position.
func (m *Machine) loadShard(position replication.Position) error {
	s := m.getShard(position.Shard)
	if err := m.db.readValue(encodeSectionKey(s.id, sectionOwners), &s.owners); err != nil {
		return err
	}
	var tombstone protocol.Tombstone
	if err := m.db.readValue(encodeSectionKey(s.id, sectionTombstone), (*protocol.StoredTombstone)(&tombstone)); err != nil {
		return err
	}
	if tombstone.Revision != 0 {
		s.tombstone = &tombstone
	}
	var coverage changeCoverage
	if err := m.db.readValue(encodeSectionKey(s.id, sectionCoverage), &coverage); err != nil {
		return err
	}
	s.adoptCoverage(coverage, m.config.GetAppliedIndex(position))
	m.beginInitialHistory(s)
	return nil
}

// RevertShard implements [replication.StateMachine].
func (m *Machine) RevertShard(id protocol.ShardID) {
	m.evictShard(id)
	err := m.db.runJob(func() error {
		encoded, err := m.db.readBytes(encodeSectionKey(id, sectionPosition))
		if encoded == nil {
			return err
		}
		return m.loadShard(replication.Position{Shard: id, Encoded: encoded})
	})
	if err != nil {
		m.markDamaged(id, fmt.Errorf("reload the shard: %w", err))
	}
}

func (m *Machine) getShard(id protocol.ShardID) *shard {
	s := m.shards[id]
	if s == nil {
		s = &shard{id: id, rooms: map[protocol.RoomID]*room{}}
		m.shards[id] = s
	}
	return s
}

// evictShard discards all that is in memory of the shard id.
func (m *Machine) evictShard(id protocol.ShardID) {
	s := m.getShard(id)
	for _, r := range s.rooms {
		m.removeFromCache(r)
	}
	m.dirtyBytes -= s.dirtyBytes
	m.dropHistory(s)
	delete(m.shards, id)
}

// runJob runs work off the loop. It fails if db has been replaced by the time of done.
func (m *Machine) runJob(db *database, work func() error, done func(error)) {
	var err error
	m.config.Loop.Go(func() { err = db.runJob(work) }, func() {
		switch {
		case m.isClosed:
			return
		case db.isClosed:
			err = errClosed
		case isCorruption(err):
			m.handleCorruption(err)
		}
		done(err)
	})
}

func (m *Machine) checkHealth() {
	m.updateCompactionPacing()
	m.dropUnusedHistories()
	m.persistCorruption()
	m.retryPostponedShards()
	m.recheckReadErrors()
	if m.isUnrepairable && !m.db.isClosed && !m.config.IsOnlyCopy() {
		m.replaceDatabase(errKeptCorruption)
	}
	if cause := m.db.corruption.Swap(nil); cause != nil {
		m.handleCorruption(*cause)
	} else if err := m.db.backgroundError.Swap(nil); err != nil {
		m.config.Logger.Error("a background operation of the room database failed", "error", *err)
	}
}

// handleCorruption replaces the database, unless that would lose its intact rooms for good.
// Then only the reads of damaged blocks fail, and Pebble backs off from compacting them.
func (m *Machine) handleCorruption(cause error) {
	if m.db.isClosed || !m.config.IsOnlyCopy() {
		m.replaceDatabase(cause)
		return
	}
	m.recordEvidence(classifyEvidence(cause))
	if !m.isUnrepairable {
		m.isUnrepairable = true
		m.persistCorruption()
		m.config.Logger.Error("the room database is corrupt; serving its intact rooms until the other replicas can restore all its shards", "error", cause)
		m.config.OnUnrepairable()
	}
}

// IsUnrepairable reports whether the database has been kept despite corruption.
func (m *Machine) IsUnrepairable() bool { return m.isUnrepairable }

// replaceDatabase gives up every shard and continues with an empty database. Repairing
// less would not work: a table spans many shards, and its compaction would fail forever.
func (m *Machine) replaceDatabase(cause error) {
	m.db.corruption.Store(&cause) // makes checkHealth retry after a failure
	if !m.db.isClosed {
		m.db.close()
		for _, id := range slices.Sorted(maps.Keys(m.shards)) {
			m.markDamaged(id, fmt.Errorf("%w: %w", replication.ErrStateDiscarded, cause))
		}
	}
	if err := m.openEmptyDatabase(cause); err != nil {
		m.config.Logger.Error("cannot replace the corrupt room database", "directory", m.config.Directory, "error", err)
	}
}

func (m *Machine) openEmptyDatabase(cause error) error {
	if !m.db.isQuarantined {
		if err := m.quarantineDatabase(cause); isEnvironmentError(err) {
			return err
		}
		m.db.isQuarantined = true
	}
	db, err := openDatabase(&m.config)
	if err == nil {
		m.db = db
		m.isUnrepairable, m.recheck = false, recheck{}
	}
	return err
}

func (m *Machine) quarantineDatabase(cause error) error {
	target, err := QuarantineDirectory(m.config.FS, m.config.Directory)
	if err == nil {
		m.config.Logger.Error("the room database is corrupt and will be restored from the other replicas; delete renamed_to after that",
			"renamed_to", target, "error", cause)
	}
	return err
}

func (m *Machine) markDamaged(id protocol.ShardID, cause error) {
	m.evictShard(id)
	m.getShard(id).isDamaged = true
	m.config.OnDamage(id, cause)
}
