package yjs_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

func TestQueuedEditOfHocuspocusDoesNotConfirmTheNext(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		author := connectProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "ab")))
		author.Receive()
		author.sendMessage(message.Update, encodeInsertion(1, 0, "a"))
		assert.Empty(t, author.handleMessages())
		author.sendUpdate(encodeInsertion(1, 2, "c"))
		assert.Equal(t, []message.Type{message.UpdateStored}, author.handleMessages(), "the provider counts an edit that follows its vector")
		author.sendMessage(message.SyncStep2, author.content.Encode())
		assert.Equal(t, []message.Type{message.UpdateStored}, author.handleMessages())
		author.sendUpdate(encodeInsertion(1, 3, "d"))
		assert.Equal(t, []message.Type{message.UpdateStored}, author.handleMessages())
		assert.Zero(t, author.CloseStatus())
	})
}

func TestQueuedDeletionOfHocuspocusIsConfirmedByTheNextHandshake(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		content := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc"))).content
		author := connectProvider(t, room.Connect(), hocuspocus, content, decodeUpdate(t, encodeDeletion(1, 1, 2)))
		author.Receive()
		author.sendMessage(message.Update, encodeDeletion(1, 2, 1))
		assert.Zero(t, author.CloseStatus())
		author.sendMessage(message.SyncStep2, author.content.Encode())
		assert.Empty(t, author.handleMessages())
		assert.Equal(t, roomd.CloseTryAgainLater, author.CloseStatus().Code)
		assert.Equal(t, decodeUpdate(t, encodeDeletion(1, 1, 2)).Deletions, decodeUpdate(t, fetchDocument(room)).Deletions)

		author = connectProvider(t, room.Connect(), hocuspocus, author.content)
		assert.Equal(t, []message.Type{message.UpdateStored}, author.handleMessages())
		assert.Zero(t, author.CloseStatus())
		assert.Empty(t, room.TakeFailures())
	})
}
