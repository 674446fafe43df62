package yjs

import (
	"errors"
	"net/http"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
)

// OnRequest implements [roomd.Handler].
func (d *document) OnRequest(object roomd.Object, request *roomd.Request) (roomd.Response, error) {
	if request.Path != "" {
		return d.BaseHandler.OnRequest(object, request)
	}
	return ServeRequest(object, request)
}

// ServeRequest answers an HTTP request for the document of object, subject to [Options.Authorize]:
// GET is [ReadUpdate], POST is [ApplyUpdate], and DELETE deletes the object. Only a root receives
// requests, so it calls this for a document that is its child.
func ServeRequest(object roomd.Object, request *roomd.Request) (roomd.Response, error) {
	d, err := roomd.GetInstance[*document](object)
	if err != nil {
		return roomd.Response{}, err
	}
	access, reason, err := d.authorizeRequest(object, request)
	if err != nil {
		return roomd.Response{}, err
	}
	if access == NoAccess || access == ReadOnly && request.Method != http.MethodGet {
		return newTextResponse(http.StatusForbidden, reason.Error()), nil
	}
	if request.Query.Has("revoke") {
		return serveRevocation(object, request, access)
	}
	switch request.Method {
	case http.MethodGet:
		content, err := d.readCopy(object, jobTimeout)
		if errors.Is(err, docstore.ErrNotReady) {
			return newRetryResponse(err), nil
		}
		return roomd.Response{Header: http.Header{"Content-Type": {"application/octet-stream"}}, Parts: d.sender.encodeParts(content)}, err
	case http.MethodPost:
		return d.servePost(object, request.Body)
	case http.MethodDelete:
		return roomd.Response{Status: http.StatusNoContent}, object.Delete()
	}
	return roomd.Response{Status: http.StatusMethodNotAllowed, Header: http.Header{"Allow": {"GET, POST, DELETE"}}}, nil
}

func (d *document) servePost(object roomd.Object, body []byte) (roomd.Response, error) {
	switch changes, err := d.prepareImport(object, body); {
	case errors.Is(err, ErrMalformed):
		return newTextResponse(http.StatusBadRequest, err.Error()), nil
	case isTemporaryRefusal(err):
		// The log may hold a deletion whose alarm an earlier release has discarded.
		return newRetryResponse(err), d.scheduleStep(object)
	case errors.Is(err, roomd.ErrLimitExceeded):
		return newTextResponse(http.StatusRequestEntityTooLarge, err.Error()), d.scheduleStep(object)
	case err != nil:
		return roomd.Response{}, err
	default:
		return roomd.Response{Status: http.StatusNoContent}, d.appendChanges(object, roomd.Socket{}, changes)
	}
}

func newTextResponse(status int, text string) roomd.Response {
	return roomd.Response{Status: status, Header: http.Header{"Content-Type": {"text/plain; charset=utf-8"}}, Body: []byte(text + "\n")}
}

func newRetryResponse(cause error) roomd.Response {
	response := newTextResponse(http.StatusServiceUnavailable, cause.Error())
	response.Header.Set("Retry-After", "1")
	return response
}
