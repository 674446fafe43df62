package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"iter"
)

// A batch is what one write and one sync put on disk: a header, and then records
// that each have a 4-byte size. Integers are little-endian. The header's fields are:
const (
	saltOffset     = 0  // 8 bytes: the segment's salt
	checksumOffset = 8  // 4 bytes: CRC-32C of the rest of the batch
	sizeOffset     = 12 // 4 bytes: the size of the batch, header included
	sequenceOffset = 16 // 8 bytes: consecutive across segments, from 1
	versionOffset  = 24 // 1 byte: formatVersion
	headerSize     = 25

	recordHeaderSize = 4
	formatVersion    = 1
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// batch is an encoded batch.
type batch []byte

// newBatch returns an empty batch that reuses the memory of buffer.
func newBatch(buffer []byte, sequence uint64) batch {
	b := append(buffer[:0], make([]byte, headerSize)...)
	binary.LittleEndian.PutUint64(b[sequenceOffset:], sequence)
	b[versionOffset] = formatVersion
	return b
}

func (b batch) getSequence() uint64 { return binary.LittleEndian.Uint64(b[sequenceOffset:]) }

func (b batch) computeChecksum() uint32 { return crc32.Checksum(b[sizeOffset:], checksumTable) }

// seal completes the header for the segment that has salt.
func (b batch) seal(salt uint64) {
	binary.LittleEndian.PutUint64(b[saltOffset:], salt)
	binary.LittleEndian.PutUint32(b[sizeOffset:], uint32(len(b)))
	binary.LittleEndian.PutUint32(b[checksumOffset:], b.computeChecksum())
}

// visitRecords calls visit for each record, until it returns an error.
func (b batch) visitRecords(visit func(record []byte) error) error {
	for rest := b[headerSize:]; len(rest) > 0; {
		if len(rest) < recordHeaderSize {
			return errMalformedBatch
		}
		end := recordHeaderSize + int(binary.LittleEndian.Uint32(rest))
		if end > len(rest) {
			return errMalformedBatch
		}
		if err := visit(rest[recordHeaderSize:end]); err != nil {
			return err
		}
		rest = rest[end:]
	}
	return nil
}

// parseBatch returns the intact batch at the start of data, or nil.
func parseBatch(data []byte) batch {
	if len(data) < headerSize {
		return nil
	}
	size := int(binary.LittleEndian.Uint32(data[sizeOffset:]))
	if size < headerSize || size > len(data) {
		return nil
	}
	if b := batch(data[:size]); b.computeChecksum() == binary.LittleEndian.Uint32(b[checksumOffset:]) {
		return b
	}
	return nil
}

// scanBatches yields each intact batch of a segment with its offset. It finds them
// by their salt, so it continues past damage. Neither the earlier contents of a
// recycled file nor a user's data can pass for a batch, because the salt is random.
func scanBatches(data []byte, salt uint64) iter.Seq2[int, batch] {
	marker := binary.LittleEndian.AppendUint64(nil, salt)
	return func(yield func(int, batch) bool) {
		for offset := 0; ; {
			distance := bytes.Index(data[offset:], marker)
			if distance < 0 {
				return
			}
			offset += distance
			b := parseBatch(data[offset:])
			if b != nil && !yield(offset, b) {
				return
			}
			offset += max(len(b), 1)
		}
	}
}
