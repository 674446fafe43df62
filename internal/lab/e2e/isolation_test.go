package e2e

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/shirou/gopsutil/v4/process"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// waitForView waits until every node has the controller's current view.
func (c *testCluster) waitForView() {
	view := c.getIsolationStatus().View
	waitUntil(c.t, func() error {
		if slices.ContainsFunc(c.getIsolationStatus().Nodes, func(node admin.NodeStatus) bool { return node.View < view }) {
			return fmt.Errorf("a node does not have view %d", view)
		}
		return nil
	})
}

// The room's first isolated turn falls between the copy of its cache and its transfer. The target's own cache
// must not keep that write, because the child process overwrites it, and a later move copies that cache.
func TestIsolatedRoomKeepsItsWritesAcrossTwoMoves(t *testing.T) {
	t.Parallel()
	// The first move fails if the held link times out before the child process has started. The first run without that decides.
	const maxRunCount = 5
	var moveError error
	for range maxRunCount {
		if moveError = checkTwoMovesOfIsolatedRoom(t); moveError == nil {
			return
		}
	}
	t.Fatalf("the first move failed in all of %d runs: %v", maxRunCount, moveError)
}

// checkTwoMovesOfIsolatedRoom returns the error of the first move. Any other error fails t.
func checkTwoMovesOfIsolatedRoom(t *testing.T) error {
	const room, cachedValue = "whiteboard/isolated", "only in the copy of the cache"
	isCopying, resumeCopy := make(chan struct{}), make(chan struct{})
	holdFirstCopy := sync.OnceFunc(func() {
		close(isCopying)
		<-resumeCopy
	})
	var isMoveRequested atomic.Bool
	cluster := startCluster(t, func(config *devcluster.Config) {
		config.AdvertiseAddress = func(node devcluster.Node) string {
			if node.ID != "host-1" {
				return node.Address
			}
			return startProxy(t, node.Address, func(data []byte) {
				if isMoveRequested.Load() && bytes.Contains(data, []byte(cachedValue)) {
					holdFirstCopy()
				}
			})
		}
	})
	client := joinRoom(t, cluster.GetManifest().ListGatewayURLs()[0], room)
	cluster.runAdmin("move", room, "--to=host-0").requireSuccess()
	client.putEntry("key", cachedValue)
	cluster.runAdmin("isolate", room).requireSuccess()
	cluster.waitForView()

	isMoveRequested.Store(true)
	move := cluster.startAdmin("move", room, "--to=host-1")
	select {
	case <-isCopying:
	case <-newContext(t).Done():
		require.FailNow(t, "the move copied no cache")
	}
	client.putEntry("key", "during the first move")
	close(resumeCopy)
	if err := move.Wait(); err != nil {
		snapshot := client.sendRequest(whiteboardFrame{Op: "get", ID: 1})
		require.Equal(t, map[string]string{"key": "during the first move"}, snapshot.Entries)
		cluster.Stop()
		return err
	}
	client.putEntry("key", "between the moves")

	cluster.runAdmin("release", room).requireSuccess()
	cluster.waitForView()
	cluster.runAdmin("move", room, "--to=host-2").requireSuccess()
	snapshot := client.sendRequest(whiteboardFrame{Op: "get", ID: 1})
	require.Equal(t, map[string]string{"key": "between the moves"}, snapshot.Entries)
	require.Equal(t, 3, snapshot.Version)
	return nil
}

func TestRoomsBeyondMaxIsolatedProcessesShareOneProcessThatMayBeKilled(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("child processes have their own names only on Linux")
	}
	const maxProcessCount, roomCount = 2, 6
	cluster := startCluster(t, func(config *devcluster.Config) { config.HostCount = 1 },
		withFlags(flagsByRole{protocol.RoleHost: fmt.Sprint("--max-isolated-processes ", maxProcessCount)}))
	var clients []*whiteboardClient
	for index := range roomCount {
		room := fmt.Sprint("whiteboard/", index)
		clients = append(clients, joinRoom(t, cluster.GetManifest().ListGatewayURLs()[0], room))
		cluster.runAdmin("isolate", room).requireSuccess()
	}
	cluster.waitForView()
	editEachRoom := func() []int32 {
		for _, client := range clients {
			client.putEntry("key", "value")
		}
		return listSandboxProcesses(t, cluster.GetManifest().ListNodes(protocol.RoleHost)[0])
	}
	processIDs := editEachRoom()
	require.Len(t, processIDs, maxProcessCount+1)
	for range 10 {
		require.Equal(t, processIDs, editEachRoom())
	}
	for _, id := range processIDs {
		_ = (&process.Process{Pid: id}).Kill() // a room of an earlier one may have replaced it
		require.LessOrEqual(t, len(editEachRoom()), maxProcessCount+1)
	}
}

func listSandboxProcesses(t *testing.T, host devcluster.Node) (ids []int32) {
	children, err := (&process.Process{Pid: int32(host.PID)}).Children()
	require.NoError(t, err)
	for _, child := range children {
		if name, _ := child.Name(); name == "roomd-sandbox" {
			ids = append(ids, child.Pid)
		}
	}
	slices.Sort(ids)
	return ids
}
