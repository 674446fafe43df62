package e2e

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/client"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab"
	"github.com/mabrook-studio/roomd/internal/lab/schemaroom"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// Under the name schemaBinaryPrefix + SCHEMA, the test binary serves that build of the type of package schemaroom.
	schemaBinaryPrefix = "roomd-schema-"
	schemaRoomCount    = 4
	// Each room starts with schemaEntryCount entries, which take four steps.
	schemaEntryCount = 200
)

func runSchemaMainIfNamed() {
	if name, isNamed := strings.CutPrefix(filepath.Base(os.Args[0]), schemaBinaryPrefix); isNamed {
		schema, _ := strconv.ParseUint(name, 10, 32)
		lab.Main(schemaroom.NewType(schemaroom.Options{Schema: uint32(schema), StepEntryCount: 64}))
	}
}

// schemaLoad has three roomd.v1 clients per room. Two append to the root, and one to a child.
type schemaLoad struct {
	t           *testing.T
	stopEditors context.CancelFunc
	goroutines  sync.WaitGroup

	mutex      sync.Mutex
	editors    []*schemaEditor
	violations []error
}

type schemaEditor struct {
	room, path           string
	sentCount, openCount int
	// entryCounts has the replies, each of which is the object's size after one edit.
	entryCounts []int
}

func getSchemaRoom(name any) string { return fmt.Sprint(schemaroom.TypeName, "/", name) }

func runSchemaCommand(t *testing.T, manifest devcluster.Manifest, room, command string) (entryCount int) {
	t.Helper()
	url := "http" + strings.TrimPrefix(manifest.ListGatewayURLs()[0], "ws") + "/rooms/" + room
	request, err := http.NewRequestWithContext(newContext(t), http.MethodPost, url, strings.NewReader(command))
	require.NoError(t, err)
	request.Close = true // The gateway restarts between two requests.
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	entryCount, err = strconv.Atoi(string(body))
	require.NoError(t, err, "%s of %s has status %d", command, room, response.StatusCode)
	return entryCount
}

func startSchemaLoad(t *testing.T, manifest devcluster.Manifest) *schemaLoad {
	editing, stopEditors := context.WithCancel(t.Context())
	l := &schemaLoad{t: t, stopEditors: stopEditors}
	for index := range schemaRoomCount {
		room := getSchemaRoom(index)
		var urls []string
		for _, gatewayURL := range manifest.ListGatewayURLs() {
			urls = append(urls, gatewayURL+"/rooms/"+room)
		}
		for _, path := range []string{".", "child"} {
			runSchemaCommand(t, manifest, room, fmt.Sprintf("append %s %d 100", path, schemaEntryCount))
		}
		for _, path := range []string{".", ".", "child"} {
			l.startEditor(editing, &schemaEditor{room: room, path: path}, urls)
		}
	}
	l.waitForProgress()
	return l
}

func (l *schemaLoad) startEditor(editing context.Context, editor *schemaEditor, urls []string) {
	update := func(change func() error) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if err := change(); err != nil {
			l.violations = append(l.violations, fmt.Errorf("a client of %s at %s: %w", editor.room, time.Now().Format(time.StampMilli), err))
		}
	}
	socket, err := client.Dial(newContext(l.t), client.Options{
		URLs:           urls,
		OnOpen:         func(*client.Socket, bool) { update(func() error { editor.openCount++; return nil }) },
		OnReconnecting: func(cause error, _ time.Duration) { update(func() error { return cause }) },
		OnMessage: func(_ *client.Socket, message client.Message) {
			update(func() error {
				entryCount, err := strconv.Atoi(string(message.Data))
				editor.entryCounts = append(editor.entryCounts, entryCount)
				return err
			})
		},
	})
	require.NoError(l.t, err)
	l.t.Cleanup(func() { socket.Close() })
	l.editors = append(l.editors, editor)
	l.goroutines.Go(func() {
		for ticks := time.Tick(editInterval); editing.Err() == nil; <-ticks {
			update(func() error { editor.sentCount++; return nil })
			_, err := socket.Enqueue(client.Text("append " + editor.path + " 1 100"))
			update(func() error { return err })
		}
	})
}

// waitForProgress waits for the replies to all edits that were sent before the call.
func (l *schemaLoad) waitForProgress() {
	l.t.Helper()
	for _, editor := range l.editors {
		expectedCount := 0
		waitUntil(l.t, func() error {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			require.NoError(l.t, errors.Join(l.violations...))
			if expectedCount == 0 {
				expectedCount = editor.sentCount
			}
			if len(editor.entryCounts) < max(expectedCount, 1) {
				return fmt.Errorf("a client of %s has %d of %d replies", editor.room, len(editor.entryCounts), expectedCount)
			}
			return nil
		})
	}
}

