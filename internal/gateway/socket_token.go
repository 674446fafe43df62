package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// A client can replace the token of an open socket. The gateway verifies it like that of an upgrade, and asks for one before an expiry.
//
// The invariant is that the room handles each frame under the last token that precedes it. The socket's input therefore waits
// in its backlog during a verification, and the new claims reach the room as an event among its frames.
//
// Suppose that an editor sends edit 1, a viewer's token and edit 2. The room stores edit 1, runs OnToken, and refuses edit 2.
// A type without OnToken cannot learn of the new role, so its room closes the socket with 1013, and OnOpen sees that role.

const (
	// tokenRequestLead is how long before the claim "exp" a client is first asked, if the token has twice that time left.
	tokenRequestLead        = time.Minute
	minTokenRequestInterval = 5 * time.Second
	// maxTokenSize admits every token that an upgrade can have.
	maxTokenSize = httpwire.MaxHeadSize
	// tokenRateCost is what a verification counts against the socket's frame rate.
	tokenRateCost = 100 * time.Millisecond
)

var closeTokenExpired = closure{protocol.CloseTryAgainLater, "token_expired", "token expired: reconnect with a new one"}

// tokenChannel says how a socket's client sends tokens.
type tokenChannel uint8

const (
	channelNone tokenChannel = iota
	channelSession
	// channelUndetected lasts until the first message of a plain socket, which can be from a Hocuspocus provider.
	channelUndetected
	channelHocuspocus
)

// tokenState belongs to a socket whose token can be replaced, or ends its access.
type tokenState struct {
	// record is nil unless the room's type gets the request again.
	record       *upgradeRecord
	subject      string
	claimsDigest uint64
	// address is that of a Hocuspocus provider. Until it is detected, it is the name of the document.
	address string
	// expiryTime is when the gateway would refuse the token. timer is nil unless the socket closes then.
	expiryTime env.Instant
	timer      env.Timer
	channel    tokenChannel
	// isAskable says that the client has a source of tokens. A provider with the token in its URL may have none.
	isAskable bool
	provider  providerTokens
	// unredactedToken has admitted the socket, and is in a message that the socket has yet to read.
	unredactedToken string
	// lacksNewerToken says that the client has answered the last request with a token that has not extended its access.
	lacksNewerToken bool
}

// applyToken must precede the socket's first input.
func (c *httpConn) applyToken(s *socket) {
	request, w := c.forwarded, c.worker
	state := tokenState{subject: request.Subject, claimsDigest: request.ClaimsDigest}
	switch {
	case w.view == nil || w.view.Format < protocol.Format6:
	case request.CanRefreshToken && request.TokenLifetime != 0:
		state.channel, state.isAskable = channelSession, true
	case s.session == nil && c.settings.SpeaksHocuspocus:
		c.prepareProviderTokens(&state)
	}
	if c.tokenSearch != nil && len(request.Claims) > 0 { // A gateway without a key leaves tokens to the application.
		state.unredactedToken = c.tokenSearch.token
	}
	if state.channel == channelNone && state.unredactedToken == "" && (w.config.KeepExpiredSockets || request.TokenLifetime == 0) {
		return
	}
	if state.channel != channelNone && c.settings.HandlesTokens {
		state.record = c.ensureRecord()
	}
	s.token = new(state)
	s.setTokenLifetime(c.authorizedAt, request.TokenLifetime)
}

// setTokenLifetime takes the time of the verification, which a join can follow by joinTimeout. lifetime is zero for an anonymous socket.
func (s *socket) setTokenLifetime(verificationTime env.Instant, lifetime time.Duration) {
	t, w := s.token, s.stream.worker
	t.stopTimer()
	if lifetime != 0 && (t.isAskable || !w.config.KeepExpiredSockets) {
		t.expiryTime = verificationTime.Add(lifetime)
		s.scheduleTokenCheck()
	}
}

// stopTimer accepts a nil receiver.
func (t *tokenState) stopTimer() {
	if t != nil && t.timer != nil {
		t.timer.Stop()
		t.timer = nil
	}
}

// scheduleTokenCheck halves the remaining time, so a client whose issuer fails, or which has cached its token, is asked again.
func (s *socket) scheduleTokenCheck() {
	t, loop := s.token, s.stream.worker.loop
	delay := max(0, t.expiryTime.Sub(loop.Now()))
	if t.isAskable {
		untilClaim := delay - auth.MaxClockSkew
		delay = min(delay, max(untilClaim-tokenRequestLead, untilClaim/2, min(minTokenRequestInterval, max(delay/2, time.Second))))
	}
	t.timer = loop.AfterFunc(delay, s.checkToken)
}

