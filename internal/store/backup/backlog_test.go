package backup

import (
	"context"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// addSegmentCopies gives the backup segmentCount small segments, without a sync for each.
func (m *archiveModel) addSegmentCopies(segmentCount int) {
	segment := m.directory.newSegmentWriter()
	require.NoError(m, segment.finishFile(segment.writePart(m.now, &protocol.IncrementPart{RoomPart: *newPart("t/a", 0, false)})))
	for range segmentCount {
		info := segment.info
		info.Number = m.directory.newSegmentWriter().info.Number
		require.NoError(m, os.Link(m.getPath(segment.info.getName()), m.getPath(info.getName())))
		m.directory.manifest.Segments = append(m.directory.manifest.Segments, info)
	}
}

func TestMergesDoNotPauseWhileSegmentsWait(t *testing.T) {
	m := newArchiveModel(t, 1)
	m.addSegmentCopies(3 * maxMergeInputs)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), mergeInterval+time.Millisecond)
		defer cancel()
		r := recorder{directory: m.directory}
		require.NoError(t, r.runMerges(ctx, func() *mergePlan { return m.directory.planMerge(0) }))
	})
	require.Len(t, m.directory.manifest.Segments, 3)
}

func TestSnapshotWaitsForTheMergeBacklog(t *testing.T) {
	m, client := newArchiveModel(t, 1), startIdleStore(t).client
	m.addSegmentCopies(maxMergeBacklog)
	r, reader := client.newRecorder(m.directory, ContinuousOptions{}), client.newChangeReaders()[0]
	ctx, cancel := context.WithTimeout(t.Context(), 3*retryInterval)
	defer cancel()
	require.ErrorIs(t, r.recordSnapshot(ctx, reader, nil, new(shardProgress)), context.DeadlineExceeded)

	require.NoError(t, m.directory.mergeSegments(t.Context(), m.directory.planMerge(0)))
	require.NoError(t, r.recordSnapshot(t.Context(), reader, nil, new(shardProgress)))
}

func TestArchiveNeedsNoFileDescriptorForASmallSegment(t *testing.T) {
	m := newArchiveModel(t, 1)
	m.addSegmentCopies(3)
	archive := m.openArchive()
	require.Len(t, archive.segments, 3)
	for _, file := range archive.segments {
		require.IsType(t, memoryFile{}, file.File)
	}
}