// stopAndVerify requires that each client has had one socket, and that each edit was applied once, in order, and is stored.
func (l *schemaLoad) stopAndVerify(manifest devcluster.Manifest) {
	l.stopEditors()
	l.goroutines.Wait()
	l.waitForProgress()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	countsByObject := map[[2]string][]int{}
	for _, editor := range l.editors {
		require.Equal(l.t, 1, editor.openCount, editor.room)
		require.Len(l.t, editor.entryCounts, editor.sentCount, editor.room)
		require.IsIncreasing(l.t, editor.entryCounts, editor.room)
		object := [2]string{editor.room, editor.path}
		countsByObject[object] = append(countsByObject[object], editor.entryCounts...)
	}
	for object, entryCounts := range countsByObject {
		for index, entryCount := range slices.Sorted(slices.Values(entryCounts)) {
			require.Equal(l.t, schemaEntryCount+index+1, entryCount, object)
		}
		require.Equal(l.t, schemaEntryCount+len(entryCounts), runSchemaCommand(l.t, manifest, object[0], "verify "+object[1]), object)
	}
}

func (c *testCluster) waitForRoomsLeft(expectedCount int) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		output := c.runAdmin("rollout", "status").requireSuccess()
		if !strings.Contains(output, fmt.Sprintf("Rooms left on its schema: %d.", expectedCount)) {
			time.Sleep(statusPollInterval)
			return errors.New(output)
		}
		return nil
	})
}

func TestUpgradeOfEveryRoleAndTheSchemaClosesNoClientAndCanBeRolledBack(t *testing.T) {
	t.Parallel()
	nextBinary := copyBuild(t, schemaBinaryPrefix+"2")
	cluster := startCluster(t, func(config *devcluster.Config) {
		config.Binary = linkBinary(t, schemaBinaryPrefix+"1")
		config.ExtraArgs = func(node devcluster.Node) []string {
			if slices.Contains(canaryIDs, node.ID) {
				return []string{"--canary", "--idle-timeout=1s"}
			}
			return nil
		}
	})
	manifest := cluster.GetManifest()
	idleRooms := []string{getSchemaRoom("idle"), getSchemaRoom("isolated")}
	appendToIdleRooms := func(expectedCount int) {
		for _, room := range idleRooms {
			require.Equal(t, expectedCount, runSchemaCommand(t, manifest, room, "append child 100 100"))
			require.Equal(t, expectedCount, runSchemaCommand(t, manifest, room, "verify child"))
		}
	}
	requireSchema := func(expectedSchema int, rooms ...string) {
		for index := range schemaRoomCount {
			rooms = append(rooms, getSchemaRoom(index))
		}
		for _, room := range rooms {
			waitUntil(t, func() error {
				var description struct{ Schema int }
				if cluster.queryAdmin(&description, "inspect", room); description.Schema != expectedSchema {
					return fmt.Errorf("%s has schema %d; expected %d", room, description.Schema, expectedSchema)
				}
				return nil
			})
		}
	}
	appendToIdleRooms(100)
	cluster.runAdmin("isolate", idleRooms[1]).requireSuccess()
	load := startSchemaLoad(t, manifest)
	upgradeRole := func(role protocol.Role) {
		for _, node := range manifest.ListNodes(role) {
			require.NoError(t, cluster.RestartNode(newContext(t), node.ID, nextBinary))
			load.waitForProgress()
		}
	}
	for _, role := range []protocol.Role{protocol.RoleController, protocol.RoleStore, protocol.RoleGateway} {
		upgradeRole(role)
	}

	for range canaryIDs {
		_, err := cluster.AddNode(newContext(t), protocol.RoleHost, nextBinary)
		require.NoError(t, err)
	}
	cluster.runAdmin("rollout", "start", "--percent", "100", "--no-auto-abort").requireSuccess()
	requireSchema(2)
	waitUntil(t, func() error { // A regular host serves a room of the cohort until it has handed that on.
		for _, room := range idleRooms {
			if owner := cluster.inspectRoom(room).Owner; owner != "" && !slices.Contains(canaryIDs, owner) {
				return fmt.Errorf("%s is on host %q", room, owner)
			}
		}
		return nil
	})
	appendToIdleRooms(200)
	requireSchema(2, idleRooms...)
	cluster.waitForStatus(func(status clusterStatus) bool {
		return status.findNode(canaryIDs[0]).RoomCount+status.findNode(canaryIDs[1]).RoomCount == schemaRoomCount
	})
	cluster.waitForRoomsLeft(schemaRoomCount + len(idleRooms))
	load.waitForProgress()

	require.Contains(t, cluster.runAdmin("rollout", "abort").requireSuccess(), "Its hosts have no rooms")
	for _, id := range canaryIDs {
		require.NoError(t, cluster.KillNode(id))
	}
	cluster.waitForRoomsLeft(0)
	requireSchema(1, idleRooms...)
	appendToIdleRooms(300)
	load.waitForProgress()

	for _, id := range canaryIDs {
		require.NoError(t, cluster.StartNode(newContext(t), id, ""))
	}
	cluster.runAdmin("rollout", "start", "--retry", "--percent", "50", "--no-auto-abort").requireSuccess()
	cluster.runAdmin("rollout", "finish").requireSuccess()
	upgradeRole(protocol.RoleHost)
	appendToIdleRooms(400)
	requireSchema(2, idleRooms...)
	load.stopAndVerify(manifest)
}
