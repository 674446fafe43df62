package yjs_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// loseDocument returns a client's copy, and a host after a forced recovery from a replica without the document.
// If wasPruned, that replica has deleted and pruned it, and otherwise it has never had it.
func loseDocument(t *testing.T, format protocol.Format, wasPruned bool) (host *documentHost, localCopy update.Update) {
	host = newHostAtFormat(t, format, documentType, "")
	if !wasPruned {
		host.loseWrites(func() { localCopy = host.createCopy(1) })
		return host, localCopy
	}
	localCopy = host.createCopy(1)
	host.Store.Keys.Clear()
	host.Epoch++
	host.Now = host.Now.Add(2 * time.Second)
	host.addLostPeriod()
	return host, localCopy
}

func (h *documentHost) requireCloseCode(expectedCode int, content update.Update, message ...any) update.Update {
	h.t.Helper()
	result, closeCode := h.syncCopy(content)
	require.Equal(h.t, expectedCode, closeCode, message...)
	return result
}

func TestCopyOfADocumentThatAForcedRecoveryLostIsNotStale(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		for name, runFirstEvent := range map[string]func(*documentHost, update.Update){
			"none":       func(*documentHost, update.Update) {},
			"new client": func(host *documentHost, _ update.Update) { host.syncCopy(update.Update{}) },
			"POST":       func(host *documentHost, content update.Update) { host.sendRequest(http.MethodPost, content.Encode()) },
		} {
			t.Run(name, func(t *testing.T) {
				host, localCopy := loseDocument(t, format, false)
				runFirstEvent(host, localCopy)
				synced := host.requireCloseCode(0, localCopy, "the only copy was refused as stale")
				host.CrashRoom()
				host.requireCloseCode(0, update.Merge(localCopy, decodeUpdate(t, encodeInsertion(1, 1, "b"))))
				host.requireCloseCode(0, host.requireCloseCode(0, synced))
				require.EqualValues(t, 2, host.fetchCopy().ComputeStateVector()[1])

				host.sendRequest(http.MethodDelete, nil)
				host.requireRefusal(synced)
			})
		}
	})
}

func TestCopyOfADocumentThatWasDeletedBeforeTheLostPeriodIsStale(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		host, localCopy := loseDocument(t, format, true)
		host.requireRefusal(localCopy)
	})
}

func TestLostCopyIsStaleAfterARestore(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		host, localCopy := loseDocument(t, format, false)
		host.syncCopy(update.Update{})
		host.runRestoreCommand(host.Store.Keys.Copy())
		host.requireRefusal(localCopy)
	})
}

// The command of release 0.4.0 leaves only a gap in the epoch.
func TestLostCopyIsRefusedAfterARestoreWithoutARecord(t *testing.T) {
	host, localCopy := loseDocument(t, protocol.FormatEpochPrefixes, false)
	host.syncCopy(update.Update{})
	host.Epoch += protocol.RestoreEpochGap
	host.CrashRoom()
	host.requireRefusal(localCopy, "the copy undid a restore")
}

func TestCopyOfADocumentThatSurvivedAForcedRecoveryIsStaleAfterADeletion(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		for recoveryCount := 1; recoveryCount <= 2; recoveryCount++ {
			host := newHostAtFormat(t, format, documentType, "")
			offlineCopy := host.requireCloseCode(0, decodeUpdate(t, encodeInsertion(1, 0, "a")))
			for range recoveryCount {
				host.addLostPeriod()
			}
			synced := host.requireCloseCode(0, offlineCopy)
			host.requireCloseCode(0, offlineCopy)
			fetched := host.fetchCopy()
			require.Equal(t, fetched.ComputeStateVector(), host.requireCloseCode(0, synced).ComputeStateVector())

			host.sendRequest(http.MethodDelete, nil)
			host.requireRefusal(synced, "the copy undid a deletion")
			host.requireRefusal(fetched)
		}
	})
}

// newRestoredHost returns a host whose document has not been loaded since its restore from backup by writer.
func newRestoredHost(t *testing.T, backup *documentHost, writer protocol.Incarnation) *documentHost {
	host := newHostAtFormat(t, backup.Format, documentType, "")
	host.Store.Keys = *backup.Store.Keys.Copy()
	host.Epoch = backup.Epoch + protocol.RestoreEpochGap + 10*protocol.Epoch(writer) // A later restore has a higher epoch.
	host.History = &protocol.RoomHistory{RestoreEpoch: host.Epoch, RestoreWriter: writer}
	host.CrashRoom()
	return host
}

