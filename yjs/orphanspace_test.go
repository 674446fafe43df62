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
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// encodePage returns a map at clock 0 of client, with about 100 bytes per entry. Nearly all of that is keys.
func encodePage(client, entryCount uint64) []byte {
	data := append(lib0.AppendUints(nil, 1, 1+entryCount, client, 0), "\x07\x01\x01a\x01"...)
	for index := range entryCount {
		data = append(lib0.AppendBytes(lib0.AppendUints(append(data, "\x28\x00"...), client, 0), fmt.Sprintf("%093d", index)), "\x01\x78"...)
	}
	return append(data, 0)
}

// newWorkspaceWithPage returns a room of 1 MiB with a page of 900 KB from client 1.
func newWorkspaceWithPage(t *testing.T) *workspace {
	w := newWorkspace(t, yjs.Options{}, 1<<20)
	require.Equal(t, http.StatusNoContent, w.postUpdate(encodePage(1, 9000)))
	w.AdvanceClock(time.Minute)
	return w
}

func TestEntriesOfAReplacedTypeCountAsFreed(t *testing.T) {
	for entryCount, expectedCode := range map[uint64]int{8000: 0, 11000: yjs.CloseTooLarge} {
		w := newWorkspaceWithPage(t)
		author := w.syncProvider()
		author.sendUpdate(update.Merge(decodeUpdate(t, encodePage(2, entryCount)), decodeUpdate(t, encodeDeletion(1, 0, 9001))).Encode())
		require.Equal(t, expectedCode, author.CloseStatus().Code, "%d entries", entryCount)
		w.AdvanceClock(time.Second)
		require.Less(t, w.measureRoomSize(), int64(1<<20))
	}
}

func TestUpdateThatFitsAfterAPendingSweepIsNotRefusedPermanently(t *testing.T) {
	for _, isMoved := range []bool{false, true} {
		w := newWorkspaceWithPage(t)
		author := w.syncProvider()
		insertion := encodeInsertion(2, 0, strings.Repeat("a", 500_000))
		author.sendUpdate(encodeDeletion(1, 0, 1))
		if isMoved {
			w.Move()
		}
		author.sendUpdate(insertion)
		require.Equal(t, roomd.CloseTryAgainLater, author.CloseStatus().Code)
		w.AdvanceClock(100 * time.Millisecond)
		require.True(t, sendOnSocket(w, insertion))

		w.AdvanceClock(100 * time.Millisecond)
		author = w.syncProvider()
		author.sendUpdate(encodeInsertion(3, 0, strings.Repeat("a", 600_000)))
		require.Equal(t, yjs.CloseTooLarge, author.CloseStatus().Code, "no sweep frees anything")
	}
}
