package yjs_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// loseUndeletion returns a copy from a lost period in which the document was deleted, and created again from earlierCopy.
func (h *documentHost) loseUndeletion(earlierCopy update.Update) (localCopy update.Update) {
	h.loseWrites(func() {
		h.sendRequest(http.MethodDelete, nil)
		h.sendRequest(http.MethodPost, earlierCopy.Encode())
		localCopy = h.fetchCopy()
	})
	return localCopy
}

// extendedCopyCases each return a host after a forced recovery, and a current copy that has its marker in a longer form.
var extendedCopyCases = map[string]func(*testing.T, protocol.Format) (*documentHost, update.Update){
	"lost restore": loseRestore,
	"lost deletion and POST": func(t *testing.T, format protocol.Format) (*documentHost, update.Update) {
		host := newHostAtFormat(t, format, documentType, "")
		return host, host.loseUndeletion(host.createCopy(1))
	},
	"lost adoption": func(t *testing.T, format protocol.Format) (host *documentHost, localCopy update.Update) {
		host = newHostAtFormat(t, format, documentType, "")
		firstKeys := host.Store.Keys.Copy()
		host.loseWrites(func() {
			localCopy = host.createCopy(1)
			firstKeys = host.Store.Keys.Copy()
		})
		localCopy = host.requireCloseCode(0, host.requireCloseCode(0, localCopy))
		host.Store.Keys = *firstKeys
		host.History = nil
		host.addLostPeriod()
		return host, localCopy
	},
}

func (h *documentHost) requireStaleOnlyAfterDeletion(copies ...update.Update) {
	h.t.Helper()
	for _, localCopy := range copies {
		h.requireCloseCode(0, localCopy, "a current copy was refused as stale")
	}
	h.sendRequest(http.MethodDelete, nil)
	for _, localCopy := range copies {
		h.requireRefusal(localCopy, "the copy undid a deletion")
	}
}

func TestCopyWithALongerFormOfTheMarkerIsCurrentUntilADeletion(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		for name, prepareCopy := range extendedCopyCases {
			for _, isPosted := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, isPosted=%t", name, isPosted), func(t *testing.T) {
					host, localCopy := prepareCopy(t, format)
					localCopy = update.Merge(localCopy, decodeUpdate(t, encodeInsertion(2, 0, "b")))
					copies := []update.Update{host.fetchCopy()}
					if format >= protocol.Format6 && name != "lost adoption" {
						host.requireCloseCode(yjs.CloseUnordered, localCopy, "the copy is from another lifetime")
						require.Zero(t, host.fetchCopy().ComputeStateVector()[2], "the refused copy changed the document")
						if isPosted {
							host.sendRequest(http.MethodPost, localCopy.Encode())
							require.EqualValues(t, 1, host.fetchCopy().ComputeStateVector()[2])
							copies = append(copies, host.fetchCopy(), host.createCopy(3))
						}
						host.requireStaleOnlyAfterDeletion(copies...)
						host.requireRefusal(localCopy, "the copy undid a deletion")
						return
					}
					if isPosted {
						host.sendRequest(http.MethodPost, localCopy.Encode())
						copies = append(copies, host.requireCloseCode(0, host.createCopy(3), "a new client was refused"))
					}
					for range 3 {
						copies = append(copies, localCopy, host.fetchCopy())
						localCopy = host.requireCloseCode(0, localCopy, "a current copy was refused as stale")
						host.CrashRoom()
					}
					require.EqualValues(t, 1, host.fetchCopy().ComputeStateVector()[2])
					host.requireStaleOnlyAfterDeletion(copies...)
				})
			}
		}
	})
}

func TestSubstituteThatALostPeriodRetiredGetsASubstitute(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		host, localCopy := loseRestore(t, format)
		extendCopy := host.loseUndeletion
		if format >= protocol.Format6 { // A copy from a lost restore or deletion is refused, so only a lost adoption extends a marker.
			host, localCopy = extendedCopyCases["lost adoption"](t, format)
			extendCopy = func(content update.Update) update.Update { return update.Merge(content, extendMarkers(content, 2)) }
		}
		for range 3 {
			localCopy = extendCopy(host.requireCloseCode(0, host.requireCloseCode(0, localCopy)))
		}
		localCopy = host.requireCloseCode(0, host.requireCloseCode(0, localCopy))
		host.runRestoreCommand(host.Store.Keys.Copy())
		host.requireRefusal(localCopy, "the copy undid a restore")
		host.requireStaleOnlyAfterDeletion(host.fetchCopy())
	})
}

func TestCopyThatHasUsedEverySubstituteIsKept(t *testing.T) {
	const substituteCount = 15
	host := newDocumentHost(t, documentType, "")
	localCopy := host.createCopy(1)
	for range substituteCount {
		localCopy = host.requireCloseCode(0, update.Merge(localCopy, extendMarkers(localCopy, 2)))
	}
	host.requireCloseCode(0, localCopy)
	host.requireCloseCode(yjs.CloseUnordered, update.Merge(localCopy, extendMarkers(localCopy, 2)))
}

// extendMarkers returns excess collected operations after each range of the marker in content.
func extendMarkers(content update.Update, excess uint64) (extension update.Update) {
	for client, clock := range content.ComputeStateVector() {
		if operations := (update.Range{ID: update.ID{Client: client, Clock: clock}, Length: excess}); clock >= 1<<30 {
			extension = update.Merge(extension, update.Update{Runs: []update.Run{update.NewCollectedRun(operations)}, Deletions: []update.Range{operations}})
		}
	}
	return extension
}

// Release 0.4.0 stored the longer form from a POST.
func TestDocumentThatStoresALongerFormOfItsMarkerRecovers(t *testing.T) {
	for _, excess := range []uint64{1, 2} {
		var storedChanges update.Update
		room := roomtest.New(t, yjs.NewType(yjs.Options{OnUpdate: func(object roomd.Object, _ roomd.Socket, _ []byte) error {
			store, err := docstore.Open(object.Storage(), false)
			if err != nil || storedChanges.IsEmpty() {
				return err
			}
			return store.Append(object.Storage(), storedChanges)
		}}))
		author := syncProvider(t, room.Connect(), hocuspocus)
		storedChanges = update.Merge(author.content, extendMarkers(author.content, excess))
		author.sendUpdate(encodeInsertion(1, 0, "a"))
		copies := []update.Update{author.content, update.Merge(author.content, storedChanges), {}}
		storedChanges = update.Update{}
		room.Crash()

		for index := range copies {
			for range 2 {
				client := connectProvider(t, room.Connect(), hocuspocus, copies[index])
				require.Equal(t, []message.Type{message.UpdateStored}, client.handleMessages(), "copy %d", index)
				copies[index] = client.content
			}
		}
		copies = append(copies, decodeUpdate(t, fetchCopy(room)))
		room.SendRequest(roomd.Request{Method: http.MethodDelete})
		for index, localCopy := range copies {
			client := connectProvider(t, room.Connect(), hocuspocus, localCopy)
			require.Equal(t, yjs.CloseStale, client.CloseStatus().Code, "copy %d", index)
		}
	}
}

func TestClientThatLoadsALongerFormAfterItsHandshakeGetsASubstitute(t *testing.T) {
	room := roomtest.New(t, documentType)
	client := syncProvider(t, room.Connect(), yWebsocket)
	client.sendUpdate(extendMarkers(client.content, 2).Encode())
	client.handleMessages()
	room.SendRequest(roomd.Request{Method: http.MethodDelete})
	require.Equal(t, yjs.CloseStale, connectProvider(t, room.Connect(), hocuspocus, client.content).CloseStatus().Code)
}
