package link

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// While copies carry a link's output, its connection gets at most one write per minDeferral. Each such write is
// complete, and follows the last within maxDeferral, so the connection alone keeps the confirmations within their deadline.
const (
	minDeferral = 800 * time.Millisecond
	maxDeferral = 1200 * time.Millisecond
)

// WriteObserver gets a link's output, and must not retain data. It returns true if the connection's write may wait.
type WriteObserver func(offset uint64, data []byte) (mayDefer bool)

// copyState lets a link's bytes also arrive by other paths than its connection. The invariant is that
// the decoder gets each byte once and in order, from the path that delivers it first.
//
// Suppose that the connection has delivered 100 bytes, and then a copy has bytes 80 to 150. The decoder
// gets the last 50 of the copy. When the connection delivers bytes 100 to 170, the decoder gets the last 20.
type copyState struct {
	// The counts include the Hello. Offsets do not, because a relay changes the size of that message.
	writtenCount, decodedCount uint64
	sentHelloSize              uint64
	// leadCount is the part of decodedCount that the connection has not delivered. It has been above zero since leadStart.
	leadCount uint64
	leadStart env.Instant
	onWrite   WriteObserver
	// deferredOutput has been copied, and waits for the connection's next write. Its last one was at connWriteTime.
	deferredOutput []byte
	connWriteTime  env.Instant
}

// ObserveWrites passes each later write to onWrite, and returns the offset of the next.
func (l *Link) ObserveWrites(onWrite WriteObserver) (nextOffset uint64) {
	c := &l.copies
	c.onWrite = onWrite
	return max(c.writtenCount, c.sentHelloSize) - c.sentHelloSize
}

func (c *copyState) recordWrite(data []byte) (mayDefer bool) {
	start := max(c.writtenCount, c.sentHelloSize)
	data, c.writtenCount = data[start-c.writtenCount:], c.writtenCount+uint64(len(data))
	return c.onWrite != nil && c.onWrite(start-c.sentHelloSize, data)
}

// writeOutput passes data to the observer, and to the connection now or later.
func (l *Link) writeOutput(data []byte) {
	c, now := &l.copies, l.endpoint.loop.Now()
	mayDefer := c.recordWrite(data) && now.Sub(c.connWriteTime) < minDeferral && len(c.deferredOutput)+len(data) < maxCoalescedSize
	if !mayDefer && len(c.deferredOutput) == 0 {
		c.connWriteTime = now
		l.conn.Write(data)
		return
	}
	c.deferredOutput = append(c.deferredOutput, data...)
	if !mayDefer {
		l.writeDeferredOutput()
	}
}

func (l *Link) writeDeferredOutput() {
	if c := &l.copies; len(c.deferredOutput) > 0 {
		l.conn.Write(c.deferredOutput)
		c.deferredOutput, c.connWriteTime = nil, l.endpoint.loop.Now()
	}
}

func (l *Link) tickDeferredOutput() {
	if !l.IsClosed() && l.endpoint.loop.Now().Sub(l.copies.connWriteTime) >= maxDeferral {
		l.writeDeferredOutput()
	}
}

// skipCopiedInput returns the part of the connection's data that no copy has delivered.
func (c *copyState) skipCopiedInput(data []byte) []byte {
	skippedCount := min(c.leadCount, uint64(len(data)))
	c.leadCount -= skippedCount
	return data[skippedCount:]
}

// GetInputOffset returns the offset of the next byte that the established link needs.
func (l *Link) GetInputOffset() uint64 { return l.copies.decodedCount - l.decoder.helloSize }

// ReceiveCopy takes the peer's bytes from offset on, and delivers the messages that they complete.
// It ignores data and reports a gap if earlier bytes are missing. The link's own handler must not call it.
func (l *Link) ReceiveCopy(offset uint64, data []byte) (hasGap bool) {
	if l.IsClosed() || !l.IsEstablished() || l.isReadPaused {
		return false
	}
	inputOffset := l.GetInputOffset()
	if offset > inputOffset {
		return true
	}
	if knownCount := inputOffset - offset; knownCount < uint64(len(data)) {
		if l.copies.leadCount == 0 {
			l.copies.leadStart = l.endpoint.loop.Now()
		}
		l.copies.leadCount += uint64(len(data)) - knownCount
		l.decodeInput(data[knownCount:])
	}
	return false
}

// GetCopyLead returns for how long the copies have been ahead of the connection, or zero.
func (l *Link) GetCopyLead() time.Duration {
	if l.copies.leadCount == 0 {
		return 0
	}
	return l.endpoint.loop.Now().Sub(l.copies.leadStart)
}
