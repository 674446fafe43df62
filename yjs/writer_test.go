package yjs_test

import (
	"bytes"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

// writeWithoutStateVector sends one independent update on a new socket, and closes that.
func (h *documentHost) writeWithoutStateVector(header http.Header) (isStored bool) {
	h.lastSocket++
	request := protocol.Request{Path: h.path}
	for name := range header {
		request.Header = append(request.Header, protocol.HeaderField{Name: name, Value: header.Get(name)})
	}
	h.runEvent(protocol.Event{Kind: protocol.EventOpen, Request: &request})
	h.runEvent(protocol.Event{Binary: true, Payload: yWebsocket.Encode(message.Update, encodeMapEntry(9, 0, "independent"))})
	h.runEvent(protocol.Event{Kind: protocol.EventClose, Code: roomd.CloseNormal})
	return bytes.Contains(h.fetchCopy().Encode(), []byte("independent"))
}

func TestOnlyAChildThatExistedNeedsAStateVectorAfterTheDeletionOfItsRoot(t *testing.T) {
	host := newDocumentHost(t, projectType, "old")
	host.Format = protocol.Format6
	host.createCopy(1)
	host.runRootTurn(func(root roomd.Object) { require.NoError(t, root.Delete()) })
	assert.False(t, host.writeWithoutStateVector(nil))
	host.path = "new"
	assert.True(t, host.writeWithoutStateVector(nil))
}

func TestNewChildOfARestoredRoomNeedsNoStateVector(t *testing.T) {
	host := newDocumentHost(t, projectType, "new")
	host.Format = protocol.Format6
	host.History = &protocol.RoomHistory{RestoreEpoch: 1}
	assert.True(t, host.writeWithoutStateVector(nil))
}

// newPrunedHost returns a room whose document was deleted, and then pruned in a shard without a forced recovery.
func newPrunedHost(t *testing.T) *documentHost {
	host := newDocumentHost(t, documentType, "")
	host.Format = protocol.Format6
	host.createCopy(1)
	host.sendRequest(http.MethodDelete, nil)
	for _, key := range host.Store.Keys.Keys() {
		require.True(t, app.IsVisitKey([]byte(key)), "key %q prevents pruning", key)
	}
	host.Store.ApplyWrites([]protocol.Write{{Kind: protocol.WriteDeleteRange, Value: []byte{0xff}}})
	host.CrashRoom()
	return host
}

func TestStaleEditOfAPageDoesNotReachAPrunedDocument(t *testing.T) {
	header := http.Header{"Origin": {"https://example.com"}, "User-Agent": {"Mozilla/5.0"}}
	assert.False(t, newPrunedHost(t).writeWithoutStateVector(header))
}

// A stale provider whose connection ends before its state vector sends the same bytes as this job.
func TestJobWritesToAPrunedDocumentWithoutAStateVector(t *testing.T) {
	assert.True(t, newPrunedHost(t).writeWithoutStateVector(nil))
}

// No room can pass both this test and the previous one: see journal/bugs/stale-yjs-copy-changes-restored-document.md.
func TestStaleEditOfAScriptDoesNotReachAPrunedDocument(t *testing.T) {
	const failure = "the stale edit was stored"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	assert.False(t, newPrunedHost(t).writeWithoutStateVector(nil), failure)
}
