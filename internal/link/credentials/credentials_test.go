package credentials

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func createDirectory(t *testing.T) string {
	directory := filepath.Join(t.TempDir(), "credentials")
	require.NoError(t, Create(directory, time.Hour))
	return directory
}

func loadConfig(t *testing.T, directory string) *tls.Config {
	config, err := Load(directory)
	require.NoError(t, err)
	return config
}

func readFile(t *testing.T, directory, name string) []byte {
	content, err := os.ReadFile(filepath.Join(directory, name))
	require.NoError(t, err)
	return content
}

func runHandshake(t *testing.T, client, server *tls.Config) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientConn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer clientConn.Close()
	serverConn, err := listener.Accept()
	require.NoError(t, err)
	defer serverConn.Close()
	serverResult := make(chan error)
	go func() { serverResult <- tls.Server(serverConn, server).Handshake() }()
	return errors.Join(tls.Client(clientConn, client).Handshake(), <-serverResult)
}

func TestOnlyHoldersOfTheCredentialsConnect(t *testing.T) {
	member := loadConfig(t, createDirectory(t))
	require.NoError(t, runHandshake(t, member, member))

	foreign := member.Clone()
	foreign.Certificates = loadConfig(t, createDirectory(t)).Certificates
	require.Error(t, runHandshake(t, foreign, member))
	require.ErrorContains(t, runHandshake(t, member, foreign), "unknown authority")

	outdated := member.Clone()
	outdated.MinVersion, outdated.MaxVersion = tls.VersionTLS12, tls.VersionTLS12
	require.ErrorContains(t, runHandshake(t, outdated, member), "version")
}

func TestConcatenatedAuthoritiesAllowRotation(t *testing.T) {
	previous, next := createDirectory(t), createDirectory(t)
	both := slices.Concat(readFile(t, previous, AuthorityFile), readFile(t, next, AuthorityFile))
	for _, directory := range []string{previous, next} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, AuthorityFile), both, 0o600))
	}
	require.NoError(t, runHandshake(t, loadConfig(t, previous), loadConfig(t, next)))
}

func TestCreateKeepsExistingCredentials(t *testing.T) {
	directory := createDirectory(t)
	key := readFile(t, directory, KeyFile)
	require.ErrorContains(t, Create(directory, time.Hour), "already contains credentials")
	require.Equal(t, key, readFile(t, directory, KeyFile))
}

func TestKeyIsReadableOnlyByItsOwner(t *testing.T) {
	info, err := os.Stat(filepath.Join(createDirectory(t), KeyFile))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
}

func TestLoadRefusesExpiredCredentials(t *testing.T) {
	directory := t.TempDir()
	blocks, err := generateBlocks(time.Now().Add(-2*time.Hour), time.Hour)
	require.NoError(t, err)
	for name, block := range blocks {
		require.NoError(t, writeBlock(filepath.Join(directory, name), block))
	}
	_, err = Load(directory)
	require.ErrorContains(t, err, "expired")
}

func TestTruncatedAuthorityFileIsRefused(t *testing.T) {
	directory := createDirectory(t)
	first, second := readFile(t, directory, AuthorityFile), readFile(t, createDirectory(t), AuthorityFile)
	for size := 1; size < len(second)-len("\n"); size++ {
		require.NoError(t, os.WriteFile(filepath.Join(directory, AuthorityFile), slices.Concat(first, second[:size]), 0o600))
		_, err := Load(directory)
		require.ErrorContains(t, err, "truncated or malformed", "size %d", size)
	}
}

func TestFilesLoadAsEditorsSaveThem(t *testing.T) {
	for name, convert := range map[string]func(string) string{
		"byte order mark":     func(text string) string { return "\ufeff" + text },
		"CRLF":                func(text string) string { return strings.ReplaceAll(text, "\n", "\r\n") },
		"CR":                  func(text string) string { return strings.ReplaceAll(text, "\n", "\r") },
		"no trailing newline": strings.TrimSpace,
	} {
		t.Run(name, func(t *testing.T) {
			directory, other := createDirectory(t), createDirectory(t)
			convertFile := func(source, name string) string { return convert(string(readFile(t, source, name))) }
			for name, content := range map[string]string{
				AuthorityFile:   convertFile(other, AuthorityFile) + convertFile(directory, AuthorityFile),
				CertificateFile: convertFile(directory, CertificateFile),
				KeyFile:         convertFile(directory, KeyFile),
			} {
				require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
			}
			config := loadConfig(t, directory)
			require.NoError(t, runHandshake(t, config, config))
		})
	}
}

func TestUTF16IsRefusedByItsByteOrderMark(t *testing.T) {
	for _, name := range []string{AuthorityFile, CertificateFile, KeyFile} {
		directory := createDirectory(t)
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("\xff\xfe-\x00-\x00"), 0o600))
		_, err := Load(directory)
		require.ErrorContains(t, err, name+" starts with a byte order mark")
	}
}
