package backup

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const clockTestRetention = time.Minute

// clockModel is an archiveModel whose clocks the test advances.
type clockModel struct {
	*archiveModel
	clocks clockReading
}

func newClockModel(t *testing.T) *clockModel {
	m := &clockModel{archiveModel: newArchiveModel(t, 1)}
	m.clocks = clockReading{wallTime: m.now, clusterTime: m.now}
	m.restartBackup()
	m.addSnapshot(true)
	m.advanceClocks(time.Second)
	return m
}

func (m *clockModel) advanceClocks(elapsed time.Duration) {
	m.clocks = clockReading{wallTime: m.clocks.wallTime.Add(elapsed), monotonic: m.clocks.monotonic + elapsed, clusterTime: m.clocks.clusterTime.Add(elapsed)}
}

func (m *clockModel) stepWallClock(step time.Duration) {
	m.clocks.wallTime = m.clocks.wallTime.Add(step)
}

func (m *clockModel) restartBackup() {
	_, err := m.directory.saveManifest()
	require.NoError(m, err)
	require.NoError(m, m.directory.lock.Close())
	directory, err := openBackupDirectory(m.directory.files, "cluster", 1, func() clockReading { return m.clocks })
	require.NoError(m, err)
	m.directory = directory
}

// runBackup takes one snapshot per second, and returns the wall time and the state of the last.
func (m *clockModel) runBackup(duration time.Duration) (time.Time, clusterState) {
	for range duration / time.Second {
		m.advanceClocks(time.Second)
		previous := m.states[m.now]
		m.now = m.directory.readTimeline().Add(-time.Second)
		m.states[m.now] = previous
		m.addSnapshot(false)
		if plan := m.directory.planExpiry(m.directory.readTimeline(), clockTestRetention); plan != nil {
			require.NoError(m, m.directory.mergeSegments(m.Context(), plan))
		}
	}
	return m.clocks.wallTime, m.states[m.now]
}

func (m *clockModel) checkTime(wallTime time.Time) error {
	coverage, err := m.openArchive().GetCoverage("")
	require.NoError(m, err)
	return coverage.CheckTime(wallTime)
}

func (m *clockModel) requireStateAt(wallTime time.Time, expected clusterState) {
	m.Helper()
	require.NoError(m, m.checkTime(wallTime))
	state, err := m.readState(m.openArchive(), "", wallTime)
	require.NoError(m, err)
	require.Equal(m, expected, state)
}

func TestClockStepsNeitherExpireNorMisdateStates(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, step := range []time.Duration{year, -year} {
		for _, isDuringRestart := range []bool{false, true} {
			m := newClockModel(t)
			stepClock := func(step time.Duration) {
				if m.stepWallClock(step); isDuringRestart {
					m.restartBackup()
				}
			}
			timeBefore, stateBefore := m.runBackup(3 * time.Second)
			stepClock(step)
			m.requireStateAt(m.runBackup(3 * time.Second))
			stepClock(-step)
			timeAfter, stateAfter := m.runBackup(3 * time.Second)
			m.requireStateAt(m.runBackup(3 * time.Second))
			m.requireStateAt(timeAfter, stateAfter)
			m.requireStateAt(timeBefore, stateBefore)
			require.Error(t, m.checkTime(timeBefore.Add(step/2)), "the clock never showed that time")

			m.requireStateAt(m.runBackup(clockTestRetention * 5 / 4))
			require.Error(t, m.checkTime(timeAfter), "the state has not expired")
		}
	}
}

func TestDowntimeCountsTowardsRetention(t *testing.T) {
	m := newClockModel(t)
	timeBefore, _ := m.runBackup(3 * time.Second)
	m.advanceClocks(2 * clockTestRetention)
	m.restartBackup()
	m.requireStateAt(m.runBackup(time.Second))
	require.ErrorContains(t, m.checkTime(timeBefore), "starts at")
	require.Empty(t, m.directory.manifest.Steps)
}

// The monotonic clock stops while a machine is suspended, so that looks like a step.
func TestTimeBetweenAForwardStepAndTheNextSnapshotIsAGap(t *testing.T) {
	m := newClockModel(t)
	m.runBackup(3 * time.Second)
	m.stepWallClock(time.Hour)
	m.directory.readTimeline()
	snapshotTime, _ := m.runBackup(time.Second)
	require.ErrorContains(t, m.checkTime(snapshotTime.Add(-time.Millisecond)), "interrupted")
	require.ErrorContains(t, m.checkTime(snapshotTime.Add(-time.Minute)), "skipped")
}
