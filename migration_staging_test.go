package roomd_test

import (
	"cmp"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// newHostWithClosingMigration deploys a Migrate that writes 9 MiB for each child. That of "crowded" also closes socketCount
// sockets with the largest attachment, and then passes each to convert. Their OnClose needs the child "crowded/nested",
// and stores the first byte of the attachment in the root.
func newHostWithClosingMigration(t *testing.T, socketCount protocol.SocketID, convert func(roomd.Socket) error) (*apptest.Host, *recorder) {
	host, handler := newHost()
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error { return loadNestedChild(ensurePath(root, "crowded", "nested")) }))
	handler.onOpen = func(_ roomd.Object, socket roomd.Socket, _ *roomd.Request) error { return setFirstByte(socket, 0) }
	for index := range socketCount {
		host.RunTurn(newOpenEvent(2000+index, protocol.Request{Path: "crowded"}))
	}
	handler.onClose = func(object roomd.Object, socket roomd.Socket) error {
		return cmp.Or(loadNestedChild(object), getRoot(object).Storage().Put(socket.ID(), must(socket.GetAttachment())[:1]))
	}
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, getError(root.GetChild("crowded"))
	}
	deploySchema(host, handler, 1, nil, func(child roomd.Object, _ uint32) error {
		err := putLargeMigration(child)
		for _, socket := range must(collectValues(child.ListSockets(""))) {
			err = errors.Join(err, socket.Close(roomd.CloseTryAgainLater, "reload"), convert(socket))
		}
		return err
	})
	return host, handler
}

func loadNestedChild(object roomd.Object) error {
	return getError(findObject(getRoot(object), "crowded/nested"))
}

func setFirstByte(socket roomd.Socket, value byte) error {
	attachment := make([]byte, roomd.MaxAttachmentSize)
	attachment[0] = value
	return socket.SetAttachment(attachment)
}

func convertFirstByte(socket roomd.Socket) error { return setFirstByte(socket, 1) }

// runRepeatedRequest returns the status of the response. The host crashes after each turn.
func runRepeatedRequest(t *testing.T, host *apptest.Host) int {
	for turnCount := 0; ; turnCount++ {
		require.Less(t, turnCount, 10, "the request is repeated without progress")
		effects := host.RunTurn(newRequestEvent())
		require.LessOrEqual(t, app.MeasureWrites(effects.Writes), roomd.MaxTurnSize)
		if host.CrashRoom(); !effects.Repeat {
			return int(effects.Outputs[len(effects.Outputs)-1].Status)
		}
	}
}

// requireStoredAttachments requires count calls of OnClose, each for an attachment that starts with firstByte, and no remaining timer.
func requireStoredAttachments(t *testing.T, host *apptest.Host, handler *recorder, count int, firstByte byte) {
	require.Zero(t, host.AlarmTime)
	require.NoError(t, runRequest(host, handler, func(root roomd.Object) error {
		entries := must(collectValues(root.Storage().List(roomd.Range{})))
		require.Len(t, entries, count)
		for _, entry := range entries {
			require.Equal(t, []byte{firstByte}, entry.Value)
		}
		return nil
	}))
}

// Each of the two migrations fits into a turn by itself.
func TestMigrationSucceedsIfItsClosesNeedALargeMigrationOfADescendant(t *testing.T) {
	const socketCount = 3 * crowdedSocketCount
	host, handler := newHostWithClosingMigration(t, socketCount, convertFirstByte)
	require.Equal(t, 200, runRepeatedRequest(t, host))
	runTimers(t, host, time.Second)
	requireStoredAttachments(t, host, handler, socketCount, 1)
}

func TestDeleteRunsClosesThatNeedALargeMigrationOfADescendant(t *testing.T) {
	host, handler := newHostWithClosingMigration(t, crowdedSocketCount, convertFirstByte)
	handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
		return roomd.Response{}, ensurePath(root, "crowded").Delete()
	}
	require.Equal(t, 200, runRepeatedRequest(t, host))
	requireStoredAttachments(t, host, handler, crowdedSocketCount, 1)
}

func TestStagedSocketsHaveNoEffectWithoutTheirMigration(t *testing.T) {
	host, handler := newHostWithClosingMigration(t, crowdedSocketCount, convertFirstByte)
	host.RunTurn(newRequestEvent()) // commits the root's migration
	effects := host.RunTurn(newRequestEvent())
	require.Greater(t, app.MeasureWrites(effects.Writes), roomd.MaxTurnSize/4, "the turn stages sockets")
	require.Empty(t, effects.Outputs)

	deploySchema(host, handler, 1, nil, nil)
	for host.RunTurn(app.Event{Kind: app.EventStreamEnd, Gateway: 1, Stream: 1}).Repeat {
	}
	runTimers(t, host, 2*time.Minute)
	requireStoredAttachments(t, host, handler, crowdedSocketCount, 0)
}

func TestMigrationFailsIfItsClosedSocketsCannotBeStaged(t *testing.T) {
	conversionCount := 0
	for name, test := range map[string]struct {
		format  protocol.Format
		convert func(roomd.Socket) error
	}{
		"earlier format": {protocol.FormatRollouts, convertFirstByte},
		"nondeterministic conversion": {protocol.LatestFormat, func(socket roomd.Socket) error {
			conversionCount++
			return setFirstByte(socket, byte(conversionCount/crowdedSocketCount))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			host, handler := newHostWithClosingMigration(t, crowdedSocketCount, test.convert)
			host.Format = test.format
			require.Equal(t, 500, runRepeatedRequest(t, host))
			runTimers(t, host, 2*time.Minute)
			requireStoredAttachments(t, host, handler, 0, 0)
			handler.onRequest = func(root roomd.Object, _ *roomd.Request) (roomd.Response, error) {
				return roomd.Response{}, root.Delete()
			}
			require.Equal(t, 200, runRepeatedRequest(t, host))
		})
	}
}
