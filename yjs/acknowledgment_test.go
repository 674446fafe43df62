package yjs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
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

// With flushDelay, a provider counts a batch at its first edit, and the reset of its handshake discards that count.
func TestBatchThatSpansTheHandshakeIsNotAcknowledged(t *testing.T) {
	for name, test := range map[string]struct {
		beforeReset                []byte
		followsSyncStep2, isClosed bool
	}{
		"deletion":                  {beforeReset: encodeDeletion(1, 0, 1), isClosed: true},
		"deletion after SyncStep2":  {beforeReset: encodeDeletion(1, 0, 1), followsSyncStep2: true, isClosed: true},
		"insertion after SyncStep2": {beforeReset: encodeInsertion(2, 0, "x"), followsSyncStep2: true},
	} {
		t.Run(name, func(t *testing.T) {
			roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
				content := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc"))).content
				author := connectProvider(t, room.Connect(), hocuspocus, content, decodeUpdate(t, test.beforeReset))
				var statuses []message.Type
				if test.followsSyncStep2 {
					statuses = author.handleMessages()
				}
				author.sendUpdate(update.Merge(decodeUpdate(t, test.beforeReset), decodeUpdate(t, encodeInsertion(3, 0, "d"))).Encode())
				assert.Len(t, append(statuses, author.handleMessages()...), 1, "expected only the acknowledgment of the SyncStep2")
				for clock := range uint64(3) {
					room.AdvanceClock(600 * time.Millisecond)
					author.sendUpdate(encodeInsertion(3, 1+clock, "e"))
					assert.Len(t, author.handleMessages(), 1, "a client that keeps editing must stay connected")
				}
				room.AdvanceClock(2 * time.Second)
				assert.Equal(t, test.isClosed, author.CloseStatus().Code == roomd.CloseTryAgainLater)
				assert.Empty(t, room.TakeFailures())
			})
		})
	}
}

func TestNewDeletionAfterAHandshakeWithOfflineEditsIsAcknowledged(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		author := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc")), decodeUpdate(t, encodeDeletion(1, 2, 1)))
		author.sendUpdate(encodeDeletion(1, 1, 1))
		assert.Len(t, author.handleMessages(), 1)
		room.AdvanceClock(time.Minute)
		assert.True(t, author.IsOpen())
	})
}

func TestQueuedCopyOfAnEmptyDocumentIsNotAcknowledged(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		emptyCopy := syncProvider(t, room.Connect(), hocuspocus).content
		author := connectProvider(t, room.Connect(), hocuspocus, emptyCopy)
		author.Receive()
		author.sendMessage(message.Update, emptyCopy.Encode())
		assert.Empty(t, author.Receive(), "after the state vector")

		author = connectSilently(t, room, hocuspocus)
		author.sendMessage(message.Update, emptyCopy.Encode())
		assert.Empty(t, author.Receive(), "before the state vector")
	})
}

func TestClientThatEditsInEveryHandshakeStaysConnected(t *testing.T) {
	for name, test := range map[string]struct {
		encodeEdit    func(clock uint64) []byte
		expectedCount int
	}{
		"queued deletion": {func(clock uint64) []byte { return encodeDeletion(1, clock, 1) }, 1},
		"counted Y.Map.set": {func(clock uint64) []byte {
			// The item has the previous value as its origin, and the update deletes that value.
			data := append(lib0.AppendUints(nil, 1, 1, 2, clock), 0xa8)
			return append(lib0.AppendUints(data, 3, clock), 1, 0x78, 1, 3, 1, byte(clock), 1)
		}, 2},
	} {
		t.Run(name, func(t *testing.T) {
			room := roomtest.New(t, documentType)
			author := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc")))
			for clock := range uint64(2) {
				author.sendUpdate(encodeMapEntry(3, clock, "value"))
			}
			reconnect := func(clock uint64) (statuses []message.Type) {
				author = connectProvider(t, room.Connect(), hocuspocus, author.content)
				author.Receive()
				author.sendUpdate(test.encodeEdit(clock))
				author.sendMessage(message.SyncStep2, author.content.Encode())
				room.AdvanceClock(5 * time.Second)
				return author.handleMessages()
			}
			reconnect(0)
			assert.Equal(t, roomd.CloseTryAgainLater, author.CloseStatus().Code)
			room.AdvanceClock(2 * time.Minute)
			raiseRecountInterval(t, room, author.content)
			assert.Len(t, reconnect(1), test.expectedCount)
			assert.True(t, author.IsOpen())
		})
	}
}

func TestSyncStep2ThatWasQueuedOnAnEarlierSocketIsNotAcknowledged(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		author := connectProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "ab")))
		author.Receive()
		author.sendMessage(message.SyncStep2, encodeInsertion(1, 0, "a"))
		author.sendMessage(message.Update, encodeInsertion(1, 1, "b"))
		assert.Empty(t, author.handleMessages())
		author.sendMessage(message.SyncStep2, author.content.Encode())
		assert.Equal(t, []message.Type{message.UpdateStored}, author.handleMessages())
		assert.True(t, author.IsOpen())
	})
}

