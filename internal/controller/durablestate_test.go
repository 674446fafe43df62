package controller

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestStoredCommitsAreDiscardedOnlyIfTheEarlierReleaseServes(t *testing.T) {
	commit := protocol.LogPosition{Index: 1000}
	for name, test := range map[string]struct {
		storeFormat    protocol.Format
		leader         protocol.NodeID
		expectedCommit protocol.LogPosition
	}{
		"release 0.5.0 serves": {protocol.Format6 - 1, "store-0", protocol.LogPosition{}},
		"release 0.5.0 waits":  {protocol.Format6 - 1, "", commit},
		"this release serves":  {protocol.Format6, "store-0", commit},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 1)
			c.nodes["store-0"].editReport = func(report *protocol.Report) { report.DiskHistory.Commits.Raise(0, commit) }
			c.RunFor(2 * time.Second)
			c.killNodes()
			c.startController(0)
			controller := c.controllers[0]
			store := controller.cluster.peers.findOrAdd(*c.view.FindByID("store-0"))
			store.readableFormat = test.storeFormat
			store.store = protocol.StoreReport{Cluster: c.view.Cluster, Replicas: []protocol.ReplicaStatus{{Leader: test.leader}}}

			controller.learnNodeView(c.view)
			c.RunFor(2 * time.Second)
			require.Equal(t, test.expectedCommit, controller.recordFile.GetSynced().Commits.Get(0))
		})
	}
}

func TestStatusSaysThatAGrowthWaitsForControllers(t *testing.T) {
	c := startCluster(t, 1, 1)
	for _, id := range listIDs(protocol.RoleStore, 3) {
		c.nodes[id].editReport = func(report *protocol.Report) {
			replica := &report.Store.Replicas[1]
			replica.Voters, replica.CurrentVoters, replica.Learners = replica.Voters[:1], replica.Voters[:1], replica.Voters[1:]
		}
	}
	const reason = "2 of the 3 controllers must record new voters"
	active := c.findActive()
	for index, standby := range slices.DeleteFunc(slices.Clone(c.controllers), func(other *testController) bool { return other == active }) {
		require.NotContains(t, strings.Join(active.GetStatus().Problems, "\n"), reason, "with %d stopped controllers", index)
		standby.Kill()
		c.RunFor(time.Second)
	}
	status := active.GetStatus()
	require.Contains(t, strings.Join(status.Problems, "\n"), reason)
	require.Contains(t, strings.Join(status.Shards[1].WaitReasons, "\n"), reason)
}

func TestInitAndStatusNameTheReplacedClusterAndTheRecordsDirectory(t *testing.T) {
	c := startCluster(t, 1, 1)
	replaced := c.eraseCluster()
	c.startControllers()
	require.ErrorContains(t, c.controllers[0].CheckReady(), `that of "controller-0" is /data`)
	c.startNodes(protocol.RoleStore, 3)
	require.Equal(t, formatCluster(replaced.Cluster), mustCall(c, admin.Init, admin.InitRequest{StoreCount: 3}).ReplacedCluster)
}
