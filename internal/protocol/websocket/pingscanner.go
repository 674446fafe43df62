package websocket

import "github.com/gobwas/ws"

// PingScanner finds the pings in input that a [Decoder] will consume later. The zero value is at the start of a frame.
type PingScanner struct {
	// pending is the start of the current frame, until its header or, for a ping, all of it has arrived.
	pending     []byte
	skippedSize uint64 // what remains of a frame that is no ping
}

// ScanData calls onPing for each ping that data completes. It does not modify data, and leaves validation to the decoder.
func (s *PingScanner) ScanData(data []byte, onPing func(payload []byte)) {
	for {
		skipped := min(s.skippedSize, uint64(len(data)))
		s.skippedSize -= skipped
		if data = data[skipped:]; len(data) == 0 {
			return
		}
		s.pending, data = append(s.pending, data[0]), data[1:]
		switch header, size := parseHeader(s.pending); {
		case size == 0:
		case header.OpCode != OpPing || uint64(header.Length) > ws.MaxControlFramePayloadSize:
			s.skippedSize, s.pending = uint64(header.Length), s.pending[:0]
		case len(s.pending) == size+int(header.Length):
			unmaskPayload(header, s.pending[size:], 0)
			onPing(s.pending[size:])
			s.pending = nil
		}
	}
}

// IsBetweenFrames reports whether the next byte starts a frame.
func (d *Decoder) IsBetweenFrames() bool {
	return d.partial == nil || !d.partial.hasHeader && d.partial.headerSize == 0
}
