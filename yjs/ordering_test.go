package yjs_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// The host's clock steps by up to 1,000 hours before each event, and no time passes between a deletion and the lost period.
func TestCopiesAreOrderedWhateverTheClocks(t *testing.T) {
	offsets := []time.Duration{0, 1000 * time.Hour, -1000 * time.Hour}
	for method, deleteDocument := range deletionMethods {
		for combination := range 27 {
			t.Run(fmt.Sprint(method, "/", combination), func(t *testing.T) {
				host := newDocumentHost(t, documentType, "")
				host.ClockOffset = offsets[combination%3]
				deletedCopy := host.createCopy(1)
				host.ClockOffset = offsets[combination/3%3]
				deleteDocument(host)
				host.ClockOffset = offsets[combination/9] - time.Minute
				var lostCopy update.Update
				host.loseWrites(func() { lostCopy = host.createCopy(2) })

				host.requireCloseCode(yjs.CloseStale, deletedCopy, "the copy undid a deletion")
				host.requireCloseCode(0, lostCopy, "the only copy was refused")
				require.EqualValues(t, 1, host.fetchCopy().ComputeStateVector()[2])
				deleteDocument(host)
				host.requireCloseCode(yjs.CloseStale, lostCopy, "the copy undid a deletion")
			})
		}
	}
}

func TestCopyWhoseOrderIsUnknownIsKept(t *testing.T) {
	for name, prepareCopy := range map[string]func(*testing.T) (*documentHost, update.Update){
		"namesake before format 5": func(t *testing.T) (*documentHost, update.Update) {
			draftType := *projectType
			draftType.Name = "draft"
			draft := newDocumentHost(t, &draftType, "body")
			draft.Format = protocol.FormatRollouts
			return newDocumentHost(t, projectType, "body"), draft.createCopy(1)
		},
		"lost before format 5": func(t *testing.T) (host *documentHost, localCopy update.Update) {
			host = newDocumentHost(t, documentType, "")
			host.Format = protocol.FormatRollouts
			host.loseWrites(func() { localCopy = host.createCopy(1) })
			return host, localCopy
		},
		// The history equals that of a restore that release 0.4.0 completed, and an aborted one.
		"abort of two restores by release 0.4.0": func(t *testing.T) (host *documentHost, localCopy update.Update) {
			host = newDocumentHost(t, documentType, "")
			host.Format = protocol.FormatRollouts
			localCopy = host.createCopy(1)
			host.Epoch += 2*protocol.RestoreEpochGap + 1
			host.History = &protocol.RoomHistory{AbortEpoch: host.Epoch}
			host.CrashRoom()
			return host, localCopy
		},
		"lost at format 5 just after a deletion": func(t *testing.T) (host *documentHost, localCopy update.Update) {
			host = newDocumentHost(t, documentType, "")
			host.Format = protocol.FormatEpochPrefixes
			host.sendRequest(http.MethodDelete, nil)
			host.ClockOffset = -time.Minute
			host.loseWrites(func() { localCopy = host.createCopy(1) })
			return host, localCopy
		},
		"lost at format 5 with a wrong clock": func(t *testing.T) (host *documentHost, localCopy update.Update) {
			host = newDocumentHost(t, documentType, "")
			host.Format, host.ClockOffset = protocol.FormatEpochPrefixes, -time.Hour
			host.loseWrites(func() { localCopy = host.createCopy(1) })
			return host, localCopy
		},
		"another cluster": func(t *testing.T) (*documentHost, update.Update) {
			host := newDocumentHost(t, documentType, "")
			host.Epoch, host.History = 5, &protocol.RoomHistory{Cluster: protocol.NewClusterID(1, 1<<10, host.Format)}
			host.CrashRoom()
			return host, newDocumentHost(t, documentType, "").createCopy(1)
		},
		"absent from the backup of a lost cluster": func(t *testing.T) (*documentHost, update.Update) {
			return newHostAfterClusterRestore(t), newDocumentHost(t, documentType, "").createCopy(1)
		},
		"absent from the backup of a lost cluster with format 5": func(t *testing.T) (*documentHost, update.Update) {
			lost := newDocumentHost(t, documentType, "")
			lost.Format = protocol.FormatEpochPrefixes
			return newHostAfterClusterRestore(t), lost.createCopy(1)
		},
		"lost child of a pruned room that has deleted a child": func(t *testing.T) (host *documentHost, localCopy update.Update) {
			host = newDocumentHost(t, projectType, "body")
			host.loseWrites(func() { localCopy = host.createCopy(1) })
			host.editHistory(func(history *protocol.RoomHistory) {
				history.Provenance.Pruned.LastDeletion = protocol.RoomPosition{Epoch: host.Epoch, DeletionCount: 1}
			})
			host.CrashRoom()
			return host, localCopy
		},
	} {
		t.Run(name, func(t *testing.T) {
			host, localCopy := prepareCopy(t)
			host.Format = protocol.LatestFormat
			localCopy = update.Merge(localCopy, decodeUpdate(t, encodeInsertion(9, 0, "offline")))
			host.requireCloseCode(yjs.CloseUnordered, localCopy)
			require.Zero(t, host.requireCloseCode(0, update.Update{}).ComputeStateVector()[9], "the copy has changed the document")
			if host.path == "" {
				host.sendRequest(http.MethodPost, localCopy.Encode())
				require.NotZero(t, host.fetchCopy().ComputeStateVector()[9])
			}
		})
	}
}

