package backup

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// corruptFirstSegment keeps the file's size.
func corruptFirstSegment(t *testing.T, m *archiveModel, files *faultyDirectory) {
	m.addSnapshot(true)
	segment := m.openArchive().manifest.Segments[0]
	require.NoError(t, os.WriteFile(filepath.Join(string(files.LocalDirectory), segment.getName()), make([]byte, segment.Size), 0o600))
}

func TestScrubRepeatsASegmentThatAnOutageHid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, files := newRemoteArchiveModel(t, 1)
		corruptFirstSegment(t, m, files)
		files.isUnavailable = true
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		require.ErrorIs(t, m.directory.runScrubs(ctx, func(err error) {
			require.ErrorIs(t, err, location.ErrUnavailable)
			files.isUnavailable = false
		}), errDamagedBackup)
	})
}

func TestOutageAtARestartDoesNotClearARecordedDamage(t *testing.T) {
	m, files := newRemoteArchiveModel(t, 1)
	corruptFirstSegment(t, m, files)
	require.ErrorIs(t, m.directory.verifySegments(t.Context(), m.directory.listStoredSegments()), errDamagedBackup)
	files.isUnavailable = true
	require.ErrorIs(t, m.directory.recheckDamagedSegment(), location.ErrUnavailable)
	require.NotZero(t, m.directory.copyManifest().DamagedSegment)
}

// unlistableDirectory is a MinIO prefix that an object of the same name hides.
type unlistableDirectory struct{ location.Directory }

func (unlistableDirectory) ListFiles() (map[string]int64, error) { return nil, nil }

func TestIncompleteListingIsNoProofOfDamage(t *testing.T) {
	m, files := newRemoteArchiveModel(t, 1)
	m.addSnapshot(true)
	segment := m.openArchive().manifest.Segments[0]
	m.directory.files = unlistableDirectory{files}
	require.NoError(t, m.directory.checkSegmentSizes())
	require.NoError(t, files.RemoveFile(segment.getName()))
	require.ErrorIs(t, m.directory.checkSegmentSizes(), errDamagedBackup)
}
