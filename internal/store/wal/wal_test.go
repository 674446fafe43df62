package wal

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const (
	testDirectory = "/log"
	gapMarker     = "<gap>"
)

type textRecord string

func (r *textRecord) VisitFields(c *wire.Codec) { wire.String(c, r) }

// recorder is a Replayer that lists the records and the gaps.
type recorder []string

func (r *recorder) OnGap() { *r = append(*r, gapMarker) }

func (r *recorder) OnRecord(data []byte) error {
	var record textRecord
	err := wire.Decode(data, &record)
	*r = append(*r, string(record))
	return err
}

type fixture struct {
	t           *testing.T
	world       *simenv.World
	disk        *vfs.MemFS
	log         *Log
	syncError   error
	syncedPaths []string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, world: simenv.NewWorld(1), disk: vfs.NewCrashableMem()}
	require.Empty(t, f.reopen())
	return f
}

func (f *fixture) reopen() (replayed []string) {
	if f.log != nil {
		f.log.Close()
	}
	disk := errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileSyncData {
			return nil
		}
		f.syncedPaths = append(f.syncedPaths, operation.Path)
		return f.syncError
	}))
	options := Options{FS: disk, Directory: testDirectory, SegmentSize: 150, SpareCount: 2, OnWrite: func(WriteResult) {}}
	var err error
	f.log, err = Open(f.world.NewProcess("store"), options, (*recorder)(&replayed))
	require.NoError(f.t, err)
	f.world.RunFor(10 * time.Millisecond)
	return replayed
}

func (f *fixture) cyclePower() []string {
	f.disk = f.disk.CrashClone(vfs.CrashCloneCfg{})
	return f.reopen()
}

// writeBatch reports whether the records became durable.
func (f *fixture) writeBatch(records ...string) (isSynced bool) {
	for _, record := range records {
		f.log.Append((*textRecord)(&record))
	}
	f.log.AfterSync(func() { isSynced = true })
	return f.world.RunUntil(time.Second, func() bool { return isSynced })
}

func (f *fixture) writeBatches(count int) (records []string) {
	for index := range count {
		records = append(records, fmt.Sprintf("record-%03d", index))
		require.True(f.t, f.writeBatch(records[index]))
	}
	return records
}

