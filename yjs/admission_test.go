package yjs_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// encodeReplacement returns the update with which client replaces the first previousLength letters of the client before it.
func encodeReplacement(t *testing.T, client uint64, previousLength int, text string) []byte {
	deletion := decodeUpdate(t, encodeDeletion(client-1, 0, uint64(previousLength)))
	return update.Merge(deletion, decodeUpdate(t, encodeInsertion(client, 0, text))).Encode()
}

// postTextWithoutAlarms leaves the text in the log if it is short.
func (h *documentHost) postTextWithoutAlarms(clock uint64, length int) {
	output := h.sendRequest(http.MethodPost, encodeInsertion(1, clock, strings.Repeat("a", length)))
	require.EqualValues(h.t, http.StatusNoContent, output.Status)
}

func TestDeletionThatShrinksASplitBlockSucceedsAboveTheLimit(t *testing.T) {
	for name, test := range map[string]struct {
		blockLength, logLength int
		maxStorageSize         int64
	}{
		"the block and the log exceed the size of a split": {30_000, 31_000, 1000},
		"the room is within its limit without the log":     {5000, 15_000, 10_000},
	} {
		for _, length := range []uint64{20, 30, 40, 45, 50, 55, 60, 70, 100} {
			t.Run(fmt.Sprint(name, "/", length), func(t *testing.T) {
				host := newDocumentHost(t, documentType, "")
				host.postTextWithoutAlarms(0, test.blockLength)
				host.postTextWithoutAlarms(uint64(test.blockLength), test.logLength)
				fullType := *documentType
				fullType.MaxStorageSize = test.maxStorageSize
				var err error
				host.Application, err = roomd.NewApplication(&fullType)
				require.NoError(t, err)
				host.CrashRoom()
				measureSize := func() (size int) {
					for _, entry := range host.Store.ReadPage(protocol.KeyRange{Start: []byte("od"), End: []byte("oe")}).Entries {
						size += len(entry.Key) + len(entry.Value)
					}
					return size
				}
				previousSize := measureSize()

				require.EqualValues(t, http.StatusNoContent, host.sendRequest(http.MethodPost, encodeDeletion(1, 100, length)).Status)
				assert.Less(t, measureSize(), previousSize)
			})
		}
	}
}

func TestReplacementIsAdmittedByItsNetSize(t *testing.T) {
	for name, test := range map[string]struct {
		length      int
		applyUpdate func(*workspace, []byte) (isStored bool)
		skipsAlarms bool
	}{
		"socket":                {length: 2 << 20, applyUpdate: sendOnSocket},
		"socket, in the log":    {length: 2 << 20, applyUpdate: sendOnSocket, skipsAlarms: true},
		"upload":                {length: yjs.MaxApplySize + 1<<20, applyUpdate: sendOnSocket},
		"POST":                  {length: 2 << 20, applyUpdate: sendInPost},
		"before a state vector": {length: 600_000, applyUpdate: sendEarly},
	} {
		runWithoutTimeouts(t, name, func(t *testing.T) {
			// The application's write shows that the room is within its limit in the turn of the replacement.
			options := yjs.Options{OnUpdate: func(document roomd.Object, _ roomd.Socket, _ []byte) error {
				value, err := document.Storage().Get("updates")
				require.NoError(t, err)
				return document.Storage().Put("updates", append(value, 1))
			}}
			maxStorageSize := int64(test.length) * 5 / 4
			w := newWorkspace(t, options, maxStorageSize)
			reader := w.syncProvider()
			require.True(t, sendOnSocket(w, encodeInsertion(1, 0, strings.Repeat("1", test.length))))
			for client := uint64(2); client <= 3; client++ {
				if !test.skipsAlarms {
					w.AdvanceClock(time.Minute)
				}
				require.True(t, test.applyUpdate(w, encodeReplacement(t, client, test.length, strings.Repeat(fmt.Sprint(client), test.length))))
				require.LessOrEqual(t, w.measureRoomSize(), maxStorageSize)
				require.Equal(t, test.length, reader.getClock(client))
			}
			w.Crash()
			w.AdvanceClock(time.Minute)
			assert.False(t, w.hasDeletedData())
			assert.GreaterOrEqual(t, bytes.Count(fetchCopy(w.Room), []byte("3")), test.length)

			storage := w.readStorage()
			assert.False(t, test.applyUpdate(w, encodeReplacement(t, 4, test.length/2, strings.Repeat("4", test.length))))
			assert.True(t, storage == w.readStorage(), "a refused replacement has changed the document")
		})
	}
}

