package record

import (
	"log/slog"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/env/durablefile"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const directory = "/data/controller"

var discardLogger = slog.New(slog.DiscardHandler)

func newRecord() *Record {
	leadership := protocol.LeadershipPrefix{EntryOrigin: protocol.EntryOrigin{ID: 9, EntryCount: 2}, FirstIndex: 3}
	return &Record{
		ClusterRecord: protocol.ClusterRecord{Cluster: 7, ReplacedClusters: []protocol.ClusterID{5}},
		Recoveries:    protocol.ForcedRecoveries{{Shard: 0, Generation: 4, Number: 1}},
		GatewayRoster: protocol.GatewayRoster{View: 3, IDs: []protocol.NodeID{"g"}},
		DurableState: witness.DurableState{
			Shards:            []protocol.ShardRecord{{Term: 2, Revision: 1, Voters: []protocol.NodeID{"a", "b"}, MissingVoters: []protocol.NodeID{"b"}}},
			Commits:           protocol.CommitPositions{{Generation: 4, Index: 10}},
			ReplicatedCommits: protocol.CommitPositions{{Generation: 4, Index: 8}},
		},
		Acknowledged: protocol.AcknowledgedCommits{Cluster: 7, Entries: []protocol.CommittedEntry{{Term: 2, Index: 4, Leadership: leadership}}},
	}
}

func readAfterPowerLoss(t *testing.T, disk *vfs.MemFS) *Record {
	file, err := Open(simenv.NewWorld(1).NewProcess("next"), disk.CrashClone(vfs.CrashCloneCfg{}), directory, discardLogger)
	require.NoError(t, err)
	return file.GetSynced()
}

func TestMembershipIsSyncedAtOnceAndCommitsOnceASecond(t *testing.T) {
	world, disk, current := simenv.NewWorld(1), vfs.NewCrashableMem(), newRecord()
	file, err := Open(world.NewProcess("controller"), disk, directory, discardLogger)
	require.NoError(t, err)
	save := func() *Record {
		file.SaveIfDue(current)
		world.RunFor(100 * time.Millisecond)
		return readAfterPowerLoss(t, disk)
	}
	require.Equal(t, newRecord(), save())

	current.Commits[0].Index++
	require.Equal(t, newRecord(), save())
	world.RunFor(writeInterval)
	require.Equal(t, current, save())

	current.Shards[0].Revision++
	require.Equal(t, current, save())
}

func TestFailedWriteIsReportedAndRepeated(t *testing.T) {
	world, disk := simenv.NewWorld(1), vfs.NewCrashableMem()
	fault := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.ENOSPC })}
	file, err := Open(world.NewProcess("controller"), errorfs.Wrap(disk, fault), directory, discardLogger)
	require.NoError(t, err)
	fault.On()
	file.SaveIfDue(newRecord())
	world.RunFor(writeInterval)
	require.ErrorIs(t, file.GetWriteError(), syscall.ENOSPC)
	require.Zero(t, *file.GetSynced())

	fault.Off()
	file.SaveIfDue(newRecord())
	world.RunFor(writeInterval)
	require.NoError(t, file.GetWriteError())
	require.Equal(t, newRecord(), readAfterPowerLoss(t, disk))
}

func TestStalledWriteIsReported(t *testing.T) {
	world := simenv.NewWorld(1)
	process := world.NewProcess("controller")
	process.DiskLatency = simenv.Latency{Min: 2 * stallTimeout, Max: 2 * stallTimeout}
	file, err := Open(process, vfs.NewMem(), directory, discardLogger)
	require.NoError(t, err)
	file.SaveIfDue(newRecord())
	world.RunFor(stallTimeout / 2)
	require.NoError(t, file.GetWriteError())
	world.RunFor(stallTimeout)
	require.ErrorContains(t, file.GetWriteError(), "stalled")
	world.RunFor(stallTimeout)
	require.NoError(t, file.GetWriteError())
}

func TestOpenRefusesALockedDirectoryAndALaterFormat(t *testing.T) {
	loop, disk := simenv.NewWorld(1).NewProcess("controller"), vfs.NewMem()
	file, err := Open(loop, disk, directory, discardLogger)
	require.NoError(t, err)
	_, err = Open(loop, disk, directory, discardLogger)
	require.ErrorContains(t, err, "in use by another controller")
	file.Close()

	content := durablefile.EncodeValue(&versionedRecord{formatVersion: formatVersion + 1})
	require.NoError(t, durablefile.ReplaceFiles(disk, directory, content, fileName))
	_, err = Open(loop, disk, directory, discardLogger)
	require.ErrorContains(t, err, "has format version 2")
}

func TestChooseCluster(t *testing.T) {
	type records = []protocol.ClusterRecord
	newClusterRecord := func(cluster protocol.ClusterID, replaced ...protocol.ClusterID) protocol.ClusterRecord {
		return protocol.ClusterRecord{Cluster: cluster, ReplacedClusters: replaced}
	}
	empty, first, second := newClusterRecord(0), newClusterRecord(1), newClusterRecord(2)
	for name, test := range map[string]struct {
		own             protocol.ClusterRecord
		others          records
		expectedRecord  protocol.ClusterRecord
		expectedCluster protocol.ClusterID
	}{
		"all are empty":              {empty, records{empty, empty}, empty, 0},
		"empty beside a record":      {empty, records{empty, first}, empty, 1},
		"alone":                      {first, nil, first, 1},
		"beside one other cluster":   {first, records{second, empty}, first, 1},
		"outvoted":                   {first, records{second, second}, empty, 2},
		"replaced":                   {first, records{newClusterRecord(2, 1)}, newClusterRecord(0, 1), 2},
		"beside two replaced copies": {newClusterRecord(2, 1), records{first, first}, newClusterRecord(2, 1), 2},
		"during init":                {newClusterRecord(0, 1), records{first, first}, newClusterRecord(0, 1), 0},
	} {
		actualRecord, actualCluster := ChooseCluster(test.own, test.others, 3)
		require.Equal(t, test.expectedRecord, actualRecord, name)
		require.Equal(t, test.expectedCluster, actualCluster, name)
	}
}
