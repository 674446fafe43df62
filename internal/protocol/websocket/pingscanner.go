package websocket

// PingScanner finds the pings in input that a [Decoder] will consume later. The zero value is at the start of a frame.
type PingScanner struct{ frames FrameScanner }

// ScanData calls onPing for each ping that data completes. It does not modify data, and leaves validation to the decoder.
func (s *PingScanner) ScanData(data []byte, onPing func(payload []byte)) {
	s.frames.ScanData(data, func(opcode Opcode, payload []byte) {
		if opcode == OpPing {
			onPing(payload)
		}
	})
}

// IsBetweenFrames reports whether the next byte starts a frame.
func (d *Decoder) IsBetweenFrames() bool {
	return d.partial == nil || !d.partial.hasHeader && d.partial.headerSize == 0
}
