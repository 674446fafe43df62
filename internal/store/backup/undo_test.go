package backup

import (
	"bytes"
	"maps"
	"math"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/store/storeclient/storetest"
)

const restoredRoom = "board/a"

// interruptibleStore is a store with one room.
type interruptibleStore struct {
	*storetest.Store
	client *Client
}

func startInterruptibleStore(t *testing.T) (s interruptibleStore) {
	s.client = connectToMock(t, func(loop env.Loop) (address string, err error) {
		if s.Store, err = storetest.Start(loop, "store", "127.0.0.1:0"); err != nil {
			return "", err
		}
		s.Latency = 0
		var view protocol.View
		s.AddToView(&view)
		return view.Members[0].Address, nil
	})
	return s
}

// interruptAfter fences the room's writer after requestCount requests for the room. Like a killed one, it changes nothing more.
func (s interruptibleStore) interruptAfter(requestCount int) {
	s.client.runOnLoop(func() {
		s.Intercept = func(request *protocol.StoreRequest) storetest.Action {
			if request.Command.Room != restoredRoom {
				return storetest.Execute
			}
			if requestCount--; requestCount == -1 {
				s.GetRoom(restoredRoom).Header.Epoch++
			}
			return storetest.Execute
		}
	})
}

func (s interruptibleStore) setValues(values map[string][]byte) {
	s.client.runOnLoop(func() {
		s.Rooms[restoredRoom] = &storetest.Room{Header: protocol.RoomHeader{Epoch: 1, CommitSeq: 1}, Values: maps.Clone(values)}
	})
}

func (s interruptibleStore) copyRoom() (room storetest.Room) {
	s.client.runOnLoop(func() {
		room = *s.GetRoom(restoredRoom)
		room.Values = maps.Clone(room.Values)
	})
	return room
}

// Every combination of an interrupted restore, an interrupted repetition or abort, and a complete abort is run.
func TestInterruptedOverwriteKeepsThePreviousContent(t *testing.T) {
	const maxRequestCount = 13
	previous := map[string][]byte{"a": make([]byte, undoPageBytes), "b": []byte("previous"), "key": []byte("previous")}
	restored := map[string][]byte{"key": []byte("value"), "last": []byte("value")}
	lastPart := newPart(restoredRoom, 1, false)
	lastPart.Page.Entries[0].Key = []byte("last")
	file := encodeFile(t, newPart(restoredRoom, 0, true), lastPart)

	store := startInterruptibleStore(t)
	runRestore := func() error {
		_, err := store.client.RestoreRooms(t.Context(), bytes.NewReader(file), RestoreOptions{Overwrite: true})
		return err
	}
	runAbort := func() error {
		_, err := store.client.AbortRestore(t.Context(), bytes.NewReader(file), RestoreOptions{})
		return err
	}
	runInterrupted := func(run func() error, requestCount int) {
		store.interruptAfter(requestCount)
		if err := run(); err != nil {
			require.ErrorIs(t, err, errSuperseded)
			require.Less(t, requestCount, maxRequestCount)
		}
	}
	for firstCount := range maxRequestCount + 1 {
		for secondCount := range maxRequestCount + 1 {
			for _, runSecond := range []func() error{runRestore, runAbort} {
				store.setValues(previous)
				runInterrupted(runRestore, firstCount)
				runInterrupted(runSecond, secondCount)
				expected := previous
				if values := store.copyRoom().Values; values["last"] != nil || values[undoKeyPrefix+"last"] != nil {
					expected = restored
				}

				store.interruptAfter(math.MaxInt)
				require.NoError(t, runAbort())
				room := store.copyRoom()
				require.False(t, room.Header.IsRestoring())
				require.True(t, reflect.DeepEqual(expected, room.Values), "firstCount=%d, secondCount=%d", firstCount, secondCount)
			}
		}
	}
}

func TestAbortLeavesARoomWithoutPreviousContentToTheNextRestore(t *testing.T) {
	file := encodeFile(t, newPart(restoredRoom, 0, true), newPart(restoredRoom, 1, false))
	store := startInterruptibleStore(t)
	store.interruptAfter(5) // the first part is committed
	_, err := store.client.RestoreRooms(t.Context(), bytes.NewReader(file), RestoreOptions{})
	require.ErrorIs(t, err, errSuperseded)

	abortReport, err := store.client.AbortRestore(t.Context(), bytes.NewReader(file), RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, AbortReport{IncompleteRooms: []protocol.RoomID{restoredRoom}}, abortReport)

	report, err := store.client.RestoreRooms(t.Context(), bytes.NewReader(file), RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, RestoreReport{RestoredCount: 1}, report)
	require.Equal(t, map[string][]byte{"key": []byte("value")}, store.copyRoom().Values)
}

