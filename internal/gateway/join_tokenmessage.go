package gateway

import (
	"bytes"
	"errors"
	"net/url"
	"path"
	"slices"

	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	// maxEarlyInputSize bounds what a Hocuspocus provider can send before its token, as its own server does.
	maxEarlyInputSize = 5 << 20
	// All such input together may take 1/earlyInputDivisor of Config.ReassemblyLimit. It has a budget of
	// its own because anyone can send it.
	earlyInputDivisor = 4
)

// tokenSearch is the state of a socket whose token may be in a message.
type tokenSearch struct {
	// requestError is the result of authorizing the request alone. Unless it is nil or auth.ErrNoToken, the
	// refusal is certain, and the search only finds out whether the client needs a denial message.
	requestError error
	hasMessage   bool
	// providerAddress starts each message, if the client is a Hocuspocus provider.
	providerAddress string
	// token is empty unless the search has found one.
	token string
}

// needsTokenSearch is also true for an authorized document whose name was in a message, because its provider's token replaces that of the URL.
// Any other socket with a valid request may wait for its room to send first.
func (c *httpConn) needsTokenSearch(authorizationError error) bool {
	isAnonymous := authorizationError == nil && len(c.forwarded.Claims) == 0
	isRefused := authorizationError != nil && !errors.Is(authorizationError, auth.ErrUnavailable)
	isDocument := authorizationError == nil && c.decoder != nil && c.settings.SpeaksHocuspocus
	return (isAnonymous || isRefused || isDocument) && c.canSendToken() && c.settings.AcceptsTokenMessage && c.tokenSearch == nil && !c.worker.isDraining
}

// canSendToken is false for a session, which may send no data before its welcome.
func (c *httpConn) canSendToken() bool { return c.isUpgrade && c.forwarded.Session == "" }

// refuseIfUnsearchable reports whether it has told a socket, whose token or ID may be in a message, to try again.
func (c *httpConn) refuseIfUnsearchable() bool {
	refusal, isFound := c.worker.findMessageRefusal(c.room.Type())
	if isFound {
		c.refuseRequest(refusal)
	}
	return isFound
}

func (c *httpConn) beginTokenSearch(requestError error) {
	c.tokenSearch = &tokenSearch{requestError: requestError}
	c.timer.Reset(c.worker.config.HandshakeTimeout)
	c.beginHandshake()
	c.upgradeBeforeAdmission(httpReadingToken)
}

// searchForToken leaves c.input intact, since the room gets every message.
func (c *httpConn) searchForToken() {
	data := bytes.Clone(c.input[c.scannedSize:]) // Decode unmasks in place
	c.scannedSize = len(c.input)
	for len(data) > 0 {
		message, rest, err := c.decoder.Decode(data)
		token, isFinal := c.findToken(message)
		if c.tokenSearch.isRefusalCertain() && c.tokenSearch.hasMessage {
			c.endTokenSearch("")
			return
		}
		if isFinal || message.Opcode == websocket.OpClose {
			c.endTokenSearch(token)
			return
		}
		if err != nil {
			c.abandonTokenSearch()
			return
		}
		data = rest
	}
	isOtherProtocol := c.tokenSearch.hasMessage && c.tokenSearch.providerAddress == ""
	if isOtherProtocol && max(len(c.input), c.decoder.inflatedSize) >= httpwire.MaxHeadSize || !c.tryHoldEarlyInput() {
		c.abandonTokenSearch()
	}
}

func (s *tokenSearch) isRefusalCertain() bool {
	return s.requestError != nil && !errors.Is(s.requestError, auth.ErrNoToken)
}

// tryHoldEarlyInput reports whether c may keep its input and read more. A provider sends edits while it awaits its token.
func (c *httpConn) tryHoldEarlyInput() bool {
	if len(c.input) < httpwire.MaxHeadSize {
		return true
	}
	totalBytes := c.setEarlyInputBytes(2 * len(c.input)) // The decoder has a copy of a partial message.
	return len(c.input) < maxEarlyInputSize && totalBytes <= c.worker.config.ReassemblyLimit/earlyInputDivisor
}

