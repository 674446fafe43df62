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
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/filewatch"
)

// createChain writes credentials whose leaf has usages, and is signed by an intermediate authority.
func createChain(t *testing.T, directory string, notAfter time.Time, usages ...x509.ExtKeyUsage) {
	createChainWithExpirations(t, directory, map[string]time.Time{"root": notAfter, "intermediate": notAfter, serverName: notAfter}, usages...)
}

func createChainWithExpirations(t *testing.T, directory string, notAfter map[string]time.Time, usages ...x509.ExtKeyUsage) {
	var parent *x509.Certificate
	var key ed25519.PrivateKey
	var chain [][]byte
	for _, name := range []string{"root", "intermediate", serverName} {
		parentKey := key
		key = generateKey()
		template := &x509.Certificate{
			Subject: pkix.Name{CommonName: name}, DNSNames: []string{name}, NotBefore: time.Now().Add(-time.Hour), NotAfter: notAfter[name],
			BasicConstraintsValid: true, IsCA: name != serverName, ExtKeyUsage: usages, SubjectKeyId: key.Public().(ed25519.PublicKey),
		}
		if parent == nil {
			parent, parentKey = template, key
		}
		der, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), parentKey)
		require.NoError(t, err)
		parent, chain = template, append(chain, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}))
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	for name, content := range map[string][]byte{
		AuthorityFile: chain[0], CertificateFile: slices.Concat(chain[2], chain[1]), KeyFile: pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
}

func TestCredentialsOfAnIntermediateAuthorityConnect(t *testing.T) {
	directory := t.TempDir()
	createChain(t, directory, time.Now().Add(time.Hour), x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth)
	config := loadConfig(t, directory)
	require.NoError(t, runHandshake(t, config, config))
}

func TestCredentialsNeedBothUsages(t *testing.T) {
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		directory := t.TempDir()
		createChain(t, directory, time.Now().Add(time.Hour), usage)
		_, err := Load(directory)
		require.ErrorContains(t, err, "incompatible key usage")
	}
}

func TestExpiredServerCertificateIsNotReloaded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		createChain(t, directory, time.Now().Add(time.Hour))
		watcher := filewatch.NewWatcher(t.Context(), logger)
		config, err := WatchServer(watcher, filepath.Join(directory, CertificateFile), filepath.Join(directory, KeyFile), logger)
		require.NoError(t, err)
		createChain(t, directory, time.Now().Add(-time.Minute))
		time.Sleep(2 * time.Second)
		require.ErrorContains(t, watcher.GetError(), "is valid only from")
		certificate, err := config.GetCertificate(nil)
		require.NoError(t, err)
		require.True(t, certificate.Leaf.NotAfter.After(time.Now()))
	})
}

func TestServerCertificateNeedsServerAuthentication(t *testing.T) {
	directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
	createChain(t, directory, time.Now().Add(time.Hour), x509.ExtKeyUsageClientAuth)
	_, err := WatchServer(filewatch.NewWatcher(t.Context(), logger), filepath.Join(directory, CertificateFile), filepath.Join(directory, KeyFile), logger)
	require.Error(t, err, "a client certificate was loaded")
}

func TestServerCertificateNeedsAValidIssuer(t *testing.T) {
	for expiredName, isAccepted := range map[string]bool{"intermediate": false, "root": true} {
		directory, logger := t.TempDir(), slog.New(slog.DiscardHandler)
		future := time.Now().Add(time.Hour)
		notAfter := map[string]time.Time{"root": future, "intermediate": future, serverName: future}
		notAfter[expiredName] = time.Now().Add(-time.Minute)
		createChainWithExpirations(t, directory, notAfter)
		files, err := filewatch.ReadFiles(filepath.Join(directory, CertificateFile), filepath.Join(directory, AuthorityFile))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(files[0].Path, slices.Concat(files[0].Content, files[1].Content), 0o600))

		_, err = WatchServer(filewatch.NewWatcher(t.Context(), logger), files[0].Path, filepath.Join(directory, KeyFile), logger)
		if isAccepted {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, `"CN=intermediate" is valid only from`)
		}
	}
}

