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

func TestExitDuringAnotherRoomsTurnEndsAtMostTwoHosts(t *testing.T) {
	skipUnlessExitStatusIsKept(t)
	t.Parallel()
	cluster := startFaultyCluster(t, waitTimeout)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	faulty := dialRoom(t, gatewayURL, "faulty/room", nil)
	for round := range 2 {
		faulty.requireEcho()
		busyRoom := fmt.Sprint("faulty/busy", round)
		busy := dialRoom(t, gatewayURL, busyRoom, nil)
		busy.requireEcho()
		if owner := cluster.inspectRoom("faulty/room").Owner; cluster.inspectRoom(busyRoom).Owner != owner {
			cluster.runAdmin("move", busyRoom, "--to", owner).requireSuccess()
		}
		busy.sendText("handler sleep")
		faulty.sendText("handler late-exit")
		waitUntil(t, func() error {
			if count := cluster.countHostRestarts(); count <= round {
				return fmt.Errorf("%d hosts have restarted, expected %d", count, round+1)
			}
			return nil
		})
		cluster.waitUntilHealthy()
		faulty = dialRoom(t, gatewayURL, "faulty/room", nil)
	}
	require.NotEmpty(t, cluster.findIsolatedRoom("faulty/room").Cause, "the room is not isolated")
}