// setEarlyInputBytes returns the gateway's new total.
func (c *httpConn) setEarlyInputBytes(size int) int {
	change := size - c.earlyInputBytes
	c.earlyInputBytes = size
	return int(c.worker.gateway.earlyInputBytes.Add(int64(change)))
}

// forwardMessageAddress lets the room address a message to a provider that it refuses to open.
func (c *httpConn) forwardMessageAddress(address string) {
	c.forwarded.Header = slices.DeleteFunc(c.forwarded.Header, func(field protocol.HeaderField) bool {
		return field.Name == protocol.MessageAddressHeader
	})
	if len(address) <= hocuspocus.MaxAddressSize {
		c.forwarded.Header = append(c.forwarded.Header, protocol.HeaderField{Name: protocol.MessageAddressHeader, Value: url.PathEscape(address)})
	}
}

// findToken returns the token in message, and whether the search ends there. Hocuspocus always
// sends a token message, even an empty one. Other binary messages hold users' data, and are not searched.
func (c *httpConn) findToken(message websocket.Message) (token string, isFinal bool) {
	if message.Opcode == websocket.OpText || message.Opcode == websocket.OpBinary {
		c.tokenSearch.hasMessage = true
	}
	switch message.Opcode {
	case websocket.OpText:
		token = auth.FindTokenInMessage(message.Payload)
	case websocket.OpBinary:
		field, body := hocuspocus.CutField(message.Payload)
		if address := string(field); hocuspocus.ParseName(address) == path.Base(string(c.room)+"/"+c.forwarded.Path) {
			c.tokenSearch.providerAddress = address
			c.forwardMessageAddress(address)
			return hocuspocus.ParseToken(body)
		}
	default:
		return "", false
	}
	return token, token != "" || c.tokenSearch.requestError == nil
}

// abandonTokenSearch ends a search at its limit of size or time. A provider whose token is late tries again,
// and a client without a complete message may be one.
func (c *httpConn) abandonTokenSearch() {
	if s := c.tokenSearch; s.providerAddress != "" || !s.hasMessage && errors.Is(s.requestError, auth.ErrNoToken) {
		c.refuseRequest(refuseEarlyInput)
	} else {
		c.forwarded.Header = append(c.forwarded.Header, protocol.HeaderField{Name: protocol.TokenTimeoutHeader, Value: "1"})
		c.endTokenSearch("")
	}
}

// refuseUnauthorized also tells the reason to clients that cannot read it from the refusal itself.
func (c *httpConn) refuseUnauthorized(cause error) {
	refusal := newAuthorizationRefusal(cause)
	if isPreflight(c.request) { // The page can read the refusal of the request that follows.
		c.beginHandshake()
		c.answerPreflight()
		return
	}
	if c.tokenSearch != nil && c.tokenSearch.providerAddress != "" {
		denial := hocuspocus.EncodeMessage(c.tokenSearch.providerAddress, hocuspocus.TypeDenial, refusal.reason)
		c.conn.Write(websocket.AppendFrame(nil, websocket.OpBinary, denial))
	}
	c.refuseRequest(refusal)
}

func newAuthorizationRefusal(cause error) closure {
	return closure{protocol.ClosePolicyViolation, "not_authorized", "not authorized: " + cause.Error()}
}

func (c *httpConn) endTokenSearch(token string) {
	c.state = httpWaiting
	c.endHandshake()
	if token == "" {
		c.admitRequest(c.tokenSearch.requestError)
		return
	}
	c.tokenSearch.token = token
	field := protocol.HeaderField{Name: "Authorization", Value: "Bearer " + token}
	c.request.Header.Set(field.Name, field.Value)
	c.forwarded.Header = append(c.forwarded.Header, field)
	c.serveRequest()
}
