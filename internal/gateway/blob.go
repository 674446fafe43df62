package gateway

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	fragmentsPerBlobChunk = 2
	// maxBlobReads bounds the chunks in flight on one link, however many sockets join at once.
	maxBlobReads = 32
	// From maxCachedChunkBytes on, the new reads of a worker do not use its links' caches.
	maxCachedChunkBytes = 32 << 20
)

// blobLink is a worker's bulk link to one host. A socket requests one chunk at a
// time, when its connection has drained, and the chunk goes out as a WebSocket
// fragment. Only that chunk counts against an output limit.
type blobLink struct {
	worker  *worker
	host    protocol.Incarnation
	address string
	link    *link.Link // closed while a redial is pending
	// waitStart is when the first read began to wait for its answer. failureCount links have failed since the last answer.
	waitStart    env.Instant
	failureCount int
	// isHostRemoved says that the view does not list host.
	isHostRemoved bool
	// reads is answered in order. The first maxBlobReads have been sent.
	reads deque.Deque[*blobRead]

	cachedChunks    map[uint32][]byte // by slot
	cacheGeneration uint64
	hasRecentRead   bool // since the last sweep
}

type blobRead struct {
	blob    *protocol.Blob
	message protocol.BlobRead
	// isUrgent says that a handoff deadline is running, so the read precedes the other unsent ones.
	// Among urgent reads the newest goes first, so that a blob which has begun also finishes.
	isUrgent bool
	// retainsData says that the data outlives complete, so it must not alias the loop's read buffer.
	retainsData bool
	// complete gets no data if the blob is lost.
	complete func(data []byte)
}

func (w *worker) connectBlobHost(blob *protocol.Blob) *blobLink {
	b := w.blobLinks[blob.Host]
	if b == nil {
		b = &blobLink{worker: w, host: blob.Host, address: blob.Address, isHostRemoved: w.isBlobHostRemoved(blob), cacheGeneration: 1}
		b.dialHost()
		if blob.Host == 0 { // The log has omitted the payload.
			b.link.Fail(errHostRemoved)
		}
		w.blobLinks[blob.Host] = b
	}
	return b
}

// releaseBlob dials no removed host, whose blobs expire instead.
func (w *worker) releaseBlob(blob *protocol.Blob) {
	if w.blobLinks[blob.Host] != nil || !w.isBlobHostRemoved(blob) {
		w.connectBlobHost(blob).link.Send(&protocol.BlobRelease{Blob: blob.ID})
	}
}

// isBlobHostRemoved reports whether blob has no host, or one that was removed.
func (w *worker) isBlobHostRemoved(blob *protocol.Blob) bool {
	if b := w.blobLinks[blob.Host]; b != nil {
		return b.isHostRemoved
	}
	isLinked := w.hosts[blob.Host] != nil && w.hosts[blob.Host].link != nil
	return !isLinked && (w.view == nil || w.view.FindByIncarnation(blob.Host) == nil)
}

// markRemovedBlobHosts follows a new view.
func (w *worker) markRemovedBlobHosts() {
	for incarnation, b := range w.blobLinks {
		b.isHostRemoved = w.view.FindByIncarnation(incarnation) == nil
	}
}

func (w *worker) sweepBlobLinks() {
	for _, incarnation := range slices.Sorted(maps.Keys(w.blobLinks)) {
		b := w.blobLinks[incarnation]
		if b.isHostRemoved && b.isIdle() {
			b.link.Fail(errHostRemoved)
		}
		b.clearCacheIfIdle()
	}
}

func newBlobRead(blob *protocol.Blob, offset uint64, complete func(data []byte)) *blobRead {
	return &blobRead{blob: blob, message: protocol.BlobRead{Blob: blob.ID, Offset: offset, Length: blob.Size - offset}, complete: complete}
}

func (w *worker) queueBlobRead(read *blobRead) {
	b := w.connectBlobHost(read.blob)
	index := b.reads.Len()
	if index == 0 {
		b.waitStart = w.loop.Now()
	}
	if read.isUrgent {
		index = min(index, maxBlobReads)
	}
	b.reads.Insert(index, read)
	b.sendRead(index)
}

