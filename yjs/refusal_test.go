package yjs_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/roomtest"
)

func TestUpdateReachesManySessionSockets(t *testing.T) {
	const failure = "A small Yjs update is refused"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	room := roomtest.New(t, documentType)
	for index := range 200 {
		connectProvider(t, room.Connect(), formatSessionPrefix("test", index))
	}
	author := syncProvider(t, room.Connect(), yWebsocket)
	author.sendUpdate(encodeBinaryValue(1, 100_000))
	require.True(t, author.IsOpen(), failure)
}

func TestCopyFromChildOfAnotherRootTypeIsAccepted(t *testing.T) {
	const failure = "A copy of another Yjs document counts as stale"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	draftType := *projectType
	draftType.Name = "draft"
	request := roomd.Request{Path: "body"}
	draft := syncProvider(t, roomtest.New(t, &draftType).ConnectWith(request), yWebsocket)
	author := syncProvider(t, roomtest.New(t, projectType).ConnectWith(request), yWebsocket)
	author.sendUpdate(draft.content.Encode())
	require.True(t, author.IsOpen(), failure)
}

func TestDeepValueThatIsNotJSONIsAccepted(t *testing.T) {
	const failure = "A deep Yjs value is refused"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	body := "\x01\x01\x01\x00\x08\x01\x01a\x01" + strings.Repeat("\x75\x01", 300) + "\x7f\x00"
	response := roomtest.New(t, documentType).SendRequest(roomd.Request{Method: http.MethodPost, Body: []byte(body)})
	require.Equal(t, http.StatusNoContent, response.Status, failure)
}
