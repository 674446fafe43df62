package monitor

import (
	"context"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/roomisolation"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var discardLogger = slog.New(slog.DiscardHandler)

// startWithTimeout reports whether Start has returned before timeout, if the monitor is the given command.
func startWithTimeout(t *testing.T, timeout time.Duration, name string, args ...string) (isInTime bool) {
	table, err := evidence.NewTable()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	t.Cleanup(Start(ctx, table, func() *exec.Cmd { return exec.Command(name, args...) }, discardLogger))
	return ctx.Err() == nil
}

func TestStartWaitsUntilTheMonitorIsReady(t *testing.T) {
	markerPath := filepath.Join(t.TempDir(), "ready")
	script := fmt.Sprintf(`sleep 0.1; touch "$0"; echo >&%d; exec sleep 600`, readyDescriptor)
	require.True(t, startWithTimeout(t, time.Minute, "sh", "-c", script, markerPath))
	require.FileExists(t, markerPath)
}

func TestStartReturnsIfTheMonitorFailsOrBlocks(t *testing.T) {
	require.True(t, startWithTimeout(t, time.Minute, "false"))
	require.True(t, startWithTimeout(t, time.Minute, filepath.Join(t.TempDir(), "missing")))
	require.False(t, startWithTimeout(t, 50*time.Millisecond, "sleep", "600"))
}

func TestMonitorIsReadyOnceEachControllerHasAnsweredOrTimedOut(t *testing.T) {
	for _, state := range []string{"running", "killed", "paused"} {
		t.Run(state, func(t *testing.T) {
			world := simenv.NewWorld(1)
			config := node.Config{ID: "host", Logger: discardLogger}
			var collectors [2]roomisolation.Collector
			var controller *simenv.Process
			for index := range collectors {
				name := fmt.Sprint("controller-", index)
				process := world.NewProcess(name)
				endpoint := link.NewEndpoint(process, protocol.Identity{Node: protocol.NodeID(name), Role: protocol.RoleController}, nil, discardLogger)
				_, err := endpoint.Listen(name+":7000", func(l *link.Link) link.Handler { return collectors[index].AcceptLink(process, l.Peer().Node) })
				require.NoError(t, err)
				config.Controllers, controller = append(config.Controllers, name+":7000"), process
			}
			switch state {
			case "killed":
				controller.Kill()
			case "paused":
				controller.Pause()
			}
			monitor, isReady := world.NewProcess("host"), false
			startTime := monitor.Now()
			waitForLinks(monitor, roomisolation.StartReporter(monitor, config), func() { isReady = true })
			require.True(t, world.RunUntil(2*connectTimeout, func() bool { return isReady }))
			require.True(t, collectors[0].IsAwaited("host", 1))
			require.Equal(t, state == "running", collectors[1].IsAwaited("host", 1))
			require.Equal(t, state == "paused", monitor.Now().Sub(startTime) >= connectTimeout)
		})
	}
}
