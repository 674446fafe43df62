package e2e

import (
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
)

func TestGoexitFailsOnlyItsEvent(t *testing.T) {
	t.Parallel()
	cluster := startFaultyCluster(t, waitTimeout)
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	peer := dialRoom(t, gatewayURL, "faulty/room", nil)
	requireFailures := func() {
		sender := dialRoom(t, gatewayURL, "faulty/room", nil)
		sender.sendText("handler goexit")
		sender.requireClose(websocket.StatusInternalError, "")
		dialRoom(t, gatewayURL, "faulty/new-goexit", nil).requireClose(websocket.StatusInternalError, "")
		peer.requireEchoOf("alarm goexit")
		peer.requireEchoOf("task goexit")
		peer.requireEcho()
	}
	requireFailures()
	require.Empty(t, cluster.getIsolationStatus().IsolatedRooms)

	cluster.runAdmin("isolate", "faulty/room").requireSuccess()
	cluster.runAdmin("isolate", "faulty/new-goexit").requireSuccess()
	cluster.waitForView()
	requireFailures()
	require.Zero(t, cluster.countHostRestarts())
	require.Zero(t, cluster.countHostLogs(timeoutLogMessage))
}
