package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

func TestErasureDeletesTheSegmentsOfASupersededWriter(t *testing.T) {
	path := t.TempDir()
	directory, err := openBackupDirectory(&faultyDirectory{LocalDirectory: location.LocalDirectory(path)}, "cluster", 1, readLocalClocks)
	require.NoError(t, err)
	defer directory.lock.Close()
	getPath := func(number uint64) string { return filepath.Join(path, segmentInfo{Number: number}.getName()) }
	writeSegment := func(maxBufferSize int) *segmentWriter {
		segment := directory.newSegmentWriter()
		segment.output.maxBufferSize = maxBufferSize
		part := protocol.IncrementPart{RoomPart: protocol.RoomPart{Room: "t/other", Epoch: 1}}
		require.NoError(t, directory.finishSegment(segment, segment.writePart(time.Unix(1e9, int64(segment.info.Number)), &part)))
		return segment
	}
	eraseRooms := func(ctx context.Context) error {
		return directory.eraseRooms(ctx, &mergePlan{manifest: directory.copyManifest(), erasure: &erasurePlan{nextErasure: 2}})
	}

	empty := directory.newSegmentWriter()
	directory.addSegment(empty, func(*manifest) {})
	buffered, committed := writeSegment(1<<20), writeSegment(0)
	directory.addSegment(buffered, func(*manifest) {})
	const unusedNumber = 100
	foreignNumbers := []uint64{empty.info.Number, buffered.info.Number, unusedNumber}
	for _, number := range foreignNumbers {
		require.NoError(t, os.WriteFile(getPath(number), []byte("secret"), 0o600))
	}

	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, eraseRooms(canceled), context.Canceled, "the erasure waits until the committed segment is listed")
	directory.addSegment(committed, func(*manifest) {})
	require.NoError(t, eraseRooms(t.Context()))
	require.FileExists(t, getPath(unusedNumber), "only a save proves that the file is not from a later writer")
	saved, err := directory.saveManifest()
	require.NoError(t, err)

	for _, number := range foreignNumbers {
		require.NoFileExists(t, getPath(number))
	}
	require.FileExists(t, getPath(committed.info.Number))
	require.NoError(t, directory.checkSegmentSizes())
	require.Greater(t, saved.LastSegmentNumber, uint64(unusedNumber), "no new segment may get the name of a file that is being deleted")
}

// Such a writer may resume only after an erasure, and then uploads the erased values.
func TestSizeCheckDeletesALateSegmentOfASupersededWriterButNoMergeInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, files := newRemoteArchiveModel(t, 1)
		m.addSnapshot(true)
		inputs := m.openArchive().manifest.Segments
		require.NoError(t, m.directory.mergeSegments(t.Context(), m.directory.reserveInputs(&mergePlan{inputs: inputs})))
		getPath := func(segment segmentInfo) string {
			return filepath.Join(string(files.LocalDirectory), segment.getName())
		}
		latePath := getPath(segmentInfo{Number: 100})
		require.NoError(t, os.WriteFile(latePath, []byte("secret"), 0o600))

		ctx, cancel := context.WithTimeout(t.Context(), m.directory.policy.sizeCheckInterval+time.Second)
		defer cancel()
		require.NoError(t, m.directory.runSizeChecks(ctx))
		m.requireStates(m.openArchive())
		require.NoFileExists(t, latePath)
		require.FileExists(t, getPath(inputs[0]))
	})
}
