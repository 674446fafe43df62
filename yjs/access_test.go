package yjs_test

import (
	"net/http"
	"net/url"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
)

func TestUnknownRoleHasNoAccess(t *testing.T) {
	room := roomtest.New(t, documentType)
	for _, role := range []string{`"Viewer"`, `"commenter"`, `""`, `["viewer"]`, `null`, `1`} {
		claims := []byte(`{"role":` + role + `}`)
		assert.False(t, room.ConnectWith(roomd.Request{Claims: claims}).IsOpen(), role)
		assert.Equal(t, http.StatusForbidden, room.SendRequest(roomd.Request{Method: http.MethodDelete, Claims: claims}).Status, role)
	}
}

func TestRevocationClosesSocketsAndRefusesEarlierTokens(t *testing.T) {
	roomtest.Run(t, documentType, func(t *testing.T, room *roomtest.Room) {
		connect := func(subject, claims string) *roomtest.Client {
			return room.ConnectWith(roomd.Request{Subject: subject, Claims: []byte(claims)})
		}
		revokeSubject := func(role, subject string) int {
			claims := []byte(`{"role":"` + role + `"}`)
			return room.SendRequest(roomd.Request{Method: http.MethodPost, Query: url.Values{"revoke": {subject}}, Claims: claims}).Status
		}
		ada, silent, synced := connect("ada", "{}"), connect("bob", "{}"), syncProvider(t, connect("bob", "{}"), hocuspocus)
		assert.Equal(t, http.StatusForbidden, revokeSubject("editor", "ada"))
		assert.Equal(t, http.StatusBadRequest, revokeSubject("admin", ""))
		assert.Equal(t, http.StatusNoContent, revokeSubject("admin", "bob"))
		assert.True(t, ada.IsOpen())
		for _, socket := range []*roomtest.Client{silent, synced.Client, connect("bob", "{}"), connect("bob", `{"iat":1}`)} {
			assert.False(t, socket.IsOpen())
		}
		assert.Equal(t, http.StatusForbidden, room.SendRequest(roomd.Request{Subject: "bob"}).Status)
		assert.True(t, connect("bob", `{"iat":9000000000}`).IsOpen())
	})
}

// tagCloser closes the sockets whose tag is the path of a request.
type tagCloser struct{ project }

func (tagCloser) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	for socket, err := range room.ListSockets(request.Path) {
		if err == nil {
			err = socket.Close(yjs.CloseForbidden, "revoked")
		}
		if err != nil {
			return roomd.Response{}, err
		}
	}
	return roomd.Response{}, nil
}

func TestRevocationByTagClosesTheDocumentSocket(t *testing.T) {
	closerType := *projectType
	closerType.New = func(roomd.Object) (roomd.Handler, error) { return tagCloser{}, nil }
	room := roomtest.New(t, &closerType)
	connect := func(subject string) *roomtest.Client {
		return room.ConnectWith(roomd.Request{Path: "a", Subject: subject})
	}
	silent, synced, other := connect("bob"), syncProvider(t, connect("bob"), yWebsocket), connect("yjs:y")
	synced.sendUpdate(encodeInsertion(2, 0, "text"))
	assert.Empty(t, other.Receive(), "a subject must not become one of the document's own tags")
	room.SendRequest(roomd.Request{Path: "bob"})
	assert.Equal(t, []bool{false, false, true}, []bool{silent.IsOpen(), synced.IsOpen(), other.IsOpen()})
}
