package compression

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
)

const (
	// maxJobSize divides a large broadcast among the cores, and keeps each job near 1 ms.
	maxJobSize = 128 << 10
	// A message for one socket is split from its end, at a multiple of splitAlignment that leaves at least minHeadSize
	// bytes before it. Snapshots that differ only in their first bytes, such as the socket's ID, then share the rest.
	splitAlignment = 4 << 10
	minHeadSize    = 1 << 10
	// A message is sent as it is unless compression saves 1/minSavingDivisor of it.
	minSavingDivisor = 8
)

// Payload is the compressed form of one message for one window. It is pending until its last segment is ready.
// It then has either the segments or, if the message must be sent as it is, none. That result is final.
type Payload struct {
	window       deflate.Window
	segments     []*Segment
	originalSize int
	pendingCount int
	waiters      []func()
	next         *Payload // of the same message
}

// Payloads holds the compressed forms of one message. The zero value has none.
type Payloads struct{ first *Payload }

// FindPayload returns nil if the message has not been compressed for window.
func (l *Payloads) FindPayload(window deflate.Window) *Payload {
	p := l.first
	for p != nil && p.window != window {
		p = p.next
	}
	return p
}

// NeedsJob reports whether a message of size bytes is compressed off the loop.
func NeedsJob(size int) bool { return size > maxInlineSize }

// CompressBroadcast adds the form of data for window to payloads. data must be immutable.
func (c *Compressor) CompressBroadcast(payloads *Payloads, data []byte, window deflate.Window) {
	var segments []*Segment
	if !NeedsJob(len(data)) || !c.IsSaturated() {
		for part := range slices.Chunk(data, maxJobSize) {
			segments = append(segments, c.startSegment(part, window))
		}
	}
	payloads.addPayload(window, len(data), segments)
}

// CompressUnicast is like CompressBroadcast for a message to one socket of room. Others may get nearly the same one.
func (c *Compressor) CompressUnicast(payloads *Payloads, room protocol.StreamID, data []byte, window deflate.Window) {
	headSize := 0
	if len(data) >= 2*maxInlineSize {
		headSize = minHeadSize + (len(data)-minHeadSize)%splitAlignment
	}
	var segments []*Segment
	if rest := c.findOrStartSegment(room, data[headSize:], window); rest != nil {
		if headSize > 0 {
			segments = append(segments, c.startSegment(data[:headSize], window))
		}
		segments = append(segments, rest)
	}
	payloads.addPayload(window, len(data), segments)
}

func (l *Payloads) addPayload(window deflate.Window, originalSize int, segments []*Segment) {
	p := &Payload{window: window, segments: segments, originalSize: originalSize, pendingCount: len(segments), next: l.first}
	l.first = p
	for _, segment := range segments {
		segment.NotifyWhenReady(p.recordReadySegment)
	}
}

func (p *Payload) recordReadySegment() {
	if p.pendingCount--; p.IsPending() {
		return
	}
	size := 0
	for _, segment := range p.segments {
		size += len(segment.data)
	}
	if size > p.originalSize-p.originalSize/minSavingDivisor {
		p.segments = nil
	}
	for _, callback := range p.waiters {
		callback()
	}
	p.waiters = nil
}

// IsPending reports whether a job has yet to finish.
func (p *Payload) IsPending() bool { return p.pendingCount > 0 }

// AddWaiter calls callback when the payload, which must be pending, no longer is.
func (p *Payload) AddWaiter(callback func()) { p.waiters = append(p.waiters, callback) }

// IsCompressed reports whether the payload is ready to replace its message.
func (p *Payload) IsCompressed() bool { return !p.IsPending() && len(p.segments) > 0 }

// GetFragment returns from 1 to maxSize bytes at offset of a payload with IsCompressed, and whether they are its last.
func (p *Payload) GetFragment(offset, maxSize int) (fragment []byte, isFinal bool) {
	index := 0
	for ; offset >= len(p.segments[index].data); index++ {
		offset -= len(p.segments[index].data)
	}
	rest, isLast := p.segments[index].data[offset:], index == len(p.segments)-1
	if isLast {
		rest = deflate.TrimSegment(rest)
	}
	return rest[:min(len(rest), maxSize)], isLast && len(rest) <= maxSize
}
