package auth

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env/filewatch"
)

var discardLogger = slog.New(slog.DiscardHandler)

func newWatcher(t *testing.T) *filewatch.Watcher {
	return filewatch.NewWatcher(t.Context(), discardLogger)
}

func deriveKey(keyID string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(keyID))
	return ed25519.NewKeyFromSeed(seed[:])
}

func signWithKeyID(keyID string) string {
	token := newToken(jwt.SigningMethodEdDSA, nil)
	token.Header["kid"] = keyID
	return must(token.SignedString(deriveKey(keyID)))
}

func encodeKey(keyID string) json.RawMessage {
	key := base64.RawURLEncoding.EncodeToString(deriveKey(keyID).Public().(ed25519.PublicKey))
	return fmt.Appendf(nil, `{"kty":"OKP","crv":"Ed25519","kid":%q,"x":%q}`, keyID, key)
}

// startKeyServer publishes the key that keyID names, and fails while keyID is nil.
func startKeyServer(t *testing.T) (url string, keyID *atomic.Pointer[string]) {
	keyID = new(atomic.Pointer[string])
	keyID.Store(new("old"))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		id := keyID.Load()
		if id == nil {
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		fmt.Fprintf(w, `{"keys":[%s]}`, encodeKey(*id))
	}))
	t.Cleanup(server.Close)
	return server.URL, keyID
}

func TestUnknownKeyIDRefreshesKeySet(t *testing.T) {
	url, keyID := startKeyServer(t)
	first := Policy{FindKey: must(FetchKeySet(t.Context(), url, discardLogger))}
	second := Policy{FindKey: must(FetchKeySet(t.Context(), url, discardLogger))}
	assert.NoError(t, first.checkToken(signWithKeyID("old")))
	keyID.Store(new("new"))
	assert.NoError(t, first.checkToken(signWithKeyID("new")))
	assert.ErrorContains(t, first.checkToken(signToken(nil)), "not a public-key algorithm")
	assert.ErrorIs(t, second.checkToken(signWithKeyID("other")), ErrUnavailable)
}

func TestKeyServerOutageKeepsCachedKeysAndIsRetryable(t *testing.T) {
	url, keyID := startKeyServer(t)
	policy := Policy{FindKey: must(FetchKeySet(t.Context(), url, discardLogger))}
	keyID.Store(nil)
	assert.ErrorIs(t, policy.checkToken(signWithKeyID("new")), ErrUnavailable)
	assert.NoError(t, policy.checkToken(signWithKeyID("old")))
	_, err := FetchKeySet(t.Context(), url, discardLogger)
	assert.ErrorContains(t, err, "502")
}

func TestKeyThatIsPublishedLateWorksAfterMissInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		withoutKeyID := must(newToken(jwt.SigningMethodEdDSA, nil).SignedString(deriveKey("new")))
		expired := must(newToken(jwt.SigningMethodEdDSA, jwt.MapClaims{"exp": 1}).SignedString(deriveKey("new")))
		for _, token := range []string{signWithKeyID("new"), withoutKeyID} {
			entries, fetchCount := []json.RawMessage{encodeKey("old")}, 0
			policy := Policy{FindKey: must(startKeySet(t.Context(), func() ([]json.RawMessage, error) {
				fetchCount++
				return entries, nil
			}, discardLogger))}
			for range 3 {
				assert.ErrorIs(t, policy.checkToken(token), ErrUnavailable)
			}
			assert.ErrorIs(t, policy.checkToken(expired), jwt.ErrTokenExpired)
			assert.Equal(t, 2, fetchCount)
			entries = append(entries, encodeKey("new"))
			time.Sleep(jwksMissInterval)
			assert.NoError(t, policy.checkToken(token))
		}
	})
}

func TestPeriodicRefreshWithdrawsKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entries := []json.RawMessage{encodeKey("old")}
		policy := Policy{FindKey: must(startKeySet(t.Context(), func() ([]json.RawMessage, error) {
			defer func() { entries = nil }()
			return entries, nil
		}, discardLogger))}
		assert.NoError(t, policy.checkToken(signWithKeyID("old")))
		time.Sleep(jwksRefreshInterval + time.Second)
		assert.Error(t, policy.checkToken(signWithKeyID("old")))
	})
}

func TestKeySetSurvivesUnusableKeysAndRepliesWithoutKeys(t *testing.T) {
	const unusableKeys = `{"kty":"AKP","alg":"ML-DSA-44"},{"kty":"RSA","n":5},{"kty":"EC","crv":"secp256k1","x":"AA","y":"AA"},{"kty":"oct","k":"AA"}`
	for _, laterReply := range []string{`{"error":"maintenance"}`, `{"keys":null}`, `null`, `<html>`} {
		var hasReplied atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			if hasReplied.Swap(true) {
				fmt.Fprint(w, laterReply)
			} else {
				fmt.Fprintf(w, `{"keys":[%s,%s]}`, unusableKeys, encodeKey("old"))
			}
		}))
		t.Cleanup(server.Close)
		policy := Policy{FindKey: must(FetchKeySet(t.Context(), server.URL, discardLogger))}
		assert.ErrorIs(t, policy.checkToken(signWithKeyID("new")), ErrUnavailable)
		assert.NoError(t, policy.checkToken(signWithKeyID("old")), laterReply)
		_, err := FetchKeySet(t.Context(), server.URL, discardLogger)
		assert.ErrorContains(t, err, "key set")
	}
}

func TestByteOrderMarkIsAcceptedOrRefusedByName(t *testing.T) {
	publicKey := pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: must(x509.MarshalPKIXPublicKey(deriveKey("key").Public()))})
	for mark, isUTF8 := range map[string]bool{"\xef\xbb\xbf": true, "\xff\xfe": false, "\xfe\xff": false} {
		_, err := WatchSecrets(newWatcher(t), writeFiles(t, append([]byte(mark), testSecret...)))
		assert.ErrorContains(t, err, "byte order mark")
		findKey, err := WatchPublicKeys(newWatcher(t), writeFiles(t, append([]byte(mark), publicKey...)))
		if !isUTF8 {
			assert.ErrorContains(t, err, "byte order mark")
		} else if assert.NoError(t, err) {
			policy := Policy{FindKey: findKey}
			assert.NoError(t, policy.checkToken(signWithKeyID("key")))
		}
	}
}

func TestPublicKeysOfADirectoryRotate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, watcher := t.TempDir(), newWatcher(t)
		encodePEM := func(keyID string) []byte {
			return pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: must(x509.MarshalPKIXPublicKey(deriveKey(keyID).Public()))})
		}
		writeKey := func(name string, content []byte) {
			assert.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
			time.Sleep(2 * time.Second)
		}
		writeKey("old", encodePEM("old"))
		policy := Policy{FindKey: must(WatchPublicKeys(watcher, []string{directory}))}

		writeKey("new", encodePEM("new")[:50])
		assert.ErrorContains(t, watcher.GetError(), "is not one PEM PUBLIC KEY")
		assert.NoError(t, policy.checkToken(signWithKeyID("old")))

		writeKey("new", encodePEM("new"))
		assert.NoError(t, watcher.GetError())
		assert.NoError(t, policy.checkToken(signWithKeyID("old")))
		assert.NoError(t, policy.checkToken(signWithKeyID("new")))

		assert.NoError(t, os.Remove(filepath.Join(directory, "old")))
		time.Sleep(2 * time.Second)
		assert.ErrorIs(t, policy.checkToken(signWithKeyID("old")), jwt.ErrTokenSignatureInvalid)
		assert.NoError(t, policy.checkToken(signWithKeyID("new")))
	})
}

func TestEachFetchOfAKeySetOpensAConnection(t *testing.T) {
	var connectionCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, `{"keys":[]}`) }))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	for range 3 {
		must(fetchKeySetEntries(t.Context(), server.URL))
	}
	assert.EqualValues(t, 3, connectionCount.Load())
}

