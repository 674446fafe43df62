package auth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/MicahParks/jwkset"
	"github.com/golang-jwt/jwt/v5"
)

const (
	jwksTimeout = 5 * time.Second
	// jwksRefreshInterval is how long a key that the issuer has withdrawn still works.
	jwksRefreshInterval = 5 * time.Minute
	// jwksMissInterval bounds the fetches that tokens with unknown keys can cause.
	jwksMissInterval = 5 * time.Second
	maxKeySetSize    = 1 << 20
	maxRedirectCount = 10
)

// keySet is a cached JSON Web Key Set. The cache outlasts any outage of its server.
type keySet struct {
	fetchEntries func() ([]json.RawMessage, error)
	logger       *slog.Logger
	keys         atomic.Pointer[[]jwkset.JWK]

	refreshMutex sync.Mutex // held during a refresh, so that concurrent misses share it
	refreshedAt  time.Time
}

// FetchKeySet fetches the JSON Web Key Set at address, and refreshes it until ctx ends.
func FetchKeySet(ctx context.Context, address string, logger *slog.Logger) (jwt.Keyfunc, error) {
	parsed, err := url.Parse(address)
	if err != nil || !isSecureURL(parsed) {
		return nil, fmt.Errorf("invalid URL %q: expected https://, or http:// on loopback", address)
	}
	return startKeySet(ctx, func() ([]json.RawMessage, error) { return fetchKeySetEntries(ctx, address) }, logger)
}

func isSecureURL(address *url.URL) bool {
	return address.Scheme == "https" || isLoopbackHost(address.Hostname())
}

// newKeySetClient returns a client that reuses no connection, since one that has gone silent would fail every later fetch.
func newKeySetClient() *http.Client {
	return &http.Client{
		Transport:     &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, TLSHandshakeTimeout: jwksTimeout},
		CheckRedirect: checkKeySetRedirect,
	}
}

func checkKeySetRedirect(request *http.Request, previous []*http.Request) error {
	if len(previous) >= maxRedirectCount {
		return fmt.Errorf("stopped after %d redirects", maxRedirectCount)
	}
	if !isSecureURL(request.URL) || request.URL.Scheme != "https" && previous[len(previous)-1].URL.Scheme == "https" {
		return errors.New("refused a redirect to plaintext; expected https://")
	}
	return nil
}

func startKeySet(ctx context.Context, fetchEntries func() ([]json.RawMessage, error), logger *slog.Logger) (jwt.Keyfunc, error) {
	s := &keySet{fetchEntries: fetchEntries, logger: logger}
	if err := s.loadKeys(); err != nil {
		return nil, err
	}
	go func() {
		for ticks := time.Tick(jwksRefreshInterval); ; {
			select {
			case <-ticks:
				s.refreshKeys()
			case <-ctx.Done():
				return
			}
		}
	}()
	return s.findKey, nil
}

func fetchKeySetEntries(ctx context.Context, address string) ([]json.RawMessage, error) {
	ctx, cancel := context.WithTimeout(ctx, jwksTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	response, err := newKeySetClient().Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s returned status %d; expected 200", address, response.StatusCode)
	}
	var document struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxKeySetSize)).Decode(&document); err != nil {
		return nil, fmt.Errorf("%s is not a JSON key set of at most %d bytes: %w", address, maxKeySetSize, err)
	}
	if document.Keys == nil {
		return nil, fmt.Errorf(`%s is not a key set: it has no "keys"`, address)
	}
	return document.Keys, nil
}

// loadKeys replaces the cache with any set that the issuer publishes, even an empty one,
// since that is how it withdraws keys. It skips unusable keys, as RFC 7517 section 5 says.
func (s *keySet) loadKeys() error {
	entries, err := s.fetchEntries()
	if err != nil {
		return err
	}
	var keys []jwkset.JWK
	for index, entry := range entries {
		key, err := parseKeySetEntry(entry)
		if err != nil {
			s.logger.Warn("skipped an unusable key of the key set", "index", index, "error", err)
		} else if allowsSignatures(key.Marshal()) && isSignatureKey(key.Key()) {
			keys = append(keys, key)
		}
	}
	s.keys.Store(&keys)
	if len(keys) == 0 && len(entries) > 0 {
		return errors.New("the key set has no RSA, ECDSA or Ed25519 public key for signatures")
	}
	return nil
}

// parseKeySetEntry ignores the entry's certificate, which a gateway has no authority to verify, and which some issuers encode wrongly.
func parseKeySetEntry(entry json.RawMessage) (jwkset.JWK, error) {
	var fields jwkset.JWKMarshal
	if err := json.Unmarshal(entry, &fields); err != nil {
		return jwkset.JWK{}, err
	}
	fields.X5C, fields.X5T, fields.X5TS256, fields.X5U = nil, "", "", ""
	return jwkset.NewJWKFromMarshal(fields, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
}

func allowsSignatures(metadata jwkset.JWKMarshal) bool {
	operations := metadata.KEYOPS
	return metadata.USE != jwkset.UseEnc &&
		(len(operations) == 0 || slices.Contains(operations, jwkset.KeyOpsVerify) || slices.Contains(operations, jwkset.KeyOpsSign))
}

// refreshKeys reports whether this call fetched the set.
func (s *keySet) refreshKeys() bool {
	s.refreshMutex.Lock()
	defer s.refreshMutex.Unlock()
	if time.Since(s.refreshedAt) < jwksMissInterval {
		return false
	}
	err := s.loadKeys()
	if err != nil {
		s.logger.Warn("failed to refresh the key set", "cached_key_count", len(*s.keys.Load()), "error", err)
	}
	s.refreshedAt = time.Now()
	return err == nil
}

// findKey never refuses an unknown key permanently. The issuer may be about to publish it,
// and a refused client would stop reconnecting. The issuer may also have replaced the key
// of a known "kid", so only a set that was fetched for this token can refuse its signature.
func (s *keySet) findKey(token *jwt.Token) (any, error) {
	if _, isSymmetric := token.Method.(*jwt.SigningMethodHMAC); isSymmetric || token.Method == jwt.SigningMethodNone {
		return nil, fmt.Errorf("%s is not a public-key algorithm", token.Method.Alg())
	}
	key, _ := s.findSigningKey(token)
	if key != nil {
		return key, nil
	}
	isFetched := s.refreshKeys()
	switch key, hasKeyID := s.findSigningKey(token); {
	case key != nil:
		return key, nil
	case hasKeyID && isFetched:
		return nil, jwt.ErrTokenSignatureInvalid
	}
	return nil, ErrUnavailable
}

// findSigningKey returns the cached key that signed token, or nil. hasKeyID says that a cached key has the token's "kid".
func (s *keySet) findSigningKey(token *jwt.Token) (signingKey any, hasKeyID bool) {
	keyID, _ := token.Header[jwkset.HeaderKID].(string)
	signedText := token.Raw[:strings.LastIndexByte(token.Raw, '.')]
	for _, key := range *s.keys.Load() {
		metadata := key.Marshal()
		isOtherKey := keyID != "" && metadata.KID != "" && keyID != metadata.KID // Both are optional.
		if isOtherKey || !slices.Contains([]string{"", token.Method.Alg()}, metadata.ALG.String()) {
			continue
		}
		hasKeyID = hasKeyID || keyID != "" && keyID == metadata.KID
		if token.Method.Verify(signedText, token.Signature, key.Key()) == nil {
			return key.Key(), hasKeyID
		}
	}
	return nil, hasKeyID
}
