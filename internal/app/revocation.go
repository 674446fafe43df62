package app

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
)

// The keys from RevocationKeyPrefix up to RevocationKeyEnd record the revoked subjects of a room.
// Deletions, restores and pruning keep them.
const (
	RevocationKeyPrefix = "a\x10"
	RevocationKeyEnd    = "a\x11"
)

// revocationHashSize is the size of the hash that replaces a path and a subject, which must not outlive a deletion.
const revocationHashSize = 16

// IsRevocationKey reports whether key starts with [RevocationKeyPrefix].
func IsRevocationKey(key []byte) bool { return bytes.HasPrefix(key, []byte(RevocationKeyPrefix)) }

// GetRevocationPrefix returns what precedes the time in a revocation record of subject at path.
func GetRevocationPrefix(path, subject string) string {
	hash := sha256.Sum256(append(binary.AppendUvarint(nil, uint64(len(path))), path+subject...))
	return RevocationKeyPrefix + string(hash[:revocationHashSize])
}

// GetRevocationKey returns the key of a revocation record, whose value is empty.
func GetRevocationKey(path, subject string, unixSeconds uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte(GetRevocationPrefix(path, subject)), unixSeconds))
}
