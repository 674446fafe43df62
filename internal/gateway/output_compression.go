package gateway

import (
	"github.com/mabrook-studio/roomd/internal/gateway/compression"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/deflate"
	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// A message is compressed when the first socket with permessage-deflate is about to write it, so other sockets never
// cause that work. Queues and their limits count the original. A socket whose next message is in a job writes nothing
// until the job ends, which keeps its output in order. But that wait must not close it as a slow reader, so near an output limit it sends the original.

// compressionCacheDivisor limits the cache of compressed segments to this fraction of a worker's output limit.
const compressionCacheDivisor = 8

// compressedEnvelope precedes the segments of a session's message, which are thus the same as those of a plain socket.
var compressedEnvelope = deflate.AppendStoredBlock(nil, []byte{byte(subprotocol.KindData)})

// socketCompression is the state of a socket's compressed output.
type socketCompression struct {
	window deflate.Window
	// isMessageCompressed says in which form the message at fragmentOffset has begun.
	isMessageCompressed bool
}

// negotiateCompression sets c.window from the request's offer of permessage-deflate, and returns the answer to that.
func (c *httpConn) negotiateCompression() (extensions string) {
	if c.worker.config.Compression && !losesCompressedOutput(c.request.UserAgent()) {
		c.window, extensions = deflate.Negotiate(c.request.Header)
	}
	return extensions
}

// losesCompressedOutput recognizes the WebSocket that is built into Node. It inflates asynchronously, and at the end of the
// TCP stream discards what it has yet to parse: the last messages, a transfer's end and the Close frame. See journal/compression.md.
func losesCompressedOutput(userAgent string) bool {
	return userAgent == "node" || userAgent == "undici"
}

func (c *httpConn) hasCompression() bool { return c.window != deflate.NoWindow }

// applyCompression must precede the socket's first input and output.
func (c *httpConn) applyCompression(s *socket) {
	if s.compression.window = c.window; c.hasCompression() {
		s.decoder.AllowCompression()
	}
}

func (s *socket) shouldCompress(f *frame) bool {
	return s.compression.window != deflate.NoWindow && len(f.payload) >= compression.MinSize && s.fragmentOffset == 0
}

// isCompressingBroadcast starts to compress entry, the socket's next, and reports whether the socket must wait for that.
func (s *socket) isCompressingBroadcast(entry *broadcast) bool {
	if !s.shouldCompress(&entry.frame) || !entry.isFor(s) {
		return false
	}
	if entry.compressed.FindPayload(s.compression.window) == nil {
		s.stream.worker.compressor.CompressBroadcast(&entry.compressed, entry.payload, s.compression.window)
	}
	return s.waitIfPending(&entry.frame)
}

// isCompressingUnicast is the same for the socket's first unicast.
func (s *socket) isCompressingUnicast(u *unicast) bool {
	if !s.shouldCompress(&u.frame) {
		return false
	}
	if u.compressed.FindPayload(s.compression.window) == nil {
		s.stream.worker.compressor.CompressUnicast(&u.compressed, s.stream.id, u.payload, s.compression.window)
	}
	return s.waitIfPending(&u.frame)
}

func (s *socket) waitIfPending(f *frame) (isWaiting bool) {
	payload := f.compressed.FindPayload(s.compression.window)
	if !payload.IsPending() {
		return false
	}
	s.compressQueuedOutput()
	if limit := s.stream.worker.config.SocketOutputLimit; s.getQueuedBytes() > limit-limit/4 || s.isSlowReader() {
		return false
	}
	payload.AddWaiter(s.markDirty)
	return true
}

// compressQueuedOutput starts the jobs of the socket's later messages. Otherwise it would write only one large message per visit.
func (s *socket) compressQueuedOutput() {
	st, compressor := s.stream, s.stream.worker.compressor
	needsJob := func(f *frame) bool {
		return compression.NeedsJob(len(f.payload)) && f.compressed.FindPayload(s.compression.window) == nil && !compressor.IsSaturated()
	}
	for u := range s.iterateUnicasts() {
		if needsJob(&u.frame) {
			compressor.CompressUnicast(&u.compressed, st.id, u.payload, s.compression.window)
		}
	}
	for index := s.logIndex; index < st.log.GetEndIndex(); index++ {
		if entry := st.log.GetEntry(index); needsJob(&entry.frame) && entry.isFor(s) {
			compressor.CompressBroadcast(&entry.compressed, entry.payload, s.compression.window)
		}
	}
}

// findCompressedPayload returns nil if the socket gets f as it is.
func (s *socket) findCompressedPayload(f *frame) *compression.Payload {
	payload := f.compressed.FindPayload(s.compression.window)
	if s.fragmentOffset == 0 {
		s.compression.isMessageCompressed = payload != nil && payload.IsCompressed()
	}
	if !s.compression.isMessageCompressed {
		return nil
	}
	return payload
}

// appendCompressedFragment is appendFragment for a compressed message.
func (s *socket) appendCompressedFragment(f *frame, fragment []byte, isFinal bool) {
	opcode := websocket.MarkCompressed(f.opcode)
	if s.fragmentOffset == 0 && s.session != nil && f.isData {
		w := s.stream.worker
		w.writeBuffer = websocket.AppendHeader(w.writeBuffer, opcode, isFinal, len(compressedEnvelope)+len(fragment))
		w.writeBuffer = append(w.writeBuffer, compressedEnvelope...)
		s.appendFragmentBytes(fragment, isFinal)
	} else {
		s.appendFragment(&frame{opcode: opcode}, fragment, isFinal)
	}
}

// blobChunk is a range of a blob, in the form that its socket writes. A socket with permessage-deflate gets every blob as segments.
type blobChunk struct {
	data []byte
	// originalSize is the number of the blob's bytes that data stands for.
	originalSize int
}

// splitChunk returns the first size bytes of the chunk's data, and the rest. Compressed data can be split anywhere, and its
// originalSize is then apportioned. Only the sum matters, because each read begins at the end of a whole chunk.
func (c blobChunk) splitChunk(size int) (head, rest blobChunk) {
	headSize := c.originalSize * size / len(c.data)
	return blobChunk{c.data[:size], headSize}, blobChunk{c.data[size:], c.originalSize - headSize}
}

// encodeBlobChunk calls onChunk, possibly later, with the form of the data at offset of blob. If the socket has a window, data must be immutable.
func (s *socket) encodeBlobChunk(blob *protocol.Blob, offset uint64, data []byte, onChunk func(blobChunk)) {
	if s.compression.window == deflate.NoWindow {
		onChunk(blobChunk{data, len(data)})
		return
	}
	segment := s.stream.worker.compressor.CompressChunk(s.stream.id, data, s.compression.window)
	segment.NotifyWhenReady(func() {
		chunk := blobChunk{segment.GetData(), len(data)}
		if offset+uint64(len(data)) == blob.Size {
			chunk.data = deflate.TrimSegment(chunk.data)
		}
		onChunk(chunk)
	})
}
