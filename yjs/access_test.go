package yjs_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/roomtest"
	"github.com/mabrook-studio/roomd/yjs"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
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

func TestRevocationFailsUntilEveryHostEnforcesIt(t *testing.T) {
	application, err := roomd.NewApplication(documentType)
	require.NoError(t, err)
	host := apptest.NewHost(application, "yjs/test", slog.New(slog.DiscardHandler))
	request := &protocol.Request{Method: http.MethodPost, Query: "revoke=bob", Claims: []byte(`{"role":"admin"}`)}
	for _, step := range []struct {
		format         protocol.Format
		expectedStatus int
	}{{protocol.FormatTombstones, http.StatusServiceUnavailable}, {protocol.FormatRevocations, http.StatusNoContent}} {
		host.Format = step.format
		effects := host.RunTurn(app.Event{Input: protocol.Event{Kind: protocol.EventRequest, Request: request}})
		assert.EqualValues(t, step.expectedStatus, effects.Outputs[0].Status)
		isStored := slices.ContainsFunc(effects.Writes, func(write protocol.Write) bool { return bytes.HasSuffix(write.Key, []byte("bob")) })
		assert.Equal(t, step.format == protocol.FormatRevocations, isStored)
	}
}

func TestPreviousReleaseCannotReadMarkerOfDocumentWithRevocation(t *testing.T) {
	host := newDocumentHost(t, documentType, "")
	host.Format = protocol.FormatEpochPrefixes
	host.createCopy(1)
	original := host.fetchCopy()
	host.revokeSubject("bob")
	reader := lib0.Reader{Data: host.Store.Load(protocol.KeyRange{Start: []byte("odm"), End: []byte("odn"), MaxBytes: 1}).Entries[0].Value}
	reader.ReadUint()
	assert.Error(t, reader.Err)
	host.CrashRoom()
	assert.Equal(t, original, host.fetchCopy())
}

func TestRefusedHocuspocusClientCreatesNoDocument(t *testing.T) {
	room := roomtest.New(t, projectType)
	refused := room.ConnectWith(roomd.Request{
		Path: "test", Claims: []byte(`{"role":"suspended"}`), Header: http.Header{protocol.MessageAddressHeader: {"test"}},
	})
	frames := refused.Receive()
	require.Len(t, frames, 1)
	assert.Contains(t, string(frames[0].Data), "access denied")
	assert.Equal(t, yjs.CloseForbidden, refused.CloseStatus().Code)
	assert.Equal(t, http.StatusNotFound, room.SendRequest(roomd.Request{Path: "test"}).Status)
}

// tagBroadcaster broadcasts to the tag that is the path of a request.
type tagBroadcaster struct{ project }

func (tagBroadcaster) OnRequest(room roomd.Object, request *roomd.Request) (roomd.Response, error) {
	return roomd.Response{}, room.BroadcastTo(roomd.Recipients{Tags: []string{request.Path}}, roomd.Text("confidential"))
}

func TestSubjectDoesNotMatchTheTagOfABroadcast(t *testing.T) {
	broadcasterType := *projectType
	broadcasterType.New = func(roomd.Object) (roomd.Handler, error) { return tagBroadcaster{}, nil }
	room := roomtest.New(t, &broadcasterType)
	viewer := syncProvider(t, room.ConnectWith(roomd.Request{Path: "a", Subject: "staff"}), yWebsocket)
	room.SendRequest(roomd.Request{Path: "staff"})
	assert.Empty(t, viewer.Receive())
}

func TestUnverifiedTokenIsNotConfirmed(t *testing.T) {
	socket := roomtest.New(t, documentType).ConnectWith(roomd.Request{Header: http.Header{protocol.TokenTimeoutHeader: {"1"}}})
	socket.Send(roomd.Binary(hocuspocus.Encode(message.Token, []byte("forged"))))
	require.Empty(t, socket.Receive())
	assert.Equal(t, roomd.CloseTryAgainLater, socket.CloseStatus().Code)
}
