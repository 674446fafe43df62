package apitest_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Each of the two migrations fits into a turn by itself.
func TestMigrationSucceedsIfItsClosesNeedALargeMigrationOfADescendant(t *testing.T) {
	if knownissue.ExpectFailure(t, `migrate object "crowded/nested"`) {
		return
	}
	f := newFixture(t)
	f.runTurn(func(root roomd.Object) { ensurePath(root, "crowded", "nested") })
	f.deployClosingMigration()
	f.onClose = func(object roomd.Object, _ roomd.Socket) error {
		if object.Name() != "crowded" {
			return nil
		}
		return getError(object.GetChild("nested"))
	}
	f.NoError(f.tryTurn(func(root roomd.Object) error { return getError(root.GetChild("crowded")) }))
}

// See journal/migration-turns.md#slow-migrations.
func TestConsecutiveHangingMigrationsDelayOtherEventsOnlyBriefly(t *testing.T) {
	if knownissue.ExpectFailure(t, `the next frame has waited too long`) {
		return
	}
	const childCount = 2
	host, handler := newHost()
	handler.onChildOpen = func(root roomd.Object, name string) error { return getError(root.EnsureChild("node", name)) }
	for index := range protocol.SocketID(childCount) {
		host.RunTurn(newOpenEvent(1+index, protocol.Request{Path: fmt.Sprint(index)}))
	}
	var h *timeoutHost
	deploySchema(host, handler, 1, nil, func(roomd.Object, uint32) error { return h.addDuration(virtualTurnTimeout + 1) })
	h = newTimeoutHost(t, host)
	for index := range protocol.SocketID(childCount) {
		h.runEvent(newCloseEvent(1 + index))
	}
	require.Less(t, h.Elapsed, maxEventDuration, "the next frame has waited too long")
}