func TestServerCertificateNeedsAnIssuerForServers(t *testing.T) {
	for usage, isAccepted := range map[x509.ExtKeyUsage]bool{x509.ExtKeyUsageClientAuth: false, x509.ExtKeyUsageServerAuth: true} {
		key := generateKey()
		issuer := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), BasicConstraintsValid: true, IsCA: true, ExtKeyUsage: []x509.ExtKeyUsage{usage}}
		issuerDER, err := x509.CreateCertificate(rand.Reader, issuer, issuer, key.Public(), key)
		require.NoError(t, err)
		leafDER, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{NotAfter: issuer.NotAfter}, issuer, generateKey().Public(), key)
		require.NoError(t, err)
		leaf, err := x509.ParseCertificate(leafDER)
		require.NoError(t, err)
		err = checkServerChain(tls.Certificate{Certificate: [][]byte{leafDER, issuerDER}, Leaf: leaf})
		require.Equal(t, isAccepted, err == nil, "error: %v", err)
	}
}

func TestServerCertificateNeedsItsOwnIntermediate(t *testing.T) {
	var pairs [2]tls.Certificate
	for index := range pairs {
		directory := t.TempDir()
		createChain(t, directory, time.Now().Add(time.Hour))
		var err error
		pairs[index], err = tls.LoadX509KeyPair(filepath.Join(directory, CertificateFile), filepath.Join(directory, KeyFile))
		require.NoError(t, err)
	}
	check := func(intermediates ...[]byte) error {
		return checkServerChain(tls.Certificate{Certificate: append([][]byte{pairs[0].Leaf.Raw}, intermediates...), Leaf: pairs[0].Leaf})
	}
	own, unrelated := pairs[0].Certificate[1], pairs[1].Certificate[1]
	require.ErrorContains(t, check(unrelated), `none has the key of its issuer "CN=intermediate"`)
	require.NoError(t, check(unrelated, own))
	require.NoError(t, check(), "a root may have issued the leaf")
	require.NoError(t, check(pairs[0].Leaf.Raw), "the file repeats the leaf")
	require.NoError(t, check(unrelated, own[1:]), "a certificate that does not parse may be the issuer")
	pairs[0].Leaf.SignatureAlgorithm = x509.UnknownSignatureAlgorithm
	require.NoError(t, check(own), "clients may support the algorithm")
}

func TestIntermediateWithAnotherNameIsRefusedWithoutKeyIdentifiers(t *testing.T) {
	directory := t.TempDir()
	createChain(t, directory, time.Now().Add(time.Hour))
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, CertificateFile), filepath.Join(directory, KeyFile))
	require.NoError(t, err)
	// The check cannot verify this signature, so only the names remain as evidence.
	pair.Leaf.AuthorityKeyId, pair.Leaf.SignatureAlgorithm = nil, x509.UnknownSignatureAlgorithm
	check := func(issuerName string) error {
		pair.Leaf.Issuer = pkix.Name{CommonName: issuerName, Names: []pkix.AttributeTypeAndValue{{Type: []int{2, 5, 4, 3}, Value: issuerName}}}
		return checkServerChain(pair)
	}
	require.ErrorContains(t, check("renewed"), `none has the key of its issuer "CN=renewed"`)
	require.NoError(t, check("intermediate"))
	require.NoError(t, check(" INTERMEDIATE "), "clients ignore the case of a name and the spaces around it")
	require.NoError(t, check(serverName), "a self-signed leaf needs no issuer")
}

func TestIssuerNamesMayDifferInTheCaseOfAnEmailAddress(t *testing.T) {
	buildName := func(address string) pkix.Name {
		return pkix.Name{Names: []pkix.AttributeTypeAndValue{{Type: []int{1, 2, 840, 113549, 1, 9, 1}, Value: address}}}
	}
	leaf := &x509.Certificate{Issuer: buildName("CA@example.com")}
	require.False(t, namesOtherIssuer(leaf, &x509.Certificate{Subject: buildName("ca@example.com")}))
	require.True(t, namesOtherIssuer(leaf, &x509.Certificate{Subject: buildName("other@example.com")}))
	commonName := pkix.Name{Names: []pkix.AttributeTypeAndValue{{Type: []int{2, 5, 4, 3}, Value: "CA@example.com"}}}
	require.True(t, namesOtherIssuer(leaf, &x509.Certificate{Subject: commonName}), "the attribute has another type")
}