func (b *blobLink) sendRead(index int) {
	if index < min(maxBlobReads, b.reads.Len()) {
		message := &b.reads.At(index).message
		message.Length = min(message.Length, uint64(fragmentsPerBlobChunk*b.worker.getFragmentSize()))
		b.hasRecentRead = true
		if b.worker.cachedChunkBytes < maxCachedChunkBytes {
			message.CacheGeneration = b.cacheGeneration
		}
		b.link.Send(message)
	}
}

// OnMessage implements link.Handler.
func (b *blobLink) OnMessage(l *link.Link, message protocol.Message) {
	chunk, ok := message.(*protocol.BlobData)
	if !ok {
		return
	}
	if b.reads.Len() == 0 || b.reads.Front().message.Blob != chunk.Blob || b.reads.Front().message.Offset != chunk.Offset {
		l.Fail(errors.New("the host sent a blob chunk that was not requested"))
		return
	}
	read := b.reads.PopFront()
	b.waitStart, b.failureCount = b.worker.loop.Now(), 0
	data, isCached := b.resolveChunk(chunk)
	if read.retainsData && !isCached {
		data = bytes.Clone(data)
	}
	b.sendRead(maxBlobReads - 1)
	if uint64(len(data)) > read.message.Length {
		data = nil
	}
	read.complete(data)
}

// resolveChunk returns the bytes of chunk, which it stores in its slot or takes from there.
func (b *blobLink) resolveChunk(chunk *protocol.BlobData) (data []byte, isCached bool) {
	if chunk.Slot == 0 || chunk.Slot > protocol.BlobSlotCount {
		return chunk.Data, false
	}
	if len(chunk.Data) > 0 {
		if b.cachedChunks == nil {
			b.cachedChunks = map[uint32][]byte{}
		}
		b.worker.cachedChunkBytes += len(chunk.Data) - len(b.cachedChunks[chunk.Slot])
		b.cachedChunks[chunk.Slot] = bytes.Clone(chunk.Data)
	}
	return b.cachedChunks[chunk.Slot], true
}

func (b *blobLink) isIdle() bool { return !b.hasRecentRead && b.reads.Len() == 0 }

func (b *blobLink) clearCacheIfIdle() {
	if b.isIdle() && b.cachedChunks != nil {
		b.clearCache()
	}
	b.hasRecentRead = false
}

func (b *blobLink) clearCache() {
	for _, chunk := range b.cachedChunks {
		b.worker.cachedChunkBytes -= len(chunk)
	}
	b.cachedChunks = nil
	b.cacheGeneration++
}

// OnClose implements link.Handler. Only the view tells whether a host has lost its blobs, because a firewall or a
// relay can reset a link too. The reads of a listed host therefore continue on a new link, until the handoff deadline.
func (b *blobLink) OnClose(_ *link.Link, err error) {
	w := b.worker
	b.clearCache()
	if b.reads.Len() > 0 {
		if errors.Is(err, link.ErrReplaced) {
			b.dialHost()
			return
		}
		delay := retryBackoff.DrawDelay(b.failureCount, w.loop.Rand())
		b.failureCount++
		if !b.isHostRemoved && w.loop.Now().Add(delay).Sub(b.waitStart) < w.closeSlack.GetHandoffLimit() {
			w.loop.AfterFunc(delay, b.dialHost)
			return
		}
	}
	delete(w.blobLinks, b.host)
	for b.reads.Len() > 0 {
		b.reads.PopFront().complete(nil)
	}
}

// dialHost also sends the reads that an earlier link has left unanswered.
func (b *blobLink) dialHost() {
	b.link = b.worker.endpoint.Dial(b.address, b.host, protocol.ClassBulk, b)
	for index := range min(maxBlobReads, b.reads.Len()) {
		b.reads.At(index).message.CacheGeneration = 0
		b.sendRead(index)
	}
}
