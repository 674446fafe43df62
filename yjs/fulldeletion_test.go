package yjs_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

// The blocks that one turn can rewrite free less than the log records of the deletion need.
// See journal/bugs/yjs-full-document-refuses-large-deletion.md.
func TestFullDocumentAcceptsADeletionThatShrinksEachBlockSlightly(t *testing.T) {
	runWithoutTimeouts(t, "POST", checkDeletionThatShrinksEachBlockSlightly)
}

func checkDeletionThatShrinksEachBlockSlightly(t *testing.T) {
	const maxStorageSize, textLength, rangeDistance, rangeLength = 16 << 20, 12 << 20, 400, 28
	deletion := lib0.AppendUints(nil, 0, 1, 1, textLength/rangeDistance)
	for index := range uint64(textLength / rangeDistance) {
		deletion = lib0.AppendUints(deletion, index*rangeDistance, rangeLength)
	}
	// The run with enough free space shows that the deletion shrinks the document.
	for _, freeSize := range []int64{1 << 20, 10_000} {
		w := newWorkspace(t, yjs.Options{}, maxStorageSize)
		for clock := uint64(0); clock < textLength; clock += 4 << 20 {
			require.Equal(t, http.StatusNoContent, w.postUpdate(encodeInsertion(1, clock, strings.Repeat("a", 4<<20))))
		}
		w.AdvanceClock(time.Minute)
		w.runTurn(func(document roomd.Object) {
			size, err := document.MeasureRoomSize()
			require.NoError(t, err)
			for index, remainingSize := 0, maxStorageSize-size-freeSize; remainingSize > 0; index, remainingSize = index+1, remainingSize-1<<20 {
				require.NoError(t, document.Storage().Put(fmt.Sprint("padding", index), make([]byte, min(remainingSize, 1<<20))))
			}
		})
		initialSize := len(w.readStorage())
		status := w.postUpdate(deletion)
		require.False(t, freeSize < 1<<20 && status == http.StatusRequestEntityTooLarge, "the full document refused a deletion that shrinks it")
		require.Equal(t, http.StatusNoContent, status)
		w.AdvanceClock(time.Minute)
		require.Less(t, len(w.readStorage()), initialSize)
	}
}
