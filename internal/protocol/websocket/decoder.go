package websocket

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"github.com/gobwas/ws"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Message is a reassembled data message or a control frame.
type Message struct {
	Opcode  Opcode
	Payload []byte
	// Tail continues Payload beyond [protocol.MaxFrameSize]. Only a server's decoder sets it.
	Tail [][]byte
	// IsCompressed says that the message needs [Message.Inflate], which also checks its size and its UTF-8.
	IsCompressed bool
}

func (m *Message) joinTail() {
	if m.Tail != nil {
		m.Payload, m.Tail = bytes.Join(slices.Insert(m.Tail, 0, m.Payload), nil), nil
	}
}

// Decoder splits one direction of a connection into validated messages. Between
// messages it holds no buffer.
type Decoder struct {
	partial           *partialMessage
	maxMessageSize    int32
	side              ws.State
	allowsCompression bool
}

// partialMessage is the state of a message that spans several frames or reads.
type partialMessage struct {
	headerBytes  [MaxHeaderSize]byte
	headerSize   int // bytes collected in headerBytes
	header       ws.Header
	hasHeader    bool
	offset       int    // payload bytes of the current frame that were received
	opcode       Opcode // of the data message in progress, or OpNone
	data         protocol.PayloadBuffer
	isCompressed bool
	text         textValidator
	control      []byte
	// isContiguous allocates each frame at its header. A client trusts that length, and so copies a large snapshot only once.
	isContiguous bool
}

var invalidTextError = &Error{protocol.CloseInvalidUTF8, "invalid UTF-8 in a text frame"}

// NewServerDecoder returns a decoder for the frames that a server receives.
func NewServerDecoder(maxMessageSize int) Decoder {
	return Decoder{maxMessageSize: int32(maxMessageSize), side: ws.StateServerSide}
}

// NewClientDecoder returns a decoder for the frames that a client receives.
func NewClientDecoder(maxMessageSize int) Decoder {
	return Decoder{maxMessageSize: int32(maxMessageSize), side: ws.StateClientSide}
}

// AllowCompression follows the negotiation of permessage-deflate.
func (d *Decoder) AllowCompression() { d.allowsCompression = true }

// GetMaxMessageSize returns the limit on a message, which for a compressed one applies to its inflated bytes.
func (d *Decoder) GetMaxMessageSize() int { return int(d.maxMessageSize) }

// SetMaxMessageSize replaces that limit for the frames whose header has yet to be decoded.
func (d *Decoder) SetMaxMessageSize(size int) { d.maxMessageSize = int32(size) }

// getMaxPayloadSize allows for the growth of incompressible data, for which a fixed Huffman code has up to 9 bits per byte.
func (d *Decoder) getMaxPayloadSize(isCompressed bool) int {
	const blockOverhead = 64
	size := int(d.maxMessageSize)
	if isCompressed {
		size += size/7 + blockOverhead
	}
	return size
}

// Buffered returns the number of bytes held for an incomplete data message. A server
// allocates them as they arrive, never on the strength of a declared length.
func (d *Decoder) Buffered() int {
	if d.partial == nil {
		return 0
	}
	return d.partial.data.Size
}

// GetSizeBound returns an upper bound on the final size of the incomplete data
// message, which is exact in its last frame. Buffered must be positive.
func (d *Decoder) GetSizeBound() int {
	if p := d.partial; p.hasHeader && p.header.Fin && !p.header.OpCode.IsControl() {
		return p.data.Size + int(p.header.Length) - p.offset
	}
	return d.getMaxPayloadSize(d.partial.isCompressed)
}

// Decode consumes data up to the end of the next message and returns the rest.
// If data ends first, the message's Opcode is OpNone and rest is empty. Decode
// unmasks data in place, and the payload may alias it. An error is final.
func (d *Decoder) Decode(data []byte) (message Message, rest []byte, err *Error) {
	if d.partial == nil {
		if len(data) == 0 {
			return Message{}, nil, nil
		}
		header, size := ParseHeader(data)
		if size > 0 && header.Fin && uint64(header.Length) <= uint64(len(data)-size) {
			if err := d.checkHeader(header); err != nil {
				return Message{}, nil, err
			}
			end := size + int(header.Length)
			message = Message{Opcode: header.OpCode, Payload: data[size:end:end], IsCompressed: header.Rsv1()}
			unmaskPayload(header, message.Payload, 0)
			return message, data[end:], checkMessage(message)
		}
		d.partial = &partialMessage{isContiguous: d.side == ws.StateClientSide}
	}
	for len(data) > 0 && message.Opcode == OpNone {
		if !d.partial.hasHeader {
			if data, err = d.readHeader(data); err != nil || !d.partial.hasHeader {
				return Message{}, nil, err
			}
		}
		if message, data, err = d.partial.readPayload(data); err != nil {
			return Message{}, nil, err
		}
	}
	if message.Opcode != OpNone && d.partial.opcode == OpNone {
		d.partial = nil
	}
	return message, data, nil
}

