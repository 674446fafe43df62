package roomstate

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// minVerifiedBlockSize exceeds the size of a table's footer. Pebble's search of a smaller block takes under a millisecond.
const minVerifiedBlockSize = 1 << 10

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// isCorruptBlock reports whether data, which Pebble has read from a table, has a wrong checksum.
//
// Pebble must not find that itself. It would search for a flipped bit, with up to 327,680 checksums of the whole block:
// a second for 32 KiB, and minutes for a room's record of 8 MiB, which is read on the loop.
//
// Each read of a local table is either its footer or one block. A block ends with LevelDB's masked CRC-32C of its other bytes.
func isCorruptBlock(data []byte) bool {
	const maskRotation, maskDelta = 17, 0xa282ead8
	if len(data) < minVerifiedBlockSize {
		return false
	}
	end := len(data) - crc32.Size
	return binary.LittleEndian.Uint32(data[end:]) != bits.RotateLeft32(crc32.Checksum(data[:end], castagnoliTable), maskRotation)+maskDelta
}
