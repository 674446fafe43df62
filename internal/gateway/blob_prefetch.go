package gateway

// prefetchShareDivisor limits prefetching to a quarter of a worker's output limit.
const prefetchShareDivisor = 4

// blobPrefetch holds the chunks of a blob that a [download] has read before the socket could write them.
type blobPrefetch struct {
	chunks   []blobChunk // immutable, and possibly shared with other sockets
	readSize int
	// reservedBytes count against the worker's output limit until the blob has been
	// written. They are the blob's size, or zero if only its first chunk is prefetched.
	reservedBytes int
}

func (p *blobPrefetch) isComplete() bool {
	return p != nil && p.readSize > 0 && p.readSize >= p.reservedBytes
}
func (p *blobPrefetch) hasChunk() bool { return p != nil && len(p.chunks) > 0 }

func (p *blobPrefetch) addChunk(chunk blobChunk) {
	p.chunks = append(p.chunks, chunk)
	p.readSize += chunk.originalSize
}

// takeFragment removes and returns up to maxSize bytes of the first chunk.
func (p *blobPrefetch) takeFragment(maxSize int) blobChunk {
	chunk := p.chunks[0]
	if len(chunk.data) > maxSize {
		chunk, p.chunks[0] = chunk.splitChunk(maxSize)
		return chunk
	}
	p.chunks[0] = blobChunk{}
	p.chunks = p.chunks[1:]
	return chunk
}

// prefetchNextChunk requests the next missing chunk of the withheld output. If none is missing, that output can be written.
func (d *download) prefetchNextChunk() {
	u := d.findIncompleteBlob()
	switch {
	case u == nil:
		d.becomeStreaming()
	case d.socket.stream.worker.isBlobHostRemoved(u.blob):
		d.handleLoss()
	case u.prefetch == nil && !d.tryBeginPrefetch(u):
		d.becomeStreaming()
	default:
		d.startRead(u.blob, uint64(u.prefetch.readSize), func(chunk blobChunk) {
			u.prefetch.addChunk(chunk)
			if d.state == downloadStreaming {
				d.socket.markDirty()
			}
			d.advanceDownload()
		})
	}
}

func (d *download) findIncompleteBlob() *unicast {
	for u := range d.socket.iterateUnicasts() {
		if u.blob != nil && d.isWithheld(u) && !u.prefetch.isComplete() {
			return u
		}
	}
	return nil
}

// tryBeginPrefetch reserves the memory for the blob of u. Without that, an open still waits for
// the first chunk, which is bounded by the join permits. Replies also count against the socket's own limit.
func (d *download) tryBeginPrefetch(u *unicast) bool {
	w := d.socket.stream.worker
	freeBytes := w.output.Limit/prefetchShareDivisor - w.output.Used
	if d.hasRepeatableQueries() {
		freeBytes = min(freeBytes, w.config.SocketOutputLimit-d.sumReservedBytes())
	}
	switch {
	case freeBytes >= 0 && u.blob.Size <= uint64(freeBytes):
		u.prefetch = &blobPrefetch{reservedBytes: int(u.blob.Size)}
		w.output.AddBytes(u.prefetch.reservedBytes)
	case d.hasRepeatableOpen():
		u.prefetch = new(blobPrefetch)
	}
	return u.prefetch != nil
}

func (d *download) sumReservedBytes() (byteCount int) {
	for u := range d.socket.iterateUnicasts() {
		if u.prefetch != nil {
			byteCount += u.prefetch.reservedBytes
		}
	}
	return byteCount
}