func TestKeySetIsNotRedirectedToPlaintext(t *testing.T) {
	target, _ := startKeyServer(t)
	for _, newServer := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
		server := newServer(http.RedirectHandler(target, http.StatusFound))
		t.Cleanup(server.Close)
		client := newKeySetClient()
		client.Transport = server.Client().Transport
		response, err := client.Get(server.URL)
		if server.TLS != nil {
			assert.ErrorContains(t, err, "expected https://")
		} else if assert.NoError(t, err) {
			response.Body.Close()
		}
	}
	loopback, remote := httptest.NewRequest(http.MethodGet, target, nil), httptest.NewRequest(http.MethodGet, "http://keys.invalid/", nil)
	assert.ErrorContains(t, checkKeySetRedirect(remote, []*http.Request{loopback}), "expected https://")
}

func TestTruncatedSecretIsNotReloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secret, watcher := bytes.Repeat(testSecret, 2), newWatcher(t)
		paths := writeFiles(t, secret)
		policy := Policy{FindKey: must(WatchSecrets(watcher, paths))}
		assert.NoError(t, os.WriteFile(paths[0], secret[:40], 0o600))
		time.Sleep(2 * time.Second)
		assert.ErrorContains(t, watcher.GetError(), "truncated")
		assert.NoError(t, policy.checkToken(must(newToken(jwt.SigningMethodHS256, nil).SignedString(secret))))
	})
}

func TestSignatureIsRefusedOnlyByAKeySetThatIsNewerThanItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		entries := []json.RawMessage{encodeKey("old")}
		policy := Policy{FindKey: must(startKeySet(t.Context(), func() ([]json.RawMessage, error) { return entries, nil }, discardLogger))}
		token := newToken(jwt.SigningMethodEdDSA, nil)
		token.Header["kid"] = "old"
		signed := must(token.SignedString(deriveKey("new")))
		assert.ErrorIs(t, policy.checkToken(signed), jwt.ErrTokenSignatureInvalid)
		entries = []json.RawMessage{bytes.Replace(encodeKey("new"), []byte(`"new"`), []byte(`"old"`), 1)}
		assert.ErrorIs(t, policy.checkToken(signed), ErrUnavailable)
		time.Sleep(jwksMissInterval)
		assert.NoError(t, policy.checkToken(signed))
	})
}

func TestKeyVerifiesOnlyIfItsOperationsAllowThat(t *testing.T) {
	for operation, isAllowed := range map[string]bool{"verify": true, "sign": true, "encrypt": false} {
		entry := bytes.Replace(encodeKey("new"), []byte("{"), fmt.Appendf(nil, `{"key_ops":[%q],`, operation), 1)
		fetchEntries := func() ([]json.RawMessage, error) { return []json.RawMessage{encodeKey("old"), entry}, nil }
		policy := Policy{FindKey: must(startKeySet(t.Context(), fetchEntries, discardLogger))}
		assert.Equal(t, isAllowed, policy.checkToken(signWithKeyID("new")) == nil, operation)
	}
}

func TestOptionalFieldsDoNotMakeAKeyUnusable(t *testing.T) {
	for _, fields := range []string{`"x5t":"MDEyMw"`, `"x5t#S256":"MDEyMw"`, `"x5c":["MDEyMw=="]`, `"x5u":"http://issuer.test"`, `"kid":""`} {
		entry := bytes.Replace(encodeKey("new"), []byte("}"), fmt.Appendf(nil, ",%s}", fields), 1)
		fetchEntries := func() ([]json.RawMessage, error) { return []json.RawMessage{encodeKey("old"), entry}, nil }
		policy := Policy{FindKey: must(startKeySet(t.Context(), fetchEntries, discardLogger))}
		assert.NoError(t, policy.checkToken(signWithKeyID("new")), fields)
		assert.ErrorIs(t, policy.checkToken(signWithKeyID("unpublished")), ErrUnavailable, fields)
	}
}
