package yjs_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

func TestOnUpdateGetsEveryStoredUpdate(t *testing.T) {
	var updates []update.Update
	var hasAuthor []bool
	room := roomtest.New(t, yjs.NewType(yjs.Options{OnUpdate: func(_ roomd.Object, author roomd.Socket, data []byte) error {
		updates, hasAuthor = append(updates, decodeUpdate(t, data)), append(hasAuthor, author != roomd.Socket{})
		return nil
	}}))
	editor := syncProvider(t, room.Connect(), yWebsocket)
	editor.sendUpdate(encodeInsertion(1, 0, "ab"))
	editor.sendUpdate([]byte(emptyUpdate))
	room.SendRequest(roomd.Request{Method: http.MethodPost, Body: encodeInsertion(2, 0, "c")})

	require.Equal(t, []bool{true, false}, hasAuthor)
	require.Equal(t, fetchDocument(room), update.Merge(updates...).Encode())
}

func TestOnUpdateSharesTheStorage(t *testing.T) {
	for _, key := range []string{"last-modified", "l", "last-saved", "b", "bookmark/of/a/user", "editor", "h", "xml"} {
		w := newWorkspace(t, yjs.Options{OnUpdate: func(document roomd.Object, _ roomd.Socket, _ []byte) error {
			return document.Storage().Put(key, []byte("value"))
		}}, 0)
		for _, data := range [][]byte{encodeInsertion(1, 0, "secret"), encodeInsertion(1, 6, "retained"), encodeDeletion(1, 0, 6)} {
			require.Equal(t, http.StatusNoContent, w.postUpdate(data), key)
			w.Crash()
			w.AdvanceClock(time.Minute)
		}
		require.Contains(t, string(fetchCopy(w.Room)), "retained", key)
		require.Contains(t, w.readStorage(), key+"value")
		require.False(t, w.hasDeletedData(), key)
	}
}

func TestLogThatAnEarlierReleasePutBehindAnApplicationKeyIsRead(t *testing.T) {
	w := newWorkspace(t, yjs.Options{}, 0)
	w.runTurn(func(document roomd.Object) {
		require.NoError(t, document.Storage().Put("last-modified", []byte("value")))
		require.NoError(t, document.Storage().Put("last-moe\x80\x00", decodeUpdate(t, encodeInsertion(1, 0, "a")).Marshal()))
		require.NoError(t, document.Storage().Put("last-mof\x90\x00", decodeUpdate(t, encodeInsertion(1, 1, "b")).Marshal()))
	})
	w.Crash()
	w.postUpdate(encodeInsertion(1, 2, "c"))
	w.AdvanceClock(time.Minute)
	w.Crash()
	require.Equal(t, encodeInsertion(1, 0, "abc"), fetchDocument(w.Room))
}

func TestOnUpdateCannotOverwriteTheMarker(t *testing.T) {
	room := roomtest.New(t, yjs.NewType(yjs.Options{OnUpdate: func(document roomd.Object, _ roomd.Socket, _ []byte) error {
		return document.Storage().Put("m", nil)
	}}))
	room.SendRequest(roomd.Request{Method: http.MethodPost, Body: encodeInsertion(1, 0, "a")})
	require.ErrorContains(t, errors.Join(room.TakeFailures()...), `"m", which is reserved`)
	require.Equal(t, emptyUpdate, string(fetchDocument(room)))
}

func TestErrorOfOnUpdateDiscardsTheUpdate(t *testing.T) {
	room := roomtest.New(t, yjs.NewType(yjs.Options{OnUpdate: func(roomd.Object, roomd.Socket, []byte) error { return errors.New("refused") }}))
	syncProvider(t, room.Connect(), yWebsocket).sendUpdate(encodeInsertion(1, 0, "ab"))

	require.Len(t, room.TakeFailures(), 1)
	require.Equal(t, emptyUpdate, string(fetchDocument(room)))
}