func TestForcedRecoveryThatLosesTheFirstLoadAfterARestoreKeepsCopies(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		backup := newHostAtFormat(t, format, documentType, "")
		staleCopy := backup.requireCloseCode(0, decodeUpdate(t, encodeInsertion(1, 0, "a")))
		currentCopy := newRestoredHost(t, backup, 1).requireCloseCode(0, decodeUpdate(t, encodeInsertion(2, 0, "b")))

		host := newRestoredHost(t, backup, 1)
		host.addLostPeriod()
		synced := host.requireCloseCode(0, currentCopy, "the only copy of an edit was refused as stale")
		require.EqualValues(t, 1, host.fetchCopy().ComputeStateVector()[2])
		host.requireRefusal(staleCopy)
		host.sendRequest(http.MethodDelete, nil)
		host.requireRefusal(synced)

		newRestoredHost(t, backup, 2).requireCloseCode(yjs.CloseStale, currentCopy, "another restore of the same backup")
	})
}

func TestRestoredDocumentIsReadableOnFullStorage(t *testing.T) {
	for _, isAborted := range []bool{false, true} {
		backup := newDocumentHost(t, documentType, "")
		backup.requireCloseCode(0, decodeUpdate(t, encodeInsertion(1, 0, "a")))
		for _, readCopy := range []func(*documentHost) update.Update{
			(*documentHost).fetchCopy,
			func(host *documentHost) update.Update { return host.requireCloseCode(0, update.Update{}) },
		} {
			host := newRestoredHost(t, backup, 1)
			if isAborted {
				host.History = &protocol.RoomHistory{AbortEpoch: host.History.RestoreEpoch}
			}
			host.isStorageFull = true
			require.EqualValues(t, 1, readCopy(host).ComputeStateVector()[1])
			require.EqualValues(t, http.StatusInsufficientStorage, host.sendRequest(http.MethodPost, encodeBinaryValue(2, 10_000)).Status)
		}
	}
}

func TestLostCopyThatWasOfflineIsStaleAfterADeletion(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		const failure = "the lost copy undid a deletion"
		host, localCopy := loseDocument(t, format, false)
		host.syncCopy(localCopy)
		host.sendRequest(http.MethodDelete, nil)
		host.requireRefusal(localCopy, failure)
	})
}

func TestOnlyACompletedRestoreMakesACopyStale(t *testing.T) {
	const gap = protocol.RestoreEpochGap
	for name, test := range map[string]struct {
		history      protocol.RoomHistory
		epoch        protocol.Epoch
		format       protocol.Format
		expectedCode int
	}{
		"abort":                                    {protocol.RoomHistory{AbortEpoch: gap + 2}, gap + 3, protocol.FormatRollouts, 0},
		"two interruptions and an abort":           {protocol.RoomHistory{AbortEpoch: 2*gap + 2}, 2*gap + 3, protocol.LatestFormat, 0},
		"two counted interruptions and an abort":   {protocol.RoomHistory{AbortEpoch: 2*gap + 2, ExtraAbortedGaps: 1}, 2*gap + 3, protocol.FormatRollouts, 0},
		"unrecorded restore and two interruptions": {protocol.RoomHistory{AbortEpoch: 3*gap + 2, ExtraAbortedGaps: 1}, 3*gap + 3, protocol.FormatRollouts, yjs.CloseUnordered},
		"restore and abort":                        {protocol.RoomHistory{RestoreEpoch: gap + 1, AbortEpoch: 2*gap + 2}, 2*gap + 3, protocol.LatestFormat, yjs.CloseStale},
		"unrecorded restore and abort":             {protocol.RoomHistory{AbortEpoch: 2*gap + 2}, 2*gap + 3, protocol.FormatRollouts, yjs.CloseUnordered},
		"abort and unrecorded restore":             {protocol.RoomHistory{AbortEpoch: gap + 2}, 2*gap + 3, protocol.LatestFormat, yjs.CloseStale},
	} {
		t.Run(name, func(t *testing.T) {
			host := newDocumentHost(t, documentType, "")
			host.Format = test.format
			localCopy := host.requireCloseCode(0, decodeUpdate(t, encodeInsertion(1, 0, "a")))
			host.History = &test.history
			host.Epoch = test.epoch
			for range 2 {
				host.CrashRoom()
				host.requireCloseCode(test.expectedCode, localCopy)
			}
		})
	}
}

func TestLostCopyIsAcceptedByAHostWhoseClockIsBehind(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		host, localCopy := loseDocument(t, format, false)
		host.ClockOffset = -time.Minute
		newCopy := host.requireCloseCode(0, update.Update{})
		host.requireCloseCode(0, localCopy, "the only copy was refused as stale")
		host.sendRequest(http.MethodDelete, nil)
		host.requireRefusal(newCopy)
	})
}

