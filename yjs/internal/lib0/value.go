package lib0

import (
	"encoding/json"
	"math"
)

const (
	// MaxDepth bounds the nesting of a value, in JSON and in the "any" encoding. Clients process
	// both recursively, and overflow their stacks at a few thousand levels.
	MaxDepth = 1000
	// maxPortableDepth bounds the nesting of a portable value.
	maxPortableDepth = 256
)

// The type tags of a value in the "any" encoding.
const (
	tagBytes = 116 + iota
	tagArray
	tagObject
	tagString
	tagTrue
	tagFalse
	tagBigInt
	tagFloat64
	tagFloat32
	tagInteger
	tagNull
	tagUndefined
)

// EmptyObject is {} in the "any" encoding.
const EmptyObject = string(rune(tagObject)) + "\x00"

// Null is null in the "any" encoding.
const Null = string(rune(tagNull))

// ValueInfo describes a value in the "any" encoding.
type ValueInfo struct {
	tag byte
	// IsDeep is set if the value is nested more than 256 deep.
	IsDeep         bool
	hasLongInteger bool
}

// IsObject reports whether the value is an object, and not an array.
func (v ValueInfo) IsObject() bool { return v.tag == tagObject }

// IsNullish reports whether the value is null or undefined.
func (v ValueInfo) IsNullish() bool { return v.tag == tagNull || v.tag == tagUndefined }

// IsPortable reports whether every release can parse the value: it is not deep, and its
// variable-length integers have at most 52 bits.
func (v ValueInfo) IsPortable() bool { return !v.IsDeep && !v.hasLongInteger }

// ReadJSON is like ReadString, for valid JSON that is nested at most MaxDepth deep.
func (r *Reader) ReadJSON() []byte {
	text := r.ReadString()
	switch {
	case r.IsTrusted:
	case measureJSONDepth(text) > MaxDepth:
		r.Failf("JSON is nested more than %d deep", MaxDepth)
		return nil
	case !json.Valid(text):
		r.Failf("string is not valid JSON")
		return nil
	}
	return text
}

func measureJSONDepth(text []byte) (maxDepth int) {
	depth, isInString := 0, false
	for index := 0; index < len(text); index++ {
		switch character := text[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '[', character == '{':
			depth++
			maxDepth = max(maxDepth, depth)
		case character == ']', character == '}':
			depth--
		}
	}
	return maxDepth
}

// SkipAny validates one value in the "any" encoding.
func (r *Reader) SkipAny() (info ValueInfo) {
	info.tag = r.skipValue(0, &info)
	return info
}

// skipValue skips a value that is inside depth arrays and objects.
func (r *Reader) skipValue(depth int, info *ValueInfo) (tag byte) {
	info.IsDeep = info.IsDeep || depth > maxPortableDepth
	switch tag = r.ReadUint8(); tag {
	case tagUndefined, tagNull, tagFalse, tagTrue:
	case tagInteger:
		if _, isLong := r.readInteger(); isLong {
			info.hasLongInteger = true
		}
	case tagFloat32:
		r.readFixed(4)
	case tagFloat64, tagBigInt:
		r.readFixed(8)
	case tagString:
		r.ReadString()
	case tagBytes:
		r.ReadBytes()
	case tagObject, tagArray:
		if depth >= MaxDepth {
			r.Failf("value is nested more than %d deep", MaxDepth)
		}
		for range r.ReadElements {
			if tag == tagObject {
				r.ReadString()
			}
			r.skipValue(depth+1, info)
		}
	default:
		r.Failf("unknown value tag %d", tag)
	}
	return tag
}

// readInteger reads a signed integer with the arithmetic and the range check of lib0's readVarInt.
// isLong is set if ReadUint would refuse the same bytes.
func (r *Reader) readInteger() (value float64, isLong bool) {
	const continuationBit, signBit = 0x80, 0x40
	first := r.ReadUint8()
	value = float64(first % signBit)
	size, multiplier := 1, float64(signBit)
	for current := first; current >= continuationBit; size++ {
		if value > MaxUint || math.IsInf(multiplier, 0) {
			r.Failf("integer exceeds 53 bits")
		}
		current = r.ReadUint8()
		value += float64(current%continuationBit) * multiplier
		multiplier *= continuationBit
	}
	isLong = size > maxIntegerSize || value > MaxUint/2
	if first&signBit != 0 {
		value = -value
	}
	return value, isLong
}