func (s *socket) checkToken() {
	t := s.token
	switch isExpired := s.stream.worker.loop.Now() >= t.expiryTime; {
	case s.state != socketOpen:
	case isExpired && t.channel == channelHocuspocus && t.lacksNewerToken: // Another handshake would get the same token.
		s.refuseToken(errors.New(`claim "exp": token is expired`))
	case isExpired:
		s.beginClose(closeTokenExpired)
	default:
		s.requestToken()
		s.scheduleTokenCheck()
	}
}

func (s *socket) requestToken() {
	s.token.lacksNewerToken = false
	switch t := s.token; {
	case s.isOpenPending():
	case t.channel == channelSession:
		s.queueFrame(websocket.OpText, subprotocol.Message{Kind: subprotocol.KindToken}.Append(nil))
	case t.channel == channelHocuspocus:
		s.queueFrame(websocket.OpBinary, hocuspocus.EncodeMessage(t.address, hocuspocus.TypeToken))
	}
}

func (s *socket) canRefreshSession() bool { return s.token != nil && s.token.channel == channelSession }

// verifyToken holds the socket's later input until the result.
func (s *socket) verifyToken(token string, accepted acceptance) {
	w, room := s.stream.worker, s.stream.room
	s.rateDebtUntil = s.rateDebtUntil.Add(tokenRateCost)
	if s.token.channel == channelSession && len(token) > maxTokenSize { // A provider's first token has no such limit either.
		s.refuseToken(fmt.Errorf("the token has %d bytes, above the limit of %d", len(token), maxTokenSize))
		return
	}
	if w.authorizationCount >= maxPendingAuthorizations {
		s.beginClose(refuseJoins)
		return
	}
	request, forwarded := s.rebuildRequest(token)
	hold := s.holdInput(accepted)
	var err error
	w.authorizationCount++
	w.loop.Go(func() {
		if w.config.Authorize != nil {
			err = w.config.Authorize(room, request, forwarded)
		}
	}, func() {
		w.authorizationCount--
		if !hold.isCanceled() {
			s.setInflation(nil)
			s.completeRefresh(forwarded, err, hold.acceptance)
			s.continueInput()
		}
	})
}

// rebuildRequest returns the socket's upgrade request with token in place of any other, or without a record, only that token.
func (s *socket) rebuildRequest(token string) (*http.Request, *protocol.Request) {
	authorization := []string{"Bearer " + token}
	if s.token.record == nil {
		return &http.Request{URL: new(url.URL), Header: http.Header{"Authorization": authorization}}, new(protocol.Request)
	}
	c, room := s.token.record.newHTTPConn(s.stream.worker), s.stream.room
	if _, err := httpwire.ParseTarget(c.request.URL, true); err != nil { // The room's ID was in a message.
		c.setRoomPath(room.Type(), room.Name())
	}
	c.request.Header["Authorization"] = authorization
	_ = c.describeRequest() // It has succeeded for the upgrade.
	c.applyTypeSettings()
	source := c.forwarded
	return c.request, &protocol.Request{
		Method: source.Method, Path: source.Path, Query: source.Query, Header: source.Header, RemoteAddr: source.RemoteAddr,
	}
}

func (s *socket) completeRefresh(request *protocol.Request, err error, accepted acceptance) {
	t := s.token
	if err == nil && (request.Subject != t.subject || request.TokenLifetime == 0 && t.timer != nil) {
		err = auth.ErrOtherSubject
	}
	switch {
	case errors.Is(err, auth.ErrUnavailable): // The next frames must not have the access of the previous token.
		s.beginClose(refuseKeyUnavailable)
	case err != nil && t.mayHaveQueuedToken():
		s.beginClose(closeQueuedToken)
	case err != nil:
		s.refuseToken(err)
	default:
		t.isAskable = true
		t.lacksNewerToken = s.stream.worker.loop.Now().Add(request.TokenLifetime) < t.expiryTime.Add(time.Second)
		s.setTokenLifetime(s.stream.worker.loop.Now(), request.TokenLifetime)
		if t.record != nil || request.ClaimsDigest != t.claimsDigest { // Otherwise the room need not wake.
			t.claimsDigest = request.ClaimsDigest
			s.appendFrameEvent(protocol.Event{IsVolatile: true, Binary: true, Request: request}, accepted)
		}
		if t.provider.handshake == tokenInVerification {
			s.forwardHandshakeToken(accepted)
		}
	}
}

// refuseToken closes the socket as for that token in an upgrade.
func (s *socket) refuseToken(cause error) {
	refusal := newAuthorizationRefusal(cause)
	if s.token.channel == channelHocuspocus {
		s.queueFrame(websocket.OpBinary, hocuspocus.EncodeMessage(s.token.address, hocuspocus.TypeDenial, refusal.reason))
	}
	refusal.code = cmp.Or(s.stream.worker.getTypeSettings(s.stream.room).RefusalCode, refusal.code)
	s.beginClose(refusal)
}
