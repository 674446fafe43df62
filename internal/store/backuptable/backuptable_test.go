package backuptable

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/durablefile"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const retention = 24 * time.Hour

type testStore struct {
	*Table
	world *simenv.World
	disk  *vfs.MemFS
}

func startStore(t *testing.T) *testStore {
	s := &testStore{world: simenv.NewWorld(1), disk: vfs.NewCrashableMem()}
	require.NoError(t, durablefile.CreateDirectory(s.disk, "/data"))
	s.restartStore()
	return s
}

func (s *testStore) restartStore() {
	s.disk = s.disk.CrashClone(vfs.CrashCloneCfg{})
	s.Table = Open(Config{
		Loop: s.world.NewProcess("store"), FS: s.disk, Directory: "/data", Logger: slog.New(slog.DiscardHandler), Retention: retention,
	})
}

// renewLeases sends a renewal of one reader from each of processes, a second apart.
func (s *testStore) renewLeases(processes ...uint64) {
	for _, process := range processes {
		s.RecordRenewal(&protocol.ExportRequest{Reader: 7, Process: process, NextErasure: 1})
		s.world.RunFor(time.Second)
	}
}

func (s *testStore) listProcesses() (processes []uint64) {
	for _, backup := range s.ListBackups() {
		processes = append(processes, backup.Process)
	}
	return processes
}

func TestSilentBackupIsListedAcrossRestartsUntilItExpires(t *testing.T) {
	s := startStore(t)
	s.renewLeases(1)
	s.world.RunFor(retention - time.Hour)
	s.restartStore()
	s.world.RunFor(time.Second)
	require.Equal(t, []protocol.BackupState{{Reader: 7, Process: 1, NextErasure: 1, Silence: time.Second}}, s.ListBackups())

	s.world.RunFor(time.Hour)
	require.Empty(t, s.ListBackups())
}

func TestRestartedBackupReplacesItsEarlierProcess(t *testing.T) {
	s := startStore(t)
	s.renewLeases(1, 2)
	require.Equal(t, []uint64{2}, s.listProcesses())
	s.restartStore()
	require.Equal(t, []uint64{2}, s.listProcesses())
}

func TestBackupOnACopyOfTheDirectoryDoesNotAnswerForTheOriginal(t *testing.T) {
	s := startStore(t)
	s.renewLeases(1, 2, 1, 2, 2, 2)
	require.Equal(t, []uint64{1, 2}, s.listProcesses())
	s.restartStore()
	s.renewLeases(2)
	require.Equal(t, []uint64{1, 2}, s.listProcesses())
}

func TestSupersededProcessIsNotListedAlthoughItRenewedAfterItsSuccessor(t *testing.T) {
	for name, test := range map[string]struct{ renewals, expected []uint64 }{
		"takeover":                {[]uint64{1, 2, 1}, []uint64{2}},
		"its first message":       {[]uint64{2}, []uint64{2}},
		"the successor is silent": {[]uint64{1}, []uint64{1}},
	} {
		s := startStore(t)
		s.renewLeases(test.renewals...)
		s.RecordRenewal(&protocol.ExportRequest{Reader: 7, Process: 1, NextErasure: 1, IsSuperseded: true})
		s.world.RunFor(time.Second)
		s.renewLeases(1) // It was in transit.
		require.Equal(t, test.expected, s.listProcesses(), name)
		s.restartStore()
		require.Equal(t, test.expected, s.listProcesses(), name)
	}
}

func TestStartedCopyDoesNotReplaceAStoppedBackup(t *testing.T) {
	s := startStore(t)
	renewFrom := func(process, location uint64) {
		s.RecordRenewal(&protocol.ExportRequest{Reader: 7, Process: process, Location: location, NextErasure: 1})
		s.world.RunFor(time.Second)
		s.restartStore()
	}
	s.renewLeases(1) // of release 0.6.0
	renewFrom(2, 100)
	renewFrom(3, 200)
	require.Equal(t, []uint64{2, 3}, s.listProcesses())
	renewFrom(4, 100)
	require.Equal(t, []uint64{3, 4}, s.listProcesses())
}
