package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

func beginOtherRestore(room *storetest.Room) {
	epoch := room.Header.Epoch
	room.Execute(&protocol.Command{Operation: protocol.OpRestore, Epoch: epoch, NextEpoch: epoch + protocol.RestoreEpochGap, Owner: encodeOwner(1, contentPrevious)})
}

func TestRestoreSkipsARoomWhoseConcurrentRestoreFinishesFirst(t *testing.T) {
	store, requestCount := startInterruptibleStore(t), 0
	store.client.runOnLoop(func() {
		room := store.GetRoom(restoredRoom)
		beginOtherRestore(room)
		store.Intercept = func(*protocol.StoreRequest) storetest.Action {
			if requestCount++; requestCount == 2 { // The first request has returned a restoring room.
				batch := protocol.Batch{Writes: []protocol.Write{{Key: []byte("key"), Value: []byte("other")}}}
				room.Execute(&protocol.Command{Operation: protocol.OpCommit, Epoch: room.Header.Epoch, CommitSeq: 1, Batch: batch})
				room.Execute(&protocol.Command{Operation: protocol.OpRelease, Epoch: room.Header.Epoch, CommitSeq: 1})
			}
			return storetest.Execute
		}
	})
	report, err := store.restoreFile(t, encodeFile(t, newPart(restoredRoom, 0, false)), false)
	require.NoError(t, err)
	require.Equal(t, 1, report.ExistingCount)
	require.Equal(t, "other", string(store.copyRoom().Values["key"]))
}

func TestRestoreFailsIfAnotherTakesOverBeforeItsRelease(t *testing.T) {
	store := startInterruptibleStore(t)
	store.client.runOnLoop(func() {
		store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
			if request.Command.Operation == protocol.OpRelease {
				beginOtherRestore(store.GetRoom(restoredRoom))
			}
			return storetest.Execute
		}
	})
	_, err := store.restoreFile(t, encodeFile(t, &protocol.RoomPart{Room: restoredRoom}), false)
	require.ErrorIs(t, err, errSuperseded)
}
