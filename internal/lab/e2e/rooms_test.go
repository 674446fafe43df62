package e2e

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const unmigratableBinaryName = "unmigratable"

var unmigratableTreeType = &roomd.Type{
	Name: treeType.Name, Schema: treeType.Schema + 1, New: newTreeHandler,
	Migrate: func(roomd.Object, uint32) error { return errors.New("bad\nmigration") },
}

// listRooms follows the pages of "list".
func (c *testCluster) listRooms(args ...string) (rooms []string) {
	for after := ""; ; {
		var page struct {
			Rooms []string
			Next  string
		}
		c.queryAdmin(&page, append([]string{"list", "--after", after}, args...)...)
		rooms, after = append(rooms, page.Rooms...), page.Next
		if after == "" {
			return rooms
		}
	}
}

func TestRoomsAreListedByPrefixAndBySize(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t, withFlags(flagsByRole{protocol.RoleStore: "--checkpoint-bytes 1MiB"}))
	require.Empty(t, cluster.listRooms())
	var expected []string
	for index := range 21 {
		if index == 10 { // the earlier rooms are then in a checkpoint
			cluster.fillLargeTree("b", "x")
		}
		name := fmt.Sprintf("a%02d", index)
		cluster.getTree(name)
		expected = append(expected, "tree/"+name)
	}
	require.Equal(t, expected, cluster.listRooms("--prefix=tree/a", "--limit=7"))
	require.Equal(t, append(expected, "tree/b"), cluster.listRooms("--limit=2"))
	require.Empty(t, cluster.listRooms("--prefix=tree/c"))
	cluster.runAdmin("list", "--limit=0").requireFailure("invalid --limit 0")

	cluster.sendTreeRequest(http.MethodPut, "a05?key=k", "value")
	var largest []protocol.RoomSummary
	cluster.queryAdmin(&largest, "largest", "--limit=2")
	require.Len(t, largest, 2)
	require.Equal(t, []protocol.RoomID{"tree/b", "tree/a05"}, []protocol.RoomID{largest[0].Room, largest[1].Room})
	require.InDelta(t, 3_000_000, largest[0].ByteCount, 1000)
}

func TestKeysSocketsAndLoadOfARoomArePrintedAsText(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t)
	cluster.getTree("a")
	cluster.sendTreeRequest(http.MethodPut, "a?key=tab%09key", "\x1b[2J")
	cluster.sendTreeRequest(http.MethodPut, "a/child/leaf?key=data", "deep")
	cluster.sendTreeRequest(http.MethodPut, "a/other?key=a", "last")
	require.Equal(t, strings.Fields(`OBJECT KEY BYTES VALUE  / "tab\tkey" 4 "\x1b[2J"  /child/leaf data 4 deep  /other a 4 last`),
		strings.Fields(cluster.runAdmin("keys", "tree/a").requireSuccess()))
	var keys []struct{ Key string }
	cluster.queryAdmin(&keys, "keys", "tree/a", "--prefix=da")
	require.Equal(t, []struct{ Key string }{{"data"}}, keys)
	cluster.queryAdmin(&keys, "keys", "tree/a", "--limit=2")
	require.Len(t, keys, 2)
	cluster.runAdmin("keys", "tree/missing").requireFailure("does not exist")

	client := joinRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "whiteboard/busy")
	require.Regexp(t, `^GATEWAY.*\ngateway-0 +- +false.*\n$`, cluster.runAdmin("sockets", "whiteboard/busy").requireSuccess())
	waitUntil(t, func() error {
		for range 50 {
			client.putEntry("key", "1")
		}
		var busiest []protocol.RoomLoad
		if cluster.queryAdmin(&busiest, "busiest", "--limit=1"); len(busiest) != 1 || busiest[0].Room != "whiteboard/busy" {
			return fmt.Errorf("the busiest rooms are %v", busiest)
		}
		return nil
	})
}

