package credentials

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/mabrook-studio/roomd/internal/env/filewatch"
)

// WatchServer returns the configuration with which a gateway serves clients. Each
// handshake uses the last valid pair of files.
func WatchServer(watcher *filewatch.Watcher, certificatePath, keyPath string, logger *slog.Logger) (*tls.Config, error) {
	getCertificate, err := filewatch.Watch(watcher, filewatch.Source[*tls.Certificate]{
		Name: "TLS certificate",
		Read: func() ([]filewatch.File, error) { return filewatch.ReadFiles(certificatePath, keyPath) },
		Parse: func(files []filewatch.File) (*tls.Certificate, error) {
			certificate, err := parseKeyPair(files[0], files[1])
			if err != nil {
				return nil, err
			}
			if leaf, now := certificate.Leaf, time.Now(); now.Before(leaf.NotBefore) || now.After(leaf.NotAfter) {
				return nil, fmt.Errorf("%s is valid only from %s to %s", certificatePath, leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
			}
			logger.Info("loaded a TLS certificate", "path", certificatePath, "not_after", certificate.Leaf.NotAfter)
			return &certificate, nil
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
