package auth

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// MaxSubjectSize bounds the claim "sub", which a room stores for each socket.
	MaxSubjectSize = 256
	// MaxClockSkew applies to the claims "exp" and "nbf".
	MaxClockSkew = 30 * time.Second
	// maxLifetime keeps the time of an expiry within the range of a monotonic clock.
	maxLifetime = 100 * 365 * 24 * time.Hour
	// maxClaimSeconds is the magnitude to which those claims are clamped.
	maxClaimSeconds = 1e15
)

// Claims are the claims that a gateway interprets.
type Claims struct {
	jwt.RegisteredClaims
	// Rooms lists rooms as TYPE/ID. It has no wildcard, so an ID that a user chose
	// cannot widen the token that is issued for it.
	Rooms jwt.ClaimStrings `json:"rooms,omitempty"`
	// RoomPrefixes grants each room whose TYPE/ID starts with an entry that is not empty.
	RoomPrefixes jwt.ClaimStrings `json:"room_prefixes,omitempty"`
}

// Validate implements [jwt.ClaimsValidator].
func (c *Claims) Validate() error {
	if len(c.Subject) > MaxSubjectSize {
		return fmt.Errorf(`claim "sub" has %d bytes, above the limit of %d`, len(c.Subject), MaxSubjectSize)
	}
	return nil
}

func (c *Claims) grantsRoom(room protocol.RoomID) bool {
	return slices.Contains(c.Rooms, string(room)) ||
		slices.ContainsFunc(c.RoomPrefixes, func(prefix string) bool { return prefix != "" && strings.HasPrefix(string(room), prefix) })
}

// IssueToken signs claims with a shared secret.
func IssueToken(claims Claims, secret []byte) (string, error) {
	if err := claims.Validate(); err != nil {
		return "", err
	}
	return jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(secret)
}

// receivedClaims keeps the JSON too, so that the application gets every claim exactly as it was signed.
type receivedClaims struct {
	Claims
	encoded []byte
	// digest is [protocol.Request.ClaimsDigest].
	digest uint64
}

// getLifetime returns [protocol.Request.TokenLifetime].
func (c *receivedClaims) getLifetime() time.Duration {
	return max(1, min(time.Until(c.ExpiresAt.Time), maxLifetime)+MaxClockSkew)
}

// HashClaims returns the [protocol.Request.ClaimsDigest] of a token's claims, or zero unless they are a JSON object.
func HashClaims(encoded []byte) uint64 {
	var values map[string]json.RawMessage
	if json.Unmarshal(encoded, &values) != nil {
		return 0
	}
	return hashClaims(values)
}

// hashClaims omits the claims that differ between any two tokens.
func hashClaims(values map[string]json.RawMessage) uint64 {
	var content []byte
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if name != "exp" && name != "nbf" && name != "iat" && name != "jti" {
			content = append(strconv.AppendQuote(content, name), values[name]...)
		}
	}
	sum := sha256.Sum256(content)
	return binary.BigEndian.Uint64(sum[:])
}

// UnmarshalJSON compares names exactly. Decoding into the struct would ignore their case,
// so a claim that a user controls, such as "Rooms", could grant rooms.
func (c *receivedClaims) UnmarshalJSON(data []byte) error {
	c.encoded = bytes.Clone(data)
	var values map[string]json.RawMessage
	if err := json.Unmarshal(data, &values); err != nil {
		return err
	}
	c.digest = hashClaims(values)
	for name, field := range map[string]any{
		"iss": &c.Issuer, "sub": &c.Subject, "aud": &c.Audience, "exp": &timeClaim{&c.ExpiresAt}, "nbf": &timeClaim{&c.NotBefore},
		"rooms": &c.Rooms, "room_prefixes": &c.RoomPrefixes,
	} {
		if value, isPresent := values[name]; isPresent {
			if err := json.Unmarshal(value, field); err != nil {
				return fmt.Errorf("claim %q: %w", name, err)
			}
		}
	}
	return nil
}

// timeClaim decodes a time into date. [jwt.NumericDate] itself would overflow beyond the range of int64.
type timeClaim struct{ date **jwt.NumericDate }

func (c *timeClaim) UnmarshalJSON(data []byte) error {
	var number json.Number
	if err := json.Unmarshal(data, &number); err != nil || number == "" {
		return err
	}
	seconds, err := number.Float64()
	*c.date = jwt.NewNumericDate(time.Unix(int64(max(-maxClaimSeconds, min(seconds, maxClaimSeconds))), 0))
	return err
}

func (p *Policy) verifyToken(token string) (*receivedClaims, error) {
	options := []jwt.ParserOption{jwt.WithExpirationRequired(), jwt.WithLeeway(MaxClockSkew), jwt.WithIssuer(p.Issuer)}
	if p.Audience != "" {
		options = append(options, jwt.WithAudience(p.Audience))
	}
	// Each signing method accepts only its own type of key, so a token's header can
	// select neither "none" nor a public key as an HMAC secret.
	claims := new(receivedClaims)
	_, err := jwt.ParseWithClaims(token, claims, p.findVerificationKey, options...)
	if errors.Is(err, ErrUnavailable) {
		// No key could make an expired token valid, so its client should not retry.
		err = cmp.Or(jwt.NewValidator(options...).Validate(claims), err)
	}
	return claims, p.describeTokenError(err, &claims.Claims)
}

// describeTokenError names the claim at fault first, because a close reason is truncated to 123 bytes.
func (p *Policy) describeTokenError(err error, claims *Claims) error {
	switch {
	case errors.Is(err, jwt.ErrTokenExpired):
		return fmt.Errorf(`claim "exp": %w since %s`, jwt.ErrTokenExpired, claims.ExpiresAt.UTC().Format(time.RFC3339))
	case errors.Is(err, jwt.ErrTokenNotValidYet):
		return fmt.Errorf(`claim "nbf": %w, until %s`, jwt.ErrTokenNotValidYet, claims.NotBefore.UTC().Format(time.RFC3339))
	case errors.Is(err, jwt.ErrTokenInvalidIssuer):
		return fmt.Errorf(`claim "iss": %w, expected %q`, jwt.ErrTokenInvalidIssuer, p.Issuer)
	case errors.Is(err, jwt.ErrTokenInvalidAudience):
		return fmt.Errorf(`claim "aud": %w, expected %q`, jwt.ErrTokenInvalidAudience, p.Audience)
	}
	return err // which names a claim that is missing or malformed
}

func (p *Policy) findVerificationKey(token *jwt.Token) (any, error) {
	if _, isPresent := token.Header[jwt.HeaderCritical]; isPresent { // RFC 7515 section 4.1.11
		return nil, errors.New(`"crit" is not supported`)
	}
	return p.FindKey(token)
}
