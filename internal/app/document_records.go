package app

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// The keys that a Yjs document has in its own storage, and by which it is recognized without its type.
const (
	// DocumentMarkerKey exists once an editor has opened a child document, or a subject was revoked.
	DocumentMarkerKey = "m"
	// DocumentRevocationPrefix precedes a subject that was revoked at stored formats 3 to 5.
	DocumentRevocationPrefix = "x"
	// DocumentRevocationGuard starts the value of DocumentMarkerKey if the document has such a key.
	DocumentRevocationGuard = "\xff\xff\xff\xff\xff\xff\xff\x7f"
)

// The parts of the engine's key layout that lead from the root to the storage of each object.
const (
	RootPrefix      = "o"
	ChildNameInfix  = "b"
	DataInfix       = "d"
	DescendantInfix = "e"
)

// DecodeRevocationTime returns zero unless value is one integer of at most 53 bits. Any other is the application's.
func DecodeRevocationTime(value []byte) (unixSeconds uint64) {
	unixSeconds, size := binary.Uvarint(value)
	if size != len(value) || unixSeconds >= 1<<53 {
		return 0
	}
	return unixSeconds
}

// GetDeletedChildEntry returns the key of the slot of path in the table of deleted children, and the value that identifies path.
func GetDeletedChildEntry(path string) (key, value string) {
	hash := sha256.Sum256([]byte(path))
	return DeletedChildKeyPrefix + string([]byte{hash[0] & 0x0f, hash[1]}), string(hash[2:10])
}

// legacyMarkerKey holds a [protocol.LifetimeRecord] with only HadLegacyMarker. It is shorter than the key of any path.
const legacyMarkerKey = DeletionKeyPrefix + "m"

// isLegacyMarker reports whether value, that of DocumentMarkerKey, has only the integers that precede stored format 6.
func isLegacyMarker(value string) bool {
	const minIntegerCount, maxIntegerCount = 2, 5
	integerCount := 0
	for data := []byte(strings.TrimPrefix(value, DocumentRevocationGuard)); len(data) > 0; integerCount++ {
		_, size := binary.Uvarint(data)
		if size <= 0 || integerCount == maxIntegerCount {
			return false
		}
		data = data[size:]
	}
	return integerCount >= minIntegerCount
}

// DocumentScan finds the records that must outlive the Yjs documents of a subtree.
//
// The invariant: whatever removes an object's keys commits these records with that removal. Otherwise a document that
// release 0.5.0 stored, and that no host has loaded since, would lose its revocations. The scan needs no type and
// runs no application code, so a restore uses it too.
type DocumentScan struct {
	// ScanPrefix lists the room's entries with a prefix, in ascending order. The prefixes of its calls ascend too.
	ScanPrefix func(prefix string) iter.Seq2[string, string]
	// NotesDeletions adds an entry of the table of deleted children for each child document,
	// and legacyMarkerKey for a document with such a marker. It needs stored format 6.
	NotesDeletions bool
}

// CollectRecords returns the keys and values to put before removing the object with prefix and path.
func (s DocumentScan) CollectRecords(prefix, path string) map[string]string {
	records := map[string]string{}
	s.addSubtree(records, prefix, path)
	return records
}

func (s DocumentScan) addSubtree(records map[string]string, prefix, path string) {
	namesByID := map[string]string{}
	for key, encodedID := range s.ScanPrefix(prefix + ChildNameInfix) {
		namesByID[encodedID] = strings.TrimPrefix(key, prefix+ChildNameInfix)
	}
	s.addDocument(records, prefix+DataInfix, path)
	for _, encodedID := range slices.Sorted(maps.Keys(namesByID)) {
		s.addSubtree(records, prefix+DescendantInfix+encodedID, strings.TrimPrefix(path+"/"+namesByID[encodedID], "/"))
	}
}

func (s DocumentScan) addDocument(records map[string]string, dataPrefix, path string) {
	marker, found := s.findValue(dataPrefix + DocumentMarkerKey)
	if found && s.NotesDeletions && path != "" {
		key, value := GetDeletedChildEntry(path)
		records[key] = value
	}
	if s.NotesDeletions && isLegacyMarker(marker) {
		records[legacyMarkerKey] = string(wire.Append(nil, &protocol.LifetimeRecord{HadLegacyMarker: true}))
	}
	if !strings.HasPrefix(marker, DocumentRevocationGuard) {
		return
	}
	prefix := dataPrefix + DocumentRevocationPrefix
	for key, value := range s.ScanPrefix(prefix) {
		if unixSeconds := DecodeRevocationTime([]byte(value)); unixSeconds != 0 {
			records[GetRevocationKey(path, strings.TrimPrefix(key, prefix), unixSeconds)] = ""
		}
	}
}

func (s DocumentScan) findValue(key string) (value string, found bool) {
	for firstKey, value := range s.ScanPrefix(key) {
		if firstKey == key {
			return value, true
		}
		break
	}
	return "", false
}
