package gateway

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// A socket has at most maxUnsentFrames in its stream that no host has been sent. Its further input waits
// undecoded in its backlog, and each frame that the stream sends admits the next. So the sockets of a slow
// room are served round-robin, a join waits for one round, and input that expires has cost only a copy.
const (
	maxUnsentFrames = 2
	// A socket with a backlog is read readsPerWait times per wait of its oldest input.
	readsPerWait = 4
	// maxAcceptedReadInterval applies while that input has deadlines. What one read leaves in the kernel counts
	// as arriving then, so its deadline is late by up to one interval, which stallLimit must cover.
	maxAcceptedReadInterval = 300 * time.Millisecond
)

// inputBacklog is the undecoded input of one socket.
type inputBacklog struct {
	inflation    *inflation // precedes chunks, or is nil
	chunks       []inputChunk
	size         int // of both
	lastReadTime env.Instant
	// lastReadSize counts the bytes since beginLargeRead, if hasLargeRead is set.
	lastReadSize int
	hasLargeRead bool
	// pings finds the pings of the backlog, whose answers must not wait for the room. It is nil if the backlog began within a frame.
	pings             *websocket.PingScanner
	answeredPingCount int // of those that have not been decoded
}

type inputChunk struct {
	data       []byte
	acceptance acceptance
	readTime   env.Instant
}

// getInflation accepts a nil receiver.
func (b *inputBacklog) getInflation() *inflation {
	if b == nil {
		return nil
	}
	return b.inflation
}

// getSize accepts a nil receiver.
func (b *inputBacklog) getSize() int {
	if b == nil {
		return 0
	}
	return b.size
}

// appendBytes copies data. The TLS records of one read share a chunk.
func (b *inputBacklog) appendBytes(data []byte, accepted acceptance, now env.Instant) {
	if len(b.chunks) == 0 || b.chunks[len(b.chunks)-1].acceptance != accepted {
		b.chunks = append(b.chunks, inputChunk{acceptance: accepted, readTime: now})
	}
	last := &b.chunks[len(b.chunks)-1]
	last.data, b.size, b.lastReadTime = append(last.data, data...), b.size+len(data), now
	b.lastReadSize += len(data)
}

func (b *inputBacklog) beginLargeRead() { b.lastReadSize, b.hasLargeRead = 0, true }

func (b *inputBacklog) acceptChunks(now env.Instant) {
	if b.inflation != nil {
		b.inflation.acceptance.acceptIfDeferred(now)
	}
	for index := range b.chunks {
		b.chunks[index].acceptance.acceptIfDeferred(now)
	}
}

// removeBytes removes count bytes from the first chunk.
func (b *inputBacklog) removeBytes(count int) {
	first := &b.chunks[0]
	first.data, b.size = first.data[count:], b.size-count
	if len(first.data) == 0 {
		b.chunks = slicesx.DropPrefix(b.chunks, 1)
	}
}

// canPostponeRead reports whether new input can wait for a larger read. b may be nil.
// After a large read, older input may follow that TCP's receive window had held back.
func (b *inputBacklog) canPostponeRead(now env.Instant) bool {
	if b == nil || len(b.chunks) == 0 || b.hasLargeRead && b.lastReadSize >= maxReadSize {
		return false
	}
	interval := max(flow.TargetDelay, now.Sub(b.chunks[0].readTime)/readsPerWait)
	if !b.chunks[len(b.chunks)-1].acceptance.isDeferred {
		interval = min(interval, maxAcceptedReadInterval)
	}
	return now.Sub(b.lastReadTime) < interval
}

// accountBacklog counts the backlog against the limits, or with sign -1, stops counting it.
// The shared limits also cover the growth of small frames when a window of them is decoded.
func (s *socket) accountBacklog(sign int) {
	size := s.backlog.size
	s.inputBytes += sign * size
	sharedSize := sign * (size + min(size, maxReadSize))
	s.stream.input.frames.AddBytes(sharedSize)
	s.stream.input.backlogBytes += sharedSize
}

func (s *socket) ensureBacklog() {
	if s.backlog == nil {
		s.backlog = new(inputBacklog)
		if s.decoder.IsBetweenFrames() {
			s.backlog.pings = new(websocket.PingScanner)
		}
	}
}

func (s *socket) appendBacklog(data []byte, accepted acceptance) {
	s.ensureBacklog()
	s.accountBacklog(-1)
	s.backlog.appendBytes(data, accepted, s.lastActive)
	s.accountBacklog(+1)
	if b := s.backlog; b.pings != nil {
		b.pings.ScanData(data, func(payload []byte) {
			b.answeredPingCount++
			s.queuePong(payload)
		})
	}
}

// handlePing answers a decoded ping, unless appendBacklog has.
func (s *socket) handlePing(payload []byte) {
	if s.backlog != nil && s.backlog.answeredPingCount > 0 {
		s.backlog.answeredPingCount--
	} else {
		s.queuePong(payload)
	}
}

func (s *socket) needsFrame() bool { return s.unsentFrameCount < maxUnsentFrames }

// decodeBacklog handles the backlog's messages while needsMore holds.
func (s *socket) decodeBacklog(needsMore func(*socket) bool) {
	for s.backlog != nil && s.backlog.inflation == nil && needsMore(s) {
		chunk := s.backlog.chunks[0]
		rest := s.decodeInput(chunk.data, chunk.acceptance, needsMore)
		if s.state != socketOpen {
			return
		}
		s.accountBacklog(-1)
		s.backlog.removeBytes(len(chunk.data) - len(rest))
		s.accountBacklog(+1)
		s.finishBacklogIfEmpty()
	}
}

func (s *socket) finishBacklogIfEmpty() {
	if s.backlog == nil || s.backlog.size > 0 {
		return
	}
	s.backlog = nil
	if s.isDisconnected() {
		s.beginClose(closeConnectionLost)
	}
	s.continueDrain()
	if s.reservation == nil && s.decoder.Buffered() > maxReadSize { // these bytes have left the input budget
		s.setReservation(s.stream.input.reassembly.ReserveBytes(s.getFirstReservation(), s.decoder.Buffered(), s.stream.worker.loop.Now()))
	}
}

func (s *socket) discardBacklog() {
	if s.backlog != nil {
		s.accountBacklog(-1)
		s.backlog = nil
	}
}
