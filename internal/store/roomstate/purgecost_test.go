package roomstate

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

const purgedKeyCount = 16

// purgeFixture has a last level of several tables, and a checkpoint that overlaps them all.
type purgeFixture struct {
	t       *testing.T
	world   *simenv.World
	machine *Machine
	// outputCount counts the tables that compactions have created since startPurge.
	outputCount atomic.Int32
	tableCount  int
	isFinished  bool
}

func newPurgeFixture(t *testing.T) *purgeFixture {
	f := &purgeFixture{t: t, world: simenv.NewWorld(1)}
	fileSystem := &compactionHookFS{FS: vfs.NewMem(), onCompaction: func() { f.outputCount.Add(1) }}
	m, _, err := Open(Config{Loop: f.world.NewProcess("store"), FS: fileSystem, Directory: "rooms", Logger: slog.New(slog.DiscardHandler)})
	require.NoError(t, err)
	t.Cleanup(m.Close)
	f.machine = m
	f.writeCheckpoint("large", 1<<20)
	f.writeCheckpoint("small", 1)
	require.NoError(t, m.db.compactSpans([]span{{encodeShardPrefix(0), checkpointNumberKey}}))
	f.tableCount = int(f.outputCount.Load())
	require.Greater(t, f.tableCount, 2)
	f.writeCheckpoint("small", 1)
	return f
}

func (f *purgeFixture) writeCheckpoint(keySuffix string, valueSize int) {
	tables, value := tableWriter{db: f.machine.db}, make([]byte, valueSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	for index := range purgedKeyCount {
		tables.setKey(newValueSpace(1, "t/a").encodeKey(fmt.Appendf(nil, "%02d%s", index, keySuffix)), value)
	}
	require.NoError(f.t, tables.ingestTables())
}

func (f *purgeFixture) startPurge() {
	f.outputCount.Store(0)
	f.machine.PurgeTables(func(err error) {
		require.NoError(f.t, err)
		f.isFinished = true
	})
	f.world.RunFor(purgeStepInterval / 2)
}

// A checkpoint spans all rooms, so a compaction of any of its keys rewrites the whole base level.
func TestPurgeCompactsNoCheckpointThatFollowsItsStart(t *testing.T) {
	f := newPurgeFixture(t)
	f.startPurge()
	for range f.tableCount + 1 {
		f.writeCheckpoint("small", 1)
		f.world.RunFor(purgeStepInterval)
	}
	require.True(t, f.isFinished)
	require.EqualValues(t, f.tableCount, f.outputCount.Load())
}

// An iterator keeps the file of every table that is replaced while it is open.
func TestPurgeWaitsForAnIteratorThatKeepsReplacedTables(t *testing.T) {
	f := newPurgeFixture(t)
	db := f.machine.db
	earlier := db.openIterator(span{})
	f.startPurge()
	f.world.RunFor(time.Minute)
	require.False(t, f.isFinished)

	db.closeIterator(earlier)
	for range f.tableCount + 1 { // A later iterator delays the purge only while it is open.
		later := db.openIterator(span{})
		f.world.RunFor(purgeStepInterval)
		db.closeIterator(later)
		f.world.RunFor(purgeStepInterval)
	}
	require.True(t, f.isFinished)
}
