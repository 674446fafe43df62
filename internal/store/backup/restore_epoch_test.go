package backup

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// singleHeaderStore exports savedPart, and applies all commands to header.
type singleHeaderStore struct {
	savedPart protocol.RoomPart
	header    protocol.RoomHeader
}

func (s *singleHeaderStore) OnMessage(l *link.Link, message protocol.Message) {
	request, isCommand := message.(*protocol.StoreRequest)
	if !isCommand {
		l.Send(&protocol.ExportReply{Parts: []protocol.RoomPart{s.savedPart}, IsLast: true})
		return
	}
	status, hasEffect := s.header.CheckCommand(&request.Command)
	if hasEffect {
		s.header.ApplyCommand(&request.Command)
	}
	l.Send(&protocol.StoreReply{ID: request.ID, Result: protocol.Result{Status: status, Header: &s.header}})
}

func (*singleHeaderStore) OnClose(*link.Link, error) {}

func TestRestoreAfterAForcedRecoveryThatLostTheSavedEpoch(t *testing.T) {
	const savedEpoch = 500
	store := &singleHeaderStore{savedPart: *newPart("board/a", 0, false), header: protocol.RoomHeader{Epoch: protocol.NewEpoch(1, 3)}}
	store.savedPart.Epoch = savedEpoch
	client := connectToMock(t, func(loop env.Loop) (string, error) {
		server := link.NewEndpoint(loop, protocol.Identity{Node: "store", Role: protocol.RoleStore}, nil, slog.New(slog.DiscardHandler))
		listener, err := server.Listen("127.0.0.1:0", func(*link.Link) link.Handler { return store })
		if err != nil {
			return "", err
		}
		return listener.Addr(), nil
	})
	client.setFormat(protocol.FormatEpochPrefixes)
	var file bytes.Buffer
	_, err := client.WriteBackup(t.Context(), &file)
	require.NoError(t, err)

	report, err := client.RestoreRooms(t.Context(), bytes.NewReader(file.Bytes()), RestoreOptions{AllowsCountedEpochs: true})
	require.NoError(t, err)
	require.Equal(t, 1, report.ExistingCount, "the recovery must not count as an earlier restore")

	_, err = client.RestoreRooms(t.Context(), bytes.NewReader(file.Bytes()), overwriteAtAnyFormat)
	require.NoError(t, err)
	var epoch protocol.Epoch
	client.runOnLoop(func() { epoch = store.header.Epoch })
	require.Equal(t, protocol.NewEpoch(1, savedEpoch+protocol.RestoreEpochGap), epoch)
}

// A later forced recovery of the target's shard knows nothing of the recoveries of the source's shard.
func TestImportUnderAnotherIDDoesNotCopyThePrefixOfTheEpoch(t *testing.T) {
	part := newPart("board/source", 0, false)
	part.Epoch = protocol.NewEpoch(3, 500)
	store := startInterruptibleStore(t)
	store.client.setFormat(protocol.FormatEpochPrefixes)
	options := RestoreOptions{Source: part.Room, Target: restoredRoom, AllowsCountedEpochs: true}
	_, err := store.client.RestoreRooms(t.Context(), bytes.NewReader(encodeFile(t, part)), options)
	require.NoError(t, err)
	epoch := store.copyRoom().Header.Epoch
	require.Zero(t, epoch.GetPrefix())
	require.GreaterOrEqual(t, epoch.Compact(), part.Epoch.Compact()+protocol.RestoreEpochGap, "task IDs rise, and Yjs sees a restore")
}

var overwriteAtAnyFormat = RestoreOptions{Overwrite: true, AllowsCountedEpochs: true}

// A forced recovery that lost such a restore would lower the room's task IDs.
func TestRestoreAndImportAreRefusedBelowFormat6(t *testing.T) {
	file := encodeFile(t, newPart(restoredRoom, 0, false))
	for _, options := range []RestoreOptions{{Overwrite: true}, {Overwrite: true, Source: restoredRoom, Target: restoredRoom}} {
		store := startInterruptibleStore(t)
		store.setValues(map[string][]byte{"key": []byte("previous")})
		previous := store.copyRoom()
		store.client.setFormat(protocol.FormatEpochPrefixes)
		_, err := store.client.RestoreRooms(t.Context(), bytes.NewReader(file), options)
		require.ErrorIs(t, err, ErrUpgradeInProgress)
		require.Equal(t, previous, store.copyRoom())

		store.client.setFormat(protocol.Format6)
		report, err := store.client.RestoreRooms(t.Context(), bytes.NewReader(file), options)
		require.NoError(t, err)
		require.Equal(t, 1, report.RestoredCount)
	}
}

