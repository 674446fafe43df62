package gateway

// prefetchShareDivisor limits prefetching to a quarter of a worker's output limit.
const prefetchShareDivisor = 4

// blobPrefetch holds the chunks of a blob that were read before the socket could write them.
//
// A WebSocket message cannot be retracted. While its open can be repeated, a socket therefore writes nothing,
// not even a session's welcome, until the gateway has all of that open's blobs. Suppose that the host fails after
// half of a 1 MiB snapshot. The client has seen none of it, and the next owner sends a new one.
//
// Of a blob that exceeds the free memory, only the first chunk is prefetched.
type blobPrefetch struct {
	chunks [][]byte // immutable, and possibly shared with other sockets
	// readSize counts the bytes that have arrived, and the prefetch is complete from targetSize on.
	readSize, targetSize uint64
	// reservedBytes count against the worker's output limit until the blob has been written.
	reservedBytes int
}

// prefetchOpenOutput requests the next missing chunk of the socket's repeatable open.
// If none is missing, it finalizes the open, so that its output can be written.
func (s *socket) prefetchOpenOutput() (isComplete bool) {
	for u := s.firstUnicast; u != nil && s.state == socketOpen; u = u.next {
		if u.blob == nil {
			continue
		}
		if u.prefetch == nil {
			u.prefetch = s.stream.worker.newBlobPrefetch(u.blob.Size)
		}
		if u.prefetch.readSize < u.prefetch.targetSize {
			s.prefetchBlobChunk(u)
			return false
		}
	}
	s.finalizeOpen()
	return true
}

func (w *worker) newBlobPrefetch(size uint64) *blobPrefetch {
	if freeBytes := w.output.limit/prefetchShareDivisor - w.output.used; freeBytes < 0 || size > uint64(freeBytes) {
		return &blobPrefetch{targetSize: 1}
	}
	w.output.addBytes(int(size))
	return &blobPrefetch{targetSize: size, reservedBytes: int(size)}
}

func (s *socket) prefetchBlobChunk(u *unicast) {
	if s.isReadingBlob {
		return
	}
	s.isReadingBlob = true
	read := newBlobRead(u.blob, u.prefetch.readSize, func(data []byte) { s.storeBlobChunk(u.prefetch, data) })
	read.isPrefetch = true
	s.stream.worker.queueBlobRead(read)
}

func (s *socket) storeBlobChunk(prefetch *blobPrefetch, data []byte) {
	if !s.finishBlobRead(data) {
		return
	}
	prefetch.chunks = append(prefetch.chunks, data)
	prefetch.readSize += uint64(len(data))
	if s.repeatableOpen == nil || s.prefetchOpenOutput() {
		s.markDirty()
	}
}

func (p *blobPrefetch) hasChunk() bool { return p != nil && len(p.chunks) > 0 }

// takeFragment removes and returns up to maxSize bytes of the first chunk.
func (p *blobPrefetch) takeFragment(maxSize int) []byte {
	chunk := p.chunks[0]
	if len(chunk) > maxSize {
		p.chunks[0] = chunk[maxSize:]
		return chunk[:maxSize]
	}
	p.chunks[0] = nil
	p.chunks = p.chunks[1:]
	return chunk
}
