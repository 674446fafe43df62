package yjs_test

import (
	"net/http"
	"testing"
	"time"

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
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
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
					host := newHostAtFormat(t, format, documentType, "")
					localCopy := createAndDelete(host)
					host.requireRefusal(localCopy, "the copy undid a deletion")
					host.addLostPeriod()
					host.requireRefusal(localCopy, "after another recovery")
					host.createCopy(2)
					host.requireRefusal(localCopy, "in the next lifetime")
				})
			}
		}
	})
}

func TestLostCopyThatFollowsADeletionIsNotStale(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		for method, deleteDocument := range deletionMethods {
			t.Run(method, func(t *testing.T) {
				host := newHostAtFormat(t, format, documentType, "")
				for client := range uint64(3) {
					var localCopy update.Update
					deleteDocument(host)
					host.loseWrites(func() { localCopy = host.createCopy(1 + client) })
					host.requireCloseCode(0, localCopy, "the only copy was refused as stale")
				}
			})
		}
	})
}

func TestCopyOfADocumentThatWasDeletedAndCreatedInTheLostPeriodIsNotStale(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		for _, firstFormat := range []protocol.Format{protocol.FormatRollouts, format} {
			host := newHostAtFormat(t, format, documentType, "")
			host.Format = firstFormat
			host.createCopy(1)
			host.Format = format
			var localCopy update.Update
			host.loseWrites(func() {
				host.sendRequest(http.MethodDelete, nil)
				localCopy = host.createCopy(2)
			})
			if format >= protocol.Format6 {
				host.requireCloseCode(yjs.CloseUnordered, localCopy, "the document has the content from before the lost deletion")
				require.Zero(t, host.fetchCopy().ComputeStateVector()[2])
				continue
			}
			synced := host.requireCloseCode(0, localCopy, "the only copy was refused as stale")
			host.requireCloseCode(0, host.requireCloseCode(0, synced))
			require.EqualValues(t, 1, host.fetchCopy().ComputeStateVector()[2])

			host.sendRequest(http.MethodDelete, nil)
			host.requireRefusal(localCopy)
			host.requireRefusal(synced)
		}
	})
}

// loseRestore returns a host after a forced recovery that has lost a restore, and a copy of the restored document.
func loseRestore(t *testing.T, format protocol.Format) (host *documentHost, restoredCopy update.Update) {
	host = newHostAtFormat(t, format, documentType, "")
	host.createCopy(1)
	host.loseWrites(func() {
		host.runRestoreCommand(host.Store.Keys.Copy())
		restoredCopy = host.fetchCopy()
	})
	return host, restoredCopy
}

// That copy has the document's marker in its retired form, with which no later deletion could make a copy stale.
func TestCopyFromALostRestoreDoesNotRetireTheMarker(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		host, restoredCopy := loseRestore(t, format)
		host.syncCopy(restoredCopy)
		fetched := host.fetchCopy()
		host.sendRequest(http.MethodDelete, nil)
		host.requireRefusal(fetched)
	})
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
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		for deletedPath, expectedCode := range map[string]int{"": getRefusalCode(format), "parent": getRefusalCode(format), "other": 0} {
			host := newHostAtFormat(t, format, treeType, "parent/body")
			var localCopy update.Update
			host.loseWrites(func() { localCopy = host.createCopy(1) })
			host.path = deletedPath
			host.sendRequest(http.MethodDelete, nil)
			host.path = "parent/body"
			host.requireCloseCode(expectedCode, localCopy, deletedPath)
		}
	})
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

// At format 5, an import can give a room any epoch prefix, and a shard's recoveries can skip numbers.
func TestDeleteCommandIsOrderedAmongRecoveriesWhateverTheEpochPrefix(t *testing.T) {
	for _, importedPrefix := range []uint32{0, 5} {
		for _, fencePrefixes := range [][]uint32{{1, 2}, {1, 3}, {2, 3, 4}} {
			for _, followsFirstRecovery := range []bool{false, true} {
				host := newHostAtFormat(t, protocol.FormatEpochPrefixes, documentType, "")
				host.Epoch += protocol.NewEpoch(importedPrefix, 0)
				host.runDeleteCommand()
				var localCopy update.Update
				for index, fencePrefix := range fencePrefixes {
					host.loseWrites(func() {
						if index == 0 {
							localCopy = host.createCopy(1)
						}
					})
					host.History.LostPeriods[index].EpochPrefix = fencePrefix
					host.Epoch = protocol.NewEpoch(max(fencePrefix, host.Epoch.GetPrefix()), host.Epoch.GetCounter())
					if index == 0 && followsFirstRecovery {
						host.runDeleteCommand()
					}
				}
				host.CrashRoom()
				// An imported prefix hides whether the deletion preceded the recovery.
				isUnordered := followsFirstRecovery || importedPrefix >= fencePrefixes[0]
				expectedCode := map[bool]int{true: yjs.CloseUnordered}[isUnordered]
				host.requireCloseCode(expectedCode, localCopy, "importedPrefix %d, fencePrefixes %v", importedPrefix, fencePrefixes)
			}
		}
	}
}

func TestDeletionAtFormat5FollowsALostPeriodWhateverTheClock(t *testing.T) {
	host, localCopy := loseDocument(t, protocol.FormatEpochPrefixes, false)
	host.ClockOffset = -2 * time.Hour
	host.sendRequest(http.MethodDelete, nil)
	host.requireRefusal(localCopy, "the copy undid a deletion")
}
