package roomstate_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

const room protocol.RoomID = "board/a"

// generateWrites returns puts of incompressible values, and the entries that they produce.
func generateWrites(count, valueSize int) (writes []protocol.Write, entries []protocol.Entry) {
	random := rand.NewChaCha8([32]byte{})
	for index := range count {
		entry := protocol.Entry{Key: fmt.Appendf(nil, "%06d", index), Value: make([]byte, valueSize)}
		_, _ = random.Read(entry.Value)
		writes, entries = append(writes, protocol.Write{Key: entry.Key, Value: entry.Value}), append(entries, entry)
	}
	return writes, entries
}

func (f *fixture) requireEntries(expected []protocol.Entry) {
	f.Helper()
	entries, err := f.loadRoom(1, room)
	require.NoError(f, err)
	require.Equal(f, expected, entries)
}

func TestCheckpointFreesMemory(t *testing.T) {
	fileSystem := vfs.NewMem()
	f := openFixture(t, fileSystem, 1)
	writes, _ := generateWrites(3, 100)
	for index := range 1000 {
		f.createRoom(1, protocol.RoomID(fmt.Sprint("board/", index)), writes...)
	}
	require.NoError(t, f.writeCheckpoint(1))
	require.Zero(t, f.machine.GetDirtyBytes())
	require.LessOrEqual(t, f.machine.GetCacheBytes(), cacheBytes)

	f.machine.Close()
	require.Zero(t, openFixture(t, fileSystem, 1).machine.GetCacheBytes(), "a restart reads no room")
}

func TestOverwrittenValuesNeverReachTheDisk(t *testing.T) {
	fileSystem := vfs.NewMem()
	f := openFixture(t, fileSystem, 1)
	writes, _ := generateWrites(1000, 1000)
	for index := range writes {
		writes[index].Key = []byte("same")
	}
	f.createRoom(1, room, writes...)
	require.NoError(t, f.writeCheckpoint(1))
	f.machine.Close()
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	for _, name := range names {
		info, err := fileSystem.Stat(fileSystem.PathJoin(directory, name))
		require.NoError(t, err)
		require.Less(t, info.Size(), int64(10_000), name)
	}
}

func TestLargeSnapshotIsSentInChunks(t *testing.T) {
	source, target := openFixture(t, vfs.NewMem(), 1), openFixture(t, vfs.NewMem(), 2)
	writes, entries := generateWrites(2000, 1000)
	source.createRoom(1, room, writes...)
	require.NoError(t, source.writeCheckpoint(1))
	chunks := source.readSnapshot(1)
	require.Len(t, chunks, 4)
	target.restoreSnapshot(encodePosition(1, 2), chunks)
	target.requireEntries(entries)
}

func TestInvalidChunkLeavesTheDatabaseIntact(t *testing.T) {
	f := openFixture(t, vfs.NewMem(), 1)
	writes, entries := generateWrites(2, 10)
	f.createRoom(1, room, writes...)
	require.NoError(t, f.writeCheckpoint(1))
	valid := f.readSnapshot(1)[0]
	for expectedError, chunk := range map[string][]byte{"another shard": valid, "malformed": valid[:9], "version 3 is unknown": {3}} {
		writer := f.machine.BeginRestore(2)
		require.ErrorContains(t, f.runOperation(func(done func(error)) { writer.Write(chunk, done) }), expectedError)
		writer.Abort()
	}
	f.requireEntries(entries)
}

func TestEntryOfAnUnknownVersionStopsItsShard(t *testing.T) {
	f := openFixture(t, vfs.NewMem(), 1)
	f.machine.Apply(1, 1, []byte{roomstate.FormatVersion + 1}, nil)
	require.Empty(t, f.applyCommands(1, protocol.Command{Operation: protocol.OpInspect}))
	require.Equal(t, []protocol.ShardID{1, 1}, f.damagedShards, "no entry is skipped silently")
}

func newFault(kind errorfs.OpKind, errno syscall.Errno) *errorfs.Toggle {
	return &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind {
			return errno
		}
		return nil
	})}
}

func TestCheckpointOnAFullDiskCanBeRepeated(t *testing.T) {
	for _, failingKind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		fault := newFault(failingKind, syscall.ENOSPC)
		fileSystem := errorfs.Wrap(vfs.NewMem(), fault)
		f := openFixture(t, fileSystem, 1)
		writes, entries := generateWrites(100, 1000)
		f.createRoom(1, room, writes...)
		fault.On()
		require.ErrorIs(t, f.writeCheckpoint(1), syscall.ENOSPC)
		f.requireEntries(entries)
		fault.Off()
		require.NoError(t, f.writeCheckpoint(1))
		f.machine.Close()
		openFixture(t, fileSystem, 1).requireEntries(entries)
	}
}

