package yjs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// journal/bugs/hocuspocus-queued-edits-confirm-unsent-edits.md shows why no server can prevent this.
func TestHandshakeDoesNotConfirmAnUnsentBatch(t *testing.T) {
	const failure = "the provider's count is zero while it holds a batch"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	// A flushDelay batch began before the handshake. An edit joins it after the SyncStep2, and the provider neither counts nor sends it.
	const countAfterReset = 1
	author := connectProvider(t, roomtest.New(t, documentType).Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "a")))
	assert.Positive(t, countAfterReset-len(author.handleMessages()), failure)
}

// journal/bugs/hocuspocus-deletions-cause-endless-reconnects.md shows why no server can prevent this.
func TestCountedDeletionInASecondHandshakeIsAcknowledged(t *testing.T) {
	const failure = "the provider's count stays above zero until the next recount"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	room := roomtest.New(t, documentType)
	author := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc")))
	var statusCount int
	for clock := range uint64(2) {
		author = connectProvider(t, room.Connect(), hocuspocus, author.content)
		author.sendUpdate(encodeDeletion(1, clock, 1))
		statusCount = len(author.handleMessages())
	}
	room.AdvanceClock(10 * time.Second)
	assert.Equal(t, 2, statusCount+len(author.handleMessages()), failure)
}

// journal/bugs/hocuspocus-deletions-cause-endless-reconnects.md shows why no server can prevent this.
func TestBatchThatSpansASecondHandshakeIsNotAcknowledged(t *testing.T) {
	const failure = "the uncounted batch got a surplus acknowledgment"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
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
	assert.Len(t, reconnectWithBatch(1), countAfterReset, failure)
}
