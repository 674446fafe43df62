package yjs_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
)

// formatSessionPrefix returns the prefix of a Hocuspocus provider with sessionAwareness.
func formatSessionPrefix(documentName string, sessionIndex int) message.Prefix {
	return message.Prefix(lib0.AppendBytes(nil, fmt.Sprintf("%s\x00%011d", documentName, sessionIndex)))
}

func TestRevocationClosesMoreSocketsThanOneTurnCan(t *testing.T) {
	room := roomtest.New(t, projectType)
	name := strings.Repeat("n", 250)
	connect := func(subject, claims string) *roomtest.Client {
		return room.ConnectWith(roomd.Request{Path: name, Subject: subject, Claims: []byte(claims)})
	}
	var revoked []*provider
	for index := range 600 {
		p := &provider{Client: connect("eve", "{}"), t: t, prefix: formatSessionPrefix(name, index)}
		p.sendMessage(message.Token, nil)
		p.sendMessage(message.Awareness, message.AwarenessEntry{Client: uint64(index), State: []byte(strings.Repeat("1", 16<<10))}.Encode())
		revoked = append(revoked, p)
	}
	writer := syncProvider(t, connect("eve", "{}"), yWebsocket)
	for index := range 100 {
		connectProvider(t, connect("ada", "{}"), formatSessionPrefix(name, index)).Receive()
	}

	request := roomd.Request{Method: http.MethodPost, Path: name, Query: url.Values{"revoke": {"eve"}}, Claims: []byte(`{"role":"admin"}`)}
	require.Equal(t, http.StatusNoContent, room.SendRequest(request).Status)
	room.Crash()
	writer.sendUpdate(encodeInsertion(2, 0, "revoked"))
	assert.Equal(t, roomd.CloseTryAgainLater, connect("eve", `{"iat":9000000000}`).CloseStatus().Code)
	room.AdvanceClock(time.Second)
	for _, p := range append(revoked, writer) {
		require.Equal(t, yjs.CloseForbidden, p.CloseStatus().Code)
	}
	assert.NotContains(t, string(room.SendRequest(roomd.Request{Path: name}).Body), "revoked")
	assert.True(t, connect("eve", `{"iat":9000000000}`).IsOpen())
}

func TestRevokedSocketsGetNoUpdateBeforeTheirBatch(t *testing.T) {
	room := roomtest.New(t, documentType)
	var revoked []*provider
	for range 1100 {
		revoked = append(revoked, syncProvider(t, room.ConnectWith(roomd.Request{Subject: "eve"}), yWebsocket))
	}
	author, reader := syncProvider(t, room.Connect(), yWebsocket), syncProvider(t, room.Connect(), yWebsocket)
	request := roomd.Request{Method: http.MethodPost, Query: url.Values{"revoke": {"eve"}}, Claims: []byte(`{"role":"admin"}`)}
	require.Equal(t, http.StatusNoContent, room.SendRequest(request).Status)
	require.True(t, slices.ContainsFunc(revoked, (*provider).IsOpen))
	author.sendUpdate(encodeInsertion(1, 0, "a"))
	room.Crash()
	author.sendUpdate(encodeInsertion(1, 1, "b"))
	assert.Equal(t, 2, reader.getClock(1))
	for _, p := range revoked {
		require.Zero(t, p.getClock(1))
	}
}