func TestAbortReturnsThePreviousContentOnLowDisks(t *testing.T) {
	store, file := startInterruptibleStore(t), encodeFile(t, newPart(restoredRoom, 0, false))
	store.setRoomOfEarlierRestore(map[string][]byte{"key": []byte("partial"), undoMarkerKey: nil, undoKeyPrefix + "key": []byte("previous")})
	refusedCount := 0
	store.client.runOnLoop(func() {
		store.Intercept = func(request *protocol.StoreRequest) storetest.Action {
			if writes := request.Command.Batch.Writes; app.NeedsSpace(writes) && !app.HasMigrationMarker(writes) {
				refusedCount++
			}
			return storetest.Execute
		}
	})
	_, err := store.client.AbortRestore(t.Context(), bytes.NewReader(file), RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, map[string][]byte{"key": []byte("previous")}, store.copyRoom().Values)
	require.Zero(t, refusedCount, "a store that is low on space refuses such commits")
}

func TestAbortRecordsItsEpoch(t *testing.T) {
	store, file := startInterruptibleStore(t), encodeFile(t, newPart(restoredRoom, 0, false))
	store.setRoomOfEarlierRestore(map[string][]byte{"key": []byte("partial"), undoMarkerKey: nil, undoKeyPrefix + "key": []byte("previous")})
	_, err := store.client.AbortRestore(t.Context(), bytes.NewReader(file), RestoreOptions{})
	require.NoError(t, err)
	header := store.copyRoom().Header
	state, err := header.Metadata.DecodeHostState()
	require.NoError(t, err)
	require.Equal(t, protocol.HostState{AbortEpoch: header.Epoch}, state)
}

// A Yjs document takes a second gap for a restore that an earlier release has completed.
func TestInterruptedRestoresBelowFormat6AddOneGapTogether(t *testing.T) {
	file := encodeFile(t, newPart(restoredRoom, 0, true), newPart(restoredRoom, 1, false))
	store := startInterruptibleStore(t)
	store.client.setFormat(protocol.FormatEpochPrefixes)
	store.setValues(map[string][]byte{"key": []byte("previous")})
	for _, attemptCount := range []int{3, 1} {
		for range attemptCount {
			store.interruptAfter(3)
			_, err := store.client.RestoreRooms(t.Context(), bytes.NewReader(file), overwriteAtAnyFormat)
			require.ErrorIs(t, err, errSuperseded)
		}
		store.interruptAfter(math.MaxInt)
		_, err := store.client.AbortRestore(t.Context(), bytes.NewReader(file), RestoreOptions{})
		require.NoError(t, err)
		header := store.copyRoom().Header
		state, err := header.Metadata.DecodeHostState()
		require.NoError(t, err)
		require.Equal(t, protocol.HostState{AbortEpoch: header.Epoch}, state)
		require.EqualValues(t, 1, header.Epoch/protocol.RestoreEpochGap)
	}
}

// A Yjs document that has not been loaded since needs both to tell the aborted restores from a completed one.
func TestAbortKeepsTheGapsOfEarlierReleases(t *testing.T) {
	const gapCount = 63
	file := encodeFile(t, newPart(restoredRoom, 0, true), newPart(restoredRoom, 1, false))
	store := startInterruptibleStore(t)
	store.client.setFormat(protocol.FormatEpochPrefixes)
	store.setValues(map[string][]byte{"key": []byte("previous")})
	store.client.runOnLoop(func() {
		header := &store.GetRoom(restoredRoom).Header
		header.Epoch += gapCount * protocol.RestoreEpochGap
		header.Metadata.HostState = wire.Append(nil, &protocol.HostState{AbortEpoch: 3 * protocol.RestoreEpochGap, ExtraAbortedGaps: 2})
	})
	store.interruptAfter(3)
	_, err := store.client.RestoreRooms(t.Context(), bytes.NewReader(file), overwriteAtAnyFormat)
	require.ErrorIs(t, err, errSuperseded)
	store.interruptAfter(-1)
	_, err = store.client.AbortRestore(t.Context(), bytes.NewReader(file), RestoreOptions{})
	require.NoError(t, err)
	header := store.copyRoom().Header
	state, err := header.Metadata.DecodeHostState()
	require.NoError(t, err)
	require.Equal(t, protocol.HostState{AbortEpoch: header.Epoch, ExtraAbortedGaps: 2}, state)
	require.EqualValues(t, gapCount, header.Epoch/protocol.RestoreEpochGap)
}
