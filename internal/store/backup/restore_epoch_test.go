package backup

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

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
	var file bytes.Buffer
	_, err := client.WriteBackup(t.Context(), &file)
	require.NoError(t, err)

	report, err := client.RestoreRooms(t.Context(), bytes.NewReader(file.Bytes()), RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, 1, report.ExistingCount, "the recovery must not count as an earlier restore")

	_, err = client.RestoreRooms(t.Context(), bytes.NewReader(file.Bytes()), RestoreOptions{Overwrite: true})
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
	_, err := store.client.RestoreRooms(t.Context(), bytes.NewReader(encodeFile(t, part)), RestoreOptions{Source: part.Room, Target: restoredRoom})
	require.NoError(t, err)
	epoch := store.copyRoom().Header.Epoch
	require.Zero(t, epoch.GetPrefix())
	require.GreaterOrEqual(t, epoch.Compact(), part.Epoch.Compact()+protocol.RestoreEpochGap, "task IDs rise, and Yjs sees a restore")
}

func TestRestoreNeverCarriesTheEpochCounterIntoThePrefix(t *testing.T) {
	restoreEpoch := func(store interruptibleStore, savedEpoch protocol.Epoch) error {
		part := newPart(restoredRoom, 0, false)
		part.Epoch = savedEpoch
		_, err := store.client.RestoreRooms(t.Context(), bytes.NewReader(encodeFile(t, part)), RestoreOptions{Overwrite: true})
		return err
	}
	store := startInterruptibleStore(t)
	require.ErrorContains(t, restoreEpoch(store, 1<<32-10), "epoch counter")
	require.Zero(t, store.copyRoom().Header.Epoch)

	require.NoError(t, restoreEpoch(store, 3_999_000_001))
	last := store.copyRoom()
	require.ErrorContains(t, restoreEpoch(store, 1), "epoch counter")
	require.Equal(t, last, store.copyRoom(), "a refusal changes nothing")
	require.NoError(t, restoreEpoch(startInterruptibleStore(t), last.Header.Epoch), "a backup of the room remains usable")
}
