package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// version1BinaryVariable has the absolute path of cmd/roomd of 0.2.0. Unlike a flag, it reaches the marker's child process.
const version1BinaryVariable = "ROOMD_VERSION_1_BINARY"

// expectFailure is [knownissue.ExpectFailure], whose child process must not run as roomd. The test cannot be parallel.
func expectFailure(t *testing.T, pattern string) bool {
	t.Setenv(mainVariable, "")
	defer t.Setenv(mainVariable, "1")
	return knownissue.ExpectFailure(t, pattern)
}

// See journal/bugs/hosts-cannot-be-rolled-back-to-0.2.0.md.
func TestRoomsSurviveARollbackOfHostsToVersion1(t *testing.T) {
	oldBinary := os.Getenv(version1BinaryVariable)
	if oldBinary == "" {
		t.Skip(version1BinaryVariable + " is not set")
	}
	const failure = "the room is unavailable after the rollback"
	if expectFailure(t, failure) {
		return
	}
	newBinary := filepath.Join(t.TempDir(), "roomd")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", newBinary, "../../../cmd/roomd").CombinedOutput()
	require.NoError(t, err, string(output))
	cluster := startCluster(t, func(config *devcluster.Config) { config.Binary = oldBinary })
	manifest := cluster.GetManifest()
	for _, role := range []protocol.Role{protocol.RoleController, protocol.RoleStore, protocol.RoleGateway, protocol.RoleHost} {
		for _, node := range manifest.ListNodes(role) {
			require.NoError(t, cluster.RestartNode(newContext(t), node.ID, newBinary))
			cluster.waitUntilHealthy()
		}
	}

	// The reply to a frame that writes nothing is stored in a format that 0.2.0 refuses.
	gatewayURL := manifest.ListGatewayURLs()[0]
	joinRoom(t, gatewayURL, "whiteboard/control").putEntry("key", "value")
	reader := joinRoom(t, gatewayURL, "whiteboard/a")
	reader.putEntry("key", "value")
	reader.sendText(`{"op":"cursor","value":1}`)
	reader.sendRequest(whiteboardFrame{Op: "get", ID: 1})
	for _, host := range manifest.ListNodes(protocol.RoleHost) {
		require.NoError(t, cluster.KillNode(host.ID))
	}
	for _, host := range manifest.ListNodes(protocol.RoleHost) {
		require.NoError(t, cluster.StartNode(newContext(t), host.ID, oldBinary))
	}
	cluster.waitForStatus(func(status clusterStatus) bool { return status.hasProblem("upgrade the hosts again") })
	require.Len(t, joinRoom(t, gatewayURL, "whiteboard/control").snapshot.Entries, 1)

	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	defer cancel()
	conn, _, err := websocket.Dial(ctx, gatewayURL+"/rooms/whiteboard/a", nil) //nolint:bodyclose // Dial closes it.
	require.NoError(t, err, failure)
	defer func() { _ = conn.CloseNow() }()
	_, _, err = conn.Read(ctx)
	require.NoError(t, err, failure)
}

// See journal/bugs/erase-leaves-backups-and-room-ids.md.
func TestEraseRemovesTheRoomIDFromEveryFile(t *testing.T) {
	const failure, roomName = "files still have the room's ID", "x7Qm2Lp9Vt4Rk8Zc"
	if expectFailure(t, failure) {
		return
	}
	cluster := startTreeCluster(t)
	secret := cluster.putSecret(roomName, "key")
	cluster.runAdmin("delete", "tree/"+roomName).requireSuccess()
	cluster.runAdmin("erase", "tree/"+roomName).requireSuccess()
	require.Empty(t, cluster.findFilesWith(secret))
	isOutsideTables := func(path string) bool { return filepath.Ext(path) != ".sst" }
	require.Empty(t, slices.DeleteFunc(cluster.findFilesWith([]byte(roomName)), isOutsideTables), failure)
}
