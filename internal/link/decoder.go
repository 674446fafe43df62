package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/wire"
)

const (
	// headerSize covers the body's length (4 bytes, little-endian) and the message type.
	headerSize = 5
	// maxHandshakeSize bounds the first message, which anyone can send.
	maxHandshakeSize = 4 << 10
	// minGrowth is what a declared length alone can allocate. The rest of a large
	// message is allocated in proportion to the bytes that have arrived.
	minGrowth = 256 << 10
)

var errNotALink = errors.New("link: the peer did not start with a roomd handshake; " +
	"check the address, and that both ends or neither use TLS")

// Decoder splits one direction of a link into messages. The zero value is ready to use.
type Decoder struct {
	partial    []byte // the start of an incomplete message
	codec      wire.Codec
	hasStarted bool
}

// Feed passes each message that data completes to deliver, until deliver returns
// false. It skips unknown message types, which a later version may add. The
// messages alias one new copy of data, so the caller can reuse data.
func (d *Decoder) Feed(data []byte, deliver func(protocol.Message) bool) error {
	if len(d.partial) == 0 {
		data = bytes.Clone(data)
	} else {
		data = append(d.partial, data...)
	}
	d.partial = nil
	for len(data) >= headerSize {
		size, messageType := int(binary.LittleEndian.Uint32(data)), protocol.MessageType(data[4])
		if err := d.checkHeader(size, messageType); err != nil {
			return err
		}
		if missing := headerSize + size - len(data); missing > 0 {
			if cap(data)-len(data) < min(missing, minGrowth) {
				data = slices.Grow(data, min(missing, minGrowth+3*len(data)))
			}
			break
		}
		body := data[headerSize : headerSize+size]
		data, d.hasStarted = data[headerSize+size:], true
		message := protocol.NewMessage(messageType)
		if message == nil {
			continue
		}
		if err := d.codec.Decode(body, message); err != nil {
			return fmt.Errorf("link: decode %T: %w", message, err)
		}
		if !deliver(message) {
			return nil
		}
	}
	if len(data) > 0 {
		d.partial = data
	}
	return nil
}

func (d *Decoder) checkHeader(size int, messageType protocol.MessageType) error {
	isHandshake := (messageType == protocol.TypeHello || messageType == protocol.TypeRefusal) && size <= maxHandshakeSize
	if !d.hasStarted && !isHandshake {
		return errNotALink
	}
	if size > protocol.MaxMessageSize {
		return fmt.Errorf("link: a message of %d bytes is above the limit of %d", size, protocol.MaxMessageSize)
	}
	return nil
}
