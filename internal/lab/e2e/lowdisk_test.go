package e2e

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/faultfile"
)

// The close handler writes, so the stores refuse it, and Delete must run it. Its key exceeds what a deleting turn may put.
func TestDeleteSucceedsBelowTheReserveAfterAPostponedClose(t *testing.T) {
	t.Parallel()
	cluster, stores := startTreeCluster(t, enableDiskFaults), []string{"store-0", "store-1", "store-2"}
	var clients []*whiteboardClient
	names := []string{"by-request", "by-command"}
	for _, name := range names {
		client, _ := cluster.openSession("tree/" + name + "?record_close=" + strings.Repeat("x", 2000))
		clients = append(clients, client)
		cluster.sendTreeRequest(http.MethodPut, name+"?key=key", "value")
	}
	cluster.setDiskFaults(faultfile.Settings{FreeBytes: 400 << 20}, stores...)
	for _, name := range names {
		waitUntil(t, func() error {
			_, err := cluster.tryTreeRequest(http.MethodPut, name+"?key=key", "value")
			if err == nil || !strings.Contains(err.Error(), "status 507") {
				return errors.Join(errors.New("expected status 507"), err)
			}
			return nil
		})
	}
	for _, client := range clients {
		require.NoError(t, client.Close(websocket.StatusNormalClosure, ""))
	}
	require.Equal(t, map[string]string{"key": "value"}, cluster.getTree("by-request").Values, "the close must be postponed")

	cluster.sendTreeRequest(http.MethodDelete, "by-request", "")
	cluster.runAdmin("delete", "tree/by-command").requireSuccess()
	cluster.setDiskFaults(faultfile.Settings{}, stores...)
	require.Empty(t, cluster.getTree("by-request").Values)
	require.Empty(t, cluster.getTree("by-command").Values)
}
