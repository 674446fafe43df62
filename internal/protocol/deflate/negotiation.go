// Package deflate implements the WebSocket extension permessage-deflate (RFC 7692) without context takeover, so a
// connection keeps no state between messages, and one compressed message is valid on every connection with its [Window].
//
// The codec is github.com/klauspost/compress. All functions are safe for concurrent use.
package deflate

import (
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/gobwas/httphead"
	"github.com/gobwas/ws/wsflate"
)

// HeaderName is the header of an offer and of its response.
const HeaderName = "Sec-Websocket-Extensions"

// BrowserOffer is the offer of Chromium.
const BrowserOffer = "permessage-deflate; client_max_window_bits"

// Window bounds the distance of a match in compressed data. The zero value means no compression.
// A smaller window is always valid, so three serve the eight sizes that a client can request.
type Window uint8

// The values are the base-2 logarithms of the sizes.
const (
	NoWindow     Window = 0
	SmallWindow  Window = 8
	MediumWindow Window = 11
	FullWindow   Window = 15
)

// Negotiate accepts the first valid offer in the header of a request. It returns the window of the
// server's messages and the value of the response's header, or zero values if there is no such offer.
func Negotiate(requestHeader http.Header) (window Window, response string) {
	options := parseOptions(requestHeader)
	// Netty also offers that draft. It fails the handshake if the response has client_no_context_takeover and its offer does not.
	isNetty := slices.ContainsFunc(options, func(option httphead.Option) bool { return string(option.Name) == "deflate-frame" })
	for _, option := range options {
		var offer wsflate.Parameters
		if string(option.Name) != wsflate.ExtensionName || offer.Parse(option) != nil || isNetty && !offer.ClientNoContextTakeover {
			continue
		}
		// The response omits client_max_window_bits, because an inflater has the full window anyway.
		response = wsflate.ExtensionName + "; server_no_context_takeover; client_no_context_takeover"
		if !offer.ServerMaxWindowBits.Defined() {
			return FullWindow, response
		}
		window = selectWindow(offer.ServerMaxWindowBits)
		return window, fmt.Sprintf("%s; server_max_window_bits=%d", response, offer.ServerMaxWindowBits)
	}
	return NoWindow, ""
}

// ParseResponse returns the window of a client's messages, or NoWindow if the server has declined the offer.
func ParseResponse(responseHeader http.Header) (Window, error) {
	options := parseOptions(responseHeader)
	if len(options) == 0 {
		return NoWindow, nil
	}
	var response wsflate.Parameters
	isValid := len(options) == 1 && string(options[0].Name) == wsflate.ExtensionName && response.Parse(options[0]) == nil
	switch {
	case !isValid || !response.ServerNoContextTakeover:
		return NoWindow, fmt.Errorf("the server selected the extensions %q, expected %s with server_no_context_takeover",
			responseHeader.Values(HeaderName), wsflate.ExtensionName)
	case response.ClientMaxWindowBits.Defined():
		return selectWindow(response.ClientMaxWindowBits), nil
	}
	return FullWindow, nil
}

// parseOptions returns no option for a malformed header.
func parseOptions(header http.Header) []httphead.Option {
	values := header[HeaderName]
	if len(values) == 0 {
		return nil
	}
	options, isValid := httphead.ParseOptions([]byte(strings.Join(values, ",")), nil)
	if !isValid {
		return nil
	}
	return options
}

func selectWindow(maxBits wsflate.WindowBits) Window {
	switch {
	case Window(maxBits) >= FullWindow:
		return FullWindow
	case Window(maxBits) >= MediumWindow:
		return MediumWindow
	}
	return SmallWindow
}