func TestForcedRecoveryThatLosesTheFirstLoadAfterARestoreAndAnAbortKeepsCopies(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		backup := newHostAtFormat(t, format, documentType, "")
		backup.requireCloseCode(0, decodeUpdate(t, encodeInsertion(1, 0, "a")))
		newAbortedHost := func(gapCount protocol.Epoch) *documentHost {
			host := newRestoredHost(t, backup, 1)
			host.Epoch += gapCount * protocol.RestoreEpochGap
			host.History.AbortEpoch = host.Epoch
			host.CrashRoom()
			return host
		}
		currentCopy := newAbortedHost(1).requireCloseCode(0, decodeUpdate(t, encodeInsertion(2, 0, "b")))

		host := newAbortedHost(1)
		host.addLostPeriod()
		host.requireCloseCode(0, currentCopy, "the only copy of an edit was refused as stale")
		newAbortedHost(2).requireCloseCode(yjs.CloseStale, currentCopy, "a restore without a record may precede the abort")
	})
}

func TestForcedRecoveryThatLosesTheFirstLoadAfterTwoInterruptedRestoresKeepsCopies(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		backup := newHostAtFormat(t, format, documentType, "")
		backup.createCopy(1)
		newAbortedHost := func() *documentHost {
			host := newRestoredHost(t, backup, 1)
			host.Epoch += 2 * protocol.RestoreEpochGap
			host.History.AbortEpoch = host.Epoch
			host.History.ExtraAbortedGaps = 1
			host.CrashRoom()
			return host
		}
		currentCopy := newAbortedHost().createCopy(2)
		host := newAbortedHost()
		host.addLostPeriod()
		host.requireCloseCode(0, currentCopy, "the only copy of an edit was refused as stale")
	})
}

// buildQueuedAnswer returns the answer of content to a state vector that had all of it, except for half of two ranges of the marker.
func buildQueuedAnswer(content update.Update) update.Update {
	vector := content.ComputeStateVector()
	for client, clock := range vector {
		if clock >= 1<<30 && client < 1<<31 {
			vector[client] = clock / 2
		}
	}
	return content.Diff(vector)
}

func TestQueuedSyncStep2OfALostCopyIsNotStale(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, format protocol.Format) {
		for name, isStale := range map[string]bool{"lost": false, "deleted before the lost period": true} {
			for _, followsVector := range []bool{true, false} {
				t.Run(fmt.Sprintf("%s, followsVector=%t", name, followsVector), func(t *testing.T) {
					host, localCopy := loseDocument(t, format, isStale)
					sendMessage := func(messageType message.Type, payload []byte) (isClosed bool) {
						outputs := host.runEvent(protocol.Event{Binary: true, Payload: message.Prefix("\x01a").Encode(messageType, payload)})
						return slices.ContainsFunc(outputs, func(output protocol.Output) bool { return output.Kind == protocol.OutputClose })
					}
					host.lastSocket++
					host.runEvent(protocol.Event{Kind: protocol.EventOpen, Request: &protocol.Request{}})
					isClosed := followsVector && sendMessage(message.SyncStep1, localCopy.ComputeStateVector().Encode())
					isClosed = isClosed || sendMessage(message.SyncStep2, buildQueuedAnswer(localCopy).Encode())
					require.Equal(t, isStale, isClosed)
					if isStale {
						return
					}
					if !followsVector {
						require.False(t, sendMessage(message.SyncStep1, localCopy.ComputeStateVector().Encode()))
					}
					require.False(t, sendMessage(message.SyncStep2, localCopy.Encode()))
					require.EqualValues(t, 1, host.fetchCopy().ComputeStateVector()[1])
					synced := host.requireCloseCode(0, localCopy)
					host.sendRequest(http.MethodDelete, nil)
					host.requireRefusal(synced)
				})
			}
		}
	})
}

func TestOnlyOneOfTwoLostLifetimesIsAccepted(t *testing.T) {
	for firstIndex := range 2 {
		host := newDocumentHost(t, documentType, "")
		var copies [2]update.Update
		host.loseWrites(func() {
			copies[0] = host.createCopy(1)
			host.sendRequest(http.MethodDelete, nil)
			copies[1] = host.createCopy(2)
		})
		host.requireCloseCode(0, copies[firstIndex])
		host.requireCloseCode(yjs.CloseUnordered, copies[1-firstIndex])
		host.requireCloseCode(0, copies[firstIndex])
		require.Zero(t, host.fetchCopy().ComputeStateVector()[uint64(2-firstIndex)])
	}
}

// journal/bugs/yjs-lost-deletion-merges-two-lifetimes.md
func TestSecondLostLifetimeIsRefusedAfterItsHandshake(t *testing.T) {
	const failure = "the document has merged both lifetimes"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	host := newDocumentHost(t, documentType, "")
	var first, second update.Update
	host.loseWrites(func() {
		first = host.createCopy(1)
		host.sendRequest(http.MethodDelete, nil)
		second = host.createCopy(2)
	})
	host.requireCloseCode(0, first)
	host.requireCloseCode(0, update.Update{})
	host.runEvent(protocol.Event{Binary: true, Payload: yWebsocket.Encode(message.Update, second.Encode())})
	require.Zero(t, host.fetchCopy().ComputeStateVector()[2], failure)
}
