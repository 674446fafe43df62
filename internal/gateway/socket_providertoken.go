package gateway

import (
	"bytes"
	"path"

	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

var (
	closeQueuedToken = closure{protocol.CloseTryAgainLater, "not_authorized", "a second token in the handshake was refused: reconnect with a current one"}
	closeLateToken   = closure{protocol.CloseTryAgainLater, "not_authorized", "the token was late: reconnect to present it"}
)

// handshakeToken is the state of the first token message of a Hocuspocus provider.
type handshakeToken uint8

const (
	tokenUnverified handshakeToken = iota // the upgrade request has admitted the socket
	tokenSearched                         // the admission has read it
	tokenLate                             // the admission has timed out without it
	tokenInVerification
	tokenForwarded
)

// providerTokens is the state of the token messages of a Hocuspocus provider.
//
// The invariant is that the provider's last token decides its access, whatever the URL has. An empty token stands for that of the URL,
// unless the provider has presented one of its own on this socket, in which case its user has logged out.
//
// Suppose that the URL has an editor's token, and the handshake a viewer's. The room opens the socket as an editor's, and holds its updates
// until a token message. It gets the viewer's claims first, and then that message without the token.
type providerTokens struct {
	handshake   handshakeToken
	hasOwnToken bool
	// hasSyncStep2 says that the provider has answered the room, and so has sent what it queued while it was offline.
	hasSyncStep2 bool
}

// prepareProviderTokens takes the state of a plain socket whose type speaks Hocuspocus.
func (c *httpConn) prepareProviderTokens(state *tokenState) {
	state.channel, state.address = channelUndetected, path.Base(string(c.room)+"/"+c.forwarded.Path)
	switch search := c.tokenSearch; {
	case search == nil:
	case search.providerAddress == "":
		state.provider.handshake = tokenLate
	default:
		state.provider = providerTokens{handshake: tokenSearched, hasOwnToken: search.token != ""}
		state.isAskable = state.provider.hasOwnToken
	}
}

// tryRefreshProvider reports whether a plain socket's binary message is a token message that it has handled.
func (s *socket) tryRefreshProvider(payload []byte, accepted acceptance) bool {
	t := s.token
	if t == nil || t.channel < channelUndetected {
		return false
	}
	address, body := hocuspocus.CutField(payload)
	if t.channel == channelUndetected {
		if len(address) > hocuspocus.MaxAddressSize || hocuspocus.ParseName(string(address)) != t.address {
			if t.channel, t.record, t.address = channelNone, nil, ""; t.timer == nil && t.unredactedToken == "" {
				s.token = nil
			}
			return false
		}
		t.channel, t.address = channelHocuspocus, string(address)
	}
	p := &t.provider
	p.hasSyncStep2 = p.hasSyncStep2 || hocuspocus.IsSyncStep2(body)
	token, isToken := hocuspocus.ParseToken(body)
	if !isToken || string(address) != t.address {
		return false
	}
	p.hasOwnToken = p.hasOwnToken || token != ""
	switch view := s.stream.worker.view; {
	case p.handshake == tokenSearched || !p.hasOwnToken: // The room answers with the access that the socket has.
		s.forwardHandshakeToken(accepted)
	case p.handshake == tokenLate:
		s.beginClose(closeLateToken)
	case p.handshake == tokenUnverified && (view == nil || view.Format < protocol.Format7): // A host of 0.6.0 would close each handshake.
		s.forwardHandshakeToken(accepted)
	case p.handshake == tokenUnverified:
		p.handshake = tokenInVerification
		s.verifyToken(token, accepted)
	default:
		s.verifyToken(token, accepted)
	}
	return true
}

// forwardHandshakeToken sends the room a token message without a token.
func (s *socket) forwardHandshakeToken(accepted acceptance) {
	s.token.provider.handshake = tokenForwarded
	s.appendFrameEvent(protocol.Event{Payload: hocuspocus.EncodeMessage(s.token.address, hocuspocus.TypeToken, ""), Binary: true}, accepted)
}

// mayHaveQueuedToken reports whether the token in verification can be older than that of the handshake.
// A provider queues its answer to a request if the connection is lost meanwhile, and sends it within the next handshake.
func (t *tokenState) mayHaveQueuedToken() bool {
	return t.channel == channelHocuspocus && t.provider.handshake == tokenForwarded && !t.provider.hasSyncStep2
}

// redactMessage returns the payload of message, without the token that has admitted the socket. It accepts a nil receiver.
func (t *tokenState) redactMessage(message websocket.Message) []byte {
	if t == nil || t.unredactedToken == "" {
		return message.Payload
	}
	token, payload := []byte(t.unredactedToken), message.Payload
	address, body := hocuspocus.CutField(payload)
	switch providerToken, _ := hocuspocus.ParseToken(body); {
	case message.Opcode == websocket.OpText && bytes.Contains(payload, token):
		payload = bytes.ReplaceAll(payload, token, nil)
	case message.Opcode == websocket.OpBinary && providerToken == t.unredactedToken:
		payload = hocuspocus.EncodeMessage(string(address), hocuspocus.TypeToken, "")
	default:
		return payload
	}
	t.unredactedToken = ""
	return payload
}
