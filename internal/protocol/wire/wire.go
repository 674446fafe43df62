// Package wire is the binary encoding of link messages and stored records.
//
// A type lists its fields once, in a VisitFields method that serves for both
// encoding and decoding, so the two directions cannot disagree. Integers are
// varints; strings, byte slices and lists have a length prefix.
//
// Decoding ignores trailing bytes. A later version may therefore append fields
// to a top-level value, behind a [Codec.HasMore] check.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that is truncated or holds an out-of-range value.
var ErrMalformed = errors.New("wire: malformed input")

// Value is a type with a binary encoding.
type Value interface {
	// VisitFields passes each field to c, in wire order. It must not modify the
	// value while c is encoding.
	VisitFields(c *Codec)
}

// Pointer constrains P to a pointer to T that implements [Value].
type Pointer[T any] interface {
	*T
	Value
}

// Codec encodes or decodes one value at a time. The zero value is ready to use,
// and reusing it avoids an allocation per value.
type Codec struct {
	buffer   []byte // encoding: the output so far; decoding: the remaining input
	decoding bool
	failed   bool
}

// Append appends the encoding of value to destination.
func Append(destination []byte, value Value) []byte {
	return new(Codec).Append(destination, value)
}

// Decode decodes data into value, which must be zero except for lists from [RecycleList].
// Byte slices in value alias data.
func Decode(data []byte, value Value) error {
	return new(Codec).Decode(data, value)
}

// Append is like the function [Append].
func (c *Codec) Append(destination []byte, value Value) []byte {
	*c = Codec{buffer: destination}
	value.VisitFields(c)
	destination, c.buffer = c.buffer, nil
	return destination
}

// Decode is like the function [Decode].
func (c *Codec) Decode(data []byte, value Value) error {
	*c = Codec{buffer: data, decoding: true}
	value.VisitFields(c)
	c.buffer = nil
	if c.failed {
		return ErrMalformed
	}
	return nil
}

// HasMore reports whether further fields are present. It is true while encoding.
func (c *Codec) HasMore() bool { return !c.decoding || len(c.buffer) > 0 }

// HasMoreIf is like HasMore, for a last field that is encoded only if isSet.
func (c *Codec) HasMoreIf(isSet bool) bool { return c.HasMore() && (c.decoding || isSet) }

// Fail marks the input as malformed. It panics while encoding, where an invalid
// value is a programming error.
func (c *Codec) Fail() {
	if !c.decoding {
		panic("wire: encoding an invalid value")
	}
	c.buffer, c.failed = nil, true
}

// consumeBytes removes and returns the next size bytes of input, or fails and returns nil.
func (c *Codec) consumeBytes(size uint64) []byte {
	if size > uint64(len(c.buffer)) {
		c.Fail()
		return nil
	}
	data := c.buffer[:size:size]
	c.buffer = c.buffer[size:]
	return data
}

// Uint visits an unsigned integer, as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*field))
		return
	}
	value, size := binary.Uvarint(c.buffer)
	if size <= 0 || uint64(T(value)) != value {
		c.Fail()
		return
	}
	*field, c.buffer = T(value), c.buffer[size:]
}

// Int visits a signed integer, as a zigzag varint.
func Int[T ~int | ~int64](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = binary.AppendVarint(c.buffer, int64(*field))
		return
	}
	value, size := binary.Varint(c.buffer)
	if size <= 0 {
		c.Fail()
		return
	}
	*field, c.buffer = T(value), c.buffer[size:]
}

// Fixed64 visits an integer as 8 bytes, which suits random identifiers.
func Fixed64[T ~uint64](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, uint64(*field))
	} else if data := c.consumeBytes(8); data != nil {
		*field = T(binary.LittleEndian.Uint64(data))
	}
}

// Bool visits a boolean.
func Bool(c *Codec, field *bool) {
	var value uint8
	if *field {
		value = 1
	}
	Uint(c, &value)
	if c.decoding {
		*field = value != 0
	}
}

// BoolPair visits two flags in one byte. If second is false, that is the encoding of Bool.
func BoolPair(c *Codec, first, second *bool) {
	var value uint8
	if *first {
		value |= 1
	}
	if *second {
		value |= 2
	}
	Uint(c, &value)
	if c.decoding {
		*first, *second = value&1 != 0, value&2 != 0
	}
}

// Flags is BoolPair for up to eight flags.
func Flags(c *Codec, flags ...*bool) {
	var value uint8
	for index, flag := range flags {
		if *flag {
			value |= 1 << index
		}
	}
	Uint(c, &value)
	if c.decoding {
		for index, flag := range flags {
			*flag = value&(1<<index) != 0
		}
	}
}

// Bytes visits a byte slice. An empty slice decodes as nil.
func Bytes[T ~[]byte](c *Codec, field *T) {
	size := uint64(len(*field))
	Uint(c, &size)
	if !c.decoding {
		c.buffer = append(c.buffer, *field...)
	} else if size > 0 {
		*field = c.consumeBytes(size)
	}
}

// String visits a string.
func String[T ~string](c *Codec, field *T) {
	size := uint64(len(*field))
	Uint(c, &size)
	if !c.decoding {
		c.buffer = append(c.buffer, *field...)
	} else {
		*field = T(c.consumeBytes(size))
	}
}

// maxPreallocatedElements bounds the memory that an unverified list length can claim.
const maxPreallocatedElements = 256

// ListFunc visits a list whose elements visit handles. An element must encode
// to at least one byte.
func ListFunc[T any](c *Codec, field *[]T, visit func(*Codec, *T)) {
	count := uint64(len(*field))
	Uint(c, &count)
	if !c.decoding {
		for index := range *field {
			visit(c, &(*field)[index])
		}
		return
	}
	if count > uint64(len(c.buffer)) {
		c.Fail()
	}
	if count == 0 || c.failed {
		return
	}
	list := *field
	if capacity := int(min(count, maxPreallocatedElements)); len(list) > 0 || cap(list) < capacity {
		list = make([]T, 0, capacity)
	}
	for index := uint64(0); index < count && !c.failed; index++ {
		var zero T
		list = append(list, zero)
		visit(c, &list[index])
	}
	*field = list
}

// RecycleList returns an empty list with the memory of list, which decoding then reuses.
// It discards a large list.
func RecycleList[T any](list []T) []T {
	if cap(list) > maxPreallocatedElements {
		return nil
	}
	clear(list)
	return list[:0]
}

// List visits a list of values.
func List[T any, P Pointer[T]](c *Codec, field *[]T) {
	ListFunc(c, field, func(c *Codec, element *T) { P(element).VisitFields(c) })
}

// Optional visits a pointer that may be nil.
func Optional[T any, P Pointer[T]](c *Codec, field **T) {
	present := *field != nil
	Bool(c, &present)
	if !present {
		return
	}
	if c.decoding {
		*field = new(T)
	}
	P(*field).VisitFields(c)
}
