package yjs_test

import (
	"bytes"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// encodeMaps returns the insertion of count maps into an array, each with one entry under key. Each takes two clocks.
func encodeMaps(client, clock, count uint64, key string) []byte {
	data := lib0.AppendUints(nil, 1, 2*count, client, clock)
	for index := range count {
		data = lib0.AppendUints(append(data, "\x07\x01\x01a\x01\x28\x00"...), client, clock+2*index)
		data = append(lib0.AppendBytes(data, key), "\x01\x78"...)
	}
	return append(data, 0)
}

// encodeSeparateDeletions deletes the first count even clocks of client.
func encodeSeparateDeletions(client, count uint64) []byte {
	data := lib0.AppendUints(nil, 0, 1, client, count)
	for index := range count {
		data = lib0.AppendUints(data, 2*index, 1)
	}
	return data
}

func TestDeletingTurnRemovesTextFromStorage(t *testing.T) {
	for _, paddingSize := range []int{0, 100 << 10} {
		w := newWorkspace(t, yjs.Options{}, 0)
		author := w.syncProvider()
		author.sendUpdate(encodeInsertion(1, 0, "retained"))
		author.sendUpdate(encodeInsertion(1, 8, "secret"+strings.Repeat("x", paddingSize)))
		w.AdvanceClock(time.Second)
		oldCopy := fetchCopy(w.Room)
		author.sendUpdate(encodeDeletion(1, 8, 6))
		for _, data := range [][]byte{[]byte(emptyUpdate), oldCopy, removeMarkers(oldCopy)} {
			w.postUpdate(data)
			assert.False(t, strings.Contains(w.readStorage(), "secret"))
			received := w.syncProvider().content.Encode()
			assert.False(t, bytes.Contains(received, []byte("secret")))
			assert.True(t, bytes.Contains(received, []byte("retained")))
		}
	}
}

func TestDeletedMapLosesItsEntriesInEveryBlock(t *testing.T) {
	w := newWorkspace(t, yjs.Options{}, 0)
	w.postUpdate(encodeMaps(1, 0, 1, "secret key"))
	w.postUpdate(encodeInsertion(2, 0, strings.Repeat("x", 100<<10)))
	// Neither is in the deletion below: client 4 adds a key to the map, and client 3 overwrites its value.
	w.postUpdate([]byte("\x01\x01\x04\x00\x28\x00\x01\x00\x07secret2\x01\x78\x00"))
	w.postUpdate([]byte("\x01\x01\x03\x00\xa8\x04\x00\x01\x77\x0csecret value\x00"))
	w.AdvanceClock(time.Second)
	require.Equal(t, 3, strings.Count(w.readStorage(), "secret"))

	w.postUpdate(encodeDeletion(1, 0, 2))
	assert.Zero(t, bytes.Count(fetchCopy(w.Room), []byte("secret")))
	w.Crash()
	w.AdvanceClock(time.Second)
	assert.Zero(t, strings.Count(w.readStorage(), "secret"))
}

func TestLoserOfConcurrentMapEntriesLeavesStorage(t *testing.T) {
	w := newWorkspace(t, yjs.Options{}, 0)
	for client, value := range []string{"secret", "winner"} {
		data := append(lib0.AppendUints(nil, 1, 1, uint64(client), 0), "\x28\x01\x01m\x01k\x01\x77"...)
		require.Equal(t, http.StatusNoContent, w.postUpdate(append(lib0.AppendBytes(data, value), 0)))
	}
	w.Crash()
	w.AdvanceClock(10 * time.Second)
	for _, content := range []string{w.readStorage(), string(fetchCopy(w.Room))} {
		assert.NotContains(t, content, "secret")
		assert.Contains(t, content, "winner")
	}
}

// encodeMapEntry returns a string value of client for the key "k" of a root map, which has no previous value.
func encodeMapEntry(client, clock uint64, value string) []byte {
	data := append(lib0.AppendUints(nil, 1, 1, client, clock), "\x28\x01\x01m\x01k\x01\x77"...)
	return append(lib0.AppendBytes(data, value), 0)
}

// Each case ends with an update that makes garbage, and yet neither deletes anything nor starts a client's clocks.
func TestDocumentWithoutAlarmStoresNothingDeleted(t *testing.T) {
	for name, updates := range map[string][][]byte{
		"text after its deletion": {encodeInsertion(1, 0, "a"), encodeDeletion(1, 1, 6), encodeInsertion(1, 1, "secret")},
		"repeated text":           {encodeInsertion(1, 0, "asecret"), encodeDeletion(1, 1, 6), encodeInsertion(1, 1, "secret")},
		"insertion in a deleted type": {
			encodeMaps(1, 0, 1, "key"), encodeInsertion(2, 0, "a"), encodeDeletion(1, 0, 2),
			[]byte("\x01\x01\x02\x01\x04\x00\x01\x00\x06secret\x00"),
		},
		"conflict beside a gap": {encodeInsertion(3, 9, "gap"), encodeInsertion(2, 0, "a"), encodeMapEntry(1, 0, "secret"), encodeMapEntry(2, 1, "winner")},
		"conflict that text decides": {
			encodeInsertion(2, 0, "a"), encodeMapEntry(1, 0, "secret"), encodeMapEntry(2, 2, "winner"), encodeInsertion(2, 1, "b"),
		},
		"conflict in merged updates": {
			encodeMapEntry(1, 0, "first"), encodeInsertion(2, 0, "a"), []byte("\x01\x01\x01\x01\x88\x01\x00\x01\x77\x06secret\x01\x01\x01\x00\x01"),
			[]byte("\x01\x01\x02\x01\x88\x01\x00\x01\x77\x06winner\x00"),
		},
	} {
		for _, shouldCrash := range []bool{false, true} {
			w := newWorkspace(t, yjs.Options{}, 0)
			for _, data := range updates {
				if shouldCrash {
					w.Crash()
				}
				require.Equal(t, http.StatusNoContent, w.postUpdate(data))
				w.AdvanceClock(time.Minute)
			}
			assert.NotContains(t, w.readStorage(), "secret", "%s, shouldCrash %t", name, shouldCrash)
			assert.False(t, w.hasDeletedData(), name)
		}
	}
}

func TestChangeByPreviousReleaseInvalidatesTheCleanMark(t *testing.T) {
	w := newWorkspace(t, yjs.Options{}, 0)
	w.postUpdate(encodeInsertion(1, 0, "a secret"))
	w.AdvanceClock(time.Minute)
	w.runTurn(func(document roomd.Object) {
		mark, err := document.Storage().Get("yjs:clean")
		require.NoError(t, err)
		require.NotNil(t, mark)
		const logKey = "l\x00\x00\x00\x00\x00\x00\x01\x00\x00"
		require.NoError(t, document.Storage().Put(logKey, decodeUpdate(t, encodeDeletion(1, 2, 6)).Marshal()))
	})
	w.Crash()
	assert.NotContains(t, string(fetchCopy(w.Room)), "secret")
	w.AdvanceClock(time.Second)
	assert.NotContains(t, w.readStorage(), "secret")
}

func TestDeletingTurnRemovesTextFromTheLog(t *testing.T) {
	w := newWorkspace(t, yjs.Options{}, 0)
	author := w.syncProvider()
	author.sendUpdate(encodeInsertion(1, 0, "a"))
	author.sendUpdate(encodeInsertion(1, 1, "secret retained"))
	author.sendUpdate(encodeDeletion(1, 1, 6))
	assert.NotContains(t, w.readStorage(), "secret")
	w.Crash()
	assert.Contains(t, string(fetchCopy(w.Room)), " retained")
}

func TestReplacedMapsDoNotAccumulate(t *testing.T) {
	const mapCount, replacementCount = 50, 100
	w := newWorkspace(t, yjs.Options{}, 0)
	const length = 1 + 2*mapCount
	for clock := uint64(0); clock < replacementCount*length; clock += length {
		// An array under the key "k" of a root map, and then its maps.
		data := append(lib0.AppendUints(nil, 1, length, 1, clock), "\x27\x01\x01m\x01k\x00"...)
		for index := range uint64(mapCount) {
			data = lib0.AppendUints(data, 0x07, 0, 1, clock, 1, 0x28, 0, 1, clock+1+2*index)
			data = append(data, "\x05label\x01\x78"...)
		}
		require.Equal(t, http.StatusNoContent, w.postUpdate(lib0.AppendUints(data, 1, 1, 1, 0, clock)))
	}
	w.AdvanceClock(time.Second)
	assert.Less(t, len(w.readStorage()), 3000)
	assert.Equal(t, mapCount, bytes.Count(fetchCopy(w.Room), []byte("label")))
}

func TestFullDocumentAcceptsDeletionsAndThenInsertions(t *testing.T) {
	w := newWorkspace(t, yjs.Options{}, 1<<20)
	clock := uint64(0)
	for size := 1 << 18; size > 0; size /= 4 {
		text := strings.Repeat("x", size)
		for w.postUpdate(encodeInsertion(1, clock, text)) == http.StatusNoContent {
			clock += uint64(size)
			w.AdvanceClock(time.Second)
		}
	}
	require.Greater(t, clock, uint64(1_000_000))
	paste := encodeInsertion(2, 0, strings.Repeat("y", 1<<18))
	assert.Equal(t, http.StatusRequestEntityTooLarge, w.postUpdate(paste))
	assert.Equal(t, http.StatusNoContent, w.postUpdate(encodeSeparateDeletions(1, 100)), "these grow the document")
	w.syncProvider().sendUpdate(encodeDeletion(1, 0, clock/2))
	w.AdvanceClock(time.Second)
	assert.Equal(t, http.StatusNoContent, w.postUpdate(paste))
}

func TestCollectedCopyDoesNotReplaceHistory(t *testing.T) {
	// A Y.Doc with garbage collection has one deleted item for both insertions.
	const collectedCopy = "\x01\x01\x01\x00\x01\x01\x01t\x0b\x01\x01\x01\x00\x0b"
	w := newWorkspace(t, yjs.Options{KeepDeleted: true}, 0)
	w.postUpdate(encodeInsertion(1, 5, "second"))
	w.Crash()
	w.postUpdate([]byte(collectedCopy))
	assert.Contains(t, string(fetchCopy(w.Room)), "second")
	w.postUpdate(encodeBinaryValue(2, 64<<10)) // makes compaction due
	w.AdvanceClock(time.Second)
	assert.True(t, strings.Contains(w.readStorage(), "second"))
}

func TestCopyThatMissedTheFirstEditCannotReviveDeletedDocument(t *testing.T) {
	for _, isEditStored := range []bool{true, false} {
		w := newWorkspace(t, yjs.Options{}, 0)
		author := w.syncProvider()
		if isEditStored {
			author.sendUpdate(encodeInsertion(1, 0, "old")) // It reads no reply.
		}
		w.SendRequest(roomd.Request{Method: http.MethodDelete})
		assert.Equal(t, yjs.CloseStale, w.syncProvider(author.content, decodeUpdate(t, encodeInsertion(1, 0, "old"))).CloseStatus().Code)
		assert.Equal(t, emptyUpdate, string(fetchCopy(w.Room)))
	}
}

func TestNoCopyRevivesDeletedDocument(t *testing.T) {
	w := newWorkspace(t, yjs.Options{}, 0)
	w.postUpdate(encodeInsertion(1, 0, "old"))
	copies := [][]byte{fetchCopy(w.Room)}
	w.runTurn(func(document roomd.Object) {
		data, err := yjs.ReadUpdate(document)
		require.NoError(t, err)
		copies = append(copies, data)
	})
	w.SendRequest(roomd.Request{Method: http.MethodDelete})
	for _, data := range copies {
		assert.Equal(t, yjs.CloseStale, w.syncProvider(decodeUpdate(t, data)).CloseStatus().Code)
	}
	assert.Equal(t, emptyUpdate, string(fetchCopy(w.Room)))
}

func TestDeletedRangesAreLimitedPerDocument(t *testing.T) {
	w := newWorkspace(t, yjs.Options{}, 0)
	for client := range uint64(2) {
		require.Equal(t, http.StatusNoContent, w.postUpdate(encodeSeparateDeletions(client, update.MaxDocumentRangeCount/2)))
	}
	assert.Equal(t, http.StatusRequestEntityTooLarge, w.postUpdate(encodeDeletion(2, 0, 1)))
	assert.Equal(t, http.StatusNoContent, w.postUpdate(encodeDeletion(1, 1, 1)), "this joins two ranges")
}

// BenchmarkTyping measures an update of a document of 100 KiB, in which every nth character is deleted again.
func BenchmarkTyping(b *testing.B) {
	for name, deletionInterval := range map[string]uint64{"no deletions": 1 << 62, "20% deletions": 4, "50% deletions": 1} {
		b.Run(name, func(b *testing.B) {
			w := newWorkspace(b, yjs.Options{}, 0)
			author := w.syncProvider(decodeUpdate(b, encodeInsertion(1, 0, strings.Repeat("x", 100<<10))))
			for clock, shouldDelete := uint64(100<<10), false; b.Loop(); w.AdvanceClock(time.Millisecond) {
				if shouldDelete {
					author.sendMessage(message.Update, encodeDeletion(1, clock-1, 1))
				} else {
					author.sendMessage(message.Update, encodeInsertion(1, clock, "x"))
					clock++
				}
				shouldDelete = !shouldDelete && clock%deletionInterval == 0
			}
		})
	}
}

// BenchmarkReadAfterChange measures a GET of a document of 200,000 items (2 MB) after each change.
func BenchmarkReadAfterChange(b *testing.B) {
	const mapCount = 100_000
	for name, change := range map[string]func(w *workspace, index uint64){
		"keystroke":     func(w *workspace, index uint64) { w.postUpdate(encodeInsertion(2, index, "x")) },
		"deleted value": func(w *workspace, index uint64) { w.postUpdate(encodeDeletion(1, 2*(index%mapCount)+3, 1)) },
		"deleted map":   func(w *workspace, index uint64) { w.postUpdate(encodeDeletion(1, 4*(index%mapCount)+4, 2)) },
		"hibernation":   func(w *workspace, _ uint64) { w.Hibernate() },
	} {
		b.Run(name, func(b *testing.B) {
			w := newWorkspace(b, yjs.Options{}, 0)
			w.postUpdate(encodeMaps(1, 0, mapCount, "property"))
			w.postUpdate(encodeDeletion(1, 0, 2))
			w.AdvanceClock(time.Minute)
			for index := uint64(0); b.Loop(); index++ {
				change(w, index)
				fetchCopy(w.Room)
			}
		})
	}
}
