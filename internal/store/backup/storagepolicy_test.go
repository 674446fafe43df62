package backup

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/store/backup/location"
)

// faultyDirectory has the policy of a bucket.
type faultyDirectory struct {
	location.LocalDirectory
	isUnavailable bool
}

func (d *faultyDirectory) IsRemote() bool { return true }

func (d *faultyDirectory) CreateFile(name string) (location.PendingFile, error) {
	if d.isUnavailable {
		return nil, location.ErrUnavailable
	}
	return d.LocalDirectory.CreateFile(name)
}

func (d *faultyDirectory) OpenFile(name string) (location.File, error) {
	file, err := d.LocalDirectory.OpenFile(name)
	if err == nil && d.isUnavailable {
		return unavailableFile{file}, nil
	}
	return file, err
}

type unavailableFile struct{ location.File }

func (unavailableFile) ReadAt([]byte, int64) (int, error) { return 0, location.ErrUnavailable }

func newRemoteArchiveModel(t *testing.T, seed uint64) (*archiveModel, *faultyDirectory) {
	m := newArchiveModel(t, seed)
	files := &faultyDirectory{LocalDirectory: m.directory.files.(location.LocalDirectory)}
	m.directory.files, m.directory.policy = files, choosePolicy(files)
	return m, files
}

func TestBufferedSegmentsKeepEveryStateAcrossOutages(t *testing.T) {
	for seed := range uint64(2) {
		m, files := newRemoteArchiveModel(t, seed)
		for step := range 90 {
			m.addSnapshot(step == 0 || m.random.IntN(15) == 0)
			files.isUnavailable = m.random.IntN(3) == 0
			for _, plan := range []*mergePlan{m.directory.planMerge(0), m.directory.planExpiry(m.now, 48*time.Second)} {
				if plan != nil {
					require.Equal(t, files.isUnavailable && len(plan.inputs) > 0, m.directory.mergeSegments(t.Context(), plan) != nil)
				}
			}
			if _, err := m.directory.saveManifest(); err != nil {
				require.ErrorIs(t, err, location.ErrUnavailable)
			}
			require.NoError(t, m.directory.checkSegmentSizes())
			require.NoError(t, m.directory.verifySegments(t.Context(), m.directory.listStoredSegments()))
			files.isUnavailable = false
		}
		m.requireStates(m.openArchive())
	}
}

func TestRemoteSaveStoresItsSnapshotsInOneFile(t *testing.T) {
	m, files := newRemoteArchiveModel(t, 1)
	for step := range 20 {
		m.addSnapshot(step == 0)
	}
	m.requireStates(m.openArchive())
	sizes, err := files.ListFiles()
	require.NoError(t, err)
	require.Len(t, sizes, 2)
}

func TestRemoteMergeInputsStayForReadersUntilAnErasure(t *testing.T) {
	m, files := newRemoteArchiveModel(t, 1)
	m.addSnapshot(true)
	inputs := m.openArchive().manifest.Segments
	require.NoError(t, m.directory.mergeSegments(t.Context(), m.directory.reserveInputs(&mergePlan{inputs: inputs})))
	m.openArchive()
	opened, err := openSegments(files, inputs)
	require.NoError(t, err)
	opened.closeFiles()

	require.NoError(t, m.directory.eraseRooms(t.Context(), m.directory.reserveInputs(&mergePlan{erasure: new(erasurePlan)})))
	m.requireStates(m.openArchive())
	_, err = openSegments(files, inputs)
	require.ErrorIs(t, err, fs.ErrNotExist)
}
