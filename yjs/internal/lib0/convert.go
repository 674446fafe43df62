package lib0

import (
	"encoding/binary"
	"encoding/json"
	"math"
)

// ConvertLongIntegers returns a valid "any" value with each long integer encoded as a float64.
// JavaScript reads both as the same number.
func ConvertLongIntegers(value []byte) []byte {
	reader := Reader{Data: value, IsTrusted: true}
	return reader.appendWithoutLongIntegers(nil)
}

func (r *Reader) appendWithoutLongIntegers(buffer []byte) []byte {
	start := r.Data
	switch tag := start[0]; tag {
	case tagInteger:
		r.ReadUint8()
		if value, isLong := r.readInteger(); isLong {
			return binary.BigEndian.AppendUint64(append(buffer, tagFloat64), math.Float64bits(value))
		}
	case tagObject, tagArray:
		r.ReadUint8()
		count := r.ReadUint()
		buffer = append(buffer, r.GetConsumed(start)...)
		for range count {
			if tag == tagObject {
				buffer = AppendBytes(buffer, r.ReadString())
			}
			buffer = r.appendWithoutLongIntegers(buffer)
		}
		return buffer
	default:
		r.SkipAny()
	}
	return append(buffer, r.GetConsumed(start)...)
}

// ConvertToJSON returns a valid "any" value as JSON. It fails if JSON cannot represent a part of it.
func ConvertToJSON(value []byte) ([]byte, error) {
	reader := Reader{Data: value, IsTrusted: true}
	text := reader.appendJSON(nil)
	return text, reader.Err
}

func (r *Reader) appendJSON(buffer []byte) []byte {
	var scalar any
	switch tag := r.ReadUint8(); tag {
	case tagArray:
		return append(r.appendJSONMembers(append(buffer, '['), tag), ']')
	case tagObject:
		return append(r.appendJSONMembers(append(buffer, '{'), tag), '}')
	case tagNull:
	case tagTrue, tagFalse:
		scalar = tag == tagTrue
	case tagInteger:
		scalar, _ = r.readInteger()
	case tagFloat32:
		scalar = float64(math.Float32frombits(binary.BigEndian.Uint32(r.readFixed(4))))
	case tagFloat64:
		scalar = math.Float64frombits(binary.BigEndian.Uint64(r.readFixed(8)))
	case tagString:
		scalar = string(r.ReadString())
	default:
		r.Failf("JSON has no undefined, BigInt or Uint8Array")
	}
	return r.appendJSONScalar(buffer, scalar)
}

func (r *Reader) appendJSONMembers(buffer []byte, tag byte) []byte {
	separator := ""
	for range r.ReadElements {
		buffer = append(buffer, separator...)
		if tag == tagObject {
			buffer = append(r.appendJSONScalar(buffer, string(r.ReadString())), ':')
		}
		buffer = r.appendJSON(buffer)
		separator = ","
	}
	return buffer
}

func (r *Reader) appendJSONScalar(buffer []byte, scalar any) []byte {
	text, err := json.Marshal(scalar)
	if err != nil {
		r.Failf("%w", err)
	}
	return append(buffer, text...)
}
