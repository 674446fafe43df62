package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// blobTimeout is how long a blob is kept without being read.
const blobTimeout = 30 * time.Second

// blobStore holds the payloads of large sends, independently of their rooms, and
// handles the bulk links of gateways.
type blobStore struct {
	host  *Host
	blobs map[uint64]*blob
	// references counts the uses of each part, so that a snapshot which thousands
	// of joins share counts once toward size.
	references map[partID]int
	size       int
	lastID     uint64
	chunk      []byte // reused by every read
}

type blob struct {
	parts    [][]byte
	size     uint64
	lastRead env.Instant
	// parts[partIndex] starts at partOffset. Reads are sequential, so they continue from there.
	partIndex  int
	partOffset uint64
}

type partID struct {
	start  *byte
	length int
}

// addBlob stores a payload and returns its marker. If the store is full, the
// newest blob is the one that is lost, so that transfers in progress finish.
func (b *blobStore) addBlob(payload *protocol.Blob) *protocol.Blob {
	h := b.host
	if b.blobs == nil {
		b.blobs, b.references = make(map[uint64]*blob), make(map[partID]int)
	}
	b.lastID++
	b.blobs[b.lastID] = &blob{parts: payload.Parts, size: payload.Size, lastRead: h.loop.Now()}
	b.countReferences(payload.Parts, 1)
	if b.size > h.config.MaxBlobBytes {
		h.metrics.refusedBlobs.Inc()
		b.releaseBlob(b.lastID)
	}
	return &protocol.Blob{Host: h.agent.Incarnation(), Address: h.config.AdvertiseAddress, ID: b.lastID, Size: payload.Size}
}

func (b *blobStore) releaseBlob(id uint64) {
	if released := b.blobs[id]; released != nil {
		delete(b.blobs, id)
		b.countReferences(released.parts, -1)
	}
}

func (b *blobStore) countReferences(parts [][]byte, delta int) {
	for _, part := range parts {
		if len(part) == 0 {
			continue
		}
		id := partID{&part[0], len(part)}
		count := b.references[id]
		if count == 0 {
			b.size += len(part)
		}
		if count += delta; count > 0 {
			b.references[id] = count
		} else {
			delete(b.references, id)
			b.size -= len(part)
		}
	}
}

func (b *blobStore) expireBlobs() {
	now := b.host.loop.Now()
	for id, candidate := range b.blobs {
		if now.Sub(candidate.lastRead) > blobTimeout {
			b.releaseBlob(id)
		}
	}
}

func (b *blobStore) OnMessage(l *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.BlobRead:
		reply := protocol.BlobData{Blob: message.Blob, Offset: message.Offset}
		if source := b.blobs[message.Blob]; source != nil && message.Offset < source.size {
			source.lastRead = b.host.loop.Now()
			length := min(message.Length, protocol.MaxBlobChunkSize, source.size-message.Offset)
			b.chunk = source.appendRange(b.chunk[:0], message.Offset, length)
			reply.Data = b.chunk
		}
		l.Send(&reply)
	case *protocol.BlobRelease:
		b.releaseBlob(message.Blob)
	}
}

func (*blobStore) OnClose(*link.Link, error) {}

// appendRange appends a range that lies within the blob.
func (b *blob) appendRange(data []byte, offset, length uint64) []byte {
	if offset < b.partOffset {
		b.partIndex, b.partOffset = 0, 0
	}
	for end := offset + length; offset < end; {
		part := b.parts[b.partIndex]
		partEnd := b.partOffset + uint64(len(part))
		if offset >= partEnd {
			b.partIndex, b.partOffset = b.partIndex+1, partEnd
			continue
		}
		next := min(end, partEnd)
		data = append(data, part[offset-b.partOffset:next-b.partOffset]...)
		offset = next
	}
	return data
}