// Each room that sleeps holds a worker four times as long as one that computes needs a CPU.
func TestBusiestDoesNotCountSleepingAsCPUTime(t *testing.T) {
	t.Parallel()
	cluster := startMigratingCluster(t, waitTimeout, func(config *devcluster.Config) { config.HostCount = 1 })
	modes := []string{"shared", "isolated"}
	clients := map[string]*whiteboardClient{}
	for _, mode := range modes {
		for _, frame := range []string{"sleep 40", "compute 10"} {
			room := "tree/" + mode + "-" + strings.Fields(frame)[0]
			if mode == "isolated" {
				cluster.runAdmin("isolate", room).requireSuccess()
			}
			clients[mode+":"+frame] = dialRoom(t, cluster.GetManifest().ListGatewayURLs()[0], room, nil)
		}
	}
	// A room that sleeps also computes briefly. With fewer than 12 samples, one of that time would exceed the limit below.
	for range 45 {
		for key, client := range clients {
			_, frame, _ := strings.Cut(key, ":")
			client.requireEchoOf(frame)
		}
	}
	var busiest []protocol.RoomLoad
	cluster.queryAdmin(&busiest, "busiest")
	percents := map[string]float64{}
	for _, load := range busiest {
		percents[load.Room.Name()] = load.CPUPercent
	}
	for _, mode := range modes {
		require.Less(t, percents[mode+"-sleep"], percents[mode+"-compute"]/3, "%v", percents)
	}
	require.NotRegexp(t, `-sleep +\S+ +<=`, cluster.runAdmin("busiest").requireSuccess())

	// A room's first slow turn is not sampled.
	waitUntil(t, func() error {
		room := "tree/unsampled-" + rand.Text()
		dialRoom(t, cluster.GetManifest().ListGatewayURLs()[0], room, nil).requireEchoOf("sleep 40")
		if table := cluster.runAdmin("busiest", "--prefix="+room).requireSuccess(); !strings.Contains(table, " <=") {
			return fmt.Errorf("the CPU time is not marked as an upper bound: %s", table)
		}
		return nil
	})
}

func TestDeleteClosesSocketsAndLeavesAnEmptyRoomWithALaterEpoch(t *testing.T) {
	t.Parallel()
	const room = "whiteboard/deleted"
	cluster := startCluster(t)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	client := joinRoom(t, gatewayURL, room)
	client.putEntry("key", "1")
	cluster.runAdmin("delete", room).requireSuccess()
	client.requireClose(websocket.StatusTryAgainLater, "ended")
	require.Empty(t, cluster.listRooms())
	cluster.runAdmin("keys", room).requireFailure("does not exist")
	cluster.runAdmin("delete", room).requireSuccess()
	cluster.runAdmin("delete", "whiteboard/missing").requireFailure("does not exist")

	snapshot := joinRoom(t, gatewayURL, room).snapshot
	require.Zero(t, snapshot.Version)
	require.Greater(t, snapshot.Epoch, client.snapshot.Epoch)
}

func TestDeleteReleasesTheRoomWithoutWaitingForAStoppedOwner(t *testing.T) {
	t.Parallel()
	const room = "whiteboard/deleted"
	cluster := startCluster(t, withFlags(flagsByRole{protocol.RoleController: "--host-timeout 1m"}))
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	joinRoom(t, gatewayURL, room).putEntry("key", "1")
	before := cluster.inspectRoom(room)
	require.NoError(t, cluster.PauseNode(before.Owner))
	cluster.runAdmin("delete", room, "--timeout=2s").requireFailure("notify host")
	require.Greater(t, cluster.inspectRoom(room).Epoch, before.Epoch)
	require.NotContains(t, cluster.runAdmin("inspect", room, "--json").requireSuccess(), "restoring")
}

func TestRoomWhoseMigrateFailsShowsItsErrorAndCanBeDeleted(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t)
	cluster.getTree("a")
	cluster.sendTreeRequest(http.MethodPut, "a?key=old", "value")
	for _, host := range cluster.GetManifest().ListNodes(protocol.RoleHost) {
		require.NoError(t, cluster.RestartNode(newContext(t), host.ID, linkBinary(t, unmigratableBinaryName)))
	}
	_, err := cluster.tryTreeRequest(http.MethodGet, "a", "")
	require.ErrorContains(t, err, "status 500")
	require.Regexp(t, `\ntree/a +host-\d.*bad\\nmigration"\n$`, cluster.runAdmin("errors").requireSuccess())
	require.Contains(t, cluster.runAdmin("inspect", "tree/a").requireSuccess(), `bad\nmigration`)
	require.Contains(t, cluster.runAdmin("keys", "tree/a").requireSuccess(), "old")

	cluster.runAdmin("delete", "tree/a").requireSuccess()
	require.Empty(t, cluster.getTree("a").Values)
}
