// Package wsdial opens connections of github.com/coder/websocket that deliver only whole messages.
//
// That library takes any read error that wraps [io.EOF] for the end of the current message, and in a compressed message
// also [io.ErrUnexpectedEOF]. For example, if a gateway crashes between two fragments, it returns the first as the message.
//
// Invariant: the transport of a connection from [Dial] returns neither error.
package wsdial

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/coder/websocket"
)

var errConnectionEnded = errors.New("the connection ended without a Close frame")

// Dial is [websocket.Dial]. options may be nil.
func Dial(ctx context.Context, url string, options *websocket.DialOptions) (*websocket.Conn, *http.Response, error) {
	wrappedOptions := *cmp.Or(options, new(websocket.DialOptions))
	client := *cmp.Or(wrappedOptions.HTTPClient, http.DefaultClient)
	if client.Transport == nil {
		client.Transport = http.DefaultTransport
	}
	client.Transport = upgradeTransport{client.Transport}
	wrappedOptions.HTTPClient = &client
	return websocket.Dial(ctx, url, &wrappedOptions)
}

type upgradeTransport struct{ http.RoundTripper }

func (t upgradeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.RoundTripper.RoundTrip(request)
	if err == nil && response.StatusCode == http.StatusSwitchingProtocols {
		if body, ok := response.Body.(io.ReadWriteCloser); ok {
			response.Body = upgradedBody{body}
		}
	}
	return response, err
}

type upgradedBody struct{ io.ReadWriteCloser }

func (b upgradedBody) Read(data []byte) (int, error) {
	count, err := b.ReadWriteCloser.Read(data)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errConnectionEnded
	}
	return count, err
}
