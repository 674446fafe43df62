package credentials

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/env/filewatch"
)

// WatchServer returns the configuration with which a gateway serves clients. Each
// handshake uses the last valid pair of files.
func WatchServer(watcher *filewatch.Watcher, certificatePath, keyPath string, logger *slog.Logger) (*tls.Config, error) {
	var loaded *tls.Certificate
	getCertificate, err := filewatch.Watch(watcher, filewatch.Source[*tls.Certificate]{
		Name: "TLS certificate",
		Read: func() ([]filewatch.File, error) { return filewatch.ReadFiles(certificatePath, keyPath) },
		Parse: func(files []filewatch.File) (*tls.Certificate, error) {
			certificate, err := parseKeyPair(files[0], files[1])
			if err != nil {
				return nil, err
			}
			if err := checkServerChain(certificate); err != nil {
				return nil, fmt.Errorf("%s: %w", certificatePath, err)
			}
			if err := checkUpperChain(certificate, nil); err != nil {
				if loaded != nil && checkServerChain(*loaded) == nil && checkUpperChain(*loaded, nil) == nil {
					return nil, fmt.Errorf("%s: %w; renew it, or remove it if clients do not need it", certificatePath, err)
				}
				logger.Warn("clients refuse this TLS certificate unless they trust one of its intermediates", "path", certificatePath, "error", err)
			}
			logger.Info("loaded a TLS certificate", "path", certificatePath, "not_after", certificate.Leaf.NotAfter)
			loaded = &certificate
			return loaded, nil
		},
	})
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12, NextProtos: []string{"http/1.1"},
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return getCertificate(), nil },
	}, nil
}

// checkServerChain refuses a chain with an unusable leaf or issuer, or with the intermediates of another leaf.
// Every client would refuse those.
func checkServerChain(certificate tls.Certificate) error {
	leaf := certificate.Leaf
	if err := checkServerCertificate(leaf); err != nil {
		return err
	}
	var issuerErr error
	var hasUnrelated, mayHaveIssuer bool
	for _, der := range certificate.Certificate[1:] {
		issuer, err := x509.ParseCertificate(der)
		switch {
		case bytes.Equal(der, leaf.Raw):
		case err == nil && leaf.CheckSignatureFrom(issuer) == nil:
			if issuerErr = checkServerCertificate(issuer); issuerErr == nil {
				return nil
			}
		case err == nil && (namesOtherIssuerKey(leaf, issuer) || namesOtherIssuer(leaf, issuer)):
			hasUnrelated = true
		default:
			mayHaveIssuer = true // Clients support algorithms and encodings that crypto/x509 does not.
		}
	}
	if issuerErr == nil && hasUnrelated && !mayHaveIssuer {
		return fmt.Errorf("certificates follow %q, but none has the key of its issuer %q; replace or remove them", leaf.Subject, leaf.Issuer)
	}
	return issuerErr
}

// namesOtherIssuerKey reports whether the key identifiers show that leaf is neither self-signed nor signed by issuer.
func namesOtherIssuerKey(leaf, issuer *x509.Certificate) bool {
	keyID := leaf.AuthorityKeyId
	return len(keyID) > 0 && len(issuer.SubjectKeyId) > 0 && !bytes.Equal(keyID, issuer.SubjectKeyId) && !bytes.Equal(keyID, leaf.SubjectKeyId)
}

// namesOtherIssuer reports whether the names show that leaf is neither self-signed nor signed by issuer. Some clients
// ignore case and repeated spaces in names, so it does too.
func namesOtherIssuer(leaf, issuer *x509.Certificate) bool {
	normalizeName := func(name pkix.Name) string {
		var values []string // Name.String would print some attributes in hexadecimal.
		for _, attribute := range name.Names {
			values = append(values, attribute.Type.String()+"="+strings.ToLower(strings.Join(strings.Fields(fmt.Sprint(attribute.Value)), "")))
		}
		slices.Sort(values)
		return strings.Join(values, ",")
	}
	issuerName := normalizeName(leaf.Issuer)
	return issuerName != normalizeName(issuer.Subject) && issuerName != normalizeName(leaf.Subject)
}

// checkServerCertificate also applies to an issuer, whose extended key usage restricts the certificates that it signs.
func checkServerCertificate(certificate *x509.Certificate) error {
	allowsServers := func(usage x509.ExtKeyUsage) bool {
		return usage == x509.ExtKeyUsageServerAuth || usage == x509.ExtKeyUsageAny
	}
	if len(certificate.ExtKeyUsage)+len(certificate.UnknownExtKeyUsage) > 0 && !slices.ContainsFunc(certificate.ExtKeyUsage, allowsServers) {
		return fmt.Errorf("the extended key usage of certificate %q lacks serverAuth", certificate.Subject)
	}
	return checkValidityPeriod(certificate)
}

func checkValidityPeriod(certificate *x509.Certificate) error {
	if now := time.Now(); now.Before(certificate.NotBefore) || now.After(certificate.NotAfter) {
		return fmt.Errorf("certificate %q is valid only from %s to %s",
			certificate.Subject, certificate.NotBefore.Format(time.RFC3339), certificate.NotAfter.Format(time.RFC3339))
	}
	return nil
}

// CreateLoopbackServer writes a self-signed certificate for 127.0.0.1, for benchmarks
// and tests, and returns a pool that trusts it. Its key is P-256, as is usual in public.
func CreateLoopbackServer(certificatePath, keyPath string) (*x509.CertPool, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)},
		NotBefore:   time.Now().Add(-maxClockSkew),
		NotAfter:    time.Now().AddDate(1, 0, 0),
	}
	certificateDER, certificateErr := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(certificateErr, keyErr); err != nil {
		return nil, err
	}
	block, pool := &pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}, x509.NewCertPool()
	pool.AppendCertsFromPEM(pem.EncodeToMemory(block))
	return pool, errors.Join(writeBlock(certificatePath, block), writeBlock(keyPath, &pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}))
}
