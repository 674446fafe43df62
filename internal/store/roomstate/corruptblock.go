package roomstate

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"
	"regexp"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble names a block with a wrong checksum only in the text of its error.
var checksumErrorPattern = regexp.MustCompile(`block \d+/\d+: crc32c checksum mismatch \w+ != \w+`)

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// CorruptBlockFS makes the repeated reads of a corrupt block fail quickly.
//
// At each checksum mismatch, Pebble searches the block for a flipped bit, which takes up to a second. A store with the
// only copy keeps such a block, and reads headers on its loop, so the rooms of one block would stall all the others.
type CorruptBlockFS struct {
	vfs.FS
	// blocks maps a blockExtent to its blockChecksums. The checksums identify the damaged
	// content, so an intact block at the same offset of any table stays readable.
	blocks sync.Map
}

type blockExtent struct {
	offset int64
	size   int
}

type blockChecksums struct{ stored, computed uint32 }

// RecordError remembers the block of err, if that is a checksum mismatch.
func (c *CorruptBlockFS) RecordError(err error) {
	var extent blockExtent
	var checksums blockChecksums
	_, scanError := fmt.Sscanf(checksumErrorPattern.FindString(err.Error()), "block %d/%d: crc32c checksum mismatch %x != %x",
		&extent.offset, &extent.size, &checksums.stored, &checksums.computed)
	if scanError == nil {
		extent.size += block.TrailerLen
		c.blocks.Store(extent, checksums)
	}
}

// Unwrap implements [vfs.FS].
func (c *CorruptBlockFS) Unwrap() vfs.FS { return c.FS }

// Open implements [vfs.FS].
func (c *CorruptBlockFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return corruptBlockFile{file, &c.blocks}, nil
}

type corruptBlockFile struct {
	vfs.File
	blocks *sync.Map
}

func (f corruptBlockFile) ReadAt(buffer []byte, offset int64) (int, error) {
	size, err := f.File.ReadAt(buffer, offset)
	if known, isSuspect := f.blocks.Load(blockExtent{offset, size}); isSuspect && known == computeBlockChecksums(buffer[:size]) {
		return 0, fmt.Errorf("%w: the block at offset %d still has a wrong checksum", pebble.ErrCorruption, offset)
	}
	return size, err
}

// computeBlockChecksums takes a block with its trailer, which ends with LevelDB's masked CRC-32C of the preceding bytes.
func computeBlockChecksums(data []byte) blockChecksums {
	const maskRotation, maskDelta = 17, 0xa282ead8
	end := len(data) - crc32.Size
	return blockChecksums{
		stored:   binary.LittleEndian.Uint32(data[end:]),
		computed: bits.RotateLeft32(crc32.Checksum(data[:end], castagnoliTable), maskRotation) + maskDelta,
	}
}
