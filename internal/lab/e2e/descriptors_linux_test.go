package e2e

import (
	"errors"
	"fmt"
	"net"
	"os"
	"testing"

	gorilla "github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestGatewayWithFewDescriptorsRefusesUpgradesAndKeepsItsSockets(t *testing.T) {
	t.Parallel()
	const descriptorLimit, upgradeCount, roomCount = 100, 200, 10
	cluster := startCluster(t, func(config *devcluster.Config) {
		config.Binary = linkBinary(t, edgeBinaryName)
		config.GatewayCount, config.StoreCount, config.ControllerCount = 1, 1, 1
	}, withFlags(flagsByRole{protocol.RoleGateway: "--loops=2"}))
	manifest := cluster.GetManifest()
	edge := &edgeCluster{testCluster: cluster, gateway: manifest.ListNodes(protocol.RoleGateway)[0]}
	setLimit := func(limit uint64) {
		require.NoError(t, unix.Prlimit(edge.gateway.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: descriptorLimit}, nil))
	}
	var sockets []*gorilla.Conn
	attemptUpgrades := func() {
		for index := range upgradeCount {
			socket, err := edge.dialSocket(fmt.Sprint("echo/room-", index%roomCount), nil)
			if netError := net.Error(nil); errors.As(err, &netError) {
				require.False(t, netError.Timeout(), "upgrade %d was neither served nor refused", index)
			}
			if err == nil {
				sockets = append(sockets, socket)
			}
		}
	}

	setLimit(descriptorLimit)
	attemptUpgrades()
	require.GreaterOrEqual(t, len(sockets), roomCount)
	for _, host := range manifest.ListNodes(protocol.RoleHost) {
		require.NoError(t, cluster.StopNode(newContext(t), host.ID))
		attemptUpgrades() // These take the descriptors of the closed links.
		require.NoError(t, cluster.StartNode(newContext(t), host.ID, ""))
	}
	metrics, err := getMonitoringPage(edge.gateway, "/metrics")
	require.NoError(t, err)
	require.Regexp(t, `cause="descriptor_limit"} [1-9]`, metrics)
	for _, socket := range sockets {
		requireEcho(t, socket, "after the restarts")
	}

	socketCount := len(sockets)
	setLimit(descriptorLimit / 2) // below the number of open descriptors, so accept fails
	attemptUpgrades()
	require.Len(t, sockets, socketCount)
	setLimit(descriptorLimit)
	for _, socket := range sockets {
		require.NoError(t, socket.Close())
	}
	waitUntil(t, func() error {
		_, err := edge.dialSocket("echo/room-0", nil)
		return err
	})
}

func TestGatewayWhoseLoopsTakeMostOfItsDescriptorsAcceptsSockets(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, func(config *devcluster.Config) {
		config.GatewayCount, config.StoreCount, config.ControllerCount = 1, 1, 1
	}, withFlags(flagsByRole{protocol.RoleGateway: "--loops=16"}))
	gateway := cluster.GetManifest().ListNodes(protocol.RoleGateway)[0]
	descriptors, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", gateway.PID))
	require.NoError(t, err)
	limit := uint64(len(descriptors) * 7 / 4)
	require.NoError(t, unix.Prlimit(gateway.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
	for index := range 20 {
		joinRoom(t, gateway.URL, fmt.Sprint("whiteboard/room-", index))
	}
}
