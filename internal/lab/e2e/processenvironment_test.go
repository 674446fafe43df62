package e2e

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newFullPipe returns a blocking pipe whose buffer is full of empty lines.
func newFullPipe(t *testing.T) (reader, writer *os.File) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	descriptor := int(writer.Fd())
	require.NoError(t, unix.SetNonblock(descriptor, true))
	for err == nil {
		_, err = unix.Write(descriptor, []byte(strings.Repeat("\n", 512)))
	}
	require.ErrorIs(t, err, unix.EAGAIN)
	require.NoError(t, unix.SetNonblock(descriptor, false))
	return reader, writer
}

// startProcessGroup starts args as the leader of a new process group, as a shell does.
func startProcessGroup(t *testing.T, output *os.File, args ...string) *backgroundProcess {
	command := exec.CommandContext(t.Context(), args[0], args[1:]...)
	command.Dir, command.Stdout, command.Stderr = t.TempDir(), output, output
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return &backgroundProcess{Cmd: command, t: t}
}

// restartWithOutput replaces the first node of role by a process that writes to output, and returns it when it is ready.
func (c *testCluster) restartWithOutput(role protocol.Role, output *os.File) (devcluster.Node, *backgroundProcess) {
	node := c.GetManifest().ListNodes(role)[0]
	require.NoError(c.t, c.KillNode(node.ID))
	if role == protocol.RoleController {
		node.Args = append(node.Args, "--data-dir", node.DataDirectory)
	}
	process := startProcessGroup(c.t, output, node.Args...)
	node.PID = process.Process.Pid
	waitUntilReady(c.t, node)
	return node, process
}

func withOneFaultyHost(t *testing.T) func(*devcluster.Config) {
	return func(config *devcluster.Config) {
		config.Binary = linkBinary(t, faultyBinaryName)
		config.GatewayCount, config.HostCount, config.StoreCount, config.ControllerCount = 1, 1, 1, 1
	}
}

func (c *testCluster) openIsolatedRoom(room string, host devcluster.Node) *whiteboardClient {
	c.runAdmin("isolate", room).requireSuccess()
	c.waitForView()
	client := dialRoom(c.t, c.GetManifest().ListGatewayURLs()[0], room, nil)
	client.requireEcho()
	require.Len(c.t, listSandboxProcesses(c.t, host), 1)
	return client
}

func TestNodesServeWhileTheirLogPipeIsBlocked(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withOneFaultyHost(t))
	reader, output := newFullPipe(t)
	cluster.restartWithOutput(protocol.RoleController, output)
	cluster.restartWithOutput(protocol.RoleStore, output)
	host, _ := cluster.restartWithOutput(protocol.RoleHost, output)
	gateway, gatewayProcess := cluster.restartWithOutput(protocol.RoleGateway, output)

	dialRoom(t, gateway.URL, "faulty/room", nil).requireEchoOf("handler log-flood")
	cluster.openIsolatedRoom("faulty/isolated", host).requireEchoOf("handler log-flood")
	metrics, err := getMonitoringPage(host, "/metrics")
	require.NoError(t, err)
	require.Regexp(t, `roomd_node_dropped_log_lines_total [1-9]`, metrics)
	require.Zero(t, gatewayProcess.endWithSignal(syscall.SIGTERM))

	deadline, _ := newContext(t).Deadline()
	require.NoError(t, reader.SetReadDeadline(deadline))
	for scanner, reportCount := bufio.NewScanner(reader), 0; reportCount < 2; { // of the host and the isolated process
		require.True(t, scanner.Scan(), "after %d reports of dropped lines: %v", reportCount, scanner.Err())
		reportCount += strings.Count(scanner.Text(), "dropped log lines")
	}
}

func TestCrashWithABlockedLogPipeEndsTheHostAndNamesItsRoom(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withOneFaultyHost(t))
	_, output := newFullPipe(t)
	_, host := cluster.restartWithOutput(protocol.RoleHost, output)
	dialRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "faulty/room", nil).sendText("handler logged-panic")
	waitUntil(t, func() error {
		if cause := cluster.findIsolatedRoom("faulty/room").Cause; !strings.Contains(cause, "panic: with a report") {
			return fmt.Errorf("the cause of the room's isolation is %q", cause)
		}
		return nil
	})
	require.EqualError(t, host.Wait(), "exit status 2")
}

func TestNodesServeAfterTheirLogPipeClosesAndAfterSignals(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, withOneFaultyHost(t))
	reader, output := newFullPipe(t)
	require.NoError(t, reader.Close())
	_, controller := cluster.restartWithOutput(protocol.RoleController, output)
	_, store := cluster.restartWithOutput(protocol.RoleStore, output)
	hostNode, host := cluster.restartWithOutput(protocol.RoleHost, output)
	gatewayNode, gateway := cluster.restartWithOutput(protocol.RoleGateway, output)
	client := cluster.openIsolatedRoom("faulty/isolated", hostNode)
	sandboxIDs := listSandboxProcesses(t, hostNode)

	for _, signal := range []syscall.Signal{
		syscall.SIGHUP, syscall.SIGPIPE, syscall.SIGUSR1, syscall.SIGUSR2, syscall.SIGWINCH, syscall.SIGALRM, syscall.SIGCONT,
	} {
		for _, process := range []*backgroundProcess{controller, store, host, gateway} {
			require.NoError(t, syscall.Kill(-process.Process.Pid, signal))
		}
		client.requireEchoOf("handler retain")
	}
	dialRoom(t, gatewayNode.URL, "faulty/room", nil).requireEchoOf("handler retain")
	require.Equal(t, sandboxIDs, listSandboxProcesses(t, hostNode))
	cluster.waitForActiveController()
	require.Zero(t, gateway.endWithSignal(syscall.SIGTERM))
}

func TestDevSurvivesAClosedPipeAndStopsAtSIGHUP(t *testing.T) {
	t.Parallel()
	fixture := newDevFixture(t)
	reader, output := newFullPipe(t)
	require.NoError(t, reader.Close())
	dev := startProcessGroup(t, output, append([]string{binaryPath}, fixture.buildArgs()...)...)
	manifestPath := filepath.Join(fixture.dataDirectory, devcluster.ManifestName)
	waitUntil(t, func() error {
		_, err := os.Stat(manifestPath)
		return err
	})
	getHostPID := func() int { return fixture.readManifest().ListNodes(protocol.RoleHost)[0].PID }
	killedPID := getHostPID()
	require.NoError(t, syscall.Kill(killedPID, syscall.SIGKILL)) // dev logs the exit
	waitUntil(t, func() error {
		if getHostPID() == killedPID {
			return fmt.Errorf("the host with PID %d was not restarted", killedPID)
		}
		return nil
	})
	require.Zero(t, dev.endWithSignal(syscall.SIGHUP))
	require.NoFileExists(t, manifestPath)
}
