package engine

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"

	"golang.org/x/net/http/httpguts"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Request is the counterpart of roomd.Request, which documents it.
type Request struct {
	Method      string
	Path        string
	Query       url.Values
	Header      http.Header
	RemoteAddr  string
	Subject     string
	Claims      json.RawMessage
	Body        []byte
	Subprotocol string
}

// Response is the counterpart of roomd.Response, which documents it.
type Response struct {
	Status int
	Header http.Header
	Body   []byte
	Parts  []Part
}

func newRequest(event *protocol.Event) *Request {
	source := event.Request
	request := &Request{
		Method:     source.Method,
		Path:       source.Path,
		Query:      (&url.URL{RawQuery: source.Query}).Query(),
		Header:     make(http.Header, len(source.Header)),
		RemoteAddr: source.RemoteAddr,
		Subject:    source.Subject,
		Claims:     bytes.Clone(source.Claims),
		Body:       event.CopyPayload(),
	}
	for _, field := range source.Header {
		request.Header.Add(field.Name, field.Value)
	}
	request.Subprotocol = request.Header.Get(protocol.SubprotocolHeader)
	return request
}

func (r *room) handleRequest(event *app.Event) error {
	root, err := r.activateRoot()
	if err != nil {
		return err
	}
	response, err := root.handler.OnRequest(root.newHandle(), newRequest(&event.Input))
	if err = cmp.Or(err, response.validate()); err != nil {
		return err
	}
	r.turn.emitOutput(response.toOutput(getSenderAddress(event).SocketKey))
	return nil
}

func NewErrorResponse(status int) Response {
	header := http.Header{"Content-Type": {"text/plain; charset=utf-8"}}
	return Response{Status: status, Header: header, Body: []byte(http.StatusText(status) + "\n")}
}

func (r Response) validate() error {
	if r.Status != 0 && (r.Status < 200 || r.Status > 599) {
		return fmt.Errorf("roomd: response status %d is not in 200-599", r.Status)
	}
	for name, values := range r.Header {
		for _, value := range values {
			if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
				return fmt.Errorf("roomd: response header %q has an invalid name or value", name)
			}
		}
	}
	return checkLimit("response body size", r.getBodySize(), MaxResponseSize)
}

func (r Response) getBodySize() int {
	size := len(r.Body)
	for _, part := range r.Parts {
		size += part.Len()
	}
	return size
}

func (r Response) toOutput(socket protocol.SocketKey) protocol.Output {
	output := protocol.Output{Kind: protocol.OutputResponse, Socket: socket, Status: uint16(cmp.Or(r.Status, http.StatusOK))}
	switch size := r.getBodySize(); {
	case r.Status == http.StatusNoContent || r.Status == http.StatusNotModified:
	case size > protocol.MaxFrameSize:
		output.Kind = protocol.OutputBlobResponse
		output.Blob = &protocol.Blob{Size: uint64(size), Parts: viewParts(append([]Part{BinaryPart(r.Body)}, r.Parts...))}
	default:
		output.Payload = bytes.Join(append([][]byte{r.Body}, viewParts(r.Parts)...), nil)
	}
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		for _, value := range r.Header[name] {
			output.Header = append(output.Header, protocol.HeaderField{Name: name, Value: value})
		}
	}
	return output
}
