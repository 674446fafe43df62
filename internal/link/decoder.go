package link

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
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
	// getScratch is nil or like [ScratchHandler.GetScratchMessage].
	getScratch func(protocol.MessageType) protocol.Message
	// copiesEachMessage suits input that is mostly scratch messages, which a shared copy would include.
	copiesEachMessage bool

	partial []byte // the bytes that have not been delivered
	codec   wire.Codec
	// messageCount includes the messages of unknown types.
	messageCount uint64
	// helloSize is that of the first message, with its header.
	helloSize uint64
	// reusesBuffer makes messages valid only until the next call of Feed, which then
	// allocates no buffer, even for a message that spans calls.
	reusesBuffer bool
	buffer       []byte
}

// Feed passes each message that data completes to deliver, until deliver returns
// false. It skips unknown message types, which a later version may add. The caller
// can reuse data: all messages but scratch messages alias a new copy.
func (d *Decoder) Feed(data []byte, deliver func(protocol.Message) bool) error {
	isCopy := len(d.partial) > 0
	if d.reusesBuffer && len(d.partial) < minGrowth {
		d.buffer = append(append(d.buffer[:0], d.partial...), data...)
		data, isCopy = d.buffer, true
	} else if isCopy {
		data = append(d.partial, data...)
	}
	d.partial = nil
	for len(data) >= headerSize {
		size, messageType := int(binary.LittleEndian.Uint32(data)), protocol.MessageType(data[4])
		if err := d.checkHeader(size, messageType); err != nil {
			return err
		}
		if missing := headerSize + size - len(data); missing > 0 {
			if !isCopy || !d.reusesBuffer && cap(data)-len(data) < min(missing, minGrowth) {
				data, isCopy = slices.Grow(slices.Clip(data), min(missing, minGrowth+3*len(data))), true
			}
			break
		}
		message, isScratch := d.getMessage(messageType)
		if !isScratch && !isCopy && !d.copiesEachMessage {
			data, isCopy = bytes.Clone(data), true
		}
		body := data[headerSize : headerSize+size]
		data = data[headerSize+size:]
		if d.messageCount++; d.messageCount == 1 {
			d.helloSize = uint64(headerSize + size)
		}
		if message == nil {
			continue
		}
		if !isScratch && !isCopy {
			body = bytes.Clone(body)
		}
		if err := d.codec.Decode(body, message); err != nil {
			return fmt.Errorf("link: decode %T: %w", message, err)
		}
		if !deliver(message) {
			break
		}
	}
	if len(data) > 0 {
		d.partial = data
		if !isCopy {
			d.partial = bytes.Clone(data)
		}
	}
	return nil
}

// getMessage returns the value into which a message is decoded, or nil if messageType is unknown.
func (d *Decoder) getMessage(messageType protocol.MessageType) (message protocol.Message, isScratch bool) {
	if d.getScratch != nil {
		message = d.getScratch(messageType)
		if message != nil {
			return message, true
		}
	}
	return protocol.NewMessage(messageType), false
}

func (d *Decoder) checkHeader(size int, messageType protocol.MessageType) error {
	isHandshake := (messageType == protocol.TypeHello || messageType == protocol.TypeRefusal) && size <= maxHandshakeSize
	if d.messageCount == 0 && !isHandshake {
		return errNotALink
	}
	if size > protocol.MaxMessageSize {
		return fmt.Errorf("link: a message of %d bytes is above the limit of %d", size, protocol.MaxMessageSize)
	}
	return nil
}