func newHostAfterClusterRestore(t *testing.T) *documentHost {
	host := newDocumentHost(t, documentType, "")
	host.Epoch = protocol.NewClockEpoch(host.Now)
	host.History = &protocol.RoomHistory{Provenance: protocol.Provenance{ClusterRestoreEpoch: host.Epoch}}
	host.CrashRoom()
	return host
}

func TestCopyOfAnEarlierFormatIsCurrentUntilADeletionOrARestore(t *testing.T) {
	for _, format := range []protocol.Format{protocol.FormatRollouts, protocol.FormatEpochPrefixes} {
		for method, endLifetime := range map[string]func(*documentHost){
			"request": deletionMethods["request"], "command": deletionMethods["command"],
			"restore": func(host *documentHost) { host.runRestoreCommand(host.Store.Keys.Copy()) },
		} {
			for recoveryCount := range 3 {
				host := newDocumentHost(t, documentType, "")
				host.Format = format
				localCopy := host.createCopy(1)
				host.Format = protocol.LatestFormat
				for range recoveryCount {
					host.addLostPeriod()
				}
				host.requireCloseCode(0, localCopy, "format %d, %s, %d recoveries", format, method, recoveryCount)
				endLifetime(host)
				host.requireCloseCode(yjs.CloseStale, localCopy, "format %d, %s, %d recoveries", format, method, recoveryCount)
			}
		}
	}
}

func TestCopyThatAForcedRecoveryOfFormat5LostIsAcceptedUntilADeletion(t *testing.T) {
	for _, laterFormat := range []protocol.Format{protocol.FormatEpochPrefixes, protocol.LatestFormat} {
		for method, deleteDocument := range deletionMethods {
			host := newDocumentHost(t, documentType, "")
			host.Format = protocol.FormatEpochPrefixes
			deleteDocument(host)
			var localCopy update.Update
			host.loseWrites(func() { localCopy = host.createCopy(1) })
			host.Format = laterFormat
			host.createCopy(2)
			host.addLostPeriod()
			host.requireCloseCode(0, localCopy, "format %d, %s", laterFormat, method)

			deleteDocument(host)
			expectedCode := map[bool]int{false: yjs.CloseUnordered, true: yjs.CloseStale}[laterFormat >= protocol.Format6]
			host.requireCloseCode(expectedCode, localCopy, "format %d, %s", laterFormat, method)
		}
	}
}

func TestRestoreWithoutARecordOutlastsTheFirstClockEpoch(t *testing.T) {
	host := newDocumentHost(t, documentType, "")
	host.Format = protocol.FormatRollouts
	localCopy := host.createCopy(1)
	host.Epoch += protocol.RestoreEpochGap
	host.Format = protocol.LatestFormat
	host.addLostPeriod()
	host.requireCloseCode(yjs.CloseStale, localCopy, "the copy undid a restore")
}

