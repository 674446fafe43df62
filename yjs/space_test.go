package yjs_test

import (
	"bytes"
	"net/http"
	"runtime"
	"slices"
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

const (
	fullStorageSize = 1 << 20
	// The text of a full document has pairCount times "-K". Deleting each "-" needs more space than is left.
	pairCount   = 6000
	imageClient = 2
)

func newFullWorkspace(t *testing.T) *workspace {
	w := newWorkspace(t, yjs.Options{}, fullStorageSize)
	require.Equal(t, http.StatusNoContent, w.postUpdate(encodeInsertion(1, 0, strings.Repeat("-K", pairCount))))
	require.Equal(t, http.StatusNoContent, w.postUpdate(encodeBinaryValue(imageClient, 40_000)))
	require.Equal(t, http.StatusNoContent, w.postUpdate(encodeBinaryValue(imageClient+1, 960_000)))
	w.AdvanceClock(time.Minute)
	return w
}

func requireRecoveryAfterImageDeletion(t *testing.T, w *workspace) {
	require.Equal(t, http.StatusNoContent, w.postUpdate(encodeDeletion(imageClient+1, 0, 1)))
	w.AdvanceClock(time.Minute)
	assert.False(t, w.hasDeletedData())
	assert.Equal(t, http.StatusNoContent, w.postUpdate(encodeBinaryValue(7, 500_000)))
	w.Crash()
	assert.GreaterOrEqual(t, bytes.Count(fetchCopy(w.Room), []byte("\x01K")), pairCount)
}

func TestScatteredDeletionDoesNotKeepADocumentFull(t *testing.T) {
	for _, shouldCrash := range []bool{false, true} {
		w := newFullWorkspace(t)
		require.Equal(t, http.StatusNoContent, w.postUpdate(encodeSeparateDeletions(1, pairCount)))
		w.AdvanceClock(time.Minute)
		if shouldCrash {
			w.Crash()
		}
		assert.False(t, strings.Contains(w.readStorage(), "-K-K"), "the letters are stored")
		assert.False(t, w.hasDeletedData(), "erase fails")
		assert.False(t, bytes.Contains(fetchCopy(w.Room), []byte("-K-K")))
		requireRecoveryAfterImageDeletion(t, w)
	}
}

func TestDocumentThatAnEarlierReleaseLeftFullRecovers(t *testing.T) {
	w := newFullWorkspace(t)
	w.runTurn(func(document roomd.Object) {
		const logKey = "l\x00\x00\x00\x00\x00\x02\x00\x00\x00"
		require.NoError(t, document.Storage().Put(logKey, decodeUpdate(t, encodeSeparateDeletions(1, pairCount)).Marshal()))
		size, err := document.MeasureRoomSize()
		require.NoError(t, err)
		require.NoError(t, document.Storage().Put("padding", make([]byte, fullStorageSize-size-20)))
	})
	w.Crash()
	assert.Equal(t, http.StatusRequestEntityTooLarge, w.postUpdate(encodeInsertion(7, 0, "a")))
	w.AdvanceClock(time.Minute)
	requireRecoveryAfterImageDeletion(t, w)
}

func TestDeletionsThatFreeNothingLeaveSpaceForOneThatDoes(t *testing.T) {
	w := newFullWorkspace(t)
	client := uint64(10)
	for count := uint64(1 << 12); count > 0; count /= 8 {
		status := http.StatusNoContent
		for ; status == http.StatusNoContent; client++ {
			status = w.postUpdate(encodeSeparateDeletions(client, count))
			w.AdvanceClock(time.Second)
		}
		require.Equal(t, http.StatusRequestEntityTooLarge, status)
	}
	require.Equal(t, http.StatusNoContent, w.postUpdate(encodeDeletion(imageClient+1, 0, 1)))
	assert.Equal(t, http.StatusNoContent, w.postUpdate(encodeBinaryValue(7, 500_000)))
}

func TestFullDocumentAcceptsADeletionThatExceedsItsFreeSpace(t *testing.T) {
	const rangeCount, rangeLength = 20_000, 49
	encodeRanges := func(firstClock, length uint64) []byte {
		data := lib0.AppendUints(nil, 0, 1, 1, rangeCount)
		for index := range uint64(rangeCount) {
			data = lib0.AppendUints(data, firstClock+index*(rangeLength+1), length)
		}
		return data
	}
	for name, applyDeletion := range map[string]func(*testing.T, *workspace, []byte){
		"POST": func(t *testing.T, w *workspace, data []byte) {
			require.Equal(t, http.StatusNoContent, w.postUpdate(data))
		},
		"socket": func(t *testing.T, w *workspace, data []byte) {
			author := w.syncProvider()
			author.sendUpdate(data)
			require.Zero(t, author.CloseStatus())
		},
		"ApplyUpdate": func(t *testing.T, w *workspace, data []byte) {
			w.runTurn(func(document roomd.Object) { require.NoError(t, yjs.ApplyUpdate(document, data)) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t, yjs.Options{}, 2*fullStorageSize)
			require.Equal(t, http.StatusNoContent, w.postUpdate(encodeInsertion(1, 0, strings.Repeat("secret-", (rangeLength+1)*rangeCount/7+1))))
			require.Equal(t, http.StatusNoContent, w.postUpdate(encodeRanges(rangeLength, 1)))
			require.Equal(t, http.StatusNoContent, w.postUpdate(encodeInsertion(2, 0, "retained")))
			w.AdvanceClock(time.Minute)
			w.runTurn(func(document roomd.Object) {
				size, err := document.MeasureRoomSize()
				require.NoError(t, err)
				require.NoError(t, document.Storage().Put("padding", make([]byte, 2*fullStorageSize-size-10_000)))
			})
			require.Equal(t, http.StatusRequestEntityTooLarge, w.postUpdate(encodeSeparateDeletions(9, rangeCount)), "a deletion that frees nothing")

			applyDeletion(t, w, encodeRanges(0, rangeLength))
			w.Crash()
			content := fetchCopy(w.Room)
			assert.False(t, bytes.Contains(content, []byte("secret")))
			assert.True(t, bytes.Contains(content, []byte("retained")))
			w.AdvanceClock(time.Minute)
			assert.False(t, strings.Contains(w.readStorage(), "secret"))
			assert.False(t, w.hasDeletedData())
			assert.Equal(t, http.StatusNoContent, w.postUpdate(encodeBinaryValue(7, 500_000)))
		})
	}
}

// journal/bugs/yjs-update-that-fits-gets-4413.md
func TestStoredContentNeedsNoSpace(t *testing.T) {
	const failure = "an update was refused for content that the document has"
	for name, size := range map[string]int{"held early": 600_000, "one turn": 2_200_000, "upload": yjs.MaxApplySize + 1000} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t, yjs.Options{}, int64(size)*3/2)
			stored := encodeInsertion(1, 0, strings.Repeat("a", size))
			w.syncProvider().sendUpdate(stored)
			w.AdvanceClock(time.Minute)
			localCopy := decodeUpdate(t, fetchCopy(w.Room))
			reader := w.syncProvider()
			require.Equal(t, size, reader.getClock(1))

			for index, prefix := range []message.Prefix{yWebsocket, hocuspocus} {
				author := syncProvider(t, w.ConnectWith(roomd.Request{Path: "test"}), prefix)
				author.sendUpdate(localCopy.Encode())
				require.Zero(t, author.CloseStatus(), failure)
				author.sendUpdate(stored)
				clientID := uint64(2 + index)
				author.sendUpdate(update.Merge(localCopy, decodeUpdate(t, encodeInsertion(clientID, 0, "b"))).Encode())
				require.Zero(t, author.CloseStatus())
				require.Equal(t, 1, reader.getClock(clientID))
				if prefix == hocuspocus {
					require.Equal(t, slices.Repeat([]message.Type{message.UpdateStored}, 3), author.handleMessages())
				}
			}

			earlyAuthor := &provider{Client: w.ConnectWith(roomd.Request{Path: "test"}), t: t}
			earlyAuthor.sendUpdate(update.Merge(localCopy, decodeUpdate(t, encodeInsertion(4, 0, "c"))).Encode())
			w.AdvanceClock(2 * time.Second)
			require.Zero(t, earlyAuthor.CloseStatus())
			if size < yjs.MaxApplySize {
				require.Equal(t, http.StatusNoContent, w.postUpdate(stored))
			}

			reader.sendUpdate(encodeInsertion(5, 0, strings.Repeat("d", size)))
			require.Equal(t, yjs.CloseTooLarge, reader.CloseStatus().Code)
			w.Crash()
			require.Equal(t, update.StateVector{1: uint64(size), 2: 1, 3: 1, 4: 1}, decodeUpdate(t, fetchDocument(w.Room)).ComputeStateVector())
		})
	}
}

