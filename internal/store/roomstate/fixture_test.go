package roomstate_test

import (
	"log/slog"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/replication"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

const (
	directory       = "rooms"
	cacheBytes      = 2 << 10
	changeRetention = 7 * time.Second
)

// fixture drives a machine synchronously.
type fixture struct {
	testing.TB
	hasPrunedFormat   bool
	world             *simenv.World
	machine           *roomstate.Machine
	positions         []replication.Position
	isOnlyCopy        bool
	unrepairableCount int
	damagedShards     []protocol.ShardID
	appliedIndex      uint64
	format            protocol.Format
}

func openFixture(t testing.TB, fileSystem vfs.FS, seed uint64) *fixture {
	f := &fixture{TB: t, world: simenv.NewWorld(seed)}
	var err error
	f.machine, f.positions, err = roomstate.Open(roomstate.Config{
		Loop: f.world.NewProcess("store"), FS: fileSystem, Directory: directory, Logger: slog.New(slog.DiscardHandler), CacheBytes: cacheBytes,
		OnDamage:   func(shard protocol.ShardID, _ error) { f.damagedShards = append(f.damagedShards, shard) },
		IsOnlyCopy: func() bool { return f.isOnlyCopy }, OnUnrepairable: func() { f.unrepairableCount++ },
		GetFormat:       func() protocol.Format { return f.format },
		GetAppliedIndex: decodeAppliedIndex, ChangeRetention: changeRetention,
		SavePrunedFormat: func() error {
			f.hasPrunedFormat = true
			return nil
		},
	})
	require.NoError(t, err)
	t.Cleanup(f.machine.Close)
	return f
}

// decodeAppliedIndex returns zero unless position is from encodePosition.
func decodeAppliedIndex(position replication.Position) uint64 {
	index, _ := strconv.ParseUint(string(position.Encoded), 10, 64)
	return index
}

// runOperation runs the loop until the operation that start begins has completed.
func (f *fixture) runOperation(start func(done func(error))) (err error) {
	isDone := false
	start(func(result error) { isDone, err = true, result })
	require.True(f, f.world.RunUntil(time.Second, func() bool { return isDone }))
	return err
}

func encodeEntry(commands ...protocol.Command) []byte {
	entry := roomstate.BeginEntry(nil)
	for _, command := range commands {
		entry = roomstate.AppendCommand(entry, new(wire.Codec), &command)
	}
	return entry
}

// copyResult also makes empty slices nil, so that results can be compared.
func copyResult(result protocol.Result) (copied protocol.Result) {
	if err := wire.Decode(wire.Append(nil, &result), &copied); err != nil {
		panic(err)
	}
	copied.Tombstone = result.Tombstone
	return copied
}

func (f *fixture) applyCommands(shard protocol.ShardID, commands ...protocol.Command) (results []protocol.Result) {
	f.appliedIndex++
	f.machine.Apply(shard, f.appliedIndex, encodeEntry(commands...), func(result protocol.Result) { results = append(results, copyResult(result)) })
	return results
}

// createRoom acquires room and commits writes.
func (f *fixture) createRoom(shard protocol.ShardID, room protocol.RoomID, writes ...protocol.Write) {
	f.applyCommands(shard,
		protocol.Command{Operation: protocol.OpAcquire, Room: room, Owner: 1},
		protocol.Command{Room: room, Epoch: 1, CommitSeq: 1, Batch: protocol.Batch{Writes: writes}})
}

func (f *fixture) writeCheckpoint(shard protocol.ShardID) error {
	return f.runOperation(func(done func(error)) {
		f.machine.Checkpoint([]replication.Position{{Shard: shard, Encoded: []byte("position")}}, done)
	})
}

func (f *fixture) loadRoom(shard protocol.ShardID, room protocol.RoomID) (entries []protocol.Entry, err error) {
	err = f.runOperation(func(done func(error)) {
		f.machine.Load(shard, room, protocol.KeyRange{MaxBytes: 1 << 30}, func(page protocol.Page, err error) {
			entries = page.Entries
			done(err)
		})
	})
	return entries, err
}

func (f *fixture) readSnapshot(shard protocol.ShardID) (chunks [][]byte) {
	reader := f.machine.OpenSnapshot(shard)
	defer reader.Close()
	for isComplete := false; !isComplete; {
		require.NoError(f, f.runOperation(func(done func(error)) {
			reader.Read(func(chunk []byte, isLast bool, err error) {
				chunks, isComplete = append(chunks, chunk), isLast
				done(err)
			})
		}))
	}
	return chunks
}

func (f *fixture) restoreSnapshot(position replication.Position, chunks [][]byte) {
	writer := f.machine.BeginRestore(position.Shard)
	for _, chunk := range chunks {
		require.NoError(f, f.runOperation(func(done func(error)) { writer.Write(chunk, done) }))
	}
	require.NoError(f, f.runOperation(func(done func(error)) { writer.Commit(position, done) }))
}
