package devcluster

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	psprocess "github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/require"
)

// Package e2e tests clusters that start. These tests cover those that do not.

func reserveTestPorts(t *testing.T) int {
	basePort, release, err := ReservePorts()
	require.NoError(t, err)
	t.Cleanup(release)
	return basePort
}

func newScriptConfig(t *testing.T, script string) Config {
	binary := filepath.Join(t.TempDir(), "roomd")
	require.NoError(t, os.WriteFile(binary, []byte("#!/bin/sh\n"+script), 0o700))
	return NewConfig(binary, t.TempDir(), reserveTestPorts(t))
}

func TestReservedRangesAreDisjoint(t *testing.T) {
	first, second := reserveTestPorts(t), reserveTestPorts(t)
	require.GreaterOrEqual(t, max(first, second)-min(first, second), PortCount)
	require.Less(t, max(first, second)+PortCount, reservablePortLimit)
}

func TestReservedRangesSkipTheDefaultPorts(t *testing.T) {
	const defaultBasePort = 8080
	for _, lockPort := range listLockPorts() {
		require.True(t, lockPort+PortCount < defaultBasePort || lockPort >= defaultBasePort+PortCount, lockPort)
	}
	require.Contains(t, listLockPorts(), 8331, "the first lock of sdk/js/test/cluster.js")
}

func TestLargestClusterUsesEachAddressOnce(t *testing.T) {
	config := NewConfig("roomd", "data", 1000)
	config.GatewayCount, config.HostCount = maxNodeCount, maxNodeCount
	for _, config.StoreCount = range []int{3, 55, maxNodeCount} {
		require.NoError(t, config.Validate())
		cluster := Cluster{config: config}
		owners := map[string]string{GetPageAddress(config.BasePort): "pages"}
		for _, role := range Roles {
			for index := range config.getNodeCount(role) {
				node := cluster.describeNode(role, index)
				for _, address := range []string{node.Address, node.MonitoringAddress} {
					require.Empty(t, owners[address], "the address of %s", node.ID)
					owners[address] = node.ID
				}
			}
		}
	}
}

func TestBurstDoesNotResumeAPausedNode(t *testing.T) {
	p, err := startProcess(Node{Args: []string{"sleep", "600"}, LogFile: filepath.Join(t.TempDir(), "log")})
	require.NoError(t, err)
	defer p.sendSignal(syscall.SIGKILL)
	cluster := Cluster{members: []*member{{Node: Node{ID: "host-0"}, process: p}}}
	isStopped := func() bool {
		status, err := (&psprocess.Process{Pid: int32(p.command.Process.Pid)}).Status()
		require.NoError(t, err)
		return slices.Contains(status, psprocess.Stop)
	}
	selectAll := func(Node) bool { return true }

	require.NoError(t, cluster.PauseNode("host-0"))
	cluster.StopForBurst(selectAll)()
	require.True(t, isStopped())
	endBurst := cluster.StopForBurst(selectAll)
	require.NoError(t, cluster.ResumeNode("host-0"))
	require.True(t, isStopped())
	endBurst()
	require.False(t, isStopped())
}

func TestClusterThatFillsOneAddressUsesEachPortOnce(t *testing.T) {
	config := NewConfig("roomd", "data", 1000)
	config.GatewayCount, config.ControllerCount, config.HostCount, config.StoreCount = 40, 4, 46, 9
	require.NoError(t, config.Validate())
	cluster := Cluster{config: config}
	var expected, actual []string
	for offset := range PortCount {
		expected = append(expected, formatLoopbackAddress(config.BasePort+offset))
	}
	for _, role := range Roles {
		for index := range config.getNodeCount(role) {
			node := cluster.describeNode(role, index)
			actual = append(actual, node.Address, node.MonitoringAddress)
		}
	}
	// The page server has no monitoring endpoints, so that port stays unused.
	actual = append(actual, GetPageAddress(config.BasePort), GetPageAddress(config.BasePort+monitoringPortOffset))
	require.ElementsMatch(t, expected, actual)
}

func TestStartReportsTheOutputOfANodeThatExits(t *testing.T) {
	config := newScriptConfig(t, `if [ "$3" = host-1 ]; then echo "invalid setting" >&2; exit 2; fi; exec sleep 600`)
	for range 2 { // The second start shows that the first released the data directory.
		_, err := Start(t.Context(), config)
		require.ErrorContains(t, err, "host-1 ended with exit status 2")
		require.ErrorContains(t, err, "ends with:\ninvalid setting")
	}
}

func TestStartNamesTheNodesThatAreNotReady(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := Start(ctx, newScriptConfig(t, "exec sleep 600"))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.ErrorContains(t, err, "store-2 is not ready")
}

func TestBusyPortKeepsThePreviousManifest(t *testing.T) {
	config := newScriptConfig(t, "")
	require.NoError(t, Manifest{}.writeFile(config.DataDirectory))
	listener, err := net.Listen("tcp", formatLoopbackAddress(config.BasePort+1))
	require.NoError(t, err)
	defer listener.Close()

	_, err = Start(t.Context(), config)
	require.ErrorContains(t, err, "gateway-1 cannot start")
	require.ErrorContains(t, err, listener.Addr().String())
	require.FileExists(t, filepath.Join(config.DataDirectory, ManifestName))
}
