package credentials

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/filewatch"
)

// writeLongChain writes a key, its leaf and two intermediates to path. The upper one expires after upperValidity.
func writeLongChain(t *testing.T, path string, upperValidity time.Duration) tls.Certificate {
	var content []byte
	var parent *x509.Certificate
	var key ed25519.PrivateKey
	for index, validity := range []time.Duration{time.Hour, upperValidity, time.Hour, time.Hour} {
		parentKey := key
		key = generateKey()
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: strconv.Itoa(index)}, NotAfter: time.Now().Add(validity), BasicConstraintsValid: true, IsCA: index < 3,
		}
		if parent == nil {
			parent = template
			continue
		}
		der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
		require.NoError(t, err)
		parent, content = template, slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), content)
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	content = append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})...)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	certificate, err := tls.X509KeyPair(content, content)
	require.NoError(t, err)
	return certificate
}

func TestChainWithAnExpiredSecondIntermediateReplacesNoValidChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, logger := filepath.Join(t.TempDir(), "chain.pem"), slog.New(slog.DiscardHandler)
		watcher := filewatch.NewWatcher(t.Context(), logger)
		initial := writeLongChain(t, path, -time.Minute)
		config, err := WatchServer(watcher, path, path, logger)
		require.NoError(t, err)
		requireServed := func(expected tls.Certificate, message string) {
			time.Sleep(2 * time.Second)
			served, err := config.GetCertificate(nil)
			require.NoError(t, err)
			require.True(t, served.Leaf.Equal(expected.Leaf), message)
		}
		requireServed(initial, "clients may trust the first intermediate")
		requireServed(writeLongChain(t, path, -time.Minute), "such a deployment can renew its leaf")
		valid := writeLongChain(t, path, time.Minute)
		requireServed(valid, "a valid chain is loaded")

		doubtful := writeLongChain(t, path, -time.Minute)
		requireServed(valid, "the gateway loaded a chain that the root's clients refuse")
		require.ErrorContains(t, watcher.GetError(), `certificate "CN=1" is valid only from`)
		time.Sleep(time.Minute)
		requireServed(doubtful, "the previous chain has expired too")
	})
}

func TestExpiredCrossSignatureOfATrustedRootIsIgnored(t *testing.T) {
	certificate := writeLongChain(t, filepath.Join(t.TempDir(), "chain.pem"), -time.Minute)
	roots := x509.NewCertPool()
	require.Error(t, checkUpperChain(certificate, roots))
	firstIntermediate, err := x509.ParseCertificate(certificate.Certificate[1])
	require.NoError(t, err)
	roots.AddCert(firstIntermediate)
	require.NoError(t, checkUpperChain(certificate, roots))
}
