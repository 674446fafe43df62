package yjs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
)

func TestRestoreFromACopyRefusesEarlierClients(t *testing.T) {
	for name, opensVersion := range map[string]bool{"unopened version": false, "opened version": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t, yjs.Options{}, 0)
			author := w.syncProvider()
			author.sendUpdate(encodeInsertion(1, 0, "saved"))
			w.runTurn(func(document roomd.Object) { require.NoError(t, document.CopyTo("workspace/test/v1")) })
			author.sendUpdate(encodeInsertion(1, 5, "later"))
			if opensVersion {
				require.Equal(t, 5, syncProvider(t, w.ConnectWith(roomd.Request{Path: "v1"}), yWebsocket).getClock(1))
			}

			w.runTurn(func(document roomd.Object) { require.NoError(t, document.RestoreFrom("workspace/test/v1")) })
			require.Equal(t, roomd.CloseTryAgainLater, author.CloseStatus().Code)
			require.Equal(t, yjs.CloseStale, w.syncProvider(author.content).CloseStatus().Code)
			current := w.syncProvider()
			require.Equal(t, 5, current.getClock(1))

			current.sendUpdate(encodeInsertion(2, 0, "new"))
			w.Crash()
			require.True(t, w.syncProvider(current.content).IsOpen(), "the marker is replaced once")
		})
	}
}

// The page loads its stored copy after its handshake, so it sends only what that copy adds to the restored document.
func TestStaleCopyThatIsLoadedLateIsRefusedAfterRestoreFrom(t *testing.T) {
	for name, opensVersion := range map[string]bool{"unopened version": false, "opened version": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t, yjs.Options{}, 0)
			author := w.syncProvider()
			author.sendUpdate(encodeInsertion(1, 0, "saved"))
			w.runTurn(func(document roomd.Object) { require.NoError(t, document.CopyTo("workspace/test/v1")) })
			author.sendUpdate(encodeDeletion(1, 0, 5))
			if opensVersion {
				syncProvider(t, w.ConnectWith(roomd.Request{Path: "v1"}), yWebsocket)
			}
			w.runTurn(func(document roomd.Object) { require.NoError(t, document.RestoreFrom("workspace/test/v1")) })

			for range 2 { // before and after compaction
				page := w.syncProvider()
				page.sendUpdate(author.content.Subtract(page.content).Encode())
				require.False(t, page.IsOpen(), "the copy undid the restore")
				require.Equal(t, yjs.CloseStale, page.CloseStatus().Code)
				require.Contains(t, string(fetchCopy(w.Room)), "saved")
				w.AdvanceClock(time.Minute)
				w.Crash()
			}
			require.True(t, w.syncProvider(w.syncProvider().content).IsOpen())
		})
	}
}

// journal/bugs/yjs-stale-copy-undoes-restore-of-opened-version.md
func TestStaleCopyIsRefusedAfterThePreviousReleaseRestoredAnOpenedVersion(t *testing.T) {
	const failure = "the copy undid the restore"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	w := newWorkspace(t, yjs.Options{}, 0)
	author := w.syncProvider()
	author.sendUpdate(encodeInsertion(1, 0, "saved"))
	saved := author.content
	author.sendUpdate(encodeDeletion(1, 0, 5))
	w.runTurn(func(document roomd.Object) { // The content has the earlier marker as it is in a copy, and the document has no marker yet.
		for entry, err := range document.Storage().List(roomd.Range{}) {
			require.NoError(t, err)
			require.NoError(t, document.Storage().Delete(entry.Key))
		}
		store, err := docstore.Open(document.Storage(), false)
		require.NoError(t, err)
		require.NoError(t, store.Append(document.Storage(), saved))
	})
	w.Crash()
	page := w.syncProvider()
	require.True(t, page.IsOpen())
	page.sendUpdate(author.content.Subtract(page.content).Encode())
	require.Contains(t, string(fetchCopy(w.Room)), "saved", failure)
}
