package yjs_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

func TestUpdateReachesManySessionSockets(t *testing.T) {
	const failure = "A small Yjs update is refused"
	room := roomtest.New(t, documentType)
	var readers []*provider
	for index := range 200 {
		readers = append(readers, connectProvider(t, room.Connect(), formatSessionPrefix("test", index)))
	}
	author := syncProvider(t, room.Connect(), yWebsocket)
	author.sendUpdate(encodeBinaryValue(1, 100_000))
	require.True(t, author.IsOpen(), failure)
	for _, reader := range readers {
		require.Equal(t, 1, reader.getClock(1))
	}
}

// A host's crash loses a blob, which closes its socket.
func TestUpdateForSessionSocketsIsABlobOnlyBeyondTheTurnSize(t *testing.T) {
	const valueSize = 100_000
	for readerCount, expectedInlineCount := range map[int]int{80: 80, 160: 160, 200: roomd.MaxTurnSize/valueSize - 1} {
		host := newDocumentHost(t, documentType, "")
		for index := range readerCount {
			host.lastSocket++
			host.runEvent(protocol.Event{Kind: protocol.EventOpen, Request: &protocol.Request{}})
			host.runEvent(protocol.Event{Binary: true, Payload: formatSessionPrefix("a", index).Encode(message.SyncStep1, []byte{0})})
		}
		host.lastSocket++
		request := protocol.Event{Kind: protocol.EventRequest, Request: &protocol.Request{Method: http.MethodPost}, Payload: encodeBinaryValue(1, valueSize)}
		var inlineCount, blobCount int
		for _, output := range host.runEvent(request) {
			if output.Blob != nil {
				blobCount++
			} else if len(output.Payload) > valueSize {
				inlineCount++
			}
		}
		require.Equal(t, expectedInlineCount, inlineCount)
		require.Equal(t, readerCount, inlineCount+blobCount)
	}
}

func TestCopyFromChildOfAnotherRootTypeIsAccepted(t *testing.T) {
	const failure = "A copy of another Yjs document counts as stale"
	draftType := *projectType
	draftType.Name = "draft"
	request := roomd.Request{Path: "body"}
	draft := syncProvider(t, roomtest.New(t, &draftType).ConnectWith(request), yWebsocket)
	author := syncProvider(t, roomtest.New(t, projectType).ConnectWith(request), yWebsocket)
	author.sendUpdate(draft.content.Encode())
	require.True(t, author.IsOpen(), failure)
}

// deepUpdate has an undefined inside 300 arrays.
var deepUpdate = "\x01\x01\x01\x00\x08\x01\x01a\x01" + strings.Repeat("\x75\x01", 300) + "\x7f\x00"

func TestDeepValueThatIsNotJSONIsAccepted(t *testing.T) {
	room := roomtest.New(t, documentType)
	require.Equal(t, http.StatusNoContent, room.SendRequest(roomd.Request{Method: http.MethodPost, Body: []byte(deepUpdate)}).Status)
	room.Crash()
	require.Equal(t, deepUpdate, string(fetchDocument(room)))
}

func TestDeepValueThatIsNotJSONWaitsForTheEndOfAnUpgrade(t *testing.T) {
	host := newDocumentHost(t, documentType, "")
	host.Format = protocol.FormatRollouts
	require.EqualValues(t, http.StatusServiceUnavailable, host.sendRequest(http.MethodPost, []byte(deepUpdate)).Status)
	_, closeCode := host.syncCopy(decodeUpdate(t, []byte(deepUpdate)))
	require.Equal(t, roomd.CloseTryAgainLater, closeCode)
	require.Equal(t, emptyUpdate, string(removeMarkers(host.fetchCopy().Encode())))
}

func TestChildKeepsAndRecognizesAMarkerOfAnEarlierFormat(t *testing.T) {
	host := newDocumentHost(t, projectType, "body")
	host.Format = protocol.FormatRollouts
	original, _ := host.syncCopy(decodeUpdate(t, encodeInsertion(1, 0, "a")))
	require.Len(t, original.ComputeStateVector(), 2, "an earlier release must get no timestamp")
	host.Format = protocol.LatestFormat
	host.CrashRoom()
	synced, closeCode := host.syncCopy(original)
	require.Zero(t, closeCode)
	require.Subset(t, synced.ComputeStateVector(), original.ComputeStateVector())
	require.Len(t, synced.ComputeStateVector(), 3, "the copy must gain only the root tag")

	host.sendRequest(http.MethodDelete, nil)
	host.syncCopy(update.Update{})
	host.requireCloseCode(yjs.CloseStale, synced)
	host.requireCloseCode(yjs.CloseUnordered, original, "without the root tag, the copy can be that of a namesake")
}
