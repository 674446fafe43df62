package yjs_test

import (
	"errors"
	"net/http"
	"testing"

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

func TestErrorOfOnUpdateDiscardsTheUpdate(t *testing.T) {
	room := roomtest.New(t, yjs.NewType(yjs.Options{OnUpdate: func(roomd.Object, roomd.Socket, []byte) error { return errors.New("refused") }}))
	syncProvider(t, room.Connect(), yWebsocket).sendUpdate(encodeInsertion(1, 0, "ab"))

	require.Len(t, room.TakeFailures(), 1)
	require.Equal(t, emptyUpdate, string(fetchDocument(room)))
}