// runWithoutTimeouts runs a subtest in which computation takes no time. The document bounds some work of a turn in real
// time, so the outcome would otherwise depend on the machine's load.
func runWithoutTimeouts(t *testing.T, name string, test func(*testing.T)) {
	t.Run(name, func(t *testing.T) { synctest.Test(t, test) })
}

func sendOnSocket(w *workspace, data []byte) (isStored bool) {
	author := connectProvider(w.t, w.ConnectWith(roomd.Request{Path: "test"}), yWebsocket)
	author.sendUpdate(data)
	require.Contains(w.t, []int{0, yjs.CloseTooLarge}, author.CloseStatus().Code)
	defer author.Close(roomd.CloseNormal, "")
	return author.IsOpen()
}

func sendEarly(w *workspace, data []byte) (isStored bool) {
	author := &provider{Client: w.ConnectWith(roomd.Request{Path: "test"}), t: w.t}
	author.sendUpdate(data)
	if author.IsOpen() {
		author.Close(roomd.CloseNormal, "")
	}
	require.Contains(w.t, []int{roomd.CloseNormal, yjs.CloseTooLarge}, author.CloseStatus().Code)
	return author.CloseStatus().Code == roomd.CloseNormal
}

func sendInPost(w *workspace, data []byte) (isStored bool) {
	status := w.postUpdate(data)
	require.Contains(w.t, []int{http.StatusNoContent, http.StatusRequestEntityTooLarge}, status)
	return status == http.StatusNoContent
}

func TestInsertionIsNotRefusedWhileADeletionIsBeingCompacted(t *testing.T) {
	const length = 3 << 20
	w := newWorkspace(t, yjs.Options{}, 4<<20)
	require.True(t, sendInPost(w, encodeInsertion(1, 0, strings.Repeat("a", length))))
	w.AdvanceClock(time.Minute)
	author := syncProvider(t, w.ConnectWith(roomd.Request{Path: "test"}), hocuspocus)
	author.sendUpdate(encodeDeletion(1, 0, length))
	insertion := encodeInsertion(2, 0, strings.Repeat("b", length))
	assert.Equal(t, http.StatusServiceUnavailable, w.postUpdate(insertion))
	author.sendUpdate(insertion)
	require.Zero(t, author.CloseStatus())
	assert.Equal(t, []message.Type{message.UpdateStored, message.UpdateStored}, author.handleMessages())
}

func TestFrameDoesNotWaitForTheCompactionOfAWholeDocument(t *testing.T) {
	runWithoutTimeouts(t, "scattered deletion", checkFrameAfterAScatteredDeletion)
}

func checkFrameAfterAScatteredDeletion(t *testing.T) {
	const textLength, rangeDistance = 8 << 20, 16 << 10
	w := newWorkspace(t, yjs.Options{}, textLength+textLength/16)
	authors := []*provider{w.syncProvider(), w.syncProvider()}
	for clock := uint64(0); clock < textLength; clock += textLength / 2 {
		require.True(t, sendInPost(w, encodeInsertion(1, clock, strings.Repeat("a", textLength/2))))
	}
	w.AdvanceClock(time.Minute)
	require.True(t, sendInPost(w, encodeScatteredDeletion(textLength, rangeDistance)))
	insertion := encodeInsertion(2, 0, strings.Repeat("b", 300<<10))
	authors[0].sendUpdate(insertion)
	assert.Equal(t, roomd.CloseTryAgainLater, authors[0].CloseStatus().Code)
	w.AdvanceClock(time.Minute)
	authors[1].sendUpdate(insertion)
	assert.Equal(t, yjs.CloseTooLarge, authors[1].CloseStatus().Code)
}

// encodeScatteredDeletion deletes one letter of client 1 per rangeDistance.
func encodeScatteredDeletion(textLength, rangeDistance uint64) []byte {
	deletion := lib0.AppendUints(nil, 0, 1, 1, textLength/rangeDistance)
	for clock := uint64(100); clock < textLength; clock += rangeDistance {
		deletion = lib0.AppendUints(deletion, clock, 1)
	}
	return deletion
}

