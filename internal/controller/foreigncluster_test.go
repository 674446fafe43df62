package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newForeignView returns the view of another cluster, which consists of store.
func newForeignView(store protocol.NodeID) *protocol.View {
	voters := []protocol.NodeID{store}
	return &protocol.View{
		Cluster: 99, Version: 1000, Shards: []protocol.ShardPlacement{{Stores: voters}, {Stores: voters}},
		Members: []protocol.Member{{ID: store, Role: protocol.RoleStore, Incarnation: 1, Address: "foreign:1"}},
	}
}

func (c *testCluster) killControllers() {
	for _, controller := range c.controllers {
		controller.Kill()
	}
}

// eraseControllers kills the controllers, and empties their disks.
func (c *testCluster) eraseControllers() {
	c.killControllers()
	for _, controller := range c.controllers {
		controller.disk = vfs.NewCrashableMem()
	}
}

func TestForeignQuorumIsNotAdoptedWhileMoreNodesNameAnotherCluster(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, seed, 2)
		c.eraseControllers()
		c.startNode(protocol.RoleStore, "foreign", setDisk(newForeignView("foreign")))
		for index, controller := range c.controllers {
			c.partitionMachine(controller.Machine(), listIDs(protocol.RoleStore, 3)...)
			c.startController(index)
		}
		newHost := c.startNode(protocol.RoleHost, "host-2")
		c.RunFor(3 * time.Second)
		require.Nil(t, newHost.agent.View())
		require.ErrorContains(t, c.controllers[0].CheckReady(), "most nodes belong to cluster")
		c.Network.Heal()
		c.waitUntil(3*time.Second, "the new host joins", func() bool { return newHost.agent.Self() != nil })
		require.Equal(t, c.nodes["store-0"].disk.Cluster, newHost.agent.View().Cluster)
	})
}

func TestRestartedControllerIgnoresAForeignControllerAtAListedAddress(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, seed, 2)
		c.eraseControllers()
		c.replaceController(2, *newForeignView("foreign"))
		c.startController(0)
		c.waitUntil(3*time.Second, "the controller takes over", func() bool { return c.findActive() != nil })
		require.Equal(t, c.nodes["store-0"].disk.Cluster, c.controllers[0].cluster.view.Cluster)
	})
}

func TestStoresNeverGetTheAddressOfAForeignStoreWithTheIDOfAPeer(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, seed, 1)
		c.eraseControllers()
		own := c.nodes["store-0"]
		c.startNode(protocol.RoleStore, "store-0", setMachine("foreign"), setDisk(newForeignView("store-0")))
		c.nodes["store-0"] = own
		c.nodes["store-1"].Kill()
		var addresses []string
		c.startNode(protocol.RoleStore, "store-1", setDisk(c.nodes["store-1"].disk), func(config *membership.Config) {
			config.OnStoreDirectory = func(stores []protocol.Member) {
				for _, store := range stores {
					addresses = append(addresses, store.Address)
				}
			}
		})
		for index := range c.controllers {
			c.startController(index)
		}
		c.RunFor(2 * time.Second)
		require.Contains(t, addresses, "store-0:1")
		require.False(t, slices.Contains(addresses, "foreign:1"), "a directory has the address of the foreign store")
	})
}

// A node without a view may still join another cluster, whose replicas the recoveries would then stop.
func TestRecoveriesAreSentOnlyToNodesOfTheCluster(t *testing.T) {
	c := startCluster(t, 1, 1)
	for _, controller := range c.controllers {
		controller.cluster.recoveries = protocol.ForcedRecoveries{{Shard: 1, Generation: 7, Number: 1}}
	}
	var host *testNode
	var viewsAtDelivery []*membership.View
	host = c.startNode(protocol.RoleHost, "host-1", func(config *membership.Config) {
		config.OnForcedRecoveries = func(protocol.ForcedRecoveries) { viewsAtDelivery = append(viewsAtDelivery, host.agent.View()) }
	})
	c.waitUntilAllJoined(time.Second)
	require.Len(t, viewsAtDelivery, 1)
	require.NotNil(t, viewsAtDelivery[0])
	require.Nil(t, viewsAtDelivery[0].FindByID("host-1"), "the recoveries precede the admission")
}

func TestForeignQuorumWithTheMostNodesIsNotAdopted(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.killControllers()
	foreignView := newForeignView("foreign")
	ownNodeCount := len(c.nodes)
	c.startNode(protocol.RoleStore, "foreign", setDisk(foreignView))
	for _, id := range listIDs(protocol.RoleGateway, ownNodeCount) {
		c.startNode(protocol.RoleGateway, "foreign-"+id, setDisk(foreignView))
	}
	c.RunFor(time.Second)
	c.startController(0)
	// The fixture has one system room, whose view replaces the foreign one at the takeover, so the final state would hide the choice.
	isAdopted := c.RunUntil(3*time.Second, func() bool {
		state := c.controllers[0].cluster
		return state.isClusterConfirmed && state.view.Cluster == foreignView.Cluster
	})
	require.False(t, isAdopted, "the controller has adopted the foreign cluster")
}
