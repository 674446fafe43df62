package yjs_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

func TestValueLimitIgnoresPrecedingOperations(t *testing.T) {
	w := newWorkspace(t, yjs.Options{}, 0)
	text := strings.Repeat("a", 16_000)
	client := uint64(0)
	for valueSize, expectedStatus := range map[int]int{yjs.MaxValueSize - 16: http.StatusNoContent, yjs.MaxValueSize + 1: http.StatusRequestEntityTooLarge} {
		for _, test := range []struct {
			itemCount             uint64
			textStart, valueStart string
		}{
			{2, "\x04\x01\x01t", "\x03\x01\x01a"}, // a text and a binary item
			{1, "\x08\x01\x01a\x02\x77", "\x74"},  // two elements of one item
		} {
			client++
			data := lib0.AppendBytes(append(lib0.AppendUints(nil, 1, test.itemCount, client, 0), test.textStart...), text)
			data = lib0.AppendBytes(append(data, test.valueStart...), make([]byte, valueSize))
			assert.Equal(t, expectedStatus, w.postUpdate(append(data, 0)), "valueSize %d, itemCount %d", valueSize, test.itemCount)
		}
	}
	w.AdvanceClock(time.Second)
}

// A client with an UndoManager keeps sending a paste that its user has undone.
func TestDeletedValueAboveTheLimitIsNotRefused(t *testing.T) {
	for _, isDeletionKnown := range []bool{false, true} {
		room := roomtest.New(t, documentType)
		deletion := encodeDeletion(1, 0, 1)
		if isDeletionKnown {
			room.SendRequest(roomd.Request{Method: http.MethodPost, Body: deletion})
		}
		paste, text := decodeUpdate(t, encodeBinaryValue(1, yjs.MaxValueSize+1)), decodeUpdate(t, encodeInsertion(2, 0, "text"))
		author := syncProvider(t, room.Connect(), hocuspocus, paste, decodeUpdate(t, deletion), text)
		require.True(t, author.IsOpen(), author.CloseStatus())
		require.Equal(t, 4, syncProvider(t, room.Connect(), yWebsocket).getClock(2))
	}
}
