package apitest_test

import (
	"bytes"
	"fmt"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestMigrateCanRewriteARoomAboveTheTurnSize(t *testing.T) {
	if knownissue.ExpectFailure(t, `turn size is \d+, maximum is 16777216`) {
		return
	}
	f := newFixture(t)
	value := make([]byte, 64<<10)
	for index := range roomd.MaxTurnSize * 5 / 4 / len(value) {
		f.runTurn(func(root roomd.Object) { f.NoError(root.Storage().Put(strconv.Itoa(index), value)) })
	}
	roomType := f.newType()
	roomType.Schema = 1
	roomType.Migrate = func(root roomd.Object, _ uint32) error {
		convertedValue := bytes.Repeat([]byte{1}, len(value))
		for _, key := range listKeys(root, roomd.Range{}) {
			if err := root.Storage().Put(key, convertedValue); err != nil {
				return err
			}
		}
		return nil
	}
	f.Deploy(roomType)
	f.NoError(f.tryTurn(func(roomd.Object) error { return nil }))
}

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

func TestRoomRunsAfterARollbackOfItsSchema(t *testing.T) {
	if knownissue.ExpectFailure(t, `stored schema 1 is above`) {
		return
	}
	host, handler := newHost()
	for _, schema := range []uint32{0, 1, 0} {
		deploySchema(host, handler, schema, nil, nil)
		handler.onRequest = func(roomd.Object, *roomd.Request) (roomd.Response, error) { return roomd.Response{}, nil }
		require.Empty(t, host.RunTurn(newRequestEvent()).Failure)
	}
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
