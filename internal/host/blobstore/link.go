package blobstore

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// minCachedChunkSize is the size from which a shared chunk is worth a round trip of its own.
const minCachedChunkSize = 16 << 10

// blobLink serves the bulk link of a gateway.
type blobLink struct {
	store *Store
	// slots mirrors the gateway's cache. They are replaced cyclically.
	slots           [protocol.BlobSlotCount]chunkID
	nextSlotIndex   int
	cacheGeneration uint64
}

// NewLinkHandler returns the handler for the bulk link of a gateway.
func (b *Store) NewLinkHandler() link.Handler { return &blobLink{store: b} }

// chunkID identifies a range of a part that several blobs share.
type chunkID struct {
	partNumber     uint64
	offset, length int
}

func (b *blobLink) OnMessage(l *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.BlobRead:
		reply := protocol.BlobData{Blob: message.Blob, Offset: message.Offset}
		if source := b.store.blobs[message.Blob]; source != nil && message.Offset < source.size {
			b.store.recordRead(source, message.Length)
			reply.Data, reply.Slot = b.readChunk(source, message)
		}
		l.Send(&reply)
	case *protocol.BlobRelease:
		b.store.releaseBlob(message.Blob)
	}
}

func (*blobLink) OnClose(*link.Link, error) {}

// readChunk returns either one cacheable range, or the bytes that precede the next one.
func (b *blobLink) readChunk(source *blob, read *protocol.BlobRead) (data []byte, slot uint32) {
	length := int(min(read.Length, protocol.MaxBlobChunkSize, source.size-read.Offset))
	for data = b.store.chunk[:0]; len(data) < length; {
		part, index := source.seekPart(read.Offset + uint64(len(data)))
		next, reference := part[index:min(len(part), index+length-len(data))], b.store.references[partID{&part[0], len(part)}]
		if read.CacheGeneration != 0 && reference.count > 1 && len(next) >= minCachedChunkSize {
			if len(data) == 0 {
				return b.cacheChunk(read.CacheGeneration, chunkID{reference.number, index, len(next)}, next)
			}
			break
		}
		data = append(data, next...)
	}
	b.store.chunk = data
	return data, 0
}

// cacheChunk returns the slot of chunk, and chunk itself unless the gateway has it.
func (b *blobLink) cacheChunk(generation uint64, id chunkID, chunk []byte) (data []byte, slot uint32) {
	if generation != b.cacheGeneration {
		*b = blobLink{store: b.store, cacheGeneration: generation}
	}
	index := slices.Index(b.slots[:], id)
	if index < 0 {
		index, data = b.nextSlotIndex, chunk
		b.slots[index], b.nextSlotIndex = id, (index+1)%len(b.slots)
	}
	return data, uint32(index) + 1
}
