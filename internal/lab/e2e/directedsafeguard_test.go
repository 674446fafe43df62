//go:build roomd_unsafe

package e2e

import (
	"bytes"
	"context"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

// absenceTimeout is how long a scenario waits for something that only one of its two runs produces.
// It is above protocol.HandoffDeadline and below protocol.StallTimeout.
const absenceTimeout = 5 * time.Second

// TestDirectedFaultCatchesARemovedSafeguard has no seed and no second attempt. Each scenario runs once
// without its safeguard, where it must violate the promise, and once with it, where it must not.
func TestDirectedFaultCatchesARemovedSafeguard(t *testing.T) {
	for name, runScenario := range map[safeguard.Name]func(*testing.T) (isViolated bool){
		safeguard.OutputGate:      killOwnerBeforeCommit,
		safeguard.StoreEpochCheck: deliverCommitOfEarlierEpoch,
		safeguard.ChildOwnership:  returnRoomToFormerOwner,
		safeguard.HandoffDeadline: killEveryHost,
		safeguard.ReplicaRecovery: startQuorumWithOldDisk,
	} {
		t.Run(string(name)+"/kept", func(t *testing.T) { require.False(t, runScenario(t)) })
		t.Run(string(name)+"/removed", func(t *testing.T) {
			t.Setenv("ROOMD_REMOVE_SAFEGUARD", string(name))
			require.True(t, runScenario(t))
		})
	}
}

// heldValue delays each message to a store that contains value, until release is called.
type heldValue struct {
	value             string
	seen, released    chan struct{}
	markSeen, release func()
}

func newHeldValue(t *testing.T, value string) *heldValue {
	h := &heldValue{value: value, seen: make(chan struct{}), released: make(chan struct{})}
	h.markSeen = sync.OnceFunc(func() { close(h.seen) })
	h.release = sync.OnceFunc(func() { close(h.released) })
	t.Cleanup(h.release)
	return h
}

func (h *heldValue) waitUntilSeen(t *testing.T) {
	select {
	case <-h.seen:
	case <-newContext(t).Done():
		require.FailNow(t, "no message to a store contains the value", h.value)
	}
}

func withHeldValues(t *testing.T, values ...*heldValue) func(*devcluster.Config) {
	holdData := func(data []byte) {
		for _, h := range values {
			if bytes.Contains(data, []byte(h.value)) {
				h.markSeen()
				<-h.released
			}
		}
	}
	return func(config *devcluster.Config) {
		config.AdvertiseAddress = func(node devcluster.Node) string {
			if node.Role != protocol.RoleStore {
				return node.Address
			}
			return startProxy(t, node.Address, holdData)
		}
	}
}

// readFrameOrTimeOut returns context.DeadlineExceeded, and closes the socket, after absenceTimeout.
func (c *whiteboardClient) readFrameOrTimeOut() (frame whiteboardFrame, err error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), absenceTimeout)
	defer cancel()
	if err = wsjson.Read(ctx, c.Conn, &frame); err != nil && ctx.Err() != nil {
		err = ctx.Err()
	}
	return frame, err
}

// killOwnerBeforeCommit reports whether an acknowledged edit was lost. The gateway dies too, because it would replay the edit.
func killOwnerBeforeCommit(t *testing.T) bool {
	const room = "whiteboard/a"
	held := newHeldValue(t, "value of the held commit")
	cluster := startCluster(t, withHeldValues(t, held))
	gatewayURLs := cluster.GetManifest().ListGatewayURLs()
	client := joinRoom(t, gatewayURLs[0], room)
	require.NoError(t, wsjson.Write(newContext(t), client.Conn, whiteboardFrame{Op: "put", ID: 1, Key: "key", Value: held.value}))
	held.waitUntilSeen(t)
	reply, _ := client.readFrameOrTimeOut()

	require.NoError(t, cluster.KillNode("gateway-0"))
	cluster.restartHosts()
	require.Empty(t, joinRoom(t, gatewayURLs[1], room).snapshot.Entries)
	return reply.Type == "ack"
}

// restartHosts discards every room's cache.
func (c *testCluster) restartHosts() {
	hostIDs := c.killHosts()
	require.NoError(c.t, c.launchNodes(hostIDs...).Wait())
}

func (c *testCluster) killHosts() (hostIDs []string) {
	for _, host := range c.GetManifest().ListNodes(protocol.RoleHost) {
		require.NoError(c.t, c.KillNode(host.ID))
		hostIDs = append(hostIDs, host.ID)
	}
	return hostIDs
}