// journal/bugs/refused-updates-stalled-a-full-document.md
func TestRefusalDoesNotReadTheDocument(t *testing.T) {
	const valueSize, valueCount = 500_000, 32
	const documentSize = valueSize * valueCount
	w := newWorkspace(t, yjs.Options{}, documentSize+documentSize/16)
	authors := []*provider{w.syncProvider(), w.syncProvider(), w.syncProvider()}
	for clientID := range uint64(valueCount) {
		require.Equal(t, http.StatusNoContent, w.postUpdate(encodeBinaryValue(1+clientID, valueSize)))
	}
	w.AdvanceClock(time.Minute)
	insertion := encodeBinaryValue(valueCount+1, 600_000)
	var allocatedSizes []uint64
	for _, author := range authors {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		author.sendUpdate(insertion)
		runtime.ReadMemStats(&after)
		require.Equal(t, yjs.CloseTooLarge, author.CloseStatus().Code)
		allocatedSizes = append(allocatedSizes, after.TotalAlloc-before.TotalAlloc)
	}
	t.Log("bytes allocated by each refusal:", allocatedSizes)
	// The first refusal may use the cache, and discards it. The minimum excludes allocations by goroutines of earlier tests.
	assert.Less(t, slices.Min(allocatedSizes[1:]), uint64(documentSize/2))
}

// journal/bugs/yjs-update-that-fits-gets-4413.md
func TestReplacementThatFitsIsStored(t *testing.T) {
	const failure = "a replacement that shrinks the document was refused"
	author := newWorkspace(t, yjs.Options{}, fullStorageSize).syncProvider()
	author.sendUpdate(encodeBinaryValue(1, 600_000))
	require.Zero(t, author.CloseStatus())
	author.sendUpdate(update.Merge(decodeUpdate(t, encodeDeletion(1, 0, 1)), decodeUpdate(t, encodeBinaryValue(2, 500_000))).Encode())
	assert.Zero(t, author.CloseStatus(), failure)
}