func (d *Decoder) readHeader(data []byte) (rest []byte, err *Error) {
	p := d.partial
	copied := copy(p.headerBytes[p.headerSize:], data)
	header, size := ParseHeader(p.headerBytes[:p.headerSize+copied])
	if size == 0 {
		p.headerSize += copied
		return nil, nil
	}
	if err := d.checkHeader(header); err != nil {
		return nil, err
	}
	rest = data[size-p.headerSize:]
	p.header, p.hasHeader, p.headerSize, p.offset = header, true, 0, 0
	if header.OpCode == OpText || header.OpCode == OpBinary {
		p.opcode, p.isCompressed = header.OpCode, header.Rsv1()
	}
	return rest, nil
}

// readPayload consumes payload of the current frame, and returns the message that it completes, if any.
func (p *partialMessage) readPayload(data []byte) (message Message, rest []byte, err *Error) {
	size := min(len(data), int(p.header.Length)-p.offset)
	unmaskPayload(p.header, data[:size], p.offset)
	p.offset += size
	p.hasHeader = p.offset < int(p.header.Length)
	isComplete := !p.hasHeader && p.header.Fin

	if p.header.OpCode.IsControl() {
		p.control = append(p.control, data[:size]...)
		if isComplete {
			message, p.control = Message{Opcode: p.header.OpCode, Payload: p.control}, nil
		}
		return message, data[size:], checkMessage(message)
	}
	if p.opcode == OpText && !p.isCompressed && (!p.text.validateText(data[:size]) || isComplete && !p.text.isComplete()) {
		return Message{}, nil, invalidTextError
	}
	if p.isContiguous {
		p.data.Payload = append(slices.Grow(p.data.Payload, size+int(p.header.Length)-p.offset), data[:size]...)
		p.data.Size += size
	} else {
		p.data.AppendData(data[:size])
	}
	if isComplete {
		message = Message{p.opcode, p.data.Payload, p.data.Tail, p.isCompressed}
		p.opcode, p.data = OpNone, protocol.PayloadBuffer{}
	}
	return message, data[size:], nil
}

// textValidator checks UTF-8 that arrives in pieces.
type textValidator struct {
	partialRune []byte // the end of the text, if that is within a character
}

func (v *textValidator) isComplete() bool { return len(v.partialRune) == 0 }

// validateText reports whether the message can still be valid UTF-8 if it continues with text.
func (v *textValidator) validateText(text []byte) bool {
	if len(v.partialRune) > 0 {
		text, v.partialRune = append(v.partialRune, text...), nil
	}
	for index := max(0, len(text)-utf8.UTFMax+1); index < len(text); index++ {
		if !utf8.FullRune(text[index:]) { // true only for a proper prefix of a valid encoding
			text, v.partialRune = text[:index], bytes.Clone(text[index:])
		}
	}
	return utf8.Valid(text)
}

func (d *Decoder) checkHeader(header ws.Header) *Error {
	state, isCompressed := d.side, false
	if d.partial != nil && d.partial.opcode != OpNone {
		state, isCompressed = state.Set(ws.StateFragmented), d.partial.isCompressed
	}
	if header.Rsv == compressedRsv && d.allowsCompression && (header.OpCode == OpText || header.OpCode == OpBinary) {
		header.Rsv, isCompressed = 0, true
	}
	if header.Length < 0 {
		return &Error{protocol.CloseProtocolError, ws.ErrHeaderLengthMSB.Error()}
	}
	if err := ws.CheckHeader(header, state); err != nil {
		return &Error{protocol.CloseProtocolError, err.Error()}
	}
	if !header.OpCode.IsControl() && header.Length > int64(d.getMaxPayloadSize(isCompressed)-d.Buffered()) {
		return NewSizeError(int(d.maxMessageSize))
	}
	return nil
}

func checkMessage(message Message) *Error {
	switch {
	case message.Opcode == OpText && !message.IsCompressed && !utf8.Valid(message.Payload):
		return invalidTextError
	case message.Opcode == OpClose:
		return checkClosePayload(message.Payload)
	}
	return nil
}

func unmaskPayload(header ws.Header, payload []byte, offset int) {
	if header.Masked {
		ws.Cipher(payload, header.Mask, offset)
	}
}

// ParseHeader returns the header at the start of data and its size, which is 0 if data is too short.
func ParseHeader(data []byte) (header ws.Header, size int) {
	if len(data) < ws.MinHeaderSize {
		return header, 0
	}
	header = ws.Header{
		Fin:    data[0]&finalBit != 0,
		Rsv:    data[0] >> 4 & 0x7,
		OpCode: Opcode(data[0] & 0xf),
		Masked: data[1]&maskBit != 0,
		Length: int64(data[1] &^ maskBit),
	}
	switch {
	case header.Length < length16:
		size = 2
	case header.Length == length16 && len(data) >= 4:
		header.Length, size = int64(binary.BigEndian.Uint16(data[2:])), 4
	case header.Length == length64 && len(data) >= 10:
		header.Length, size = int64(binary.BigEndian.Uint64(data[2:])), 10
	default:
		return header, 0
	}
	if header.Masked {
		if copy(header.Mask[:], data[size:]) < len(header.Mask) {
			return header, 0
		}
		size += len(header.Mask)
	}
	return header, size
}
