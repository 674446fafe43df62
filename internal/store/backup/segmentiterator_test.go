package backup

import (
	"crypto/rand"
	"fmt"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// openLargeSegments writes segmentCount segments, each with one block for each of the same roomCount rooms.
func (m *archiveModel) openLargeSegments(segmentCount, roomCount int) segmentSet {
	var segments []segmentInfo
	for segmentIndex := range segmentCount {
		segment := m.directory.newSegmentWriter()
		for roomIndex := range roomCount {
			value := make([]byte, segmentBlockSize)
			_, _ = rand.Read(value)
			part := protocol.IncrementPart{RoomPart: protocol.RoomPart{Room: protocol.RoomID(fmt.Sprint("t/", roomIndex)), Epoch: 1}}
			part.Page.Entries = []protocol.Entry{{Key: []byte("key"), Value: value}}
			require.NoError(m, segment.writePart(time.Unix(1e9, int64(segmentIndex)), &part))
		}
		require.NoError(m, segment.finishFile(nil))
		segments = append(segments, segment.info)
	}
	set, err := openSegments(m.directory.files, segments)
	require.NoError(m, err)
	m.Cleanup(set.closeFiles)
	return set
}

func skipVersion(time.Time, *protocol.IncrementPart) error { return nil }

func TestReadErrorNamesTheCorruptSegment(t *testing.T) {
	const segmentCount, roomCount = 3, 4
	m := newArchiveModel(t, 1)
	set := m.openLargeSegments(segmentCount, roomCount)
	for _, file := range set {
		intact, err := os.ReadFile(m.getPath(file.name))
		require.NoError(t, err)
		for _, offset := range []int{0, len(intact) * 2 / 3, len(intact) - 1} {
			intact[offset] ^= 1
			require.NoError(t, os.WriteFile(m.getPath(file.name), intact, 0o600))
			require.ErrorContains(t, set.readVersions(t.Context(), "", skipVersion), file.name+" is corrupt", "offset %d", offset)
			intact[offset] ^= 1
		}
		require.NoError(t, os.WriteFile(m.getPath(file.name), intact, 0o600))
	}
}

func TestOutageIsNotReportedAsCorruption(t *testing.T) {
	set := newArchiveModel(t, 1).openLargeSegments(2, 1)
	set[1].File = unavailableFile{set[1].File}
	err := set.readVersions(t.Context(), "", skipVersion)
	require.ErrorIs(t, err, location.ErrUnavailable)
	require.NotContains(t, err.Error(), "corrupt")
}

// distantFile takes a second for its first read, and has everything in its cache afterwards.
type distantFile struct {
	location.File
	firstRead sync.Once
}

func (f *distantFile) ReadAt(data []byte, offset int64) (int, error) {
	f.firstRead.Do(func() { time.Sleep(time.Second) })
	return f.File.ReadAt(data, offset)
}

func TestFirstReadsOfAllSegmentsAreConcurrent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set := newArchiveModel(t, 1).openLargeSegments(maxConcurrentRequests, 1)
		for index := range set {
			set[index].File = &distantFile{File: set[index].File}
		}
		startTime := time.Now()
		require.NoError(t, set.readVersions(t.Context(), "", skipVersion))
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
