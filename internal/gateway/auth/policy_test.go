package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const testRoom = "board/a"

var testSecret = []byte(strings.Repeat("s", minSecretSize))

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func writeFiles(t *testing.T, contents ...[]byte) (paths []string) {
	for _, content := range contents {
		path := filepath.Join(t.TempDir(), "key")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		paths = append(paths, path)
	}
	return paths
}

// newToken returns a token that is valid for testRoom, unless changes say otherwise.
func newToken(method jwt.SigningMethod, changes jwt.MapClaims) *jwt.Token {
	claims := jwt.MapClaims{"sub": "alice", "exp": time.Now().Add(time.Hour).Unix(), "rooms": []string{testRoom}, "iss": "login", "aud": "roomd"}
	maps.Copy(claims, changes)
	return jwt.NewWithClaims(method, claims)
}

func signToken(changes jwt.MapClaims) string {
	return must(newToken(jwt.SigningMethodHS256, changes).SignedString(testSecret))
}

func (p Policy) checkToken(token string) error {
	return p.Authorize(testRoom, httptest.NewRequest(http.MethodGet, "/?token="+token, nil), new(protocol.Request))
}

func TestClaimsDecideAdmission(t *testing.T) {
	policy := Policy{FindKey: must(WatchSecrets(newWatcher(t), writeFiles(t, testSecret))), Issuer: "login", Audience: "roomd"}
	now := time.Now().Unix()
	for _, changes := range []jwt.MapClaims{
		{"rooms": testRoom},
		{"rooms": nil, "room_prefixes": []string{"chat/", "board/"}},
		{"exp": now - 1, "nbf": now + 1},
		{"aud": []string{"other", "roomd"}},
		{"sub": strings.Repeat("x", MaxSubjectSize)},
	} {
		assert.NoError(t, policy.checkToken(signToken(changes)), changes)
	}
	for expected, cases := range map[string][]jwt.MapClaims{
		"do not include this room": {
			{"rooms": nil},
			{"rooms": []string{"*", "board/*", "board/", "board/ab", "board/A"}},
			{"rooms": nil, "room_prefixes": []string{"", "board/ab"}},
		},
		"expired":           {{"exp": now - 31}},
		"claim is required": {{"exp": nil}, {"iss": nil}, {"aud": nil}},
		"not valid yet":     {{"nbf": now + 3600}},
		"invalid issuer":    {{"iss": "other"}},
		"invalid audience":  {{"aud": "other"}},
		"257 bytes":         {{"sub": strings.Repeat("x", MaxSubjectSize+1)}},
		"malformed":         {{"rooms": 7}, {"sub": 7}},
	} {
		for _, changes := range cases {
			assert.ErrorContains(t, policy.checkToken(signToken(changes)), expected, changes)
		}
	}
}

func TestRoomGetsExactClaimsAndNoToken(t *testing.T) {
	policy := Policy{FindKey: must(WatchSecrets(newWatcher(t), writeFiles(t, testSecret)))}
	header := "bearer " + signToken(jwt.MapClaims{"team": int64(1<<62 + 1)})
	request := httptest.NewRequest(http.MethodGet, "/?token=x&name=a+b&%74oken=y&z;token=z", nil)
	request.Header.Set("Authorization", header)
	forwarded := &protocol.Request{Query: request.URL.RawQuery, Header: []protocol.HeaderField{{Name: "Authorization", Value: header}}}
	require.NoError(t, policy.Authorize(testRoom, request, forwarded))
	assert.Equal(t, "name=a+b", forwarded.Query)
	assert.Empty(t, forwarded.Header)
	assert.Equal(t, "alice", forwarded.Subject)
	assert.Contains(t, string(forwarded.Claims), `"team":4611686018427387905`)
}

func TestAnonymousAccessStillRefusesInvalidToken(t *testing.T) {
	policy := Policy{FindKey: must(WatchSecrets(newWatcher(t), writeFiles(t, testSecret)))}
	assert.ErrorContains(t, policy.checkToken(""), "no token")
	policy.AllowsAnonymous = true
	assert.NoError(t, policy.checkToken(""))
	assert.Error(t, policy.checkToken("invalid"))
}

func TestSecretsRotateAndWeakOnesAreRefused(t *testing.T) {
	newSecret := []byte(strings.Repeat("n", minSecretSize))
	assert.NoError(t, Policy{FindKey: must(WatchSecrets(newWatcher(t), writeFiles(t, newSecret, []byte(string(testSecret)+"\n"))))}.checkToken(signToken(nil)))
	assert.ErrorIs(t, Policy{FindKey: must(WatchSecrets(newWatcher(t), writeFiles(t, newSecret)))}.checkToken(signToken(nil)), jwt.ErrTokenSignatureInvalid)
	_, err := WatchSecrets(newWatcher(t), writeFiles(t, testSecret[1:]))
	assert.ErrorContains(t, err, "has 31 bytes; expected at least 32")
}