func (f *fixture) listFiles(suffix string) []string {
	names, err := f.disk.List(testDirectory)
	require.NoError(f.t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

// flipBit reports whether offset is within the file.
func (f *fixture) flipBit(name string, offset int) bool {
	file, err := f.disk.OpenReadWrite(f.disk.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
	require.NoError(f.t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	if err == nil && offset < len(data) {
		_, err = file.WriteAt([]byte{data[offset] ^ 1<<(offset%8)}, int64(offset))
	}
	require.NoError(f.t, err)
	return offset < len(data)
}

func TestSyncedRecordsSurvivePowerLoss(t *testing.T) {
	f := newFixture(t)
	var expected []string
	for count := range 10 {
		expected = append(expected, f.writeBatches(count)...)
		require.Equal(t, expected, f.cyclePower())
	}
}

func TestConcurrentRecordsShareOneSync(t *testing.T) {
	f := newFixture(t)
	f.syncedPaths = nil
	require.True(t, f.writeBatch("a", "b", "c"))
	require.Len(t, f.syncedPaths, 1)
}

func TestRecycledSegmentsHideTheirOldRecords(t *testing.T) {
	f := newFixture(t)
	written := f.writeBatches(50)
	for range 5 {
		f.log.Release(f.log.GetNextSequence())
		written = append(written, f.writeBatches(7)...)
	}
	require.LessOrEqual(t, len(f.listFiles(".log")), 5)
	replayed := f.cyclePower()
	require.GreaterOrEqual(t, len(replayed), 7)
	require.Equal(t, written[len(written)-len(replayed):], replayed)
}

func TestEveryBitFlipIsReportedUnlessInLastBatch(t *testing.T) {
	f := newFixture(t)
	written := f.writeBatches(8)
	names, intact := f.listFiles(".log"), f.disk
	for _, name := range names {
		for offset := 0; ; offset++ {
			f.disk = intact.CrashClone(vfs.CrashCloneCfg{})
			if !f.flipBit(name, offset) {
				break
			}
			replayed := f.reopen()
			if index := slices.Index(replayed, gapMarker); index < 0 {
				require.Equal(t, written[:7], replayed)
			} else if len(replayed) > len(written) { // the log's first batch has no record
				require.Equal(t, written, replayed[1:])
			} else {
				require.Equal(t, slices.Replace(slices.Clone(written), index, index+1, gapMarker), replayed)
			}
		}
	}
}

func TestCorruptLogIsKeptUntilQuarantineEnds(t *testing.T) {
	f := newFixture(t)
	f.writeBatches(10)
	names := f.listFiles(".log")
	f.flipBit(names[1], 0)
	require.Contains(t, f.reopen(), gapMarker)
	f.writeBatches(1)
	f.log.Release(f.log.GetNextSequence())
	f.writeBatches(10)
	require.Len(t, f.listFiles(quarantineSuffix), len(names))

	require.NotContains(t, f.reopen(), gapMarker)
	f.log.EndQuarantine()
	f.world.RunFor(time.Second)
	require.Empty(t, f.listFiles(quarantineSuffix))
}

func TestFailedSyncIsRetriedInAnotherFile(t *testing.T) {
	f := newFixture(t)
	require.True(t, f.writeBatch("a"))
	f.syncError, f.syncedPaths = errors.New("input/output error"), nil
	require.False(t, f.writeBatch("b"))
	require.ErrorIs(t, f.log.Err(), f.syncError)
	require.Len(t, f.listFiles(".log"), 2, "failed attempts do not accumulate files")

	f.syncError = nil
	require.True(t, f.writeBatch())
	require.NoError(t, f.log.Err())
	require.Equal(t, f.syncedPaths, slices.Compact(slices.Clone(f.syncedPaths)), "no file is synced again after a failure")
	require.Equal(t, []string{"a", "b"}, f.cyclePower())
}

func TestReplayedUnsyncedBatchBecomesDurable(t *testing.T) {
	f := newFixture(t)
	f.syncError = errors.New("input/output error")
	require.False(t, f.writeBatch("a"))
	f.syncError = nil
	require.Equal(t, []string{"a"}, f.reopen())
	require.Equal(t, []string{"a"}, f.cyclePower())
}

func TestUnknownFormatVersionIsRefused(t *testing.T) {
	b := newBatch(nil, 1)
	b[versionOffset]++
	b.seal(7)
	reader := segmentReader{replayer: &recorder{}}
	require.ErrorContains(t, reader.replaySegment(&segment{salt: 7}, b), "format version is 2")
}

// FuzzSegment replays arbitrary bytes, both as a segment and as the body of an intact batch.
func FuzzSegment(f *testing.F) {
	const salt = 7
	sealBody := func(body []byte) []byte {
		b := append(newBatch(nil, 1), body...)
		b.seal(salt)
		return b
	}
	body := []byte{2, 0, 0, 0, 1, 'a'}
	f.Add(body)
	f.Add(sealBody(body))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, contents := range [][]byte{data, sealBody(data)} {
			var replayed recorder
			reader := segmentReader{replayer: &replayed}
			_ = reader.replaySegment(&segment{salt: salt}, contents)
			for _, record := range replayed {
				require.True(t, record == gapMarker || strings.Contains(string(contents), record))
			}
		}
	})
}

func TestPrewrittenZerosAreNoGap(t *testing.T) {
	f := newFixture(t)
	f.log.writer.SegmentSize = 1 << 20
	written := f.writeBatches(1000)
	require.Greater(t, f.log.writer.fileSize, f.log.writer.offset)
	require.Equal(t, written, f.cyclePower())
	written = append(written, f.writeBatches(1)...)
	require.Equal(t, written, f.cyclePower())
}
