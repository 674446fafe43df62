package auth

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"

	"github.com/golang-jwt/jwt/v5"

	"github.com/mabrook-studio/roomd/internal/env/filewatch"
)

// minSecretSize is what RFC 7518 requires for HS256. Anyone with a token can test guesses offline.
const minSecretSize = 32

// ReadSecret returns the secret in the file at path, or in the first file of a directory.
func ReadSecret(path string) ([]byte, error) {
	files, err := filewatch.ReadFilesAndDirectories(path)
	if err != nil {
		return nil, err
	}
	return parseSecret(files[0].Path, files[0].Content)
}

// parseSecret returns content without the white space around it.
func parseSecret(path string, content []byte) ([]byte, error) {
	// The issuer of the tokens may or may not count a byte order mark as a part of the secret.
	if err := (filewatch.File{Path: path, Content: content}).CheckByteOrderMark(); err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(content); block != nil {
		return nil, fmt.Errorf("%s contains a PEM %s; expected a shared secret", path, block.Type)
	}
	secret := bytes.TrimSpace(content)
	if len(secret) < minSecretSize {
		return nil, fmt.Errorf(`the secret in %s has %d bytes; expected at least %d, as from "openssl rand -hex 32"`, path, len(secret), minSecretSize)
	}
	return secret, nil
}

// WatchSecrets accepts the tokens that any secret in paths, which are files or directories, has signed.
func WatchSecrets(watcher *filewatch.Watcher, paths []string) (jwt.Keyfunc, error) {
	return watchKeys(watcher, "JWT secrets", paths, parseSecret)
}

// WatchPublicKeys is like [WatchSecrets] for RSA, ECDSA and Ed25519 keys.
func WatchPublicKeys(watcher *filewatch.Watcher, paths []string) (jwt.Keyfunc, error) {
	return watchKeys(watcher, "JWT public keys", paths, parsePublicKey)
}

func watchKeys[Key any](watcher *filewatch.Watcher, name string, paths []string, parseKey func(path string, content []byte) (Key, error)) (jwt.Keyfunc, error) {
	var loaded jwt.VerificationKeySet
	_, isSecret := any(*new(Key)).([]byte)
	getKeys, err := filewatch.Watch(watcher, filewatch.Source[jwt.VerificationKeySet]{
		Name: name, HasNoEndMarker: isSecret,
		Read: func() ([]filewatch.File, error) { return filewatch.ReadFilesAndDirectories(paths...) },
		Parse: func(files []filewatch.File) (set jwt.VerificationKeySet, _ error) {
			for _, file := range files {
				key, err := parseKey(file.Path, file.Content)
				if err != nil {
					return set, err
				}
				if isTruncatedSecret(key, loaded) {
					return set, fmt.Errorf("%s is a truncated copy of a secret that is in use", file.Path)
				}
				set.Keys = append(set.Keys, key)
			}
			loaded = set
			return set, nil
		},
	})
	if err != nil {
		return nil, err
	}
	return func(*jwt.Token) (any, error) { return getKeys(), nil }, nil
}

// isTruncatedSecret reports whether key is a new secret with which one of loaded starts. A secret has no end marker.
func isTruncatedSecret(key any, loaded jwt.VerificationKeySet) (isTruncated bool) {
	secret, isSecret := key.([]byte)
	for _, loadedKey := range loaded.Keys {
		if !isSecret || bytes.Equal(loadedKey.([]byte), secret) {
			return false
		}
		isTruncated = isTruncated || bytes.HasPrefix(loadedKey.([]byte), secret)
	}
	return isTruncated
}

func parsePublicKey(path string, content []byte) (any, error) {
	file, err := filewatch.File{Path: path, Content: content}.NormalizePEM()
	if err != nil {
		return nil, err
	}
	block, rest := pem.Decode(file.Content)
	if block == nil || block.Type != "PUBLIC KEY" || len(bytes.TrimSpace(rest)) > 0 {
		return nil, fmt.Errorf(`%s is not one PEM PUBLIC KEY, as from "openssl pkey -pubout"`, path)
	}
	key, err := x509.ParsePKIXPublicKey(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if !isSignatureKey(key) {
		return nil, fmt.Errorf("%s contains a %T; expected an RSA, ECDSA or Ed25519 key", path, key)
	}
	return key, nil
}

func isSignatureKey(key any) bool {
	switch key.(type) {
	case *rsa.PublicKey, *ecdsa.PublicKey, ed25519.PublicKey:
		return true
	}
	return false
}
