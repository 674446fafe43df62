package websocket

import (
	"slices"

	"github.com/gobwas/ws"
)

// FrameScanner finds the frames of input without buffering their data. The zero value is at the start of a frame.
type FrameScanner struct {
	// pending is the start of the current frame, until its header or, for a control frame, all of it has arrived.
	pending     []byte
	skippedSize uint64 // what remains of a data frame
}

// NewFrameScanner returns a scanner for the input after that which d has consumed.
func (d *Decoder) NewFrameScanner() FrameScanner {
	switch p := d.partial; {
	case p == nil:
		return FrameScanner{}
	case !p.hasHeader:
		return FrameScanner{pending: slices.Clone(p.headerBytes[:p.headerSize])}
	case !p.header.OpCode.IsControl():
		return FrameScanner{skippedSize: uint64(p.header.Length) - uint64(p.offset)}
	default:
		_, headerSize := ParseHeader(p.headerBytes[:])
		pending := slices.Concat(p.headerBytes[:headerSize], p.control)
		unmaskPayload(p.header, pending[headerSize:], 0) // This restores the mask, which is an XOR.
		return FrameScanner{pending: pending}
	}
}

// IsBetweenFrames reports whether the input so far ends with a complete frame.
func (s *FrameScanner) IsBetweenFrames() bool { return len(s.pending) == 0 && s.skippedSize == 0 }

// ScanData calls onFrame for each control frame that data completes, and with OpContinuation and no payload
// for each header of another frame. It does not modify data, and validates nothing.
func (s *FrameScanner) ScanData(data []byte, onFrame func(opcode Opcode, payload []byte)) {
	for {
		skipped := min(s.skippedSize, uint64(len(data)))
		s.skippedSize -= skipped
		if data = data[skipped:]; len(data) == 0 {
			return
		}
		s.pending, data = append(s.pending, data[0]), data[1:]
		switch header, size := ParseHeader(s.pending); {
		case size == 0:
		case !header.OpCode.IsControl() || uint64(header.Length) > ws.MaxControlFramePayloadSize:
			s.skippedSize, s.pending = uint64(header.Length), s.pending[:0]
			onFrame(OpContinuation, nil)
		case len(s.pending) == size+int(header.Length):
			unmaskPayload(header, s.pending[size:], 0)
			onFrame(header.OpCode, s.pending[size:])
			s.pending = nil
		}
	}
}
