package yjs_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// journal/hocuspocus-queued-edits-confirm-unsent-edits.md shows why no server can prevent this.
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

// journal/hocuspocus-deletions-cause-endless-reconnects.md shows why no server can prevent this.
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

// Each of these copies is current, and gets the code of a stale one.
func TestCurrentCopyIsNotStale(t *testing.T) {
	const failure = "a current copy was refused as stale"
	for name, prepareCopy := range map[string]func(*testing.T) (*documentHost, update.Update){
		// journal/yjs-children-of-two-root-types-share-a-marker.md
		"namesake before format 5": func(t *testing.T) (*documentHost, update.Update) {
			draftType := *projectType
			draftType.Name = "draft"
			draft := newDocumentHost(t, &draftType, "body")
			draft.Format = protocol.FormatRollouts
			return newDocumentHost(t, projectType, "body"), draft.createCopy(1)
		},
		// journal/yjs-document-created-in-lost-history-discards-copies.md
		"lost before format 5": func(t *testing.T) (host *documentHost, localCopy update.Update) {
			host = newDocumentHost(t, documentType, "")
			host.Format = protocol.FormatRollouts
			host.loseWrites(func() { localCopy = host.createCopy(1) })
			return host, localCopy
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
