package apitest_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func putValueInMigration(object roomd.Object, _ uint32) error { return putValue(object) }

// newHostWithOldSchema returns a room with the sockets 1 and 2 of "child" and a due alarm, none of whose objects is migrated.
func newHostWithOldSchema(t *testing.T, migrate migrateFunc) (*apptest.Host, *recorder) {
	host, handler := newHost()
	openChildSockets(host, handler)
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error { return root.SetAlarm(host.Now) }))
	deploySchema(host, handler, 1, migrate, migrate)
	return host, handler
}

// requestOnFullStorage runs body in a request, and returns the response's status with the turn's writes.
func requestOnFullStorage(host *apptest.Host, handler *recorder, acceptsMigrations bool, body func(roomd.Object) error) (int, []protocol.Write) {
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) { return roomd.Response{}, body(root) }
	event := newRequestEvent()
	event.IsStorageFull, event.AcceptsMigrations = true, acceptsMigrations
	effects := host.RunTurn(event)
	return int(effects.Outputs[len(effects.Outputs)-1].Status), effects.Writes
}

func TestMigrationThatOnlyRaisesTheSchemaNeedsNoSpace(t *testing.T) {
	host, handler := newHostWithOldSchema(t, nil)
	status, writes := requestOnFullStorage(host, handler, false, loadChild)
	require.Equal(t, http.StatusOK, status)
	require.False(t, app.NeedsSpace(writes))

	deploySchema(host, handler, 1, failMigration, failMigration)
	status, _ = requestOnFullStorage(host, handler, false, loadChild)
	require.Equal(t, http.StatusOK, status, "both objects are stored with the new schema")
}

func TestMigrationBudgetCoversMigrationsButNotHandlers(t *testing.T) {
	host, handler := newHostWithOldSchema(t, putValueInMigration)
	status, writes := requestOnFullStorage(host, handler, true, func(root roomd.Object) error { return root.Storage().Put("other", make([]byte, 1000)) })
	require.Equal(t, http.StatusInsufficientStorage, status)
	require.False(t, slices.ContainsFunc(writes, func(write protocol.Write) bool { return string(write.Key) == "odother" }))

	status, writes = requestOnFullStorage(host, handler, true, loadChild)
	require.Equal(t, http.StatusOK, status)
	require.True(t, app.HasMigrationMarker(writes))
}

func TestRefusedMigrationLosesNoEventAndNoData(t *testing.T) {
	host, handler := newHostWithOldSchema(t, putValueInMigration)
	status, writes := requestOnFullStorage(host, handler, false, loadChild)
	require.Equal(t, http.StatusInsufficientStorage, status)
	require.Empty(t, writes)
	for _, event := range []app.Event{newCloseEvent(1), newFrameEvent(2, ""), {Kind: app.EventAlarm}, {Kind: app.EventConstruct, Object: "o"}} {
		event.IsStorageFull, event.AcceptsMigrations = true, event.Input.Socket != 2 // no client waits for the others
		effects := host.RunTurn(event)
		require.Zero(t, effects.RequiredSchema)
		require.False(t, app.NeedsSpace(effects.Writes))
	}
	handler.takeEvents()

	runTimers(t, host, time.Minute)
	require.Equal(t, []string{"/child close ann 1000", "/child close bob 1013", "/ alarm 0"}, handler.takeEvents())
}

func TestDeleteNeedsNoSpaceForMigrations(t *testing.T) {
	host, handler := newHostWithOldSchema(t, putValueInMigration)
	status, writes := requestOnFullStorage(host, handler, false, roomd.Object.Delete)
	require.Equal(t, http.StatusOK, status)
	require.False(t, app.NeedsSpace(writes))
	require.Equal(t, []string{"a"}, host.Store.Keys.Keys())
}

func TestDeleteUsesTheBudgetForItsMigrations(t *testing.T) {
	host, handler := newHostWithOldSchema(t, putValueInMigration)
	status, _ := requestOnFullStorage(host, handler, true, roomd.Object.Delete)
	require.Equal(t, http.StatusOK, status)
	require.Equal(t, []string{"a"}, host.Store.Keys.Keys())
}
