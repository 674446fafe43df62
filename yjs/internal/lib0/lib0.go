// Package lib0 reads and writes the primitives of lib0, the binary encoding that Yjs uses.
package lib0

import (
	"encoding/binary"
	"fmt"
	"unicode/utf8"
)

const (
	// MaxUint is the largest integer that JavaScript represents exactly.
	MaxUint = 1<<53 - 1
	// maxIntegerSize is the encoded size of MaxUint.
	maxIntegerSize = 8
)

// AppendUints appends each value as a variable-length integer.
func AppendUints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

// AppendBytes appends data after its length.
func AppendBytes[T string | []byte](buffer []byte, data T) []byte {
	return append(AppendUints(buffer, uint64(len(data))), data...)
}

// Reader consumes Data without copying it. After the first error, reads return zero values.
type Reader struct {
	Data []byte
	Err  error
	// IsTrusted skips the validation of strings and JSON. It is for stored data, which was validated
	// on arrival, possibly by a release with other limits.
	IsTrusted bool
}

// Failf records an error, unless the reader already has one.
func (r *Reader) Failf(format string, arguments ...any) {
	if r.Err == nil {
		r.Data, r.Err = nil, fmt.Errorf(format, arguments...)
	}
}

// Finish returns Err, or an error if data is left.
func (r *Reader) Finish() error {
	if len(r.Data) > 0 {
		r.Failf("%d trailing bytes", len(r.Data))
	}
	return r.Err
}

// GetConsumed returns what has been read since Data was equal to start.
func (r *Reader) GetConsumed(start []byte) []byte {
	size := len(start) - len(r.Data)
	return start[:size:size]
}

func (r *Reader) readFixed(size uint64) []byte {
	if size > uint64(len(r.Data)) {
		r.Failf("expected %d bytes, but %d remain", size, len(r.Data))
		return nil
	}
	data := r.Data[:size:size]
	r.Data = r.Data[size:]
	return data
}

// ReadUint8 reads one byte.
func (r *Reader) ReadUint8() byte {
	if data := r.readFixed(1); data != nil {
		return data[0]
	}
	return 0
}

// ReadUint reads a variable-length integer of at most MaxUint.
func (r *Reader) ReadUint() uint64 {
	value, size := binary.Uvarint(r.Data)
	if size <= 0 || size > maxIntegerSize || value > MaxUint {
		r.Failf("integer is truncated or exceeds 53 bits")
		return 0
	}
	r.Data = r.Data[size:]
	return value
}

// ReadElements reads a count, and iterates that often or until an error. Each iteration must read.
func (r *Reader) ReadElements(yield func() bool) {
	for count := r.ReadUint(); count > 0 && r.Err == nil; count-- {
		if !yield() {
			return
		}
	}
}

// ReadBytes reads a length and that many bytes.
func (r *Reader) ReadBytes() []byte { return r.readFixed(r.ReadUint()) }

// ReadString is like ReadBytes, for valid UTF-8.
func (r *Reader) ReadString() []byte {
	text := r.ReadBytes()
	if !r.IsTrusted && !utf8.Valid(text) {
		r.Failf("string is not valid UTF-8")
		return nil
	}
	return text
}