// restoreEpoch overwrites the room with a backup from savedEpoch, and returns its new epoch.
func (s interruptibleStore) restoreEpoch(t *testing.T, savedEpoch protocol.Epoch) (protocol.Epoch, error) {
	part := newPart(restoredRoom, 0, false)
	part.Epoch = savedEpoch
	_, err := s.client.RestoreRooms(t.Context(), bytes.NewReader(encodeFile(t, part)), overwriteAtAnyFormat)
	return s.copyRoom().Header.Epoch, err
}

func TestRoomCanBeRestoredMoreThan4000Times(t *testing.T) {
	store := startInterruptibleStore(t)
	epoch, clock := protocol.Epoch(1<<32-10), store.client.startEpochClock()
	for range 3 {
		next, err := store.restoreEpoch(t, epoch)
		require.NoError(t, err)
		require.Greater(t, next, epoch)
		require.LessOrEqual(t, next, protocol.NewClockEpoch(time.Now().Add(time.Second)))
		epoch = next
	}
	for range 1_000_000 { // Most of these are ahead of the clock.
		next, err := clock.chooseRestoreEpoch(restoredRoom, epoch, &protocol.RoomPart{Epoch: epoch})
		if err != nil || next <= epoch || next >= 1<<53 {
			t.Fatalf("epoch %d is followed by %d and error %v", epoch, next, err)
		}
		epoch = next
	}
}

func TestRestoreAndDeletionPassTaskIDsIfTheClockIsBehind(t *testing.T) {
	const taskCount = 1_000_000
	store := startInterruptibleStore(t)
	first, err := store.restoreEpoch(t, 1)
	require.NoError(t, err)
	store.client.editStatus(func(status *admin.Status) { status.Time = time.Now().Add(-time.Hour) })
	second, err := store.restoreEpoch(t, 1)
	require.NoError(t, err)
	require.Greater(t, second, first+taskCount)
	deletion, err := store.client.DeleteRoom(t.Context(), restoredRoom)
	require.NoError(t, err)
	require.Greater(t, deletion.Epoch, second+taskCount)
}

func TestDeletionKeepsASmallEpoch(t *testing.T) {
	store := startInterruptibleStore(t)
	store.setValues(nil)
	deletion, err := store.client.DeleteRoom(t.Context(), restoredRoom)
	require.NoError(t, err)
	require.EqualValues(t, 2, deletion.Epoch)
}

func TestRestoreRefusesAnEpochThatItCannotPass(t *testing.T) {
	store := startInterruptibleStore(t)
	epoch, err := store.restoreEpoch(t, 1<<53-1)
	require.ErrorContains(t, err, "the limit is")
	require.Zero(t, epoch)

	store.client.setFormat(protocol.FormatEpochPrefixes)
	epoch, err = store.restoreEpoch(t, protocol.NewClockEpoch(time.Now()))
	require.ErrorIs(t, err, errFileNeedsUpgrade)
	require.Zero(t, epoch)
}

func TestRestoreBelowFormat6NeverCarriesTheEpochCounterIntoThePrefix(t *testing.T) {
	store := startInterruptibleStore(t)
	store.client.setFormat(protocol.FormatEpochPrefixes)
	epoch, err := store.restoreEpoch(t, 1<<32-10)
	require.ErrorContains(t, err, "epoch counter")
	require.Zero(t, epoch)

	lastEpoch, err := store.restoreEpoch(t, protocol.Epoch(maxRestoredCounter))
	require.NoError(t, err)
	require.Zero(t, lastEpoch.GetPrefix())
	last := store.copyRoom()
	_, err = store.restoreEpoch(t, lastEpoch)
	require.ErrorContains(t, err, "epoch counter")
	require.Equal(t, last, store.copyRoom(), "a refusal changes nothing")

	store.client.setFormat(protocol.LatestFormat)
	_, err = store.restoreEpoch(t, lastEpoch)
	require.NoError(t, err, "a backup of the room remains usable")
}
