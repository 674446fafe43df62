package e2e

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Each testdata/data-directory-*.zip is a data directory that an earlier release wrote. v1 is that of the first format.
// Never replace one. Add one for each release:
//
//	go test ./internal/lab/e2e -run TestWriteDataDirectoryFixture -fixture-output testdata/data-directory-0.7.0.zip
var fixtureOutput = flag.String("fixture-output", "", "`path` at which to create a data directory fixture")

const (
	// distantAlarmTime is 2100-01-01, in Unix milliseconds.
	distantAlarmTime = 4102444800000
	// sessionFile, in a fixture, has the ID of a session whose socket was open.
	sessionFile = "session.txt"
)

var largeFixtureValue = strings.Repeat("0123456789", 10_000)

func TestEarlierDataDirectoriesOpenWithAllContent(t *testing.T) {
	t.Parallel()
	paths, _ := filepath.Glob("testdata/data-directory-*.zip")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			archive, err := zip.OpenReader(path)
			require.NoError(t, err)
			defer archive.Close()
			cluster := startTreeCluster(t, func(config *devcluster.Config) { require.NoError(t, os.CopyFS(config.DataDirectory, archive)) })
			cluster.verifyFixtureRooms()

			session, err := os.ReadFile(filepath.Join(cluster.dataDirectory, sessionFile))
			require.NoError(t, err)
			_, welcome := cluster.openSession("tree/session?roomd_session=" + string(session))
			require.Equal(t, sessionWelcome{Session: string(session), IsResumed: true, CommittedCount: 1}, welcome)

			cluster.waitUntilHealthy()
			for _, store := range cluster.GetManifest().ListNodes(protocol.RoleStore) {
				metrics, err := getMonitoringPage(store, "/metrics")
				require.NoError(t, err)
				require.Contains(t, metrics, "roomd_store_raft_damaged_replicas_total 0\n", store.ID)
			}
		})
	}
}

func (c *testCluster) verifyFixtureRooms() {
	require.Equal(c.t, treeNode{Values: map[string]string{"key": "only in the checkpoint"}}, c.getTree("checkpointed"))
	require.Equal(c.t, treeNode{Values: map[string]string{"key": "only in the log"}}, c.getTree("logged"))
	require.Equal(c.t, treeNode{Values: map[string]string{"frame": "hello"}}, c.getTree("session"))
	require.Equal(c.t, treeNode{}, c.getTree("deleted"))
	require.Equal(c.t, treeNode{
		Values:    map[string]string{"kept": "größe", "overwritten": "new", "large": largeFixtureValue, "empty": ""},
		AlarmTime: distantAlarmTime,
		Children: map[string]treeNode{
			"child": {Children: map[string]treeNode{"grandchild": {Values: map[string]string{"key": "nested"}, AlarmTime: distantAlarmTime + 1}}},
			"added": {Values: map[string]string{"key": "added"}},
		},
	}, c.getTree("mixed"))
	c.waitForAlarm("due")
	snapshot := joinRoom(c.t, c.GetManifest().ListGatewayURLs()[0], "whiteboard/demo").snapshot
	require.Equal(c.t, map[string]string{"first": "1", "second": "2"}, snapshot.Entries)
	require.Equal(c.t, 2, snapshot.Version)
}

func (c *testCluster) waitForAlarm(name string) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		if node := c.getTree(name); node.Values["alarm"] != "fired" {
			return fmt.Errorf("the alarm of tree/%s has not fired: %+v", name, node)
		}
		return nil
	})
}

