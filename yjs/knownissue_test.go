package yjs_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// journal/bugs/hocuspocus-queued-edits-confirm-unsent-edits.md shows why no server can prevent this.
func TestHandshakeDoesNotConfirmAnUnsentBatch(t *testing.T) {
	const failure = "the provider's count is zero while it holds a batch"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	// A flushDelay batch began before the handshake. An edit joins it after the SyncStep2, and the provider neither counts nor sends it.
	const countAfterReset = 1
	author := connectProvider(t, roomtest.New(t, documentType).Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "a")))
	assert.Positive(t, countAfterReset-len(author.handleMessages()), failure)
}

// journal/bugs/hocuspocus-deletions-cause-endless-reconnects.md shows why no server can prevent this.
func TestCountedDeletionInASecondHandshakeIsAcknowledged(t *testing.T) {
	const failure = "the provider's count stays above zero until the next recount"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	room := roomtest.New(t, documentType)
	author := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc")))
	var statusCount int
	for clock := range uint64(2) {
		author = connectProvider(t, room.Connect(), hocuspocus, author.content)
		author.sendUpdate(encodeDeletion(1, clock, 1))
		statusCount = len(author.handleMessages())
	}
	room.AdvanceClock(10 * time.Second)
	assert.Equal(t, 2, statusCount+len(author.handleMessages()), failure)
}

// journal/bugs/hocuspocus-deletions-cause-endless-reconnects.md shows why no server can prevent this.
func TestBatchThatSpansASecondHandshakeIsNotAcknowledged(t *testing.T) {
	const failure = "the uncounted batch got a surplus acknowledgment"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	room := roomtest.New(t, documentType)
	author := syncProvider(t, room.Connect(), hocuspocus, decodeUpdate(t, encodeInsertion(1, 0, "abc")))
	// The flushDelay batch begins with a deletion before the state vector resets the count, and gets an insertion after it.
	reconnectWithBatch := func(clock uint64) (statuses []message.Type) {
		deletion := decodeUpdate(t, encodeDeletion(1, clock, 1))
		author = connectProvider(t, room.Connect(), hocuspocus, author.content, deletion)
		author.sendUpdate(update.Merge(deletion, decodeUpdate(t, encodeInsertion(2, clock, "x"))).Encode())
		statuses = author.handleMessages()
		room.AdvanceClock(2 * time.Second)
		return statuses
	}
	const countAfterReset = 1
	require.Len(t, reconnectWithBatch(0), countAfterReset)
	require.False(t, author.IsOpen(), "the first handshake must end with a recount")
	assert.Len(t, reconnectWithBatch(1), countAfterReset, failure)
}

// loseNewDocument creates a document at offset from the start of a period that a forced recovery then loses, and returns its copy.
func (h *documentHost) loseNewDocument(offset time.Duration) (localCopy update.Update) {
	startTime := h.Now
	h.loseWrites(func() {
		h.Now = startTime.Add(offset)
		localCopy = h.createCopy(2)
	})
	return localCopy
}

// Each of these copies is current, and gets the code of a stale one.
func TestCurrentCopyIsNotStale(t *testing.T) {
	const failure = "a current copy was refused as stale"
	for name, prepareCopy := range map[string]func(*testing.T) (*documentHost, update.Update){
		// journal/bugs/yjs-children-of-two-root-types-share-a-marker.md
		"namesake before format 5": func(t *testing.T) (*documentHost, update.Update) {
			draftType := *projectType
			draftType.Name = "draft"
			draft := newDocumentHost(t, &draftType, "body")
			draft.Format = protocol.FormatRollouts
			return newDocumentHost(t, projectType, "body"), draft.createCopy(1)
		},
		// journal/bugs/yjs-document-created-in-lost-history-discards-copies.md
		"lost before format 5": func(t *testing.T) (host *documentHost, localCopy update.Update) {
			host = newDocumentHost(t, documentType, "")
			host.Format = protocol.FormatRollouts
			host.loseWrites(func() { localCopy = host.createCopy(1) })
			return host, localCopy
		},
		// journal/bugs/aborted-restore-discards-yjs-copies.md. The history equals that of a restore that 0.4.0 completed, and an aborted one.
		"abort of two restores by 0.4.0": func(t *testing.T) (host *documentHost, localCopy update.Update) {
			host = newDocumentHost(t, documentType, "")
			host.Format = protocol.FormatRollouts
			localCopy = host.createCopy(1)
			abortEpoch := host.Epoch + 2*protocol.RestoreEpochGap + 1
			host.History = &protocol.RoomHistory{AbortEpoch: abortEpoch}
			host.Epoch = abortEpoch + 1
			host.CrashRoom()
			return host, localCopy
		},
		// journal/bugs/yjs-lost-copy-undoes-a-stored-deletion.md
		"lost just after a deletion": func(t *testing.T) (host *documentHost, localCopy update.Update) {
			host = newDocumentHost(t, documentType, "")
			host.createCopy(1)
			host.sendRequest(http.MethodDelete, nil)
			return host, host.loseNewDocument(500 * time.Millisecond)
		},
		"lost long after a delete command": func(t *testing.T) (host *documentHost, localCopy update.Update) {
			host = newDocumentHost(t, documentType, "")
			host.runDeleteCommand()
			host.Now = host.Now.Add(time.Hour)
			return host, host.loseNewDocument(500 * time.Millisecond)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if knownissue.ExpectFailure(t, failure) {
				return
			}
			host, localCopy := prepareCopy(t)
			host.requireCloseCode(0, localCopy, failure)
		})
	}
}
