package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (s interruptibleStore) decodeHostState(t *testing.T) protocol.HostState {
	room := s.copyRoom()
	state, err := room.Header.Metadata.DecodeHostState()
	require.NoError(t, err)
	return state
}

func TestRestoredHeaderAnnouncesPendingMessagesAndTheRestore(t *testing.T) {
	store, part := startInterruptibleStore(t), newPart(restoredRoom, 0, false)
	part.Page.Entries[0].Key = []byte(app.MessageRef{Peer: "board/b"}.GetPendingKey())
	_, err := store.restoreFile(t, encodeFile(t, part), true)
	require.NoError(t, err)
	require.True(t, store.decodeHostState(t).HasPendingMessages)
	require.Equal(t, mockRestore.BeginView, store.decodeHostState(t).LastRestore.BeginView)

	_, err = store.client.DeleteRoom(t.Context(), restoredRoom)
	require.NoError(t, err)
	require.False(t, store.decodeHostState(t).HasPendingMessages)
	require.Zero(t, store.decodeHostState(t).LastRestore.BeginView)
}

func TestRestoreRevokesTheStreamOfSuspendedSockets(t *testing.T) {
	store, part := startInterruptibleStore(t), newPart(restoredRoom, 0, false)
	part.Streams, part.Page.Entries[0].Key = nil, append([]byte("b12345678"), app.TimerSuspension)
	_, err := store.restoreFile(t, encodeFile(t, part), true)
	require.NoError(t, err)
	expected := protocol.SuspensionStream
	expected.TrimmedSeq = protocol.RevokedSeq
	require.Equal(t, []protocol.StreamState{expected}, store.copyRoom().Header.Streams)
}

func TestRolloutTracksARestoredOrAbortedRoomWithItsSchema(t *testing.T) {
	store := startInterruptibleStore(t)
	store.client.editStatus(func(status *admin.Status) {
		status.Rollout = &admin.Rollout{State: admin.RolloutRunning, RaisesSchema: true, RegularSchemas: map[string]uint32{"board": 1}}
	})
	for schema, expectedOwner := range []protocol.Incarnation{0, 0, protocol.RolloutOwner} {
		part := newPart(restoredRoom, 0, false)
		part.Schema, part.Streams = uint32(schema), nil
		_, err := store.restoreFile(t, encodeFile(t, part), true)
		require.NoError(t, err)
		require.Equal(t, expectedOwner, store.copyRoom().Header.Owner, "schema %d", schema)
	}

	file := encodeFile(t, newPart(restoredRoom, 0, true), newPart(restoredRoom, 1, false))
	store.interruptAfter(3)
	_, err := store.restoreFile(t, file, true)
	require.ErrorIs(t, err, errSuperseded)
	report, err := store.client.AbortRestore(t.Context(), bytes.NewReader(file), RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, AbortReport{ReleasedCount: 1}, report)
	require.Equal(t, protocol.RolloutOwner, store.copyRoom().Header.Owner)
}

func TestAbortOfAnImportNeedsNoSourceRoom(t *testing.T) {
	store := startInterruptibleStore(t)
	store.setValues(map[string][]byte{"key": []byte("previous")})
	store.interruptAfter(3)
	_, err := store.restoreFile(t, encodeFile(t, newPart(restoredRoom, 0, true), newPart(restoredRoom, 1, false)), true)
	require.ErrorIs(t, err, errSuperseded)
	otherFile := encodeFile(t, newPart("board/other", 0, false))
	report, err := store.client.AbortRestore(t.Context(), bytes.NewReader(otherFile), RestoreOptions{Source: restoredRoom, Target: restoredRoom})
	require.NoError(t, err)
	require.Equal(t, AbortReport{ReleasedCount: 1}, report)
}