func TestOnlyAnUnreadableSectorMakesALoadDamageItsShard(t *testing.T) {
	for errno, expected := range map[syscall.Errno][]protocol.ShardID{syscall.EIO: {1}, syscall.ENOMEM: nil} {
		fault := newFault(errorfs.OpFileReadAt, errno)
		f := openFixture(t, errorfs.Wrap(vfs.NewMem(), fault), 1)
		writes, _ := generateWrites(100, 1000)
		f.createRoom(1, room, writes...)
		require.NoError(t, f.writeCheckpoint(1))
		fault.On()
		_, err := f.loadRoom(1, room)
		require.ErrorIs(t, err, errno)
		require.Equal(t, expected, f.damagedShards)
	}
}

func rewriteFile(t *testing.T, fileSystem vfs.FS, path string, change func([]byte) []byte) {
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	require.NoError(t, fileSystem.Remove(path))
	data = change(data)
	if data != nil {
		file, err = fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, err)
		require.NoError(t, file.Close())
	}
}

func TestDamagedFileLeadsToRepairAndNeverToAWrongAnswer(t *testing.T) {
	intact := vfs.NewCrashableMem()
	source := openFixture(t, intact, 1)
	writes, expected := generateWrites(20, 500)
	source.createRoom(1, room, writes...)
	require.NoError(t, source.writeCheckpoint(1))
	chunks := source.readSnapshot(1)
	source.machine.Close()

	damages := map[string]func([]byte) []byte{
		"deleted":   func([]byte) []byte { return nil },
		"truncated": func(data []byte) []byte { return data[:len(data)/2] },
	}
	for _, percent := range []int{0, 30, 60, 90, 93, 96, 99} {
		damages[fmt.Sprint("flipped at ", percent)] = func(data []byte) []byte { data[len(data)*percent/100] ^= 0x55; return data }
	}
	names, err := intact.List(directory)
	require.NoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == "staging" || name == "LOCK" }) {
		for damageName, damage := range damages {
			if strings.HasPrefix(name, "marker.") && damageName != "deleted" { // markers are empty
				continue
			}
			t.Run(name+" "+damageName, func(t *testing.T) {
				fileSystem := intact.CrashClone(vfs.CrashCloneCfg{})
				rewriteFile(t, fileSystem, fileSystem.PathJoin(directory, name), damage)
				f := openFixture(t, fileSystem, 1)
				_, headerErr := f.machine.GetHeader(1, room)
				if _, loadErr := f.loadRoom(1, room); headerErr != nil || loadErr != nil {
					require.Equal(t, []protocol.ShardID{1}, f.damagedShards)
				}
				if len(f.positions) == 0 || len(f.damagedShards) > 0 {
					_, err := fileSystem.Stat(directory + ".corrupt-1")
					require.NoError(t, err, "the damaged files are kept")
					f.restoreSnapshot(encodePosition(1, 2), chunks)
				}
				f.requireEntries(expected)
			})
		}
	}
}

// BenchmarkCommit measures all that a replica spends on a 128-byte edit of a new key, checkpoints included.
func BenchmarkCommit(b *testing.B) {
	const roomCount, entryCommandCount = 2000, 16
	b.Chdir(b.TempDir())
	f := openFixture(b, vfs.Default, 1)
	rooms := make([]protocol.RoomID, roomCount)
	for index := range rooms {
		rooms[index] = protocol.RoomID(fmt.Sprint("whiteboard/room-", index))
		f.createRoom(1, rooms[index])
	}
	writes, _ := generateWrites(b.N, 128)
	var commands []protocol.Command
	var entries [][]byte
	for index := range b.N {
		seq := uint64(2 + index/roomCount)
		commands = append(commands, protocol.Command{Room: rooms[index%roomCount], Epoch: 1, CommitSeq: seq, Batch: protocol.Batch{
			Writes:  []protocol.Write{writes[index], {Key: []byte("version"), Value: writes[index].Key}},
			Streams: []protocol.StreamState{{Gateway: 1, ID: 1, Watermark: seq}},
			TrimSeq: seq - 1,
			Outbox:  protocol.OutboxSegment{LastSeq: seq, Data: writes[index].Value},
		}})
		if (index+1)%entryCommandCount == 0 {
			entries, commands = append(entries, encodeEntry(commands...)), nil
		}
	}
	b.ReportAllocs()
	b.ResetTimer()
	var checkpointNanoseconds float64
	startCPU := readCPUNanoseconds(b)
	for index, entry := range entries {
		if f.machine.Apply(1, f.appliedIndex+uint64(index)+1, entry, nil); f.machine.GetDirtyBytes() >= 32<<20 {
			startTime := b.Elapsed()
			require.NoError(b, f.writeCheckpoint(1))
			checkpointNanoseconds += float64(b.Elapsed() - startTime)
		}
	}
	b.ReportMetric(checkpointNanoseconds/float64(b.N), "checkpoint-ns/op")
	f.machine.Close() // waits for compactions
	b.ReportMetric((readCPUNanoseconds(b)-startCPU)/float64(b.N), "cpu-ns/op")
}

func readCPUNanoseconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return float64(usage.Utime.Nano() + usage.Stime.Nano())
}
