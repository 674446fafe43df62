package yjs_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

func (h *documentHost) getRequestStatus(request protocol.Request) int {
	h.lastSocket++
	request.Path = h.path
	outputs := h.runEvent(protocol.Event{Kind: protocol.EventRequest, Request: &request})
	return int(outputs[len(outputs)-1].Status)
}

func (h *documentHost) revokeSubject(subject string) {
	request := protocol.Request{Method: http.MethodPost, Query: "revoke=" + subject, Claims: []byte(`{"role":"admin"}`)}
	require.Equal(h.t, http.StatusNoContent, h.getRequestStatus(request))
}

func (h *documentHost) isTokenRefused(subject string, issueTime time.Time) bool {
	claims := fmt.Appendf(nil, `{"iat":%d}`, issueTime.Unix())
	return h.getRequestStatus(protocol.Request{Method: http.MethodGet, Subject: subject, Claims: claims}) == http.StatusForbidden
}

func TestRevocationOutlivesTheDeletionOfItsDocument(t *testing.T) {
	for _, format := range []protocol.Format{protocol.FormatEpochPrefixes, protocol.Format6} {
		for path, rootType := range map[string]*roomd.Type{"": documentType, "body": projectType} {
			host := newDocumentHost(t, rootType, path)
			host.Format = format
			host.createCopy(1)
			host.revokeSubject("bob")
			host.Now = host.Now.Add(time.Hour)
			revocationTime := host.Now
			host.revokeSubject("bob")
			host.Now = host.Now.Add(-time.Minute) // The clock of the next host is behind.
			host.revokeSubject("bob")
			require.Equal(t, http.StatusNoContent, host.getRequestStatus(protocol.Request{Method: http.MethodDelete}))
			host.CrashRoom()
			host.createCopy(2)

			assert.True(t, host.isTokenRefused("bob", revocationTime), "format %d, path %q", format, path)
			assert.False(t, host.isTokenRefused("bob", revocationTime.Add(time.Second)))
			assert.False(t, host.isTokenRefused("ada", revocationTime))
			assert.NotContains(t, fmt.Sprint(host.Store.Keys.Keys()), "bob")
			if path != "" {
				host.path = "other"
				host.createCopy(3)
				assert.False(t, host.isTokenRefused("bob", revocationTime))
			}
		}
	}
}

func TestRevocationOfAnEarlierFormatOutlivesADeletion(t *testing.T) {
	host := newDocumentHost(t, documentType, "")
	host.createCopy(1)
	host.Store.ApplyWrites([]protocol.Write{
		{Kind: protocol.WritePut, Key: []byte("odxbob"), Value: lib0.AppendUints(nil, uint64(host.Now.Unix()))},
		{Kind: protocol.WritePut, Key: []byte("odxml"), Value: []byte("a value of the application")},
	})
	host.CrashRoom()
	require.Equal(t, http.StatusNoContent, host.getRequestStatus(protocol.Request{Method: http.MethodDelete}))
	assert.True(t, host.isTokenRefused("bob", host.Now))
	assert.False(t, host.isTokenRefused("ml", time.Unix(0, 0)))
}

func TestHostOfTheEarlierFormatEnforcesARevocation(t *testing.T) {
	host := newDocumentHost(t, documentType, "")
	host.Format = protocol.FormatEpochPrefixes
	host.revokeSubject("bob")
	host.Store.ApplyWrites([]protocol.Write{
		{Kind: protocol.WriteDeleteRange, Key: []byte(app.RevocationKeyPrefix), Value: []byte(app.RevocationKeyEnd)},
	})
	host.CrashRoom()
	assert.Contains(t, host.Store.Keys.Keys(), "odxbob")
	assert.True(t, host.isTokenRefused("bob", host.Now))
}

func TestRevocationOfAnEarlierFormatOutlivesTheDeletionOfAnUnloadedChild(t *testing.T) {
	for name, deleteDocument := range map[string]func(root roomd.Object) error{
		"root":         roomd.Object.Delete,
		"DiscardChild": func(root roomd.Object) error { return root.DiscardChild("body") },
		"child": func(root roomd.Object) error {
			child, err := root.GetChild("body")
			require.NoError(t, err)
			return child.Delete()
		},
	} {
		t.Run(name, func(t *testing.T) {
			host := newDocumentHost(t, projectType, "body")
			host.Format = protocol.FormatEpochPrefixes
			host.createCopy(1)
			host.revokeSubject("bob")
			host.Store.ApplyWrites([]protocol.Write{
				{Kind: protocol.WriteDeleteRange, Key: []byte(app.RevocationKeyPrefix), Value: []byte(app.RevocationKeyEnd)},
			})
			host.Format = protocol.Format6
			host.runRootTurn(func(root roomd.Object) { require.NoError(t, deleteDocument(root)) })
			host.createCopy(2)
			assert.True(t, host.isTokenRefused("bob", host.Now))
			assert.False(t, host.isTokenRefused("ada", host.Now))
		})
	}
}

// runRootTurn calls turn in a new activation of a project, which has loaded no child.
func (h *documentHost) runRootTurn(turn func(root roomd.Object)) {
	original := h.Application
	var err error
	h.Application, err = roomd.NewApplication(newScriptedProjectType(&turn))
	require.NoError(h.t, err)
	h.CrashRoom()
	require.EqualValues(h.t, http.StatusOK, h.sendRequest(http.MethodGet, nil).Status)
	h.Application = original
	h.CrashRoom()
}