func TestLostCopyOfAChildIsOrderedAmongTheDeletionsOfOneEpoch(t *testing.T) {
	host := newDocumentHost(t, treeType, "deleted/body")
	deletedCopy := host.createCopy(1)
	host.path = "deleted"
	host.sendRequest(http.MethodDelete, nil)
	host.path = "lost/body"
	var lostCopy update.Update
	host.loseWrites(func() { lostCopy = host.createCopy(2) })
	host.requireCloseCode(0, lostCopy, "the only copy was refused")
	host.path = "deleted/body"
	host.requireCloseCode(yjs.CloseStale, deletedCopy, "the copy undid a deletion")
}

func TestVisitedDocumentStoresOnlyTheKeysOfAnEmptyRoom(t *testing.T) {
	host := newDocumentHost(t, documentType, "")
	var localCopy update.Update
	for range 3 {
		localCopy = host.requireCloseCode(0, localCopy)
		host.runEvent(protocol.Event{Kind: protocol.EventClose, Code: 1000})
		host.CrashRoom()
		require.Empty(t, slices.DeleteFunc(host.Store.Keys.Keys(), func(key string) bool { return app.IsVisitKey([]byte(key)) }))
	}
	localCopy = update.Merge(localCopy, decodeUpdate(t, encodeInsertion(1, 0, "offline")))
	require.Equal(t, localCopy.ComputeStateVector(), host.requireCloseCode(0, localCopy).ComputeStateVector(), "the marker has changed")
	host.sendRequest(http.MethodDelete, nil)
	host.requireCloseCode(yjs.CloseStale, localCopy, "the copy undid a deletion")
}

// The target of a move constructs the document before it has the room's header, which holds the visit of a pruned predecessor.
func TestVisitOfAPrunedRoomOutlastsAMove(t *testing.T) {
	m, random := newOrderingModel(t, documentType, protocol.LatestFormat), rand.New(rand.NewPCG(0, 0))
	m.runAction("visit", "", random)
	m.runAction("prune", "", random)
	m.runInRoom("", func(host *documentHost) {
		localCopy := host.requireCloseCode(0, m.copies[0].content)
		host.MoveRoom()
		host.requireCloseCode(0, localCopy, "a current copy was refused as stale")
	})
}

func TestCopyOfAVisitedDocumentIsStaleAfterADeletion(t *testing.T) {
	for method, deleteDocument := range deletionMethods {
		host := newDocumentHost(t, documentType, "")
		localCopy := host.requireCloseCode(0, update.Update{})
		deleteDocument(host)
		host.requireCloseCode(yjs.CloseStale, localCopy, method)
		host.requireCloseCode(0, host.requireCloseCode(0, update.Update{}), method)
	}
}

func TestOlderCopyOfAnotherClusterIsKeptByAnUpgradedOne(t *testing.T) {
	localCopy := newHostAtFormat(t, protocol.FormatEpochPrefixes, documentType, "").createCopy(1)
	host := newDocumentHost(t, documentType, "")
	host.History = &protocol.RoomHistory{Cluster: protocol.NewClusterID(2, 0, protocol.FormatEpochPrefixes)}
	host.requireCloseCode(yjs.CloseUnordered, localCopy, "the only copy was refused as stale")
}

func TestOlderCopyOfAnotherClusterIsKeptBesideADeletedSibling(t *testing.T) {
	for _, format := range []protocol.Format{protocol.FormatEpochPrefixes, protocol.Format6} {
		localCopy := newHostAtFormat(t, protocol.FormatEpochPrefixes, projectType, "kept").createCopy(1)
		host := newHostAtFormat(t, protocol.FormatEpochPrefixes, projectType, "deleted")
		host.createCopy(2)
		host.Format = format
		host.sendRequest(http.MethodDelete, nil)
		host.path = "kept"
		host.requireCloseCode(yjs.CloseUnordered, localCopy, "the only copy was refused as stale")
	}
}
