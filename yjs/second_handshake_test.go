package yjs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// The provider sends the same bytes whether or not it has counted these updates: see test/provider-limits.test.js.
// A second close at once could keep it from ever staying connected, so the room gives the likelier answer.

func TestDeletionInASecondHandshakeIsNotAcknowledged(t *testing.T) {
	room := roomtest.New(t, documentType)
	author := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc")))
	raiseRecountInterval(t, room, author.content)
	author = connectProvider(t, room.Connect(), hocuspocus, author.content)
	author.sendUpdate(encodeDeletion(1, 1, 1))
	statusCount := len(author.handleMessages())
	room.AdvanceClock(10 * time.Second)
	assert.Equal(t, 1, statusCount+len(author.handleMessages()), "only the SyncStep2 is acknowledged")
	assert.True(t, author.IsOpen())
}

func TestBatchThatSpansASecondHandshakeIsNotAcknowledged(t *testing.T) {
	room := roomtest.New(t, documentType)
	author := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc")))
	// The flushDelay batch begins with a deletion before the state vector resets the count, and gets an insertion after it.
	reconnectWithBatch := func(clock uint64) (statuses []message.Type) {
		deletion := decodeUpdate(t, encodeDeletion(1, clock, 1))
		author = connectProvider(t, room.Connect(), hocuspocus, author.content, deletion)
		author.sendUpdate(update.Merge(deletion, decodeUpdate(t, encodeInsertion(2, clock, "x"))).Encode())
		statuses = author.handleMessages()
		room.AdvanceClock(2 * time.Second)
		return statuses
	}
	const countAfterReset = 1
	require.Len(t, reconnectWithBatch(0), countAfterReset)
	require.False(t, author.IsOpen(), "the first handshake must end with a recount")
	assert.Len(t, reconnectWithBatch(1), countAfterReset)
	room.AdvanceClock(time.Minute)
	assert.Equal(t, roomd.CloseTryAgainLater, author.CloseStatus().Code, "a recount must follow the omitted acknowledgment")
}
