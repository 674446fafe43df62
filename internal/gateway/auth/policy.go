// Package auth decides which clients may use a room: by the origin of their page,
// and by a JSON Web Token that names the room.
package auth

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// TokenParameter carries the token for browsers, which cannot add a header to a WebSocket.
const TokenParameter = "token"

// ErrUnavailable means that a token can be neither accepted nor refused now, so the client should retry.
var ErrUnavailable = errors.New("the token's key cannot be fetched now")

// ErrNoToken means that a request needs a token and has none.
var ErrNoToken = fmt.Errorf("no token in the Authorization header or the query parameter %q", TokenParameter)

// ErrOtherSubject refuses a new token of an open socket.
var ErrOtherSubject = errors.New(`claim "sub": a new token must have the subject of the socket`)

// tokenPattern matches the compact form of a signed token, whose header and claims start with `{"`.
var tokenPattern = regexp.MustCompile(`eyJ[\w-]+\.eyJ[\w-]+\.[\w-]+`)

// Policy admits requests. It is safe for concurrent use.
type Policy struct {
	Origins Origins
	// FindKey returns the keys that may have signed a token. If it is nil, every
	// client is anonymous, and any credentials are left for the application to check.
	FindKey jwt.Keyfunc
	// Issuer and Audience, if set, are required as the claims "iss" and "aud".
	Issuer, Audience string
	// AllowsAnonymous admits a request without a token. An invalid token is still refused.
	AllowsAnonymous bool
}

// Authorize checks a request for room, and replaces the token in forwarded with its
// claims. It can block while it fetches a key. An error's text is meant for the client.
func (p *Policy) Authorize(room protocol.RoomID, request *http.Request, forwarded *protocol.Request) error {
	if err := p.Origins.checkRequest(request); err != nil {
		return err
	}
	if p.FindKey == nil {
		return nil
	}
	token := findToken(request)
	removeTokens(forwarded)
	switch {
	case token == "" && p.AllowsAnonymous:
		return nil
	case token == "":
		return ErrNoToken
	}
	claims, err := p.verifyToken(token)
	if err != nil {
		return err
	}
	if !claims.grantsRoom(room) {
		return errors.New(`the token's "rooms" and "room_prefixes" do not include this room`)
	}
	forwarded.Subject, forwarded.Claims = claims.Subject, claims.encoded
	forwarded.ClaimsDigest, forwarded.TokenLifetime = claims.digest, claims.getLifetime()
	return nil
}

func findToken(request *http.Request) string {
	if scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(token)
	}
	return request.URL.Query().Get(TokenParameter)
}

// FindTokenInMessage returns the first token in a message of any format, or "".
func FindTokenInMessage(message []byte) string { return string(tokenPattern.Find(message)) }

func removeTokens(forwarded *protocol.Request) {
	query, _ := url.ParseQuery(forwarded.Query) // the gateway has validated it
	query.Del(TokenParameter)
	forwarded.Query = query.Encode()
	forwarded.Header = slices.DeleteFunc(forwarded.Header, func(field protocol.HeaderField) bool { return field.Name == "Authorization" })
}
