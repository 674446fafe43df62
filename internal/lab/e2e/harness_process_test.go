package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
)

// backgroundProcess is a command that ends with the test at the latest.
type backgroundProcess struct {
	*exec.Cmd
	t       *testing.T
	logFile string
}

func startProcess(t *testing.T, logFile string, args ...string) *backgroundProcess {
	t.Helper()
	output, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(t, err)
	defer output.Close()
	command := exec.CommandContext(t.Context(), args[0], args[1:]...)
	command.Dir, command.Stdout, command.Stderr = t.TempDir(), output, output
	if args[1] == "dev" {
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
		command.WaitDelay = waitTimeout
	}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return &backgroundProcess{Cmd: command, t: t, logFile: logFile}
}

// endWithSignal returns the exit code.
func (p *backgroundProcess) endWithSignal(signal syscall.Signal) int {
	p.t.Helper()
	require.NoError(p.t, p.Process.Signal(signal))
	timeout := time.AfterFunc(waitTimeout, func() { _ = p.Process.Kill() })
	_ = p.Wait()
	require.True(p.t, timeout.Stop(), "no exit within %s of signal %q", waitTimeout, signal)
	return p.ProcessState.ExitCode()
}

func (p *backgroundProcess) waitForOutput(expected string) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		if output, _ := os.ReadFile(p.logFile); !strings.Contains(string(output), expected) {
			return fmt.Errorf("the output lacks %q:\n%s", expected, output)
		}
		return nil
	})
}

// devFixture runs "roomd dev" on one data directory and one port range.
type devFixture struct {
	t             *testing.T
	dataDirectory string
	basePort      int
}

func newDevFixture(t *testing.T) devFixture {
	return devFixture{t: t, dataDirectory: newDataDirectory(t), basePort: reservePorts(t)}
}

func (f devFixture) buildArgs() []string {
	return []string{"dev", "--data-dir", f.dataDirectory, "--base-port", strconv.Itoa(f.basePort), "--shards", strconv.Itoa(testShardCount)}
}

// startDev returns when the command has printed the whiteboard's URL.
func (f devFixture) startDev(flags ...string) (*backgroundProcess, devcluster.Manifest) {
	f.t.Helper()
	dev := startProcess(f.t, filepath.Join(f.t.TempDir(), "dev.log"), slices.Concat([]string{binaryPath}, f.buildArgs(), flags)...)
	dev.waitForOutput(fmt.Sprintf("ws://127.0.0.1:%d/rooms/whiteboard/", f.basePort))
	return dev, f.readManifest()
}

// readManifest reads the file as a tool that restarts the nodes does, also while none runs.
func (f devFixture) readManifest() devcluster.Manifest {
	f.t.Helper()
	content, err := os.ReadFile(filepath.Join(f.dataDirectory, devcluster.ManifestName))
	require.NoError(f.t, err)
	var manifest devcluster.Manifest
	require.NoError(f.t, json.Unmarshal(content, &manifest))
	return manifest
}

// waitUntilPortsFree waits until no process of nodes is left.
func waitUntilPortsFree(t *testing.T, nodes ...devcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		for _, address := range []string{node.Address, node.MonitoringAddress} {
			waitUntil(t, func() error { return devcluster.CheckAddressFree(address) })
		}
	}
}
