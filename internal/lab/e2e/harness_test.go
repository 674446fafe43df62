package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab"
	"github.com/mabrook-studio/roomd/internal/lab/chaos"
	"github.com/mabrook-studio/roomd/internal/lab/costlyroom"
	"github.com/mabrook-studio/roomd/internal/lab/probe/proberoom"
	"github.com/mabrook-studio/roomd/internal/lab/taskroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/script"
)

const (
	// waitTimeout only ends a test that would hang. It is not a latency target.
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond

	testShardCount      = 4
	maxReportedLogBytes = 6000
	// mainVariable makes the test binary, and its children, run as roomd.
	mainVariable = "E2E_RUN_ROOMD_MAIN"

	// Under these names, the test binary serves other room types.
	edgeBinaryName   = "roomd-edge"
	faultyBinaryName = "roomd-faulty"
	treeBinaryName   = "roomd-tree"
)

var (
	binaryPath   string
	crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )`)
)

func TestMain(m *testing.M) {
	runProbeMainIfNamed()
	runMigratingMainIfNamed()
	runSchemaMainIfNamed()
	switch filepath.Base(os.Args[0]) {
	case edgeBinaryName:
		lab.Main(echoType, limitsType, foreignType, cursorType, largeEchoType)
	case faultyBinaryName:
		lab.Main(whiteboard.Type, faultyType)
	case panickingBinaryName:
		lab.Main(newPanickingType())
	case greeterBinaryName:
		runGreeterMain()
	case unmigratableBinaryName:
		lab.Main(whiteboard.Type, unmigratableTreeType)
	case agentBinaryName:
		lab.Main(whiteboard.Type, taskroom.NewType(tokenInterval))
	case mailboxBinaryName:
		lab.Main(whiteboard.Type, proberoom.MailboxType)
	case treeBinaryName:
		lab.Main(whiteboard.Type, treeType)
	}
	if chaos.IsProbeRequested() {
		lab.Main(whiteboard.Type, proberoom.Type, proberoom.MailboxType, proberoom.CopyableType)
	}
	if costlyroom.IsRequested() {
		lab.Main(whiteboard.Type, costlyroom.NewType(time.Sleep))
	}
	if os.Getenv(mainVariable) != "" {
		script.AddFlag()
		lab.Main(whiteboard.Type)
	}
	var err error
	if binaryPath, err = os.Executable(); err != nil {
		log.Fatal(err)
	}
	os.Setenv(mainVariable, "1")
	// By default the race detector delays each successful exit by a second.
	os.Setenv("GORACE", "atexit_sleep_ms=0")
	// An explicit -parallel still applies, because m.Run parses the command line.
	if err := flag.Set("test.parallel", strconv.Itoa(parallelTestCount)); err != nil {
		log.Fatal(err)
	}
	stateDirectory, err := os.MkdirTemp("", "roomd-state-")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(stateDirectory)
	os.Setenv("XDG_STATE_HOME", stateDirectory)
	m.Run()
}

// linkBinary returns a path with the given base name that runs the test binary.
func linkBinary(t *testing.T, name string) string {
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.Symlink(binaryPath, path))
	return path
}

func newContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	t.Cleanup(cancel)
	return ctx
}

// waitUntil polls check until it returns nil.
func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %s: %v", waitTimeout, err)
		}
		time.Sleep(pollInterval)
	}
}

func reservePorts(t *testing.T) int {
	basePort, release, err := devcluster.ReservePorts()
	require.NoError(t, err)
	t.Cleanup(release)
	return basePort
}

// newDataDirectory returns a directory for a cluster. At the end of the test, a
// panic or a data race in its logs is a failure, and a failure prints the logs.
func newDataDirectory(t *testing.T) string {
	directory := t.TempDir()
	t.Cleanup(func() {
		paths, _ := filepath.Glob(filepath.Join(directory, "logs", "*.log"))
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			if match := crashPattern.FindIndex(content); match != nil {
				t.Errorf("%s:\n%s", filepath.Base(path), content[match[0]:min(len(content), match[0]+maxReportedLogBytes)])
			} else if t.Failed() {
				t.Logf("%s:\n%s", filepath.Base(path), content[max(0, len(content)-maxReportedLogBytes):])
			}
		}
	})
	return directory
}

type testCluster struct {
	*devcluster.Cluster
	t             *testing.T
	dataDirectory string
}

// startCluster starts the default cluster, changed by options, for the duration of the test.
func startCluster(t *testing.T, options ...func(*devcluster.Config)) *testCluster {
	t.Helper()
	config := devcluster.NewConfig(binaryPath, newDataDirectory(t), reservePorts(t))
	config.ShardCount = testShardCount
	for _, option := range options {
		option(&config)
	}
	cluster, err := devcluster.Start(newContext(t), config)
	// A concurrent run of the tests may use the same data directory fixture.
	for ctx := newContext(t); errors.Is(err, devcluster.ErrCopyRunning) && ctx.Err() == nil; {
		cluster, err = devcluster.Start(newContext(t), config)
	}
	require.NoError(t, err)
	t.Cleanup(cluster.Stop)
	return &testCluster{Cluster: cluster, t: t, dataDirectory: config.DataDirectory}
}

type flagsByRole map[protocol.Role]string

// withFlags is an option of startCluster that adds flags to the nodes' command lines.
func withFlags(flags flagsByRole) func(*devcluster.Config) {
	return func(config *devcluster.Config) {
		config.ExtraArgs = func(node devcluster.Node) []string { return strings.Fields(flags[node.Role]) }
	}
}

// runAdmin runs an administration command against the cluster.
func (c *testCluster) runAdmin(args ...string) commandResult {
	c.t.Helper()
	return runCommand(c.t, append(args, "--data-dir", c.dataDirectory)...)
}

// queryAdmin decodes the output of a successful command with --json into result.
func (c *testCluster) queryAdmin(result any, args ...string) {
	c.t.Helper()
	output := c.runAdmin(append(args, "--json")...).requireSuccess()
	require.NoError(c.t, json.Unmarshal([]byte(output), result), output)
}

type commandResult struct {
	t              *testing.T
	stdout, stderr string
	exitCode       int
}

func runCommand(t *testing.T, args ...string) commandResult {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(newContext(t), binaryPath, args...)
	command.Dir, command.Stdout, command.Stderr = t.TempDir(), &stdout, &stderr
	err := command.Run()
	require.NotEqual(t, -1, command.ProcessState.ExitCode(), "%v did not exit by itself: %v\n%s", args, err, &stderr)
	return commandResult{t, stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
}

// requireSuccess returns the standard output.
func (r commandResult) requireSuccess() string {
	r.t.Helper()
	require.Zero(r.t, r.exitCode, r.stderr)
	return r.stdout
}

func (r commandResult) requireFailure(expectedMessage string) {
	r.t.Helper()
	require.NotZero(r.t, r.exitCode, r.stdout)
	require.Contains(r.t, r.stderr, expectedMessage)
	require.NotRegexp(r.t, crashPattern, r.stderr)
}

// getMonitoringPage returns the body of a page that has status 200.
func getMonitoringPage(node devcluster.Node, path string) (string, error) {
	client := http.Client{Timeout: waitTimeout}
	response, err := client.Get("http://" + node.MonitoringAddress + path)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s of %s has status %d: %s", path, node.ID, response.StatusCode, body)
	}
	return string(body), err
}

func waitUntilReady(t *testing.T, nodes ...devcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		waitUntil(t, func() error {
			_, err := getMonitoringPage(node, "/readyz")
			return err
		})
	}
}
