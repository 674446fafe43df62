package yjs_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// newLargeWorkspace returns a document above MaxApplySize, and a copy of it.
func newLargeWorkspace(t *testing.T) (*workspace, update.Update) {
	w := newWorkspace(t, yjs.Options{}, 0)
	for client := range uint64(3) {
		require.Equal(t, http.StatusNoContent, w.postUpdate(encodeBinaryValue(1+client, yjs.MaxApplySize*3/8)))
	}
	return w, decodeUpdate(t, fetchCopy(w.Room))
}

func TestLargeCopyThatAddsLittleIsMerged(t *testing.T) {
	runWithoutTimeouts(t, "POST", func(t *testing.T) {
		w, localCopy := newLargeWorkspace(t)
		require.Equal(t, http.StatusNoContent, w.postUpdate(update.Merge(localCopy, decodeUpdate(t, encodeInsertion(9, 0, "lost"))).Encode()))
		require.Equal(t, 4, w.syncProvider().getClock(9))
	})
}

// journal/bugs/yjs-large-copy-cannot-be-posted.md
func TestLargeCopyCanBeBroughtBackAfterADeletion(t *testing.T) {
	const failure = "the copy got 413"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	w, localCopy := newLargeWorkspace(t)
	w.SendRequest(roomd.Request{Method: http.MethodDelete})
	status := w.postUpdate(localCopy.Encode())
	require.NotEqual(t, http.StatusRequestEntityTooLarge, status, failure)
	require.Equal(t, http.StatusNoContent, status)
}