func TestQueuedSyncStep2DoesNotConfirmOfflineDeletions(t *testing.T) {
	const failure = "the queued SyncStep2 was acknowledged"
	room := roomtest.New(t, documentType)
	content := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc"))).content
	author := connectProvider(t, room.Connect(), hocuspocus, content, decodeUpdate(t, encodeDeletion(1, 0, 1)))
	author.Receive()
	author.sendMessage(message.SyncStep2, []byte(emptyUpdate))
	assert.Empty(t, author.Receive(), failure)
}

// buildAnswer handles the messages up to the document's state vector, and returns the SyncStep2 without sending it.
func (p *provider) buildAnswer() []byte {
	for _, frame := range p.Receive() {
		messageType, payload, _ := p.prefix.Decode(frame.Data)
		if messageType == message.SyncStep1 {
			vector, err := update.DecodeStateVector(payload)
			require.NoError(p.t, err)
			return p.content.Diff(vector).Encode()
		}
		p.content = update.Merge(p.content, decodeUpdate(p.t, payload))
	}
	require.FailNow(p.t, "the document sent no state vector")
	return nil
}

func TestAnswerToTheStateVectorOfAnotherSocketIsNotAcknowledged(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		content := decodeUpdate(t, encodeInsertion(1, 0, "abc"))
		earlier := connectProvider(t, room.Connect(), hocuspocus, content)
		queuedAnswer := earlier.buildAnswer()

		author := connectProvider(t, room.Connect(), hocuspocus, content, decodeUpdate(t, encodeDeletion(1, 0, 1)))
		answer := author.buildAnswer()
		author.sendMessage(message.SyncStep2, queuedAnswer)
		assert.Empty(t, author.Receive())
		author.sendMessage(message.SyncStep2, answer)
		assert.Equal(t, []message.Type{message.UpdateStored}, author.handleMessages())
		assert.True(t, author.IsOpen())
	})
}

// forceSyncInterval queues a state vector per interval while the provider is offline.
func TestQueuedStateVectorsOfHocuspocusCauseNoFurtherAcknowledgment(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		author := connectProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc")))
		for range 3 {
			author.sendMessage(message.SyncStep1, author.content.ComputeStateVector().Encode())
		}
		assert.Len(t, author.handleMessages(), 1)
		author.sendMessage(message.SyncStep1, author.content.ComputeStateVector().Encode())
		assert.Len(t, author.handleMessages(), 1, "a forceSync after the handshake")
	})
}

func TestOmittedAcknowledgmentIsFollowedByARecount(t *testing.T) {
	room := roomtest.New(t, documentType)
	author := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc")))
	raiseRecountInterval(t, room, author.content)
	author = deleteInHandshake(t, room, author.content)
	room.AdvanceClock(30 * time.Second)
	author.sendUpdate(encodeInsertion(1, 3, "d"))
	room.AdvanceClock(29 * time.Second)
	require.True(t, author.IsOpen(), "such a client is closed at most once a minute")
	room.Crash()
	room.AdvanceClock(2 * time.Second)
	require.False(t, author.IsOpen(), "the provider's count stays above zero")
	assert.Equal(t, roomd.CloseTryAgainLater, author.CloseStatus().Code)

	author = connectProvider(t, room.Connect(), hocuspocus, author.content)
	assert.Len(t, author.handleMessages(), 1)
	room.AdvanceClock(time.Hour)
	assert.True(t, author.IsOpen())
}

// A tab that depends on another's operations gets a second state vector, and can queue its answer too.
func TestQueuedAnswerToALaterStateVectorIsNotAcknowledged(t *testing.T) {
	room := roomtest.New(t, documentType)
	earlier := syncProvider(t, room.Connect(), hocuspocus)
	earlier.sendUpdate(encodeInsertion(1, 0, "abc"))
	earlier.content = update.Merge(earlier.content, decodeUpdate(t, encodeInsertion(2, 0, "d")))
	earlier.handleMessages()
	earlier.sendUpdate(encodeInsertion(2, 1, "e"))
	frames := earlier.Receive()
	messageType, payload, _ := hocuspocus.Decode(frames[len(frames)-1].Data)
	require.Equal(t, message.SyncStep1, messageType)
	vector, err := update.DecodeStateVector(payload)
	require.NoError(t, err)
	queuedAnswer := earlier.content.Diff(vector).Encode()

	author := connectProvider(t, room.Connect(), hocuspocus, earlier.content, decodeUpdate(t, encodeDeletion(1, 0, 1)))
	author.Receive()
	author.sendMessage(message.SyncStep2, queuedAnswer)
	assert.Empty(t, author.Receive(), "the queued SyncStep2 confirmed an offline deletion")
}