func TestPublicKeyVerifiesOnlyItsOwnAlgorithm(t *testing.T) {
	for method, key := range map[jwt.SigningMethod]crypto.Signer{
		jwt.SigningMethodRS256: must(rsa.GenerateKey(rand.Reader, 2048)),
		jwt.SigningMethodES256: must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)),
		jwt.SigningMethodEdDSA: ed25519.NewKeyFromSeed(testSecret),
	} {
		encoded := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: must(x509.MarshalPKIXPublicKey(key.Public()))})
		policy := Policy{FindKey: must(WatchPublicKeys(newWatcher(t), writeFiles(t, encoded)))}
		assert.NoError(t, policy.checkToken(must(newToken(method, nil).SignedString(key))))
		assert.Error(t, policy.checkToken(must(newToken(jwt.SigningMethodHS256, nil).SignedString(encoded))))
		assert.Error(t, policy.checkToken(must(newToken(jwt.SigningMethodNone, nil).SignedString(jwt.UnsafeAllowNoneSignatureType))))
		_, err := WatchSecrets(newWatcher(t), writeFiles(t, encoded))
		assert.ErrorContains(t, err, "expected a shared secret")
	}
}

func TestOriginsMatchWholeNames(t *testing.T) {
	origins := Origins{AllowsLoopback: true, AllowsSameHost: true}
	for _, text := range []string{"https://App.example.com:443/", "https://*.example.org", "http://intranet:*"} {
		origins.Patterns = append(origins.Patterns, must(ParseOriginPattern(text)))
	}
	for expected, cases := range map[bool][]string{
		true: {"https://app.example.com", "https://a.b.example.org", "http://intranet:81", "http://localhost:5173", "http://[::1]", "https://gateway.test"},
		false: {
			"http://app.example.com", "https://app.example.com:8443", "https://app.example.com.other.test", "https://otherexample.org",
			"http://localhost.other.test", "https://gateway.test:8443", "null",
		},
	} {
		for _, origin := range cases {
			assert.Equal(t, expected, origins.isAllowed(origin, "gateway.test"), origin)
			assert.False(t, Origins{}.isAllowed(origin, "gateway.test"), origin)
			assert.True(t, Origins{Patterns: []string{AnyOrigin}}.isAllowed(origin, "gateway.test"), origin)
		}
	}
	for _, text := range []string{"", "example.com", "https://example.com/path", "https://*example.com"} {
		_, err := ParseOriginPattern(text)
		assert.ErrorContains(t, err, "invalid origin", text)
	}
}

func TestClaimNamesAreCaseSensitive(t *testing.T) {
	policy := Policy{FindKey: must(WatchSecrets(newWatcher(t), writeFiles(t, testSecret)))}
	expiry := time.Now().Add(time.Hour).Unix()
	for _, claims := range []jwt.MapClaims{
		{"exp": expiry, "ROOM_PREFIXES": "board/"}, {"exp": expiry, "Rooms": testRoom}, {"exp": expiry, "room\u017f": testRoom}, {"EXP": expiry, "rooms": testRoom},
	} {
		assert.Error(t, policy.checkToken(must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(testSecret))), claims)
	}
	assert.NoError(t, policy.checkToken(signToken(jwt.MapClaims{"Sub": 7, "NBF": "custom"})))
}

func TestCriticalHeaderIsRefused(t *testing.T) {
	policy := Policy{FindKey: must(WatchSecrets(newWatcher(t), writeFiles(t, testSecret)))}
	token := newToken(jwt.SigningMethodHS256, nil)
	token.Header["crit"], token.Header["extension"] = []string{"extension"}, true
	assert.ErrorContains(t, policy.checkToken(must(token.SignedString(testSecret))), `"crit"`)
}

func TestRefusalNamesClaimWithinCloseReason(t *testing.T) {
	const maxSize = 123 - len("not authorized: ")
	policy := Policy{FindKey: must(WatchSecrets(newWatcher(t), writeFiles(t, testSecret))), Issuer: "login", Audience: "roomd"}
	for name, values := range map[string][]any{
		"exp": {1, nil, "tomorrow"}, "nbf": {time.Now().Unix() + 3600, true}, "iss": {"other", nil, 7}, "aud": {"other", nil, 7},
		"sub": {7, strings.Repeat("x", MaxSubjectSize+1)}, "rooms": {7, nil}, "room_prefixes": {7},
	} {
		for _, value := range values {
			message := policy.checkToken(signToken(jwt.MapClaims{name: value})).Error()
			assert.Regexp(t, `\b`+name+`\b`, message[:min(len(message), maxSize)])
		}
	}
}

func TestTimesBeyondInt64KeepTheirSign(t *testing.T) {
	policy := Policy{FindKey: must(WatchSecrets(newWatcher(t), writeFiles(t, testSecret)))}
	for _, seconds := range []float64{1 << 63, 1e19, 1e300} {
		assert.ErrorIs(t, policy.checkToken(signToken(jwt.MapClaims{"nbf": seconds})), jwt.ErrTokenNotValidYet)
		assert.ErrorIs(t, policy.checkToken(signToken(jwt.MapClaims{"exp": -seconds})), jwt.ErrTokenExpired)
		assert.NoError(t, policy.checkToken(signToken(jwt.MapClaims{"nbf": -seconds, "exp": seconds})))
	}
}
