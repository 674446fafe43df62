package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestSlowTimerOnABusyHostIsolatesItsRoomAndHarmsNoSuspect(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const roomCount = 255 // With the timer's room, these are all that a crash makes suspects.
	cluster := startCluster(t, func(config *devcluster.Config) {
		config.Binary, config.HostCount, config.RestartOnExit = linkBinary(t, faultyBinaryName), 1, true
	}, withFlags(flagsByRole{protocol.RoleHost: "--max-memory-bytes 4GiB --max-isolated-memory-bytes 128MiB"}))
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	dialRooms := func() (clients []*whiteboardClient) {
		for index := range roomCount {
			clients = append(clients, dialRoom(t, gatewayURL, fmt.Sprint("faulty/", index), nil))
		}
		return clients
	}
	dialRoom(t, gatewayURL, "faulty/timer", nil).requireEchoOf("handler slow-timer")
	dialRooms()
	time.Sleep(slowTimerDelay)
	waitUntil(t, func() error {
		if entry := cluster.findIsolatedRoom("faulty/timer"); entry.Cause == "" || cluster.countHostRestarts() == 0 {
			return fmt.Errorf("the room's entry is %+v after %d restarts", entry, cluster.countHostRestarts())
		}
		return nil
	})
	cluster.waitUntilHealthy()

	clients := dialRooms()
	for _, client := range clients {
		client.requireEchoOf("handler retain")
	}
	for _, client := range clients {
		client.requireEchoOf("handler require-retained")
	}
	require.Equal(t, 1, cluster.countHostRestarts())
}