func TestWriteDataDirectoryFixture(t *testing.T) {
	t.Parallel()
	if *fixtureOutput == "" {
		t.Skip("-fixture-output is not set")
	}
	directory := newDataDirectory(t)
	startWithCheckpointInterval := func(interval string) *testCluster {
		flags := flagsByRole{protocol.RoleStore: "--checkpoint-interval " + interval}
		return startTreeCluster(t, withFlags(flags), func(config *devcluster.Config) { config.DataDirectory = directory })
	}
	cluster := startWithCheckpointInterval("200ms")
	cluster.writeCheckpointedRooms()
	time.Sleep(time.Second)
	cluster.Stop()

	cluster = startWithCheckpointInterval("1h")
	cluster.writeLoggedRooms()
	for _, gateway := range cluster.GetManifest().ListNodes(protocol.RoleGateway) {
		require.NoError(t, cluster.PauseNode(gateway.ID)) // a session expires only after its socket has closed
	}
	cluster.Stop()

	require.NoError(t, os.RemoveAll(filepath.Join(directory, "logs")))
	file, err := os.OpenFile(*fixtureOutput, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(t, err)
	archive := zip.NewWriter(file)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, file.Close())
}

func (c *testCluster) writeCheckpointedRooms() {
	c.sendTreeRequest(http.MethodPut, "checkpointed?key=key", "only in the checkpoint")
	c.sendTreeRequest(http.MethodPut, "deleted?key=key", "old")
	c.sendTreeRequest(http.MethodPut, "mixed?key=kept", "größe")
	c.sendTreeRequest(http.MethodPut, "mixed?key=overwritten", "old")
	c.sendTreeRequest(http.MethodPut, "mixed?key=deleted", "old")
	c.sendTreeRequest(http.MethodPut, "mixed?key=large", largeFixtureValue)
	c.sendTreeRequest(http.MethodPut, "mixed/deleted?key=key", "old")
	c.sendTreeRequest(http.MethodPut, "mixed/child/grandchild?key=key", "nested")
	c.sendTreeRequest(http.MethodPost, fmt.Sprint("mixed/child/grandchild?alarm=", distantAlarmTime+1), "")
	joinRoom(c.t, c.GetManifest().ListGatewayURLs()[0], "whiteboard/demo").putEntry("first", "1")
}

func (c *testCluster) writeLoggedRooms() {
	c.getTree("mixed")
	c.getTree("deleted")
	c.sendTreeRequest(http.MethodPut, "logged?key=key", "only in the log")
	c.sendTreeRequest(http.MethodDelete, "deleted", "")
	c.sendTreeRequest(http.MethodPut, "mixed?key=overwritten", "new")
	c.sendTreeRequest(http.MethodPut, "mixed?key=empty", "")
	c.sendTreeRequest(http.MethodDelete, "mixed?key=deleted", "")
	c.sendTreeRequest(http.MethodDelete, "mixed/deleted", "")
	c.sendTreeRequest(http.MethodPut, "mixed/added?key=key", "added")
	c.sendTreeRequest(http.MethodPost, fmt.Sprint("mixed?alarm=", distantAlarmTime), "")
	joinRoom(c.t, c.GetManifest().ListGatewayURLs()[0], "whiteboard/demo").putEntry("second", "2")

	client, welcome := c.openSession("tree/session")
	require.NoError(c.t, client.Write(newContext(c.t), websocket.MessageText, []byte("mhello")))
	_, acknowledgment, err := client.Read(newContext(c.t))
	require.NoError(c.t, err)
	require.Equal(c.t, "a1", string(acknowledgment))
	require.NoError(c.t, os.WriteFile(filepath.Join(c.dataDirectory, sessionFile), []byte(welcome.Session), 0o644))

	c.sendTreeRequest(http.MethodPost, fmt.Sprint("due?alarm=", time.Now().Add(3*time.Second).UnixMilli()), "")
}

type sessionWelcome struct {
	Session        string `json:"session"`
	IsResumed      bool   `json:"resumed"`
	CommittedCount int    `json:"committed"`
}

func (c *testCluster) openSession(target string) (client *whiteboardClient, welcome sessionWelcome) {
	c.t.Helper()
	client = dialRoom(c.t, c.GetManifest().ListGatewayURLs()[0], target, &websocket.DialOptions{Subprotocols: []string{"roomd.v1"}})
	_, message, err := client.Read(newContext(c.t))
	require.NoError(c.t, err)
	require.NoError(c.t, json.Unmarshal(message[1:], &welcome))
	return client, welcome
}
