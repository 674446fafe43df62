// Package blobstore holds the payloads that bypass the log, until gateways have read them.
package blobstore

import (
	"container/list"
	"time"
	"unsafe"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// Timeout is how long the blobs of a recipient are kept without a read or a renewal of any of them.
	Timeout = 30 * time.Second
	// blobOverhead and partOverhead are the memory of a blob apart from its payload, even if that is shared.
	blobOverhead = 512
	partOverhead = int(unsafe.Sizeof([]byte{}))
)

// Store holds the payloads of large sends, independently of their rooms.
//
// It charges each byte to a room, and to a recipient unless several share it. When it is full, it evicts
// the blobs of those that hold the memory, and a new blob only if its own recipient is among them; see eviction.go.
type Store struct {
	getTime      func() env.Instant
	maxSize      int
	blobs        map[uint64]*blob
	recipients   map[Recipient]*recipientAccount
	rooms        map[protocol.RoomID]*roomAccount
	lastReadTime env.Instant
	// references counts the uses of each part, so that a snapshot which thousands
	// of joins share counts once toward size.
	references             map[partID]partReference
	size                   int
	lastID, lastPartNumber uint64
	chunk                  []byte // reused by every read
}

type blob struct {
	id        uint64
	parts     [][]byte
	size      uint64
	recipient *recipientAccount
	element   *list.Element // in recipient.blobs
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
	// These accounts are charged for the part. recipient is nil once another recipient has shared it.
	room      *roomAccount
	recipient *recipientAccount
}

// New returns a store of up to maxSize bytes.
func New(getTime func() env.Instant, maxSize int) *Store {
	return &Store{
		getTime: getTime, maxSize: maxSize, blobs: map[uint64]*blob{}, references: map[partID]partReference{},
		recipients: map[Recipient]*recipientAccount{}, rooms: map[protocol.RoomID]*roomAccount{},
	}
}

// Clear discards all blobs.
func (b *Store) Clear() { *b = *New(b.getTime, b.maxSize) }

// GetSize returns the bytes that the blobs hold.
func (b *Store) GetSize() int { return b.size }

// IsEmpty reports whether no blob waits to be read.
func (b *Store) IsEmpty() bool { return len(b.blobs) == 0 }

// GetLastReadTime returns when a client last made progress towards any blob.
func (b *Store) GetLastReadTime() env.Instant { return b.lastReadTime }

// AddBlob returns the ID of payload, and the number of blobs that a full store has evicted. payload can be one of them.
func (b *Store) AddBlob(recipient Recipient, payload *protocol.Blob) (id uint64, evictedCount int) {
	b.lastID++
	account, previousSize := b.ensureAccount(recipient), b.size
	added := &blob{id: b.lastID, parts: payload.Parts, size: payload.Size, recipient: account}
	added.element = account.blobs.PushBack(added)
	account.renewalTime = b.getTime()
	b.blobs[added.id] = added
	b.chargeBytes(account.room, account, added.getOverhead())
	b.countReferences(added, 1)
	if b.size-previousSize > b.maxSize { // No eviction of others would make it fit.
		b.releaseBlob(added.id)
		return added.id, 1
	}
	return added.id, b.evictBlobs()
}

func (b *Store) ensureAccount(recipient Recipient) *recipientAccount {
	if b.rooms[recipient.Room] == nil {
		b.rooms[recipient.Room] = &roomAccount{progressTime: b.getTime()}
	}
	if b.recipients[recipient] == nil {
		room := b.rooms[recipient.Room]
		room.recipientCount++
		b.recipients[recipient] = &recipientAccount{id: recipient, room: room, progressTime: b.getTime()}
	}
	return b.recipients[recipient]
}

func (b *Store) removeAccount(account *recipientAccount) {
	delete(b.recipients, account.id)
	account.room.recipientCount--
	if account.room.recipientCount == 0 {
		delete(b.rooms, account.id.Room)
	}
}

// chargeBytes accepts a nil recipient, and a negative size.
func (b *Store) chargeBytes(room *roomAccount, recipient *recipientAccount, size int) {
	b.size += size
	room.size += size
	if recipient != nil {
		recipient.size += size
	}
}

func (b *Store) releaseBlob(id uint64) {
	released := b.blobs[id]
	if released == nil {
		return
	}
	account := released.recipient
	delete(b.blobs, id)
	b.chargeBytes(account.room, account, -released.getOverhead())
	b.countReferences(released, -1)
	account.blobs.Remove(released.element)
	if account.blobs.Len() == 0 {
		b.removeAccount(account)
	}
}

func (b *Store) countReferences(user *blob, delta int) {
	for _, part := range user.parts {
		if len(part) == 0 {
			continue
		}
		id := partID{&part[0], len(part)}
		reference := b.references[id]
		switch {
		case reference.count == 0:
			b.lastPartNumber++
			reference = partReference{number: b.lastPartNumber, room: user.recipient.room, recipient: user.recipient}
			b.chargeBytes(reference.room, reference.recipient, len(part))
		case reference.recipient != nil && reference.recipient != user.recipient:
			reference.recipient.size -= len(part)
			reference.recipient = nil
		}
		reference.count += delta
		if reference.count > 0 {
			b.references[id] = reference
		} else {
			delete(b.references, id)
			b.chargeBytes(reference.room, reference.recipient, -len(part))
		}
	}
}

// recordRead renews all blobs of the recipient of source. A read of zero bytes is no progress.
func (b *Store) recordRead(source *blob, length uint64) {
	now := b.getTime()
	source.recipient.renewalTime = now
	if length > 0 {
		source.recipient.progressTime = now
		source.recipient.room.progressTime = now
		b.lastReadTime = now
	}
}

// ExpireBlobs discards the blobs that have not been renewed for [Timeout].
func (b *Store) ExpireBlobs() {
	now := b.getTime()
	for _, account := range b.recipients {
		for now.Sub(account.renewalTime) > Timeout && account.blobs.Len() > 0 {
			b.releaseBlob(account.getNewestBlob().id)
		}
	}
}

func (b *blob) getOverhead() int { return blobOverhead + partOverhead*cap(b.parts) }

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
