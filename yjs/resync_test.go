package yjs_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// dependentEdit is an insertion of client 2 after clock 2 of client 1.
const dependentEdit = "\x01\x01\x02\x00\x84\x01\x02\x03new\x00"

func TestEditThatDependsOnStaleCopyOfAnotherTabClosesItsAuthor(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		stale := syncProvider(t, room.Connect(), yWebsocket, decodeUpdate(t, encodeInsertion(1, 0, "old"))).content
		room.SendRequest(roomd.Request{Method: http.MethodDelete})
		current := syncProvider(t, room.Connect(), yWebsocket)
		current.content = update.Merge(current.content, stale)
		current.sendUpdate([]byte(dependentEdit))
		current.handleMessages()
		require.False(t, current.IsOpen())
		assert.Equal(t, yjs.CloseStale, current.CloseStatus().Code)
		assert.NotContains(t, string(fetchDocument(room)), "old")
	})
}

func TestDocumentRequestsMissingDependenciesOfAnEdit(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		author := syncProvider(t, room.Connect(), hocuspocus)
		author.content = update.Merge(author.content, decodeUpdate(t, encodeInsertion(1, 0, "tab")))
		author.sendUpdate([]byte(dependentEdit))
		assert.Equal(t, []message.Type{message.UpdateStored}, author.handleMessages(), "expected one acknowledgment per edit")
		assert.Contains(t, string(fetchDocument(room)), "tab")

		author.sendUpdate(encodeInsertion(2, 3, "!"))
		assert.Equal(t, []roomd.Frame{roomd.Binary(hocuspocus.EncodeType(message.UpdateStored))}, author.Receive())
	})
}

func TestCloseDoesNotConfirmAnEditWithMissingDependencies(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		for _, expectedCode := range []int{roomd.CloseTryAgainLater, roomd.CloseNormal} {
			author := syncProvider(t, room.Connect(), yWebsocket)
			author.content = update.Merge(author.content, decodeUpdate(t, encodeInsertion(1, 0, "tab")))
			author.sendUpdate([]byte(dependentEdit))
			if expectedCode == roomd.CloseNormal {
				author.handleMessages()
			}
			author.Close(roomd.CloseNormal, "")
			assert.Equal(t, expectedCode, author.CloseStatus().Code)
		}
		assert.Empty(t, room.TakeFailures())
	})
}
