package websocket

import (
	"bufio"
	"bytes"
	"crypto/sha1"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

const (
	// Version is the only value of Sec-WebSocket-Version that RFC 6455 defines.
	Version = "13"

	acceptSuffix         = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
	keySize              = 16
	maxResponseHeadSize  = 16 << 10
	maxRefusalReasonSize = 200
)

// ErrUnsupportedVersion is the error of [CheckUpgrade] that a server answers with status 426.
var ErrUnsupportedVersion = errors.New("the header Sec-WebSocket-Version must be " + Version)

// IsUpgrade reports whether header asks for or confirms a WebSocket.
func IsUpgrade(header http.Header) bool { return hasToken(header, "Upgrade", "websocket") }

// CheckUpgrade validates the opening handshake of a client.
func CheckUpgrade(request *http.Request) error {
	key, err := base64.StdEncoding.DecodeString(request.Header.Get("Sec-Websocket-Key"))
	switch {
	case request.Method != http.MethodGet || !request.ProtoAtLeast(1, 1) || request.ContentLength != 0:
		return errors.New("a WebSocket upgrade must be an HTTP/1.1 GET request without a body")
	case !hasToken(request.Header, "Connection", "upgrade"):
		return errors.New(`the header Connection must include "Upgrade"`)
	case request.Header.Get("Sec-Websocket-Version") != Version:
		return ErrUnsupportedVersion
	case err != nil || len(key) != keySize:
		return fmt.Errorf("the header Sec-WebSocket-Key must be %d bytes in base64", keySize)
	}
	return nil
}

// ListSubprotocols returns the subprotocols that a client offers.
func ListSubprotocols(header http.Header) []string {
	return listTokens(header, "Sec-Websocket-Protocol")
}

// AppendUpgradeResponse appends the response that accepts a valid handshake. subprotocol and extensions may be empty.
func AppendUpgradeResponse(buffer []byte, requestHeader http.Header, subprotocol, extensions string) []byte {
	buffer = append(buffer, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"...)
	buffer = fmt.Appendf(buffer, "Sec-WebSocket-Accept: %s\r\n", computeAccept(requestHeader.Get("Sec-Websocket-Key")))
	if extensions != "" {
		buffer = fmt.Appendf(buffer, "Sec-WebSocket-Extensions: %s\r\n", extensions)
	}
	return finishHead(buffer, subprotocol)
}

// RefusalError is a response to the opening handshake with a status other than 101.
type RefusalError struct {
	StatusCode int
	Header     http.Header
	// Reason is the start of the body, as far as it has arrived with the header. A gateway sends both in one write.
	Reason string
}

func (e *RefusalError) Error() string {
	message := fmt.Sprintf("websocket: the server refused the upgrade with status %d", e.StatusCode)
	if e.Reason == "" {
		return message
	}
	return fmt.Sprintf("%s: %q", message, e.Reason)
}

// ClientHandshake is the client's side of the opening handshake.
type ClientHandshake struct {
	key         string
	subprotocol string
	received    []byte
	// Window is that of the client's messages, once the server has accepted an offer of permessage-deflate.
	Window deflate.Window
}

// NewClientHandshake returns a handshake and the request to send. target is an
// escaped path with an optional query. subprotocol and header may be empty.
func NewClientHandshake(random *rand.Rand, host, target, subprotocol string, header http.Header) (*ClientHandshake, []byte) {
	nonce := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, random.Uint64()), random.Uint64())
	h := &ClientHandshake{key: base64.StdEncoding.EncodeToString(nonce), subprotocol: subprotocol}
	var request bytes.Buffer
	fmt.Fprintf(&request, "GET %s HTTP/1.1\r\nHost: %s\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"+
		"Sec-WebSocket-Version: %s\r\nSec-WebSocket-Key: %s\r\n", target, host, Version, h.key)
	_ = header.Write(&request) // a bytes.Buffer never fails
	return h, finishHead(request.Bytes(), subprotocol)
}

// Feed consumes the server's response. Once it is complete, rest holds the bytes that follow it.
func (h *ClientHandshake) Feed(data []byte) (rest []byte, isComplete bool, err error) {
	h.received = append(h.received, data...)
	head, rest, isComplete := bytes.Cut(h.received, []byte("\r\n\r\n"))
	if len(head) > maxResponseHeadSize {
		return nil, false, fmt.Errorf("websocket: the response header is above the limit of %d bytes", maxResponseHeadSize)
	}
	if !isComplete {
		return nil, false, nil
	}
	response, err := http.ReadResponse(bufio.NewReaderSize(bytes.NewReader(h.received), len(head)), nil)
	if err != nil {
		return nil, false, fmt.Errorf("websocket: read the handshake response: %w", err)
	}
	defer response.Body.Close()
	switch selected := response.Header.Get("Sec-Websocket-Protocol"); {
	case response.StatusCode != http.StatusSwitchingProtocols:
		reason, _ := io.ReadAll(io.LimitReader(response.Body, maxRefusalReasonSize)) // It fails for a partial body.
		return nil, false, &RefusalError{response.StatusCode, response.Header, strings.TrimSpace(string(reason))}
	case !IsUpgrade(response.Header) || response.Header.Get("Sec-Websocket-Accept") != computeAccept(h.key):
		return nil, false, errors.New("websocket: the response has an invalid Upgrade or Sec-WebSocket-Accept header")
	case selected != h.subprotocol:
		return nil, false, fmt.Errorf("websocket: the server selected subprotocol %q, expected %q", selected, h.subprotocol)
	}
	if h.Window, err = deflate.ParseResponse(response.Header); err != nil {
		return nil, false, fmt.Errorf("websocket: %w", err)
	}
	return rest, true, nil
}

func finishHead(buffer []byte, subprotocol string) []byte {
	if subprotocol != "" {
		buffer = fmt.Appendf(buffer, "Sec-WebSocket-Protocol: %s\r\n", subprotocol)
	}
	return append(buffer, "\r\n"...)
}

func computeAccept(key string) string {
	digest := sha1.Sum([]byte(key + acceptSuffix))
	return base64.StdEncoding.EncodeToString(digest[:])
}

func listTokens(header http.Header, name string) (tokens []string) {
	for _, value := range header.Values(name) {
		for token := range strings.SplitSeq(value, ",") {
			tokens = append(tokens, strings.TrimSpace(token))
		}
	}
	return tokens
}

func hasToken(header http.Header, name, expected string) bool {
	return slices.ContainsFunc(listTokens(header, name), func(token string) bool { return strings.EqualFold(token, expected) })
}
