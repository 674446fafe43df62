package yjs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// A flushDelay batch began before the handshake. An edit joins it after the SyncStep2, and the provider neither counts nor sends it.
func TestHandshakeDoesNotConfirmAnUnsentBatch(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		author := connectProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "a")))
		assert.Empty(t, author.handleMessages(), "the provider's count is zero while it holds a batch")
		author.sendUpdate(encodeInsertion(1, 0, "ab"))
		assert.Equal(t, []message.Type{message.UpdateStored}, author.handleMessages())
		room.AdvanceClock(time.Minute)
		assert.True(t, author.IsOpen())
		assert.Empty(t, room.TakeFailures())
	})
}

func TestChangesOfAHandshakeWithoutALaterUpdateAreConfirmedByTheNext(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		for clientID := range uint64(3) {
			author := connectProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1+clientID, 0, "a")))
			assert.Empty(t, author.handleMessages())
			author.sendMessage(message.SyncStep1, author.content.ComputeStateVector().Encode())
			assert.Empty(t, author.handleMessages(), "after forceSync")
			room.AdvanceClock(time.Second)
			assert.Empty(t, author.handleMessages())
			assert.Equal(t, roomd.CloseTryAgainLater, author.CloseStatus().Code)

			author = connectProvider(t, room.Connect(), hocuspocus, author.content)
			assert.Equal(t, []message.Type{message.UpdateStored}, author.handleMessages())
			room.AdvanceClock(time.Minute)
			assert.True(t, author.IsOpen())
		}
		assert.Empty(t, room.TakeFailures())
	})
}

func TestClientWithALongFlushDelayStaysConnected(t *testing.T) {
	room := roomtest.New(t, documentType)
	author := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "a")))
	room.AdvanceClock(2 * time.Second)
	author = syncProvider(t, room.Connect(), hocuspocus, author.content, decodeUpdate(t, encodeInsertion(1, 1, "b")))
	room.AdvanceClock(5 * time.Second)
	assert.Empty(t, author.handleMessages())
	author.sendUpdate(encodeInsertion(1, 0, "abc"))
	assert.Equal(t, []message.Type{message.UpdateStored}, author.handleMessages())
	room.AdvanceClock(time.Minute)
	assert.True(t, author.IsOpen())
}

func TestWithheldAcknowledgmentDoesNotCancelARecount(t *testing.T) {
	room := roomtest.New(t, documentType)
	content := syncProvider(t, room.Connect(), yWebsocket, decodeUpdate(t, encodeInsertion(1, 0, "abc"))).content
	author := connectProvider(t, room.Connect(), hocuspocus, content, decodeUpdate(t, encodeDeletion(1, 0, 1)))
	author.sendUpdate(update.Merge(decodeUpdate(t, encodeDeletion(1, 1, 1)), decodeUpdate(t, encodeInsertion(2, 0, "d"))).Encode())
	assert.Empty(t, author.handleMessages())
	author.sendUpdate(encodeInsertion(2, 1, "e"))
	assert.Len(t, author.handleMessages(), 2)
	room.AdvanceClock(2 * time.Second)
	assert.Equal(t, roomd.CloseTryAgainLater, author.CloseStatus().Code)
}