// deliverCommitOfEarlierEpoch reports whether an acknowledged write was lost. A dead owner's commit reaches
// the store just before the next owner's commit with the same sequence number, which then looks like a retry.
func deliverCommitOfEarlierEpoch(t *testing.T) bool {
	earlier, later := newHeldValue(t, "value of the earlier epoch"), newHeldValue(t, "value of the later epoch")
	cluster := startTreeCluster(t, withHeldValues(t, earlier, later))
	cluster.waitUntilHealthy()
	// A new cluster moves its leaderships to one store. A former leader would refuse the held commit in both runs.
	cluster.waitForStatus(func(status clusterStatus) bool {
		return status.findNode(status.Shards[0].Leader).LeaderCount == len(status.Shards)
	})
	cluster.sendTreeRequest(http.MethodPut, "a?key=initial", "")
	owner := cluster.inspectRoom("tree/a").Owner

	url := strings.Replace(cluster.GetManifest().ListGatewayURLs()[1], "ws", "http", 1) + "/rooms/tree/a?key=earlier"
	request, err := http.NewRequestWithContext(newContext(t), http.MethodPut, url, strings.NewReader(earlier.value))
	require.NoError(t, err)
	go func() {
		if response, err := http.DefaultClient.Do(request); err == nil {
			response.Body.Close()
		}
	}()
	earlier.waitUntilSeen(t)
	require.NoError(t, cluster.KillNode("gateway-1")) // It would replay the request.
	require.NoError(t, cluster.KillNode(owner))

	result := make(chan error, 1)
	go func() {
		_, err := cluster.tryTreeRequest(http.MethodPut, "a?key=later", later.value)
		result <- err
	}()
	later.waitUntilSeen(t)
	earlier.release()
	time.Sleep(300 * time.Millisecond) // The store's reply goes to a dead host, so the test cannot wait for it.
	later.release()
	require.NoError(t, <-result)

	cluster.restartHosts()
	values := cluster.getTree("a").Values
	t.Logf("stored values: %q", values)
	return values["later"] != later.value
}

// returnRoomToFormerOwner reports whether a child served the state that it had before its root left the host.
func returnRoomToFormerOwner(t *testing.T) bool {
	cluster := startTreeCluster(t)
	cluster.sendTreeRequest(http.MethodPut, "a/child?key=key", "initial")
	for _, host := range []string{"host-0", "host-1"} {
		cluster.runAdmin("move", "tree/a", "--to", host).requireSuccess()
		cluster.sendTreeRequest(http.MethodPut, "a/child?key=key", host)
		require.Contains(t, cluster.getTree("a").Children, "child")
	}
	cluster.runAdmin("move", "tree/a", "--to", "host-0").requireSuccess()
	return cluster.getTree("a").Children["child"].Values["key"] != "host-1"
}

// killEveryHost reports whether a socket stayed open for absenceTimeout without an owner.
func killEveryHost(t *testing.T) bool {
	cluster := startCluster(t)
	client := joinRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "whiteboard/a")
	cluster.killHosts()
	_, err := client.readFrameOrTimeOut()
	if websocket.CloseStatus(err) == websocket.StatusTryAgainLater {
		return false
	}
	require.ErrorIs(t, err, context.DeadlineExceeded)
	return true
}

// startQuorumWithOldDisk reports whether an acknowledged write was lost. It is on the disks of
// store-0 and store-1. Then store-0 gets an earlier disk, and at first reaches only store-2.
func startQuorumWithOldDisk(t *testing.T) bool {
	cluster := startTreeCluster(t)
	cluster.waitUntilHealthy()
	cluster.sendTreeRequest(http.MethodPut, "a?key=key", "earlier")
	var restoreImage func()
	cluster.restartWithDiskChange("store-0", func(directory string) { restoreImage = saveDirectoryImage(t, directory) })
	cluster.waitForLeadership("store-0")
	cluster.waitUntilHealthy()
	require.NoError(t, cluster.PauseNode("store-2"))
	cluster.waitForNodeState("store-2", "down")
	cluster.sendTreeRequest(http.MethodPut, "a?key=key", "later")

	hostIDs := cluster.killHosts()
	for _, store := range []string{"store-0", "store-1", "store-2"} {
		require.NoError(t, cluster.KillNode(store))
	}
	restoreImage()
	starts := cluster.launchNodes(append(hostIDs, "store-0", "store-2")...)
	time.Sleep(absenceTimeout)
	require.NoError(t, cluster.StartNode(newContext(t), "store-1", ""))
	require.NoError(t, starts.Wait())
	return cluster.getTree("a").Values["key"] != "later"
}
