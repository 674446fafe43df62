package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestStoreDecommissionedWhileDownGetsNoReplicasUntilUndrain(t *testing.T) {
	const id protocol.NodeID = "store-3"
	c := startStoreCluster(t, 4)
	store := c.nodes[id]
	store.Kill()
	c.RunFor(10 * time.Second)
	mustCall(c, admin.Decommission, admin.NodeRequest{Node: id})
	c.waitUntilRemoved(time.Minute, id)
	c.startNode(protocol.RoleStore, id, setDisk(store.disk))
	c.RunFor(10 * time.Second)
	require.Equal(t, protocol.MemberDraining, c.view.FindByID(id).State)
	assertBalanced(t, c.view.Shards, 3)

	mustCall(c, admin.Undrain, admin.NodeRequest{Node: id})
	c.RunFor(30 * time.Second)
	assertBalanced(t, c.view.Shards, 4)
}

func TestRestartedControllersIgnoreTheClusterOfAForeignStore(t *testing.T) {
	for name, voters := range map[string][]protocol.NodeID{"with a quorum": {"foreign"}, "without a quorum": {"foreign", "lost-0", "lost-1"}} {
		t.Run(name, func(t *testing.T) {
			runSeeds(t, func(t *testing.T, seed uint64) {
				c := startCluster(t, seed, 2)
				for _, controller := range c.controllers {
					controller.Kill()
				}
				foreign := c.startNode(protocol.RoleStore, "foreign", setDisk(&protocol.View{
					Cluster: 99, Version: 1000, Shards: []protocol.ShardPlacement{{Stores: voters}, {Stores: voters}},
					Members: []protocol.Member{{ID: "foreign", Role: protocol.RoleStore, Incarnation: 1, Address: "foreign:1"}},
				}))
				if len(voters) > 1 { // The foreign store is the only one for a long time.
					for _, controller := range c.controllers {
						c.partitionMachine(controller.Machine(), listIDs(protocol.RoleStore, 3)...)
					}
				}
				for index := range c.controllers {
					c.startController(index)
				}
				newHost := c.startNode(protocol.RoleHost, "host-2")
				c.RunFor(3 * time.Second)
				c.Network.Heal()
				c.waitUntil(3*time.Second, "the new host joins", func() bool { return newHost.agent.Self() != nil })
				c.RunFor(time.Second)
				require.Nil(t, foreign.agent.Self())
				for _, controller := range c.controllers {
					require.Equal(t, c.nodes["store-0"].disk.Cluster, controller.cluster.view.Cluster)
				}
			})
		})
	}
}
