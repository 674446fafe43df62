package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// readChanges returns whether each reported room is deleted, and advances cursor.
func (c *testCluster) readChanges(cursor *string) map[string]bool {
	c.t.Helper()
	rooms := map[string]bool{}
	for text := range strings.Lines(c.runAdmin("changes", "--since", *cursor).requireSuccess()) {
		var line struct {
			Room, Cursor string
			Deleted      bool
		}
		require.NoError(c.t, json.Unmarshal([]byte(text), &line))
		if *cursor = line.Cursor; line.Room != "" {
			rooms[line.Room] = line.Deleted
		}
	}
	require.NotEmpty(c.t, *cursor, "the last line is a cursor")
	return rooms
}

func (c *testCluster) putTreeValue(name, value string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		_, err := c.tryTreeRequest(http.MethodPut, name+"?key=key", value)
		return err
	})
}

func TestChangesReportsEditsDeletionsAndRestores(t *testing.T) {
	t.Parallel()
	cluster, path := startTreeCluster(t, withFlags(flagsByRole{
		protocol.RoleHost: "--idle-timeout 100ms", protocol.RoleStore: "--prune-interval 1s --checkpoint-interval 300ms",
	})), newBackupPath(t)
	for _, name := range []string{"a", "b", "c", "idle"} {
		cluster.putTreeValue(name, "first")
	}
	cluster.getTree("visited")
	var cursor string
	rooms := cluster.readChanges(&cursor)
	require.Subset(t, rooms, map[string]bool{"tree/a": false, "tree/b": false, "tree/c": false, "tree/idle": false})
	cluster.runAdmin("export", "tree/a", path).requireSuccess()

	cluster.getTree("idle")
	cluster.putTreeValue("a/child", "second")
	cluster.sendTreeRequest(http.MethodDelete, "b", "")
	cluster.runAdmin("delete", "tree/c").requireSuccess()
	cluster.runAdmin("import", "tree/copy", path).requireSuccess()
	waitUntil(t, func() error {
		if result := cluster.runAdmin("inspect", "tree/b"); !strings.Contains(result.stderr, "does not exist") {
			return fmt.Errorf("the room has not been pruned:\n%s%s", result.stdout, result.stderr)
		}
		return nil
	})
	rooms = cluster.readChanges(&cursor)
	delete(rooms, "tree/visited") // its pruning is reported at some time
	require.Equal(t, map[string]bool{"tree/a": false, "tree/b": true, "tree/c": true, "tree/copy": false}, rooms)

	cluster.runAdmin("changes", "--since", cursor[:len(cursor)-3]).requireFailure("invalid --since")
	startCluster(t).runAdmin("changes", "--since", cursor).requireFailure("is from cluster")
}

func TestChangesContinueOnANewReplicaAndExpireAfterAForcedRecovery(t *testing.T) {
	t.Parallel()
	cluster := startTreeCluster(t, func(config *devcluster.Config) { config.ShardCount = 1 }, withFlags(flagsByRole{protocol.RoleStore: "--checkpoint-interval 200ms"}))
	cluster.putTreeValue("earlier", "value")
	cursor := "now"
	require.Empty(t, cluster.readChanges(&cursor))
	follower := cluster.startAdmin("changes", "--follow", "--since", cursor)
	cluster.putTreeValue("a", "value")

	// The added store gets the shard as a snapshot.
	added, err := cluster.AddNode(newContext(t), protocol.RoleStore, "")
	require.NoError(t, err)
	cluster.waitForNodeState(added, "active")
	cluster.runAdmin("decommission", "store-0").requireSuccess()
	require.NoError(t, cluster.RemoveNode(newContext(t), "store-0"))
	cluster.waitUntilHealthy()
	expected := map[string]bool{"tree/a": false}
	for round := range 3 {
		leader := cluster.waitForLeader(1)
		require.NoError(t, cluster.KillNode(leader))
		name := fmt.Sprint("round", round)
		cluster.putTreeValue(name, "value")
		expected["tree/"+name] = false
		require.Equal(t, expected, cluster.readChanges(new(cursor)))
		follower.waitForOutput(`{"room":"tree/` + name + `","deleted":false}`)
		require.NoError(t, cluster.StartNode(newContext(t), leader, ""))
		cluster.waitUntilHealthy()
	}
	require.Zero(t, follower.endWithSignal(syscall.SIGINT))

	require.NoError(t, cluster.PauseNode("store-2")) // It could otherwise elect a leader between the two kills, which status shows only later.
	require.NoError(t, cluster.KillNode("store-1"))
	require.NoError(t, cluster.KillNode("store-2"))
	cluster.waitForStatus(func(status clusterStatus) bool { return status.Shards[0].Leader == "" && status.Shards[1].Leader == "" })
	cluster.runAdmin("force-recover", "all", "--accept-data-loss").requireSuccess()
	cluster.waitForActiveController()
	result := cluster.runAdmin("changes", "--since", cursor)
	result.requireFailure("the cursor is too old")
	require.JSONEq(t, `{"expired":true}`, result.stdout)
}
