// Package credentials creates and loads the certificates that authenticate both
// ends of every link.
//
// A certificate proves membership of the cluster and not an address: all nodes
// and administrators present the same name, so addresses can change freely. The
// authority's key is discarded after it has signed, so there is none to protect.
package credentials

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/mabrook-studio/roomd/internal/env/filewatch"
)

// The files of a credentials directory. AuthorityFile may hold several
// certificates, which lets old and new credentials work together in a rotation.
const (
	AuthorityFile   = "ca.crt"
	CertificateFile = "tls.crt"
	KeyFile         = "tls.key"
)

const (
	// serverName is the DNS name that every node's certificate must have.
	serverName = "roomd"
	// maxClockSkew backdates certificates for nodes whose clocks are behind.
	maxClockSkew = 24 * time.Hour
)

// Create writes new credentials into directory. It never overwrites a file.
func Create(directory string, validity time.Duration) error {
	if validity <= 0 {
		return fmt.Errorf("validity is %s; expected a positive duration", validity)
	}
	blocks, err := generateBlocks(time.Now(), validity)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for name := range blocks {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return fmt.Errorf("%s already contains credentials; choose another directory", directory)
		}
	}
	for name, block := range blocks {
		if err := writeBlock(filepath.Join(directory, name), block); err != nil {
			return err
		}
	}
	return nil
}

func writeBlock(path string, block *pem.Block) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, block), file.Close())
}

// generateBlocks returns the content of each file.
func generateBlocks(now time.Time, validity time.Duration) (map[string]*pem.Block, error) {
	authority := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "roomd authority " + rand.Text()},
		NotBefore:             now.Add(-maxClockSkew),
		NotAfter:              now.Add(validity),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	leaf := &x509.Certificate{
		Subject:     pkix.Name{CommonName: serverName},
		DNSNames:    []string{serverName},
		NotBefore:   authority.NotBefore,
		NotAfter:    authority.NotAfter,
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	authorityKey, leafKey := generateKey(), generateKey()
	authorityDER, authorityErr := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)
	leafDER, leafErr := x509.CreateCertificate(rand.Reader, leaf, authority, leafKey.Public(), authorityKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(leafKey)
	return map[string]*pem.Block{
		AuthorityFile:   {Type: "CERTIFICATE", Bytes: authorityDER},
		CertificateFile: {Type: "CERTIFICATE", Bytes: leafDER},
		KeyFile:         {Type: "PRIVATE KEY", Bytes: keyDER},
	}, errors.Join(authorityErr, leafErr, keyErr)
}

func generateKey() ed25519.PrivateKey {
	seed := make([]byte, ed25519.SeedSize)
	rand.Read(seed)
	return ed25519.NewKeyFromSeed(seed)
}

// Load returns a configuration for both ends of a link: TLS 1.3, with each end
// verifying the other against the authorities in directory.
func Load(directory string) (*tls.Config, error) {
	files, err := readDirectory(directory)
	if err != nil {
		return nil, err
	}
	return parseDirectory(files)
}

// Watch is like [Load], but returns a function that gets the configuration of the last
// valid files. It returns the same pointer until they change.
func Watch(watcher *filewatch.Watcher, directory string) (getConfig func() *tls.Config, _ error) {
	return filewatch.Watch(watcher, filewatch.Source[*tls.Config]{
		Name:  "link credentials",
		Read:  func() ([]filewatch.File, error) { return readDirectory(directory) },
		Parse: parseDirectory,
	})
}

func readDirectory(directory string) ([]filewatch.File, error) {
	return filewatch.ReadFiles(filepath.Join(directory, AuthorityFile), filepath.Join(directory, CertificateFile), filepath.Join(directory, KeyFile))
}

// parseDirectory takes the result of readDirectory.
func parseDirectory(files []filewatch.File) (*tls.Config, error) {
	certificateFile, keyFile := files[1], files[2]
	authorityFile, err := preparePEM(files[0])
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authorityFile.Content) {
		return nil, fmt.Errorf("%s contains no PEM certificate", authorityFile.Path)
	}
	certificate, err := parseKeyPair(certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	// Peers would refuse such a certificate too, with a less useful error.
	if err := verifyChain(certificate, authorities); err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", certificateFile.Path, AuthorityFile, err)
	}
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{certificate},
		ServerName:             serverName,
		RootCAs:                authorities,
		ClientCAs:              authorities,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		SessionTicketsDisabled: true,
	}, nil
}

// verifyChain makes the checks of both ends of a handshake.
func verifyChain(certificate tls.Certificate, authorities *x509.CertPool) error {
	options := x509.VerifyOptions{DNSName: serverName, Roots: authorities, Intermediates: x509.NewCertPool()}
	for _, der := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(der)
		if err != nil {
			return err
		}
		options.Intermediates.AddCert(intermediate)
	}
	// One call accepts any of its KeyUsages.
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		if _, err := certificate.Leaf.Verify(options); err != nil {
			return fmt.Errorf("for %v: %w", usage, err)
		}
	}
	return nil
}

func parseKeyPair(certificateFile, keyFile filewatch.File) (tls.Certificate, error) {
	certificateFile, certificateErr := preparePEM(certificateFile)
	keyFile, keyErr := keyFile.NormalizePEM()
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := tls.X509KeyPair(certificateFile.Content, keyFile.Content)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load %s with %s: %w", certificateFile.Path, keyFile.Path, err)
	}
	return certificate, nil
}

// preparePEM normalizes file, and refuses a truncated or damaged block. The standard library skips such
// a block, so a partial write would silently remove an authority or a part of a chain.
func preparePEM(file filewatch.File) (filewatch.File, error) {
	file, err := file.NormalizePEM()
	if err != nil {
		return file, err
	}
	blockCount := 0
	block, rest := pem.Decode(file.Content)
	for ; block != nil; block, rest = pem.Decode(rest) {
		blockCount++
	}
	if blockCount < bytes.Count(file.Content, []byte("-----BEGIN ")) || bytes.HasPrefix(bytes.TrimSpace(rest), []byte("-")) {
		return file, fmt.Errorf("%s has a truncated or malformed PEM block", file.Path)
	}
	return file, nil
}
