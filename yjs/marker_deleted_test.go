package yjs_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

func (h *documentHost) createCopy(client uint64) update.Update {
	return h.requireCloseCode(0, decodeUpdate(h.t, encodeInsertion(client, 0, "a")))
}

var deletionMethods = map[string]func(*documentHost){
	"request": func(host *documentHost) { host.sendRequest(http.MethodDelete, nil) },
	"command": (*documentHost).runDeleteCommand,
}

func TestStoredDeletionMakesEveryEarlierCopyStale(t *testing.T) {
	for method, deleteDocument := range deletionMethods {
		for name, createAndDelete := range map[string]func(*documentHost) update.Update{
			"lost document": func(host *documentHost) (localCopy update.Update) {
				host.loseWrites(func() { localCopy = host.createCopy(1) })
				deleteDocument(host)
				return localCopy
			},
			"document that survived": func(host *documentHost) update.Update {
				localCopy := host.createCopy(1)
				host.addLostPeriod()
				deleteDocument(host)
				return localCopy
			},
			"deletion just before the period": func(host *documentHost) update.Update {
				localCopy := host.createCopy(1)
				deleteDocument(host)
				host.addLostPeriod()
				return localCopy
			},
		} {
			t.Run(method+"/"+name, func(t *testing.T) {
				host := newDocumentHost(t, documentType, "")
				localCopy := createAndDelete(host)
				host.requireCloseCode(yjs.CloseStale, localCopy, "the copy undid a deletion")
				host.addLostPeriod()
				host.requireCloseCode(yjs.CloseStale, localCopy, "after another recovery")
				host.createCopy(2)
				host.requireCloseCode(yjs.CloseStale, localCopy, "in the next lifetime")
			})
		}
	}
}

func TestLostCopyThatFollowsADeletionIsNotStale(t *testing.T) {
	for method, deleteDocument := range deletionMethods {
		t.Run(method, func(t *testing.T) {
			host := newDocumentHost(t, documentType, "")
			for client := range uint64(3) {
				var localCopy update.Update
				deleteDocument(host)
				host.loseWrites(func() { localCopy = host.createCopy(1 + client) })
				host.requireCloseCode(0, localCopy, "the only copy was refused as stale")
			}
		})
	}
}

func TestCopyOfADocumentThatWasDeletedAndCreatedInTheLostPeriodIsNotStale(t *testing.T) {
	for _, format := range []protocol.Format{protocol.FormatRollouts, protocol.LatestFormat} {
		host := newDocumentHost(t, documentType, "")
		host.Format = format
		host.createCopy(1)
		host.Format = protocol.LatestFormat
		var localCopy update.Update
		host.loseWrites(func() {
			host.sendRequest(http.MethodDelete, nil)
			localCopy = host.createCopy(2)
		})
		synced := host.requireCloseCode(0, localCopy, "the only copy was refused as stale")
		host.requireCloseCode(0, host.requireCloseCode(0, synced))
		require.EqualValues(t, 1, host.fetchCopy().ComputeStateVector()[2])

		host.sendRequest(http.MethodDelete, nil)
		host.requireCloseCode(yjs.CloseStale, localCopy)
		host.requireCloseCode(yjs.CloseStale, synced)
	}
}

// loseRestore returns a host after a forced recovery that has lost a restore, and a copy of the restored document.
func loseRestore(t *testing.T) (host *documentHost, restoredCopy update.Update) {
	host = newDocumentHost(t, documentType, "")
	host.createCopy(1)
	host.loseWrites(func() {
		host.runRestoreCommand(host.Store.Keys.Copy())
		restoredCopy = host.fetchCopy()
	})
	return host, restoredCopy
}

// That copy has the document's marker in its retired form, with which no later deletion could make a copy stale.
func TestCopyFromALostRestoreDoesNotRetireTheMarker(t *testing.T) {
	host, restoredCopy := loseRestore(t)
	host.syncCopy(restoredCopy)
	fetched := host.fetchCopy()
	host.sendRequest(http.MethodDelete, nil)
	host.requireCloseCode(yjs.CloseStale, fetched)
}

// treeRoot creates the children on a socket's path, and deletes the child that a request names, or itself.
type treeRoot struct{ roomd.BaseHandler }

func (treeRoot) OnChildOpen(parent roomd.Object, name string, _ *roomd.Request) error {
	_, err := parent.EnsureChild(map[bool]string{true: "directory", false: "yjs"}[parent.Path() == ""], name)
	return err
}

func (treeRoot) OnRequest(object roomd.Object, request *roomd.Request) (_ roomd.Response, err error) {
	if request.Path != "" {
		if object, err = object.EnsureChild("directory", request.Path); err != nil {
			return roomd.Response{}, err
		}
	}
	return roomd.Response{}, object.Delete()
}

func newTreeRoot(roomd.Object) (roomd.Handler, error) { return treeRoot{}, nil }

var treeType = &roomd.Type{Name: "tree", New: newTreeRoot, ChildTypes: []*roomd.Type{{Name: "directory", New: newTreeRoot}, yjs.NewChildType(yjs.Options{})}}

func TestLostCopyOfAChildIsStaleOnlyAfterTheDeletionOfAnAncestor(t *testing.T) {
	for deletedPath, expectedCode := range map[string]int{"": yjs.CloseStale, "parent": yjs.CloseStale, "other": 0} {
		host := newDocumentHost(t, treeType, "parent/body")
		var localCopy update.Update
		host.loseWrites(func() { localCopy = host.createCopy(1) })
		host.path = deletedPath
		host.sendRequest(http.MethodDelete, nil)
		host.path = "parent/body"
		host.requireCloseCode(expectedCode, localCopy, deletedPath)
	}
}

func TestDeleteCommandIsOrderedAmongRecoveriesWhateverTheEpoch(t *testing.T) {
	for _, firstEpoch := range []protocol.Epoch{1, protocol.NewEpoch(5, 1), protocol.MaxRestorableEpoch} {
		for _, followsFirstRecovery := range []bool{false, true} {
			host := newDocumentHost(t, documentType, "")
			host.Epoch = firstEpoch
			host.runDeleteCommand()
			var localCopy update.Update
			host.loseWrites(func() { localCopy = host.createCopy(1) })
			if followsFirstRecovery {
				host.runDeleteCommand()
			}
			host.addLostPeriod()
			host.addLostPeriod()
			expectedCode := map[bool]int{true: yjs.CloseStale}[followsFirstRecovery]
			host.requireCloseCode(expectedCode, localCopy, "firstEpoch %d", firstEpoch)
		}
	}
}
