package controller

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// An operator decides from this status which stores are stopped.
func TestStatusWithoutTheSystemShardNamesOnlyTheStoppedStores(t *testing.T) {
	c := startStoreCluster(t, 3)
	disk := c.nodes["store-0"].disk
	for _, id := range listIDs(protocol.RoleStore, 3) {
		c.nodes[id].Kill()
	}
	c.startNode(protocol.RoleStore, "store-0", setDisk(disk)).server.Stall()
	c.RunFor(5 * time.Second)
	problems := mustCall(c, admin.GetStatus, struct{}{}).Problems
	require.NotContains(t, problems, `store "store-0" does not heartbeat`)
	require.Contains(t, problems, `store "store-1" does not heartbeat`)
}

func TestStoreThatOmitsAControllerIsToldAndReported(t *testing.T) {
	c := startCluster(t, 1, 1)
	for listedCount := 1; listedCount <= 3; listedCount++ {
		c.nodes["store-0"].Kill()
		var attestation *protocol.Attestation
		c.startNode(protocol.RoleStore, "store-0", setDisk(c.nodes["store-0"].disk), func(config *membership.Config) {
			config.Controllers = config.Controllers[:listedCount]
			config.OnAttestation = func(_ string, received *protocol.Attestation) { attestation = new(*received) }
		})
		c.RunFor(2 * time.Second)
		require.Equal(t, listedCount < 3, attestation.IsListIncomplete)
		problem := fmt.Sprintf(`store "store-0" has only %d of the 3 controllers in --controllers; restart it with all`, listedCount)
		require.Equal(t, listedCount < 3, slices.Contains(c.controllers[0].GetStatus().Problems, problem))
	}
}

func TestStoreThatOmitsTheActiveControllerLearnsTheReasonFromAStandby(t *testing.T) {
	c := startCluster(t, 1, 1)
	store := c.startNode(protocol.RoleStore, "store-3", func(config *membership.Config) {
		config.Controllers = slicesx.Filter(config.Controllers, func(address string) bool { return address != c.findActive().config.AdvertiseAddress })
	})
	c.RunFor(time.Second)
	require.ErrorContains(t, store.agent.CheckReady(), "has only 2 of the 3 controllers")
}
