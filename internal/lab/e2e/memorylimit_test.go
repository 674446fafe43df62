//go:build !race

package e2e

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The race detector's shadow memory would count against the limit.
func TestHostServesMoreStateThanItsMemoryLimit(t *testing.T) {
	const roomCount, keyCount, valueSize = 100, 4, 512 << 10
	cluster := startTreeCluster(t, func(config *devcluster.Config) { config.HostCount, config.StoreCount = 1, 1 },
		withFlags(flagsByRole{protocol.RoleHost: "--max-memory-bytes 192MiB --idle-timeout 10m"}))
	createValue := func(roomIndex int) string { return strings.Repeat(string(rune('a'+roomIndex%26)), valueSize) }
	for roomIndex := range roomCount {
		for keyIndex := range keyCount {
			cluster.sendTreeRequest(http.MethodPut, fmt.Sprint(roomIndex, "?key=", keyIndex), createValue(roomIndex))
		}
	}
	for roomIndex := range roomCount {
		expected := treeNode{Values: map[string]string{}}
		for keyIndex := range keyCount {
			expected.Values[fmt.Sprint(keyIndex)] = createValue(roomIndex)
		}
		cluster.requireLargeTree(fmt.Sprint(roomIndex), expected)
	}
	require.Zero(t, cluster.countHostLogs("killing the host"))
	require.Empty(t, cluster.getIsolationStatus().IsolatedRooms)
}
