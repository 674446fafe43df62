package app

import "bytes"

// The keys from RevocationKeyPrefix up to RevocationKeyEnd record the revoked subjects of a room.
// Deletions, restores and pruning keep them.
const (
	RevocationKeyPrefix = "a\x10"
	RevocationKeyEnd    = "a\x11"
)

// IsRevocationKey reports whether key starts with [RevocationKeyPrefix].
func IsRevocationKey(key []byte) bool { return bytes.HasPrefix(key, []byte(RevocationKeyPrefix)) }
