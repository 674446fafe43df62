package backup

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// cursorVersion is the first byte of an encoded cursor. It also keeps the text from starting with a hyphen.
const cursorVersion = 1

var errMalformedCursor = errors.New(`expected "now", or a cursor that this command has printed`)

// Cursor is a position in the changes of a cluster.
type Cursor struct {
	cluster string
	// positions has one element per data shard.
	positions []protocol.LogPosition
}

// VisitFields implements [wire.Value].
func (c *Cursor) VisitFields(codec *wire.Codec) {
	wire.String(codec, &c.cluster)
	wire.List(codec, &c.positions)
	if codec.HasMore() {
		for index := range c.positions {
			c.positions[index].Origin.VisitFields(codec)
		}
	}
}

// String includes a checksum, because a damaged position could skip changes.
func (c *Cursor) String() string {
	data := wire.Append([]byte{cursorVersion}, c)
	return base64.RawURLEncoding.EncodeToString(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data)))
}

// ParseCursor reverses [Cursor.String].
func ParseCursor(text string) (*Cursor, error) {
	data, err := base64.RawURLEncoding.DecodeString(text)
	end := len(data) - crc32.Size
	if err != nil || end < 1 || data[0] != cursorVersion || binary.LittleEndian.Uint32(data[end:]) != crc32.ChecksumIEEE(data[:end]) {
		return nil, errMalformedCursor
	}
	cursor := new(Cursor)
	if wire.Decode(data[1:end], cursor) != nil {
		return nil, errMalformedCursor
	}
	return cursor, nil
}
