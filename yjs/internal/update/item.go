package update

import (
	"bytes"
	"slices"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

// The kinds of item, in the low bits of the info byte.
const (
	kindCollected = iota // garbage-collected, with no position in the document
	kindDeleted
	kindJSON
	kindBinary
	kindString
	kindEmbed
	kindFormat
	kindType
	kindAny
	kindSubdocument
	kindSkip // a gap in the clocks of an update
)

// The fields of the info byte.
const (
	kindMask       = 0x1f
	hasMapKey      = 0x20
	hasRightOrigin = 0x40
	hasOrigin      = 0x80
)

// The shared types that an item of kindType treats specially.
const (
	typeXMLElement = 3
	typeXMLHook    = 5
	maxType        = 6
)

// parentIsRoot precedes the name of a root type. Any other value precedes the ID of a nested type.
const parentIsRoot = 1

// undefinedJSON is the one element of kindJSON that is not JSON.
const undefinedJSON = "\x09undefined"

// item is what Yjs calls a struct: the operations of one client with consecutive clocks.
type item struct {
	Range
	kind, flags         byte
	origin, rightOrigin ID
	// parent is the encoded parent and map key, which only an item without origins has.
	parent []byte
	// content omits the leading size or count of kindString, kindJSON and kindAny.
	content []byte
	// needsConversion is set if the content is valid, but the storage format does not permit it.
	needsConversion bool
	// ownsContent is set if cutPrefix has copied the content, and may therefore modify it.
	ownsContent bool
}

// readItem reads and validates the item that starts at id.
func readItem(reader *lib0.Reader, id ID) item {
	it := item{Range: Range{ID: id}}
	it.readHeader(reader)
	it.readContent(reader)
	if it.End() > lib0.MaxUint {
		reader.Failf("item at clock %d has length %d", it.Clock, it.Length)
	}
	return it
}

func (it *item) readHeader(reader *lib0.Reader) {
	info := reader.ReadUint8()
	it.kind = info & kindMask
	if it.kind != kindCollected && it.kind != kindSkip {
		it.flags = info &^ kindMask
		it.readPosition(reader)
	}
}

// getParentID returns the ID of the nested shared type that the item names as its parent, if it names one.
func (it *item) getParentID() (id ID, isFound bool) {
	reader := lib0.Reader{Data: it.parent}
	if len(it.parent) == 0 || reader.ReadUint() == parentIsRoot {
		return ID{}, false
	}
	return readID(&reader), true
}

func (it *item) readPosition(reader *lib0.Reader) {
	if it.flags&hasOrigin != 0 {
		it.origin = it.readReference(reader)
	}
	if it.flags&hasRightOrigin != 0 {
		it.rightOrigin = it.readReference(reader)
	}
	if it.flags&(hasOrigin|hasRightOrigin) != 0 {
		return
	}
	start := reader.Data
	if reader.ReadUint() == parentIsRoot {
		reader.ReadString()
	} else {
		it.readReference(reader)
	}
	if it.flags&hasMapKey != 0 {
		reader.ReadString()
	}
	it.parent = reader.GetConsumed(start)
}

// readReference rejects a reference to a later operation of the same client, on which Yjs throws.
func (it *item) readReference(reader *lib0.Reader) ID {
	id := readID(reader)
	if id.Client == it.Client && id.Clock >= it.Clock {
		reader.Failf("item at clock %d refers to its client's clock %d", it.Clock, id.Clock)
	}
	return id
}

func (it *item) readContent(reader *lib0.Reader) {
	switch it.kind {
	case kindCollected, kindDeleted, kindSkip:
		it.Length = reader.ReadUint()
	case kindString:
		it.content = reader.ReadString()
		it.Length, _ = it.measurePrefix(lib0.MaxUint, len(it.content))
	case kindJSON, kindAny:
		it.readElements(reader, reader.ReadUint())
	default:
		it.readElements(reader, 1)
	}
}

func (it *item) readElements(reader *lib0.Reader, count uint64) {
	start := reader.Data
	for ; it.Length < count && reader.Err == nil; it.Length++ {
		if isPortable := skipElement(reader, it.kind); !isPortable {
			it.needsConversion = true
		}
	}
	it.content = reader.GetConsumed(start)
}

// skipElement validates the content of one operation, and reports whether it can be stored unchanged.
func skipElement(reader *lib0.Reader, kind byte) (isPortable bool) {
	switch kind {
	case kindAny:
		return reader.SkipAny().IsPortable()
	case kindJSON:
		if rest, isUndefined := bytes.CutPrefix(reader.Data, []byte(undefinedJSON)); isUndefined {
			reader.Data = rest
		} else {
			reader.ReadJSON()
		}
	case kindBinary:
		reader.ReadBytes()
	case kindEmbed:
		reader.ReadJSON()
	case kindFormat:
		reader.ReadString()
		reader.ReadJSON()
	case kindType:
		switch sharedType := reader.ReadUint(); {
		case sharedType == typeXMLElement, sharedType == typeXMLHook:
			reader.ReadString()
		case sharedType > maxType:
			reader.Failf("unknown shared type %d", sharedType)
		}
	case kindSubdocument:
		reader.ReadString()
		options := reader.SkipAny()
		if options.IsNullish() {
			reader.Failf("options of a subdocument are null or undefined, expected an object")
		}
		return options.IsObject() && options.IsPortable()
	default:
		reader.Failf("unknown item kind %d", kind)
	}
	return true
}

func (it *item) appendTo(buffer []byte) []byte {
	buffer = append(buffer, it.kind|it.flags)
	if it.flags&hasOrigin != 0 {
		buffer = lib0.AppendUints(buffer, it.origin.Client, it.origin.Clock)
	}
	if it.flags&hasRightOrigin != 0 {
		buffer = lib0.AppendUints(buffer, it.rightOrigin.Client, it.rightOrigin.Clock)
	}
	buffer = append(buffer, it.parent...)
	switch it.kind {
	case kindCollected, kindDeleted, kindSkip, kindJSON, kindAny:
		buffer = lib0.AppendUints(buffer, it.Length)
	case kindString:
		buffer = lib0.AppendUints(buffer, uint64(len(it.content)))
	}
	return append(buffer, it.content...)
}

// measurePrefix returns the operation count and byte size of the shortest prefix of the content
// that reaches minLength or minSize. The operations of a string are its UTF-16 code units.
func (it *item) measurePrefix(minLength uint64, minSize int) (length uint64, size int) {
	if it.kind == kindString {
		return measureTextPrefix(it.content, minLength, minSize)
	}
	for reader := (lib0.Reader{Data: it.content, IsTrusted: true}); length < minLength && size < minSize; length++ {
		skipElement(&reader, it.kind)
		size = len(it.content) - len(reader.Data)
	}
	return length, size
}

func measureTextPrefix(text []byte, minLength uint64, minSize int) (length uint64, size int) {
	for length < minLength && size < minSize {
		if text[size] < utf8.RuneSelf {
			length++
			size++
			continue
		}
		character, characterSize := utf8.DecodeRune(text[size:])
		length += uint64(utf16.RuneLen(character))
		size += characterSize
	}
	return length, size
}

// cutPrefix removes and returns the first length operations, or all if the item has no more.
func (it *item) cutPrefix(length uint64) item {
	head := *it
	head.Length = min(length, it.Length)
	it.Clock += head.Length
	it.Length -= head.Length
	if it.Length == 0 || it.kind == kindCollected {
		return head
	}
	measuredLength, size := it.measurePrefix(length, len(it.content))
	if measuredLength > length {
		// Yjs replaces both halves of a split surrogate pair. The rest is copied only once, however many pairs are split.
		replacement := []byte(string(utf8.RuneError))
		head.content = slices.Concat(it.content[:size-utf8.UTFMax], replacement)
		it.content = it.content[size-len(replacement):]
		if !it.ownsContent {
			it.content = slices.Clone(it.content)
			it.ownsContent = true
		}
		copy(it.content, replacement)
	} else {
		head.content, it.content = it.content[:size:size], it.content[size:]
	}
	it.flags |= hasOrigin
	it.origin, it.parent = ID{it.Client, it.Clock - 1}, nil
	return head
}

// isContinuedBy reports whether cutPrefix could have produced the two items from one.
func (it *item) isContinuedBy(next *item) bool {
	if it.kind != next.kind || it.endID() != next.ID {
		return false
	}
	switch it.kind {
	case kindCollected:
		return true
	case kindDeleted, kindString, kindJSON, kindAny:
		return next.flags == it.flags|hasOrigin && next.origin == ID{it.Client, next.Clock - 1} &&
			next.rightOrigin == it.rightOrigin
	}
	return false
}
