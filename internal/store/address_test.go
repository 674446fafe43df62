package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

func TestStoreAtAnUnlistedAddressTakesNoLeadership(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.controller.ApplyDelta(protocol.ViewDelta{Format: protocol.FormatInitial}) // which the stores save
	c.world.RunFor(time.Second)
	c.controllerProcess.Kill()
	preferredLeader := c.nodes[0]
	c.powerOff(preferredLeader)
	preferredLeader.config.ListenAddress = "store-0:2"
	c.startNode(preferredLeader)
	c.world.RunFor(10 * time.Second)
	require.Equal(t, protocol.StatusOK, c.execute(newAcquire(room, hostA)).Status)
}

func TestStoreRemembersItsRemovalFromTheViewAcrossRestarts(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.controller.ApplyDelta(protocol.ViewDelta{Format: protocol.FormatInitial})
	c.world.RunFor(time.Second)
	n := c.nodes[2]
	c.world.Network.SetBlocked("store-2", "controller", true) // prevents its readmission
	c.controller.RemoveMember(n.config.ID)
	c.world.RunFor(time.Second)
	c.powerOff(n)
	c.world.Network.Heal()
	c.startNode(n)
	c.world.RunFor(time.Second)
	require.Equal(t, protocol.MemberDraining, c.controller.Registrations[n.config.ID].State)
}
