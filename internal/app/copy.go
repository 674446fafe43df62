package app

import (
	"encoding/binary"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The parts of the engine's key layout that a copy needs, besides those in document_records.go.
const (
	RoomRecordKey     = "a"
	ObjectRecordInfix = "a"
	TagInfix          = "c"
)

// CopyPart is consecutive keys from one snapshot of the source of a copy. It is immutable.
type CopyPart struct {
	// Index numbers the parts of the snapshot, from 0.
	Index uint32
	// RoomRecord is the source's value at [RoomRecordKey], and Schema is its [protocol.RoomMetadata.Schema].
	RoomRecord []byte
	Schema     uint32
	// AncestorRecords has the records of a copied child's ancestors, from the root, as far as they exist. Only part 0 has them.
	AncestorRecords [][]byte
	// SourceFailure is empty, or the reason why the source could not be migrated. The part then has nothing else.
	SourceFailure string
	// Entries have keys without the prefix of the copied object. The first is its record, and no part has any if it does not exist.
	Entries []protocol.Entry
	IsLast  bool
}

// ObjectKey locates a key within a subtree. Its sizes count from the end of the prefix of the subtree's top object.
type ObjectKey struct {
	// PrefixSize is that of the object that has the key, and ParentPrefixSize that of its parent, if Depth is above zero.
	PrefixSize, ParentPrefixSize int
	Depth                        int
}

// ParseObjectKey interprets a key without the prefix of an ancestor.
func ParseObjectKey(key []byte) (parsed ObjectKey) {
	for parsed.PrefixSize < len(key) && key[parsed.PrefixSize] == DescendantInfix[0] {
		_, idSize := binary.Uvarint(key[parsed.PrefixSize+1:])
		parsed = ObjectKey{parsed.PrefixSize + 1 + max(idSize, 0), parsed.PrefixSize, parsed.Depth + 1}
	}
	return parsed
}
