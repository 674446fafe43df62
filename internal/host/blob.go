package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// blobTimeout is how long a blob is kept without being read.
const blobTimeout = 30 * time.Second

// blobStore holds the payloads of large sends, independently of their rooms.
type blobStore struct {
	host  *Host
	blobs map[uint64]*blob
	// references counts the uses of each part, so that a snapshot which thousands
	// of joins share counts once toward size.
	references             map[partID]partReference
	size                   int
	lastID, lastPartNumber uint64
	chunk                  []byte // reused by every read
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

type partReference struct {
	count  int
	number uint64 // unlike an address, it is never reused
}

// addBlob stores a payload and returns its marker. If the store is full, the
// newest blob is the one that is lost, so that transfers in progress finish.
func (b *blobStore) addBlob(payload *protocol.Blob) *protocol.Blob {
	h := b.host
	if b.blobs == nil {
		b.blobs, b.references = make(map[uint64]*blob), make(map[partID]partReference)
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
		reference := b.references[id]
		if reference.count == 0 {
			b.size += len(part)
			b.lastPartNumber++
			reference.number = b.lastPartNumber
		}
		if reference.count += delta; reference.count > 0 {
			b.references[id] = reference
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

// seekPart returns the part that contains offset, which lies within the blob, and the index in that part.
func (b *blob) seekPart(offset uint64) (part []byte, index int) {
	if offset < b.partOffset {
		b.partIndex, b.partOffset = 0, 0
	}
	for ; offset >= b.partOffset+uint64(len(b.parts[b.partIndex])); b.partIndex++ {
		b.partOffset += uint64(len(b.parts[b.partIndex]))
	}
	return b.parts[b.partIndex], int(offset - b.partOffset)
}
