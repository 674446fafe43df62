package deflate

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/flate"
)

// A segment is a sequence of DEFLATE blocks that refers to no earlier data, and ends with an empty stored block.
// Segments can therefore be concatenated. The payload of a message is any such concatenation, after [TrimSegment].

// compressionLevel was chosen by the measurements in journal/compression.md.
const compressionLevel = 1

// flushMarker is the length and its complement in the empty stored block that ends a segment.
const flushMarker = "\x00\x00\xff\xff"

// compressor is pooled, because it has up to 1 MiB of tables.
type compressor struct {
	writer *flate.Writer
	output bytes.Buffer
}

var compressorPools [FullWindow + 1]sync.Pool

// CompressSegment returns data as a new segment.
func CompressSegment(data []byte, window Window) []byte {
	c, isReused := compressorPools[window].Get().(*compressor)
	if !isReused {
		c = newCompressor(window)
	}
	defer compressorPools[window].Put(c)
	c.output.Reset()
	c.writer.Reset(&c.output)
	_, _ = c.writer.Write(data) // a bytes.Buffer never fails
	_ = c.writer.Flush()
	return bytes.Clone(c.output.Bytes())
}

// newCompressor ignores errors, which report only an invalid level or window.
func newCompressor(window Window) *compressor {
	c := new(compressor)
	if window == FullWindow {
		c.writer, _ = flate.NewWriter(nil, compressionLevel)
	} else {
		c.writer, _ = flate.NewWriterWindow(nil, 1<<window)
	}
	return c
}

// StoreSegment returns data as a new segment without compressing it.
func StoreSegment(data []byte) []byte {
	segment := make([]byte, 0, len(data)+(len(data)/math.MaxUint16+2)*StoredHeaderSize)
	for block := range slices.Chunk(data, math.MaxUint16) {
		segment = AppendStoredBlock(segment, block)
	}
	return AppendStoredBlock(segment, nil)
}

// StoredHeaderSize is the number of bytes that [AppendStoredBlock] adds to its data.
const StoredHeaderSize = 5

// AppendStoredBlock appends up to 65,535 bytes of data in a form that can precede a segment.
func AppendStoredBlock(buffer, data []byte) []byte {
	buffer = binary.LittleEndian.AppendUint16(append(buffer, 0), uint16(len(data)))
	buffer = binary.LittleEndian.AppendUint16(buffer, ^uint16(len(data)))
	return append(buffer, data...)
}

// TrimSegment returns segment as the last of a message, which omits the flush marker (RFC 7692, section 7.2.1).
func TrimSegment(segment []byte) []byte { return segment[:len(segment)-len(flushMarker)] }
