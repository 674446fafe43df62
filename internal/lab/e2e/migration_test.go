package e2e

import (
	"errors"
	"fmt"
	"maps"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/faultfile"
	"github.com/mabrook-studio/roomd/internal/lab/longtest"
)

// waitForHostLogs waits until the hosts have logged message at least expectedCount times.
func (c *testCluster) waitForHostLogs(message string, expectedCount int) {
	c.t.Helper()
	waitUntil(c.t, func() error {
		if count := c.countHostLogs(message); count < expectedCount {
			return fmt.Errorf("the hosts logged %q %d times, expected %d", message, count, expectedCount)
		}
		return nil
	})
}

// fillDisks returns when every store refuses writes.
func (c *testCluster) fillDisks(settings faultfile.Settings) {
	c.t.Helper()
	stores := []string{"store-0", "store-1", "store-2"}
	c.setDiskFaults(settings, stores...)
	c.t.Cleanup(c.freeDisks)
	for _, store := range stores {
		c.waitForLog(store, "refusing writes")
	}
}

func (c *testCluster) freeDisks() {
	c.setDiskFaults(faultfile.Settings{}, "store-0", "store-1", "store-2")
}

func TestTimeoutInAChildMigrationKeepsTheCloseAndTheAlarmOfItsParent(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	cluster := startMigratingCluster(t, time.Second)
	cluster.sendTreeRequest(http.MethodPut, "room/log?key=key", "value")
	// Isolation from the start keeps the hung turns from restarting a host during the deploys.
	cluster.runAdmin("isolate", "tree/room").requireSuccess()
	cluster.deployBuild("hanging")

	client := dialRoom(t, cluster.GetManifest().ListGatewayURLs()[0], "tree/room", nil)
	client.requireEchoOf("alarm")
	require.NoError(t, client.Close(websocket.StatusNormalClosure, ""))
	cluster.waitForHostLogs("turn failed and was rolled back", 1)
	// The room's last socket is removed in the commit that stores its close.
	waitUntil(t, func() error {
		var sockets []map[string]any
		if cluster.queryAdmin(&sockets, "sockets", "tree/room"); len(sockets) > 0 {
			return fmt.Errorf("the room still has the sockets %v", sockets)
		}
		return nil
	})
	cluster.deployBuild("correct")

	expected := map[string]string{"key": "value", "migrated": migratedValue, "close": "1000", "retry_count": "0"}
	time.Sleep(waitTimeout / 2) // Both events are tried again after a minute.
	waitUntil(t, func() error {
		if values := cluster.getTree("room/log").Values; !maps.Equal(values, expected) {
			return fmt.Errorf("the child has the values %.20q", values)
		}
		return nil
	})
}

func TestOnlyDiscardChildRemovesTheSocketsOfAChildThatCannotBeMigrated(t *testing.T) {
	t.Parallel()
	for _, build := range []string{"failing", "hanging"} {
		t.Run(build, func(t *testing.T) {
			t.Parallel()
			cluster := startMigratingCluster(t, time.Second)
			cluster.sendTreeRequest(http.MethodPut, "room/child?key=key", "value")
			gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
			leaving, staying := dialRoom(t, gatewayURL, "tree/room/child", nil), dialRoom(t, gatewayURL, "tree/room/child", nil)
			leaving.requireEcho()
			staying.requireEcho()
			cluster.runAdmin("isolate", "tree/room").requireSuccess()
			cluster.deployBuild(build)

			require.NoError(t, leaving.Close(websocket.StatusNormalClosure, ""))
			cluster.waitForHostLogs("turn failed and was rolled back", 1)
			_, err := cluster.tryTreeRequest(http.MethodDelete, "room", "")
			require.ErrorContains(t, err, "status 500")
			cluster.sendTreeRequest(http.MethodDelete, "room?discard=child", "")
			staying.requireClose(websocket.StatusNormalClosure, "object deleted")
			require.Empty(t, cluster.getTree("room").Children)
			cluster.sendTreeRequest(http.MethodDelete, "room", "")
			require.Zero(t, cluster.getTree("room"))
		})
	}
}

func TestRequestSucceedsIfItsMigrationsExceedTheTurnTimeoutOnlyTogether(t *testing.T) {
	t.Parallel()
	const childCount = 8
	cluster := startMigratingCluster(t, childCount*slowMigrationDuration/2)
	for _, room := range []string{"shared", "isolated"} {
		for index := range childCount {
			cluster.sendTreeRequest(http.MethodPut, fmt.Sprint(room, "/", index, "?key=key"), "value")
		}
	}
	cluster.runAdmin("isolate", "tree/isolated").requireSuccess()
	cluster.deployBuild("slow")
	for _, room := range []string{"shared", "isolated"} {
		children := cluster.getTree(room).Children
		require.Len(t, children, childCount)
		for _, child := range children {
			require.Equal(t, map[string]string{"key": "value", "migrated": migratedValue}, child.Values)
		}
	}
	require.Zero(t, cluster.countHostLogs("a turn timed out"))
}

func TestRoomsOfAnOlderSchemaCanBeReadAndDeletedOnLowDisks(t *testing.T) {
	t.Parallel()
	cluster := startMigratingCluster(t, waitTimeout)
	for _, target := range []string{"read/log", "joined/child", "trimmed/child", "deleted/child", "written/child", "closed/log"} {
		cluster.sendTreeRequest(http.MethodPut, target+"?key=key", "value")
	}
	gatewayURL := cluster.GetManifest().ListGatewayURLs()[0]
	leaving := dialRoom(t, gatewayURL, "tree/closed", nil)
	leaving.requireEcho()
	cluster.deployBuild("correct")
	cluster.fillDisks(faultfile.Settings{FreeBytes: 400 << 20})
	waitUntil(t, func() error {
		if _, err := cluster.tryTreeRequest(http.MethodPut, "probe?key=key", migratedValue); err == nil {
			return errors.New("the stores still accept data")
		}
		return nil
	})

	require.NoError(t, leaving.Close(websocket.StatusNormalClosure, ""))
	migrated := map[string]string{"key": "value", "migrated": migratedValue}
	require.Equal(t, migrated, cluster.getTree("read/log").Values)
	dialRoom(t, gatewayURL, "tree/joined/child", nil).requireEcho()
	cluster.sendTreeRequest(http.MethodDelete, "trimmed/child?key=key", "")
	cluster.sendTreeRequest(http.MethodDelete, "deleted", "")
	_, err := cluster.tryTreeRequest(http.MethodPut, "written/child?key=key", migratedValue)
	require.ErrorContains(t, err, "status 507")

	cluster.freeDisks()
	cluster.waitUntilHealthy()
	waitUntil(t, func() error {
		if code := cluster.getTree("closed/log").Values["close"]; code != "1000" {
			return fmt.Errorf("OnClose stored the code %q", code)
		}
		return nil
	})
	require.Equal(t, migrated, cluster.getTree("written/child").Values)
	cluster.deployBuild("failing") // A child whose migration had not been stored could now not be read.
	require.Equal(t, migrated, cluster.getTree("read/log").Values)
	require.Equal(t, map[string]string{"migrated": migratedValue}, cluster.getTree("trimmed/child").Values)
	require.Zero(t, cluster.getTree("deleted"))
}
