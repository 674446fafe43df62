package apitest_test

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The child that this OnClose needs is deleted in the same turn, so no later deploy can run the call.
func TestDeleteRunsACloseHandlerThatNeedsAFailedMigration(t *testing.T) {
	if knownissue.ExpectFailure(t, `does not contain "author0"`) {
		return
	}
	f := newFixtureWithTeams(t, 1, 1)
	f.deployLeafMigration(failMigration)
	f.SendRequest(roomd.Request{})
	f.deployLeafMigration(nil)
	f.SendRequest(roomd.Request{})
	f.AdvanceClock(2 * time.Minute)
	f.Contains(f.listClosedSubjects(), "author0")
}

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
	if knownissue.ExpectFailure(t, `migrate object "crowded"`) {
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

// requireHealthyCloseHandler deletes a parent of faultyCount children for which Migrate calls fail, and of a last one that it migrates.
func requireHealthyCloseHandler(t *testing.T, faultyCount protocol.SocketID, fail func(*timeoutHost) error) {
	host, handler := newHost()
	handler.onChildOpen = func(object roomd.Object, name string) error { return getError(object.EnsureChild("node", name)) }
	for index := range faultyCount {
		host.RunTurn(newOpenEvent(10+index, protocol.Request{Path: "org/faulty" + strconv.Itoa(int(index))}))
	}
	host.RunTurn(newOpenEvent(100, protocol.Request{Subject: "cat", Path: "org/healthy"}))
	var h *timeoutHost
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
		if child.Name() == "org" || child.Name() == "healthy" {
			return nil
		}
		return fail(h)
	})
	h = newTimeoutHost(t, host)
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, root.Delete()
	}
	h.runEvent(newRequestEvent())
	require.Contains(t, handler.takeEvents(), "/org/healthy close cat 1000")
}

func TestDeleteRunsTheCloseHandlerOfAHealthyChildAfterEightFailedMigrations(t *testing.T) {
	if knownissue.ExpectFailure(t, `does not contain "/org/healthy close`) {
		return
	}
	requireHealthyCloseHandler(t, 8, func(*timeoutHost) error { return errInjected })
}

func TestDeleteRunsTheCloseHandlerOfAHealthyChildAfterATimeoutOfItsType(t *testing.T) {
	if knownissue.ExpectFailure(t, `does not contain "/org/healthy close`) {
		return
	}
	requireHealthyCloseHandler(t, 1, func(h *timeoutHost) error { return h.addDuration(time.Hour) })
}

func TestHangingHandlerIsNotRetriedWithoutLimitIfTheRootIsUnmigrated(t *testing.T) {
	if knownissue.ExpectFailure(t, `the events are still stored`) {
		return
	}
	h, _ := startEventsThatLoadAChild(t, false, 0, time.Hour)
	require.Zero(t, h.AlarmTime, "the events are still stored")
}
