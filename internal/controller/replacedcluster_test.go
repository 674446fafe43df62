package controller

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (c *testCluster) killNodes() {
	c.killControllers()
	for _, n := range c.nodes {
		n.Kill()
	}
}

func (c *testCluster) startControllers() {
	for index := range c.controllers {
		c.startController(index)
	}
}

// startStoresWithDisk starts three stores on machines whose names begin with prefix.
func (c *testCluster) startStoresWithDisk(prefix string, disk *protocol.View) {
	for _, id := range listIDs(protocol.RoleStore, 3) {
		c.startNode(protocol.RoleStore, id, setMachine(prefix+string(id)), setDisk(disk))
	}
}

// eraseCluster stops every node, and forgets the replicated state. It returns the disk of a store.
func (c *testCluster) eraseCluster() *protocol.View {
	disk := c.nodes["store-0"].disk
	c.killNodes()
	c.RunFor(2 * replicaCopyTime)
	clear(c.nodes)
	clear(c.rooms)
	clear(c.encodedViews)
	c.view, c.shards = nil, nil
	return disk
}

func TestControllersNeverReturnToAClusterThatInitHasReplaced(t *testing.T) {
	for name, editDisks := range map[string]func(controllers []*testController, oldDisk *vfs.MemFS){
		"intact disks": func([]*testController, *vfs.MemFS) {},
		"two empty disks": func(c []*testController, _ *vfs.MemFS) {
			c[0].disk, c[1].disk = vfs.NewCrashableMem(), vfs.NewCrashableMem()
		},
		"two old disks": func(c []*testController, oldDisk *vfs.MemFS) { c[0].disk, c[1].disk = oldDisk, oldDisk },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, 1)
			replaced, oldDisk := c.eraseCluster(), c.controllers[0].disk
			c.startControllers()
			c.startNodes(protocol.RoleStore, 3)
			c.initializeStores(3)
			current := c.nodes["store-0"].disk
			require.NotEqual(t, replaced.Cluster, current.Cluster)

			c.killNodes()
			editDisks(c.controllers, oldDisk)
			c.startControllers()
			c.startStoresWithDisk("replaced-", replaced)
			host := c.startNode(protocol.RoleHost, "host-0")
			c.RunFor(3 * time.Second)
			require.Nil(t, host.agent.View())
			require.Contains(t, c.controllers[0].GetStatus().Problems[0], "no store of cluster "+formatCluster(current.Cluster))

			c.startStoresWithDisk("", current)
			c.waitUntil(3*time.Second, "the host joins", func() bool { return host.agent.Self() != nil })
			require.Equal(t, current.Cluster, host.agent.View().Cluster)
			c.RunFor(time.Second)
			for _, controller := range c.controllers {
				require.Equal(t, current.Cluster, controller.recordFile.GetSynced().Cluster)
			}
		})
	}
}

func TestInitAtAMinorityOfControllersReplacesNoCluster(t *testing.T) {
	c := startCluster(t, 1, 1)
	recorded := c.eraseCluster().Cluster
	c.startController(0)
	c.startNodes(protocol.RoleStore, 3)
	var failure error
	admin.Start(c.client, admin.Init, admin.InitRequest{StoreCount: 3}, 5*time.Second, func(_ admin.InitResult, err error) { failure = err })
	c.RunFor(6 * time.Second)
	require.ErrorContains(t, failure, "needs a majority of the controllers: 1 of 3")
	require.Equal(t, recorded, c.controllers[0].recordFile.GetSynced().Cluster)

	c.startController(1)
	require.False(t, mustCall(c, admin.Init, admin.InitRequest{StoreCount: 3}).AlreadyInitialized)
	c.startController(2) // It has missed the replacement.
	c.waitUntil(3*time.Second, "the third controller is ready", func() bool { return c.controllers[2].CheckReady() == nil })
	require.NotEqual(t, recorded, c.controllers[2].cluster.view.Cluster)
}

// replaceCluster creates a cluster, replaces it at the first controllerCount controllers, and stops every node.
// It returns a store's disk of each cluster, and a controller's disk from before the replacement.
func replaceCluster(t *testing.T, controllerCount int) (c *testCluster, replaced, current *protocol.View, oldDisk *vfs.MemFS) {
	c = startCluster(t, 1, 1)
	replaced, oldDisk = c.eraseCluster(), c.controllers[0].disk
	for index := range controllerCount {
		c.startController(index)
	}
	c.startNodes(protocol.RoleStore, 3)
	c.initializeStores(3)
	c.killNodes()
	return c, replaced, c.nodes["store-0"].disk, oldDisk
}

func TestLateControllerStopsAReplacedClusterThatServes(t *testing.T) {
	c, replaced, current, oldDisk := replaceCluster(t, 3)
	c.controllers[1].disk, c.controllers[2].disk = oldDisk, oldDisk
	c.startController(1)
	c.startController(2)
	c.startStoresWithDisk("replaced-", replaced)
	stoppedStores := map[protocol.NodeID]bool{}
	for _, id := range listIDs(protocol.RoleStore, 3) {
		c.nodes[id].onOrder = func(order *protocol.Order) ([]byte, error) {
			stoppedStores[id] = order.Kind == protocol.OrderStopReplicas
			return nil, nil
		}
		c.nodes[id].Pause() // The fixture has one system room, which has the current cluster's view.
	}
	for _, controller := range c.controllers[1:] {
		controller.learnControllerView(membership.NewView(replaced))
	}
	c.RunFor(time.Second)

	c.startController(0)
	c.RunFor(time.Second)
	for _, id := range listIDs(protocol.RoleStore, 3) {
		c.nodes[id].Resume()
	}
	c.RunFor(time.Second)
	require.Equal(t, map[protocol.NodeID]bool{"store-0": true, "store-1": true, "store-2": true}, stoppedStores)
	for _, controller := range c.controllers {
		require.Contains(t, controller.recordFile.GetSynced().ReplacedClusters, replaced.Cluster)
		require.Contains(t, strings.Join(controller.GetStatus().Problems, "\n"), "which the init command has replaced")
	}

	c.startStoresWithDisk("", current)
	for _, controller := range c.controllers {
		c.waitUntil(3*time.Second, "the controller is ready", func() bool { return controller.CheckReady() == nil })
		require.Equal(t, current.Cluster, controller.cluster.view.Cluster)
	}
}

func TestControllerThatMissedInitBindsNoNodeToTheReplacedCluster(t *testing.T) {
	for _, hasEmptyController := range []bool{false, true} {
		c, replaced, current, _ := replaceCluster(t, 2)
		c.startController(2)
		if hasEmptyController {
			c.controllers[1].disk = vfs.NewCrashableMem()
			c.startController(1)
		}
		c.startStoresWithDisk("replaced-", replaced)
		for _, id := range listIDs(protocol.RoleStore, 3) { // They wait for a majority of the records.
			c.nodes[id].editReport = func(report *protocol.Report) { report.Store.Replicas = nil }
		}
		host := c.startNode(protocol.RoleHost, "host-0")
		c.RunFor(3 * time.Second)
		require.Nil(t, host.agent.View())

		c.startController(0)
		c.startStoresWithDisk("", current)
		c.waitUntil(5*time.Second, "the host joins", func() bool { return host.agent.Self() != nil })
		require.Equal(t, current.Cluster, host.agent.View().Cluster)
	}
}
