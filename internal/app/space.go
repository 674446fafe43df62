package app

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxPutBytesPerDelete lets a deletion on a full disk update a counter or an index.
const maxPutBytesPerDelete = 256

// MigrationMarkerKey is never stored. A turn on full storage deletes it to say that
// only its migrations need space, so that a store can accept the commit from a budget.
const MigrationMarkerKey = "a\x00"

// NeedsSpace reports whether writes put more than maxPutBytesPerDelete bytes of object keys
// and values per deleted key or range. Full storage refuses such writes. If it is false for
// each turn of a commit, it is false for the commit.
func NeedsSpace(writes []protocol.Write) bool { return MeasureNeededSpace(writes) > 0 }

// MeasureNeededSpace returns the bytes by which writes exceed the allowance of [NeedsSpace]. It can be negative.
func MeasureNeededSpace(writes []protocol.Write) (neededBytes int) {
	for _, write := range writes {
		switch {
		case !IsObjectKey(write.Key):
		case write.Kind != protocol.WritePut:
			neededBytes -= maxPutBytesPerDelete
		case len(write.Value) > 0: // a socket's tag has no value
			neededBytes += len(write.Key) + len(write.Value)
		}
	}
	return neededBytes
}

// HasMigrationMarker reports whether writes delete [MigrationMarkerKey].
func HasMigrationMarker(writes []protocol.Write) bool {
	return slices.ContainsFunc(writes, func(write protocol.Write) bool { return string(write.Key) == MigrationMarkerKey })
}