// A turn that reads the whole document stalls the room, and can get its host evicted.
func TestSpaceCheckOfAScatteredDeletionTakesBoundedTurns(t *testing.T) {
	const textLength, partLength, rangeDistance = 12 << 20, 4 << 20, 16 << 10
	host := newDocumentHost(t, documentType, "")
	host.syncCopy(update.Update{})
	author := host.lastSocket
	for clock := uint64(0); clock < textLength; clock += partLength {
		host.postTextWithoutAlarms(clock, partLength)
	}
	for host.AlarmTime != 0 {
		host.Now = time.UnixMilli(max(host.AlarmTime, host.Now.UnixMilli()))
		host.RunTurn(app.Event{Kind: app.EventAlarm})
	}
	host.lastSocket = author
	fullType := *documentType
	fullType.MaxStorageSize = textLength
	var err error
	host.Application, err = roomd.NewApplication(&fullType)
	require.NoError(t, err)
	host.CrashRoom()

	deletion := encodeScatteredDeletion(textLength, rangeDistance)
	frame := protocol.Event{Binary: true, Payload: yWebsocket.Encode(message.Update, deletion)}
	for range textLength/partLength - 1 {
		require.Empty(t, host.runEvent(frame), "the check has ended early")
	}
	var outputs []protocol.Output
	for range 2 {
		outputs = append(outputs, host.runEvent(frame)...)
	}
	require.NotEmpty(t, outputs)
	assert.EqualValues(t, yjs.CloseTooLarge, outputs[0].Code)
}

func TestRandomEditsOfAFullRoomNeitherFailNorExceedItsLimit(t *testing.T) {
	const maxStorageSize = 256 << 10
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		w := newWorkspace(t, yjs.Options{}, maxStorageSize)
		var stored []update.Update
		var lengths []uint64
		refusalCount := 0
		for range 150 {
			client, length := uint64(1+len(lengths)), 1+random.Uint64N(1<<random.IntN(18))
			parts := []update.Update{decodeUpdate(t, encodeInsertion(client, 0, strings.Repeat("a", int(length))))}
			for range random.IntN(1 + min(len(lengths), 2)) {
				index := random.IntN(len(lengths))
				clock := random.Uint64N(lengths[index])
				parts = append(parts, decodeUpdate(t, encodeDeletion(uint64(1+index), clock, 1+random.Uint64N(lengths[index]-clock))))
			}
			if len(stored) > 0 && random.IntN(3) == 0 {
				parts = append(parts, stored[random.IntN(len(stored))])
			}
			if changes := update.Merge(parts...); sendOnSocket(w, changes.Encode()) {
				stored = append(stored, changes)
				lengths = append(lengths, length)
			} else {
				refusalCount++
			}
			if random.IntN(4) == 0 {
				w.Crash()
				w.AdvanceClock(time.Minute)
				require.LessOrEqual(t, w.measureRoomSize(), int64(maxStorageSize), "seed %d", seed)
			}
		}
		require.Positive(t, refusalCount)
		expected, actual := update.Merge(stored...), decodeUpdate(t, fetchDocument(w.Room))
		require.Equal(t, expected.ComputeStateVector(), actual.ComputeStateVector(), "seed %d", seed)
		require.Equal(t, expected.Deletions, actual.Deletions, "seed %d", seed)
	}
}

// The turn shrinks at most 2 MiB of blocks, so the room is still above its limit when OnUpdate writes.
func TestLargeReplacementIsAdmittedAlthoughOnUpdateWrites(t *testing.T) {
	const textLength, rangeDistance, rangeLength = 16 << 20, 16 << 10, 4 << 10
	options := yjs.Options{OnUpdate: func(document roomd.Object, _ roomd.Socket, _ []byte) error {
		value, err := document.Storage().Get("updates")
		require.NoError(t, err)
		return document.Storage().Put("updates", append(value, 1))
	}}
	w := newWorkspace(t, options, textLength+textLength/16)
	for clock := uint64(0); clock < textLength; clock += textLength / 4 {
		require.True(t, sendInPost(w, encodeInsertion(1, clock, strings.Repeat("a", textLength/4))))
	}
	w.AdvanceClock(time.Minute)

	deletion := lib0.AppendUints(nil, 0, 1, 1, textLength/rangeDistance) // a quarter of the text
	for clock := uint64(0); clock < textLength; clock += rangeDistance {
		deletion = lib0.AppendUints(deletion, clock, rangeLength)
	}
	insertion := encodeInsertion(2, 0, strings.Repeat("b", textLength/5))
	replacement := update.Merge(decodeUpdate(t, deletion), decodeUpdate(t, insertion)).Encode()
	assert.True(t, sendOnSocket(w, replacement), "the replacement was refused with 4413")
}
