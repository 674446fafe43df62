package e2e

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/wsdial"
)

// joinRepeatedly opens new connections to both listeners of gateway until ctx ends, and returns the first failure.
func joinRepeatedly(ctx context.Context, gateway devcluster.Node) error {
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	requestContext := context.WithoutCancel(ctx)
	for ctx.Err() == nil {
		//nolint:bodyclose // Dial closes it
		conn, _, err := wsdial.Dial(requestContext, gateway.URL+"/rooms/whiteboard/joins", &websocket.DialOptions{HTTPClient: client})
		if err != nil {
			return err
		}
		_, _, err = conn.Read(requestContext)
		_ = conn.CloseNow()
		if err == nil {
			_, err = getMonitoringPage(gateway, "/readyz")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func TestNewGatewayProcessTakesOverTheListeners(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	gateway := cluster.GetManifest().ListNodes(protocol.RoleGateway)[0]
	require.NoError(t, cluster.StopNode(newContext(t), gateway.ID))
	directory, err := os.MkdirTemp("", "handover") //nolint:usetesting // the path of t.TempDir can be too long for a Unix socket
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	startGateway := func(flags ...string) *backgroundProcess {
		args := slices.Concat(gateway.Args, []string{"--handover-dir", directory}, flags)
		return startProcess(t, filepath.Join(t.TempDir(), "gateway.log"), args...)
	}
	otherGateway := cluster.GetManifest().ListNodes(protocol.RoleGateway)[1]
	require.NoError(t, cluster.StopNode(newContext(t), otherGateway.ID))
	startProcess(t, filepath.Join(t.TempDir(), "other.log"), append(otherGateway.Args, "--id", "taken.1")...)
	first := startGateway()
	waitUntilReady(t, gateway, otherGateway)
	firstClient := joinRoom(t, gateway.URL, "whiteboard/demo")

	ctx, stopJoins := context.WithCancel(newContext(t))
	defer stopJoins()
	var joins errgroup.Group
	joins.Go(func() error { return joinRepeatedly(ctx, gateway) })

	// This successor never becomes ready, because a running node has the ID that it gets.
	unready := startGateway("--id", "taken")
	unready.waitForOutput("msg=started")
	joinRoom(t, gateway.URL, "whiteboard/other").putEntry("key", "value")
	unready.endWithSignal(syscall.SIGKILL)
	first.waitForOutput("a handover of the listeners failed")

	second := startGateway()
	first.waitForOutput("another process has taken over the listeners")
	cluster.waitForNodeState(gateway.ID, "draining")
	cluster.waitForNodeState(gateway.ID+".1", "active")
	firstClient.putEntry("key", "value")
	secondClient := joinRoom(t, gateway.URL, "whiteboard/second")

	startGateway()
	second.waitForOutput("another process has taken over the listeners")
	secondClient.putEntry("key", "value")
	require.NoError(t, secondClient.Close(websocket.StatusNormalClosure, ""))
	second.waitForOutput("replaced by another process")
	require.NoError(t, second.Wait())

	require.Zero(t, first.endWithSignal(syscall.SIGTERM))
	firstClient.requireClose(websocket.StatusServiceRestart, "draining")
	stopJoins()
	require.NoError(t, joins.Wait())
}
