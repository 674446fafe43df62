package yjs_test

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// One turn cannot remove what this replacement deletes. The test runs in real time, and holds wherever that turn stops.
func TestOnUpdateCanWriteBeforeTheDeletedContentIsRemoved(t *testing.T) {
	const maxStorageSize, textLength, rangeDistance = 16 << 20, 15 << 20, 16 << 10
	growth := 1
	w := newWorkspace(t, yjs.Options{OnUpdate: func(document roomd.Object, _ roomd.Socket, _ []byte) error {
		value, err := document.Storage().Get("updates")
		require.NoError(t, err)
		return document.Storage().Put("updates", append(value, make([]byte, growth)...))
	}}, maxStorageSize)
	require.True(t, sendOnSocket(w, encodeInsertion(1, 0, strings.Repeat("a", textLength))))
	w.AdvanceClock(time.Minute)
	authors := []*provider{w.syncProvider(), w.syncProvider()}
	replacement := decodeUpdate(t, encodeInsertion(2, 0, strings.Repeat("b", 2<<20)))
	for clock := uint64(0); clock < textLength; clock += rangeDistance {
		deletion := update.Range{ID: update.ID{Client: 1, Clock: clock}, Length: rangeDistance / 4}
		replacement.Deletions = append(replacement.Deletions, deletion)
	}
	authors[0].sendUpdate(replacement.Encode())
	require.Zero(t, authors[0].CloseStatus())

	growth = 1 << 19
	deletion := encodeDeletion(1, rangeDistance/4, 1000)
	authors[0].sendUpdate(deletion)
	assert.NotEqual(t, yjs.CloseTooLarge, authors[0].CloseStatus().Code)
	w.AdvanceClock(time.Minute)
	authors[1].sendUpdate(deletion)
	assert.Zero(t, authors[1].CloseStatus())
	assert.Equal(t, 2<<20, authors[1].getClock(2))
	assert.Less(t, w.measureRoomSize(), int64(textLength))
}

// A client with an UndoManager sends the content that it has deleted.
func TestContentThatTheUpdateItselfDeletesNeedsNoSpace(t *testing.T) {
	const pasteLength = 2 << 20
	for _, keepDeleted := range []bool{false, true} {
		w := newWorkspace(t, yjs.Options{KeepDeleted: keepDeleted}, 4<<20)
		require.True(t, sendOnSocket(w, encodeInsertion(1, 0, strings.Repeat("a", 3<<20))))
		w.AdvanceClock(time.Minute)
		paste := encodeInsertion(2, 0, strings.Repeat("b", pasteLength)+"kept")
		require.False(t, sendOnSocket(w, paste))
		undonePaste := update.Merge(decodeUpdate(t, paste), decodeUpdate(t, encodeDeletion(2, 0, pasteLength)))
		require.Equal(t, !keepDeleted, sendOnSocket(w, undonePaste.Encode()))
		assert.Equal(t, !keepDeleted, strings.Contains(string(fetchCopy(w.Room)), "kept"))
	}
}

// A new instance loads the whole document for the handshake of the provider's retry, during which the room waits.
func TestRefusalKeepsTheLoadedDocument(t *testing.T) {
	const textLength, rangeDistance = 8 << 20, 16 << 10
	runWithoutTimeouts(t, "scattered deletion", func(t *testing.T) {
		w := newWorkspace(t, yjs.Options{}, textLength+textLength/16)
		getInstance := func() (instance roomd.Handler) {
			w.runTurn(func(document roomd.Object) {
				var err error
				instance, err = roomd.GetInstance[roomd.Handler](document)
				require.NoError(t, err)
			})
			return instance
		}
		author, laterAuthor := w.syncProvider(), w.syncProvider()
		require.True(t, sendOnSocket(w, encodeInsertion(1, 0, strings.Repeat("a", textLength))))
		w.AdvanceClock(time.Minute)
		require.True(t, sendInPost(w, encodeScatteredDeletion(textLength, rangeDistance)))
		instance := getInstance()
		author.sendUpdate(encodeInsertion(2, 0, strings.Repeat("b", 300<<10)))
		require.Equal(t, roomd.CloseTryAgainLater, author.CloseStatus().Code)
		assert.True(t, instance == getInstance(), "the refusal has discarded the instance")
		w.AdvanceClock(time.Minute)
		instance = getInstance()
		laterAuthor.sendUpdate(encodeInsertion(2, 0, strings.Repeat("b", 300<<10)))
		require.Equal(t, yjs.CloseTooLarge, laterAuthor.CloseStatus().Code)
		assert.True(t, instance == getInstance(), "the permanent refusal has discarded the instance")
	})
}

// The room's other events wait for this frame. Its allocations show its work, whatever the machine's speed.
func TestHandshakeAfterAScatteredDeletionDoesNotRewriteTheDocument(t *testing.T) {
	if knownissue.ExpectFailure(t, "the handshake has copied the document") {
		return
	}
	const textLength, rangeDistance = 8 << 20, 16 << 10
	w := newWorkspace(t, yjs.Options{}, 0)
	require.True(t, sendOnSocket(w, encodeInsertion(1, 0, strings.Repeat("a", textLength))))
	w.AdvanceClock(time.Minute)
	vector := w.syncProvider().content.ComputeStateVector().Encode()
	require.True(t, sendInPost(w, encodeScatteredDeletion(textLength, rangeDistance)))
	client := &provider{Client: w.ConnectWith(roomd.Request{Path: "test"}), t: t}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	client.sendMessage(message.SyncStep1, vector)
	runtime.ReadMemStats(&after)
	assert.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(textLength/2), "the handshake has copied the document")
}
