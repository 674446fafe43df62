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
