package apitest_test

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/app/copysource"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
)

// newMovingType has schema 1, whose migration moves one key of the root per step into the child "notes".
func (w *copyWorld) newMovingType() *roomd.Type {
	roomType := w.newType()
	roomType.Schema = 1
	roomType.MigrateStep = func(root roomd.Object, _ roomd.Step) (nextCursor string, err error) {
		notes, err := root.EnsureChild("child", "notes")
		for entry, listError := range root.Storage().List(roomd.Range{Limit: 1}) {
			if entry.Key == "invalid" {
				return "", errInjected
			}
			nextCursor, err = entry.Key, errors.Join(err, listError, notes.Storage().Put(entry.Key, entry.Value), root.Storage().Delete(entry.Key))
		}
		return nextCursor, err
	}
	return roomType
}

func TestRestoreOfAChildFirstMigratesTheAncestorsOfItsSource(t *testing.T) {
	for stepCount := range 3 {
		w := new(copyWorld)
		room := roomtest.New(t, w.newMovingType())
		source := room.AddRoom(w.newType(), "b")
		runCommands(source, ":a=1 :b=2 :c=3")
		source.Deploy(w.newMovingType())
		source.InterruptMigration(roomd.Request{}, stepCount)

		runCommands(room, "notes:k=old notes:restore=box/b/notes")
		w.requireResult(t, "box/b/notes", nil)
		require.Equal(t, "notes(a=1 b=2 c=3)", runCommands(room, ""), "after %d steps", stepCount)
	}
}

func TestRestoreOfAChildFailsIfItsAncestorsCannotBeMigrated(t *testing.T) {
	for expectedError, isDeployed := range map[string]bool{errInjected.Error(): true, "its host has schema 0": false} {
		w := new(copyWorld)
		room := roomtest.New(t, w.newMovingType())
		source := room.AddRoom(w.newType(), "b")
		runCommands(source, ":a=1 :invalid=2 notes:k=1")
		if isDeployed {
			source.Deploy(w.newMovingType())
		}
		runCommands(room, "notes:k=old notes:restore=box/b/notes")
		source.TakeFailures()
		require.ErrorContains(t, w.results[0].Err, expectedError)
		require.Equal(t, "notes(k=old)", runCommands(room, ""))
	}
}

func TestChildOfAStagedCopyDoesNotExist(t *testing.T) {
	source, staging, restoring := newCopyHost(t, "box/a"), newCopyHost(t, "box/b"), newCopyHost(t, "box/c")
	message := runHostCommands(source, "notes:fill=50 :copy=box/b").Messages.Sent[0]
	(&copyTarget{Host: staging, delivery: &protocol.MessageDelivery{Message: message}}).receiveParts(readCopyParts(source)[:3])

	message = runHostCommands(restoring, "notes:k=old notes:restore=box/b/notes").Messages.Sent[0]
	page := staging.Store.ReadPage(protocol.KeyRange{End: []byte{0xff}, MaxBytes: 16 << 20})
	part := copysource.NewSelector("notes").SelectPart(&protocol.RoomPart{Page: page})
	target := copyTarget{Host: restoring, delivery: &protocol.MessageDelivery{Message: message}}
	require.Equal(t, protocol.MessageRejected, target.receiveParts([]*app.CopyPart{part}))
	require.Equal(t, "notes(k=old)", describeHost(restoring))
}

func TestCopyFinishesWhileRequestsCreateAndDeleteTheRoot(t *testing.T) {
	c := newCopyTarget(t, false)
	runAttempt := func() (status protocol.MessageStatus) {
		status = c.receivePart(nil)
		for index := 0; status == protocol.MessageCopying; index++ {
			runHostCommands(c.Host, ":delete")
			status = c.receivePart(c.parts[index])
		}
		return status
	}
	require.Equal(t, protocol.MessageRetry, runAttempt())
	require.Equal(t, protocol.MessageCopied, runAttempt())
	require.Equal(t, "fill=50", describeHost(c.Host))
}

func TestDeletedRoomWithATaskOrAPendingMessageIsInUse(t *testing.T) {
	for _, commands := range []string{":task :delete", ":send=box/absent :delete"} {
		c := newCopyTarget(t, false)
		runHostCommands(c.Host, commands)
		require.Equal(t, protocol.MessageRejected, c.receiveParts(c.parts), commands)
	}
}

func TestKeysOfARoomThatInstallsACopyAreNotDecoded(t *testing.T) {
	c := newCopyTarget(t, true)
	c.receiveParts(c.parts)
	decodeRoomRecord := func() error {
		entry := c.Store.ReadPage(protocol.KeyRange{End: []byte{0xff}, MaxBytes: 1}).Entries[0]
		return getError(c.Application.(app.Inspector).NewEntryDecoder("box").DecodeEntry(entry))
	}
	require.ErrorContains(t, decodeRoomRecord(), "installing a copy")
	describeHost(c.Host)
	require.NoError(t, decodeRoomRecord())
}

func TestRevertDiscardsACopyThatIsStagedInPlace(t *testing.T) {
	roomType := new(copyWorld).newType()
	roomType.Schema = 1
	application, logger := must(roomd.NewApplication(roomType)), slog.New(slog.DiscardHandler)
	source, target := apptest.NewHost(application, "box/a", logger), apptest.NewHost(application, "box/b", logger)
	message := runHostCommands(source, "notes:fill=50 :copy=box/b").Messages.Sent[0]
	(&copyTarget{Host: target, delivery: &protocol.MessageDelivery{Message: message}}).receiveParts(readCopyParts(source)[:3])
	require.Empty(t, target.RunTurn(app.Event{Kind: app.EventRevert}).Failure)
	require.Empty(t, describeHost(target))
}

func TestDepartureOfAReplacedChildDoesNotReachTheChildWithItsPrefix(t *testing.T) {
	roomType := new(copyWorld).newType()
	roomType.ChildTypes[0].Departure = func(last roomd.Frame) (roomd.Frame, error) { return last, nil }
	source, target := newCopyHost(t, "box/a"), apptest.NewHost(must(roomd.NewApplication(roomType)), "box/b", slog.New(slog.DiscardHandler))
	runHostCommands(source, "x:k=1 y:k=1")
	message := runHostCommands(target, "a:k=1 :restore=box/a").Messages.Sent[0]
	target.RunTurn(newOpenEvent(1, protocol.Request{Path: "a"}))

	input := app.MessageEvent{Delivery: &protocol.MessageDelivery{Message: message}, IsVerified: true, Part: readCopyParts(source)[0]}
	outputs := target.RunTurn(app.Event{Kind: app.EventMessage, Message: &input}).Outputs
	departure, isNeeded := app.NewDeparture(&outputs[len(outputs)-1], &protocol.PresenceValue{Payload: []byte("cursor")})
	require.True(t, isNeeded)
	require.Len(t, target.RunTurn(departure).Outputs, 1, "only the gateway's notice")
}
