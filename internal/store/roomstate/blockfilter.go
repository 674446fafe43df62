package roomstate

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A table's index lists, for each block, a fingerprint of each room's values in it, and of each key that is read by itself. A read
// that a corrupt block has failed is repeated without the blocks that lack its fingerprint. Other reads ignore the lists.
//
// Suppose that a checkpoint stores rooms "a" and "z" in one block, which is then corrupted. Every room between the two would
// fail to load, because Pebble seeks in each table whose bounds include a key. The list shows that the block has none of their keys.
//
// Invariant: the fingerprint depends only on the key, so a filtered read sees every version and every deletion of its keys.

const fingerprintPropertyName = "roomd.rooms.v1"

// fingerprint identifies what one read covers. Its definition is a stored format, so a change needs another fingerprintPropertyName.
type fingerprint uint16

// singleKeySections have one key per shard. Those get distinct fingerprints below firstHashFingerprint, because a collision would fail the whole database.
var singleKeySections = [...]byte{sectionTombstone, sectionCoverage, sectionOwners, sectionPosition}

const firstHashFingerprint = (1 + protocol.MaxDataShardCount) * uint64(len(singleKeySections))

// computeFingerprint takes a key, or any key with the same [keySpace] of values. It reports false for the sections that no filtered read covers.
func computeFingerprint(key []byte) (_ fingerprint, isCovered bool) {
	const sectionOffset, lengthOffset, roomOffset = 4, 5, 9
	if len(key) <= sectionOffset {
		return 0, false
	}
	switch section := key[sectionOffset]; {
	case section == sectionValues && len(key) >= roomOffset:
		key = key[:min(len(key), roomOffset+int(binary.BigEndian.Uint32(key[lengthOffset:])))]
	case section != sectionRecords && section != sectionRemnants:
		index := slices.Index(singleKeySections[:], section)
		return fingerprint(int(binary.BigEndian.Uint32(key))*len(singleKeySections) + index), index >= 0
	}
	return fingerprint(firstHashFingerprint + xxhash.Sum64(key)%(math.MaxUint16+1-firstHashFingerprint)), true
}

// fingerprintCollector implements [pebble.BlockPropertyCollector]. The property of a data block is a zero byte
// and its fingerprints, little-endian. That of an index block or a table is empty, and excludes nothing.
type fingerprintCollector struct{ fingerprints []fingerprint }

func newFingerprintCollector() pebble.BlockPropertyCollector { return &fingerprintCollector{} }

func (*fingerprintCollector) Name() string { return fingerprintPropertyName }

func (c *fingerprintCollector) AddPointKey(key sstable.InternalKey, _ []byte) error {
	value, isCovered := computeFingerprint(key.UserKey)
	if count := len(c.fingerprints); isCovered && (count == 0 || c.fingerprints[count-1] != value) {
		c.fingerprints = append(c.fingerprints, value)
	}
	return nil
}

func (c *fingerprintCollector) FinishDataBlock(buffer []byte) ([]byte, error) {
	buffer = append(buffer, 0)
	for _, value := range c.fingerprints {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(value))
	}
	c.fingerprints = c.fingerprints[:0]
	return buffer, nil
}

func (*fingerprintCollector) AddRangeKeys(sstable.Span) error                { return nil }
func (*fingerprintCollector) AddPrevDataBlockToIndexBlock()                  {}
func (*fingerprintCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }
func (*fingerprintCollector) FinishTable(buffer []byte) ([]byte, error)      { return buffer, nil }
func (*fingerprintCollector) SupportsSuffixReplacement() bool                { return false }

func (*fingerprintCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// fingerprintFilter implements [pebble.BlockPropertyFilter].
type fingerprintFilter fingerprint

func (fingerprintFilter) Name() string { return fingerprintPropertyName }

func (f fingerprintFilter) Intersects(property []byte) (bool, error) {
	if len(property) == 0 {
		return true, nil
	}
	for encoded := range slices.Chunk(property[1:], 2) {
		if binary.LittleEndian.Uint16(encoded) == uint16(f) {
			return true, nil
		}
	}
	return false, nil
}

func (f fingerprintFilter) SyntheticSuffixIntersects(property, _ []byte) (bool, error) {
	return f.Intersects(property)
}

// repeatPastCorruption returns err, unless that is corruption and read can be repeated with a filter. All keys
// within the bounds of iterator must have one fingerprint. Pebble's event still reports the corruption.
func repeatPastCorruption(err error, iterator *pebble.Iterator, bounds span, read func() error) error {
	if !pebble.IsCorruptionError(err) {
		return err
	}
	value, isCovered := computeFingerprint(bounds.start)
	if !isCovered {
		return err
	}
	options := pebble.IterOptions{LowerBound: bounds.start, UpperBound: bounds.end}
	filtered := options
	filtered.PointKeyFilters = []pebble.BlockPropertyFilter{fingerprintFilter(value)}
	iterator.SetOptions(&filtered)
	defer iterator.SetOptions(&options)
	return read()
}
