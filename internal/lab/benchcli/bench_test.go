package benchcli_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab"
	"github.com/mabrook-studio/roomd/internal/lab/benchcli"
)

// TestMain makes the test binary act as roomd in its child processes, the nodes.
func TestMain(m *testing.M) {
	const childVariable = "BENCHCLI_TEST_IS_CHILD"
	if os.Getenv(childVariable) != "" {
		lab.Main(whiteboard.Type)
		return
	}
	os.Setenv(childVariable, "1")
	m.Run()
}

func runCommand(t *testing.T, args ...string) (stdout string, err error) {
	root := &cobra.Command{SilenceUsage: true}
	root.AddCommand(benchcli.NewBenchCommand(), benchcli.NewCheckCommand())
	var output strings.Builder
	root.SetOut(&output)
	root.SetErr(io.Discard)
	root.SetArgs(args)
	err = root.ExecuteContext(t.Context())
	return output.String(), err
}

func writeFile(t *testing.T, content string) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestBenchRunsAScheduleOnATemporaryCluster(t *testing.T) {
	workloadPath := writeFile(t, `
name: <script>
duration: 8s
classes:
  - {rooms: 10, sockets: 3, edit_rate: 200, state_size: 1KiB, child_share: 0.3, delete_share: 0.1,
     append_share: 0.1, cursors_per_edit: 1, gets_per_edit: 0.1, session_duration: 4s}
schedule:
  - {at: 500ms, action: move, rooms: 10}
  - {at: 2s, action: deploy}
`)
	historyPath, htmlPath, temporaryDirectory := writeFile(t, ""), writeFile(t, ""), t.TempDir()
	t.Setenv("TMPDIR", temporaryDirectory)
	output, err := runCommand(t, "bench", "--workload", workloadPath, "--json", "--history", historyPath, "--html", htmlPath)
	require.NoError(t, err)
	figures := gjson.Get(output, "figures")
	assert.EqualValues(t, 10, figures.Get("moved_room_count").Int())
	assert.Positive(t, figures.Get("edits_near_a_move.count").Int())
	assert.GreaterOrEqual(t, figures.Get("move_pauses.count").Int(), int64(20))
	assert.Positive(t, figures.Get(`usage.#(role="all servers").cores`).Float())
	remaining, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	assert.Empty(t, remaining)

	html, err := os.ReadFile(htmlPath)
	require.NoError(t, err)
	assert.Contains(t, string(html), ">deploy</text>")
	assert.NotContains(t, string(html), "<script>")

	output, err = runCommand(t, "check", historyPath)
	require.NoError(t, err)
	assert.Equal(t, 5, strings.Count(output, "held"), output)
}

func TestResultsOfSplitGeneratorsMerge(t *testing.T) {
	basePort, releasePorts, err := devcluster.ReservePorts()
	require.NoError(t, err)
	defer releasePorts()
	binary, err := os.Executable()
	require.NoError(t, err)
	directory := t.TempDir()
	cluster, err := devcluster.Start(t.Context(), devcluster.NewConfig(binary, directory, basePort))
	require.NoError(t, err)
	defer cluster.Stop()

	paths, startTime := []string{writeFile(t, ""), writeFile(t, "")}, fmt.Sprint(time.Now().Unix()+3)
	var generators errgroup.Group
	for index, path := range paths {
		generators.Go(func() error {
			_, err := runCommand(t, "bench", "--data-dir", directory, "--rooms=7", "--rate=100", "--warmup=0s", "--duration=1s",
				"--count=2", "--index", fmt.Sprint(index), "--start-at", startTime, "--result", path)
			return err
		})
	}
	require.NoError(t, generators.Wait())

	output, err := runCommand(t, "bench", "merge", paths[0], paths[1])
	require.NoError(t, err)
	assert.Contains(t, output, "7 rooms, 35 sockets")
	output, err = runCommand(t, "bench", "merge", paths[1])
	require.NoError(t, err)
	assert.Contains(t, output, "only 1 of 2 generators")
}

func TestRunWithAViolationHasNoFigures(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		socket, err := (&websocket.Upgrader{}).Upgrade(response, request, nil)
		if err != nil {
			return
		}
		defer socket.Close()
		for err == nil { // answers every frame with a key that nobody wrote
			_ = socket.WriteMessage(websocket.TextMessage, []byte(`{"type":"snapshot","socket":"s","version":0,"epoch":1,"entries":{"k":1}}`))
			_, _, err = socket.ReadMessage()
		}
	}))
	defer server.Close()
	output, err := runCommand(t, "bench", "--gateways", "ws://"+server.Listener.Addr().String(),
		"--rooms=1", "--rate=100", "--warmup=0s", "--duration=100ms")
	assert.ErrorContains(t, err, "P1 durability: snapshot-content")
	assert.Contains(t, output, "VIOLATED")
	assert.NotContains(t, output, "P99")
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	emptyFile := writeFile(t, "{}")
	for expected, args := range map[string][]string{
		`"huge" is neither a file`:   {"bench", "--workload=huge"},
		`edit_rate is "-1"`:          {"bench", "--rate=-1"},
		`--class is "cold"`:          {"bench", "--class=cold"},
		"--index is 2":               {"bench", "--index=2"},
		"--count 2 needs --start-at": {"bench", "--count=2"},
		"--start-at is 5":            {"bench", "--start-at=5"},
		`--server-cpus is "all"`:     {"bench", "--server-cpus=all"},
		`gateway URL is "gateway"`:   {"bench", "--gateways=gateway"},
		"bench starts itself":        {"bench", "--gateways=gateway", "--rolling-deploy"},
		"cannot write":               {"bench", "--html", filepath.Join(t.TempDir(), "missing", "report.html")},
		"not a complete result file": {"bench", "merge", emptyFile},
		"line 1: expected":           {"check", emptyFile},
		"has no records":             {"check", writeFile(t, `{"format":"roomd-history/1"}`)},
		"--max-pause is 0s":          {"check", "--max-pause=0", emptyFile},
	} {
		_, err := runCommand(t, args...)
		assert.ErrorContains(t, err, expected)
	}
}

func TestProcessesDivideTheWorkload(t *testing.T) {
	for _, tlsFlag := range []string{"--tls=false", "--tls"} {
		output, err := runCommand(t, "bench", tlsFlag, "--processes=3", "--rooms=7", "--rate=100", "--warmup=0s", "--duration=1s", "--json")
		require.NoError(t, err, tlsFlag)
		assert.EqualValues(t, 35, gjson.Get(output, "socket_count").Int(), tlsFlag)
	}
}
