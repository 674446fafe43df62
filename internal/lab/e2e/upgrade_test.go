package e2e

import (
	"flag"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var previousBinary = flag.String("previous-binary", "", "absolute path of an earlier release of cmd/roomd, from which to test the upgrade")

// buildUpgradeBinary builds cmd/roomd. The test binary lacks room types of a release, so the last old host could not drain to it.
func buildUpgradeBinary(t *testing.T) string {
	if *previousBinary == "" {
		t.Skip("-previous-binary is not set")
	}
	path := filepath.Join(t.TempDir(), "roomd")
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", path, "../../../cmd/roomd").CombinedOutput()
	require.NoError(t, err, string(output))
	return path
}

// One gateway of each release serves the load throughout, so each meets hosts of both.
func TestUpgradeCanBeRolledBackUnderLoad(t *testing.T) {
	newBinary := buildUpgradeBinary(t)
	cluster := startCluster(t, func(config *devcluster.Config) { config.Binary = *previousBinary })
	manifest := cluster.GetManifest()
	restartNodes := func(binary string, nodes ...devcluster.Node) {
		for _, node := range nodes {
			require.NoError(t, cluster.RestartNode(newContext(t), node.ID, binary))
			cluster.waitUntilHealthy()
		}
	}
	gateways := manifest.ListNodes(protocol.RoleGateway)
	require.Greater(t, len(gateways), 1)
	restartNodes(newBinary, gateways[0])
	load := startLoad(t, manifest)

	roles := []protocol.Role{protocol.RoleController, protocol.RoleStore, protocol.RoleHost}
	for _, binary := range []string{newBinary, *previousBinary} {
		for _, role := range roles {
			restartNodes(binary, manifest.ListNodes(role)...)
			load.waitForProgress()
		}
		slices.Reverse(roles)
	}
	load.stopAndVerify()
}

// The test follows the upgrade steps of the changelog.
func TestUpgradeSurvivesACrashOfTheFirstUpgradedHost(t *testing.T) {
	newBinary := buildUpgradeBinary(t)
	cluster := startCluster(t, func(config *devcluster.Config) { config.Binary = *previousBinary })
	manifest := cluster.GetManifest()
	for _, role := range []protocol.Role{protocol.RoleController, protocol.RoleStore, protocol.RoleGateway} {
		for _, node := range manifest.ListNodes(role) {
			require.NoError(t, cluster.RestartNode(newContext(t), node.ID, newBinary))
			cluster.waitUntilHealthy()
		}
	}
	load := startLoad(t, manifest)
	var upgradedHosts []string
	for range 2 {
		host, err := cluster.AddNode(newContext(t), protocol.RoleHost, newBinary)
		require.NoError(t, err)
		upgradedHosts = append(upgradedHosts, host)
	}

	// A frame that writes nothing has its own encoding in the outbox, which the next owner must read.
	var readers []*whiteboardClient
	for _, room := range []string{"a", "b", "c", "d", "e", "f", "g", "h"} {
		reader := joinRoom(t, load.gatewayURLs[0], "whiteboard/"+room)
		reader.putEntry("key", "value")
		cluster.runAdmin("move", "whiteboard/"+room, "--to", upgradedHosts[0]).requireSuccess()
		readers = append(readers, reader)
	}
	for index := range loadRoomCount {
		cluster.runAdmin("move", getLoadRoom(index), "--to", upgradedHosts[0]).requireSuccess()
	}
	requireEntries := func() {
		for _, reader := range readers {
			reader.sendText(`{"op":"cursor","value":1}`)
			require.Equal(t, map[string]string{"key": "value"}, reader.sendRequest(whiteboardFrame{Op: "get", ID: 1}).Entries)
		}
	}
	requireEntries()
	require.NoError(t, cluster.KillNode(upgradedHosts[0]))
	requireEntries()
	load.waitForProgress()

	require.NoError(t, cluster.StartNode(newContext(t), upgradedHosts[0], ""))
	for _, host := range manifest.ListNodes(protocol.RoleHost) {
		require.NoError(t, cluster.RestartNode(newContext(t), host.ID, newBinary))
		requireEntries()
	}
	load.stopAndVerify()
}
