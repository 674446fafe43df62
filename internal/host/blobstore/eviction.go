package blobstore

import (
	"cmp"
	"container/list"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// stallTimeout is the time without a read after which a recipient's blobs are among the first to be evicted.
const stallTimeout = 2 * protocol.BlobRenewalInterval

// Recipient is the socket or HTTP request that a blob is for.
type Recipient struct {
	Room   protocol.RoomID
	Socket protocol.SocketKey
}

// roomAccount is charged for all memory that the blobs of one room have added to the store.
type roomAccount struct {
	size           int
	recipientCount int
	progressTime   env.Instant // of its creation, or the last read
}

// recipientAccount is charged for the memory that no other recipient shares.
type recipientAccount struct {
	id    Recipient
	room  *roomAccount
	size  int
	blobs list.List // of *blob, oldest first
	// progressTime is the time of its creation or its last read. Renewals and new blobs advance only renewalTime.
	progressTime, renewalTime env.Instant
}

func (a *recipientAccount) getNewestBlob() *blob {
	newest, _ := a.blobs.Back().Value.(*blob)
	return newest
}

// evictionClass orders the recipients of a full store. The highest is evicted first.
type evictionClass uint8

const (
	classReading evictionClass = iota
	classStalled
	// The following are for the recipients of a room that holds over half of the store.
	classReadingInDominantRoom
	classStalledInDominantRoom
)

// evictionCandidate is a recipient, with its values before the first eviction.
type evictionCandidate struct {
	account        *recipientAccount
	class          evictionClass
	roomSize, size int
	newestBlobID   uint64
}

// compareCandidates prefers the newer of two equal recipients, so that transfers in progress finish.
func compareCandidates(a, b evictionCandidate) int {
	return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.roomSize, b.roomSize),
		cmp.Compare(a.size, b.size), cmp.Compare(a.newestBlobID, b.newestBlobID))
}

func (b *Store) classifyRecipient(account *recipientAccount, now env.Instant) evictionClass {
	progressTime := account.progressTime
	if account.size <= protocol.MaxInlineSendSize {
		progressTime = account.room.progressTime // Its parts are shared, and cannot be freed while another recipient reads them.
	}
	isStalled, isDominant := now.Sub(progressTime) >= stallTimeout, account.room.size > b.maxSize/2
	switch {
	case isDominant && isStalled:
		return classStalledInDominantRoom
	case isDominant:
		return classReadingInDominantRoom
	case isStalled:
		return classStalled
	}
	return classReading
}

// evictBlobs discards blobs until the store is within its limit, and returns their number.
func (b *Store) evictBlobs() (evictedCount int) {
	if b.size <= b.maxSize {
		return 0
	}
	now, blobCount := b.getTime(), len(b.blobs)
	candidates := make([]evictionCandidate, 0, len(b.recipients))
	for _, account := range b.recipients {
		candidates = append(candidates, evictionCandidate{
			account: account, class: b.classifyRecipient(account, now),
			roomSize: account.room.size, size: account.size, newestBlobID: account.getNewestBlob().id,
		})
	}
	b.evictFromRecipient(slices.MaxFunc(candidates, compareCandidates).account)
	if b.size > b.maxSize { // The first recipient usually suffices, which saves the sort.
		slices.SortFunc(candidates, compareCandidates)
		for _, candidate := range slices.Backward(candidates) {
			b.evictFromRecipient(candidate.account)
		}
	}
	return blobCount - len(b.blobs)
}

// evictFromRecipient begins with the newest blob, because the client can still receive all that precede it.
func (b *Store) evictFromRecipient(account *recipientAccount) {
	for b.size > b.maxSize && account.blobs.Len() > 0 {
		b.releaseBlob(account.getNewestBlob().id)
	}
}
