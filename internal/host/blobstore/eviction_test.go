package blobstore

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	unitSize = 256 << 10
	// A testStore holds ten units and their overhead.
	testStoreSize = 10*unitSize + unitSize/2
)

type testStore struct {
	*Store
	now env.Instant
}

func newTestStore(t *testing.T) *testStore {
	store := new(testStore)
	store.Store = New(func() env.Instant { return store.now }, testStoreSize)
	t.Cleanup(func() {
		assert.LessOrEqual(t, store.GetSize(), testStoreSize)
		store.now = store.now.Add(Timeout + time.Second)
		store.ExpireBlobs()
		assert.Zero(t, store.GetSize()+len(store.blobs)+len(store.references)+len(store.recipients)+len(store.rooms))
	})
	return store
}

func (s *testStore) addParts(room string, socket int, parts ...[]byte) uint64 {
	recipient := Recipient{Room: protocol.RoomID(room), Socket: protocol.SocketKey{ID: protocol.SocketID(socket)}}
	id, _ := s.AddBlob(recipient, &protocol.Blob{Parts: parts})
	return id
}

func (s *testStore) addUnits(room string, socket, unitCount int) uint64 {
	return s.addParts(room, socket, make([]byte, unitCount*unitSize))
}

func (s *testStore) hasBlob(id uint64) bool { return s.blobs[id] != nil }

func TestFullStoreEvictsTheNewestBlobsOfTheLargestRecipient(t *testing.T) {
	store := newTestStore(t)
	first := store.addUnits("a", 1, 1)
	var others []uint64
	for _, room := range []string{"a", "b", "c"} {
		for range 20 {
			store.addUnits("a", 1, 1)
		}
		others = append(others, store.addUnits(room, 2, 2))
	}
	for _, id := range append(others, first) {
		assert.True(t, store.hasBlob(id), "blob %d", id)
	}
}

func TestManySocketsOfOneRoomDoNotEvictAnotherRoom(t *testing.T) {
	store := newTestStore(t)
	for socket := range 20 {
		store.addUnits("a", socket, 1)
	}
	other := store.addUnits("b", 1, 4)
	store.addUnits("a", 20, 1)
	assert.True(t, store.hasBlob(other))
}

func TestStalledRoomsAreEvictedBeforeALargerOne(t *testing.T) {
	store := newTestStore(t)
	for index := range 8 {
		store.addUnits(fmt.Sprint(index), 1, 1)
	}
	reading := store.addUnits("reading", 1, 2)
	store.now = store.now.Add(stallTimeout)
	store.recordRead(store.blobs[reading], 1)
	assert.True(t, store.hasBlob(store.addUnits("new", 1, 4)))
	assert.True(t, store.hasBlob(reading))
}

func TestBlobThatIsNoSmallerThanOthersEvictsNoTransfer(t *testing.T) {
	store := newTestStore(t)
	for index := range 10 {
		store.addUnits(fmt.Sprint(index), 1, 1)
	}
	for _, unitCount := range []int{1, 3, 11} {
		assert.False(t, store.hasBlob(store.addUnits("new", 1, unitCount)))
		assert.Len(t, store.blobs, 10)
	}
}

func TestSharedSnapshotIsNotChargedToItsFirstRecipient(t *testing.T) {
	store, snapshot := newTestStore(t), make([]byte, 7*unitSize)
	first, second := store.addParts("a", 1, snapshot), store.addParts("a", 2, snapshot)
	for range 5 {
		store.addUnits("a", 3, 1)
	}
	assert.True(t, store.hasBlob(first) && store.hasBlob(second))
}

func TestReferencesToSharedPartsCountAgainstTheLimit(t *testing.T) {
	const partCount = 1000
	store, parts := newTestStore(t), slices.Collect(slices.Chunk(make([]byte, partCount), 1))
	for range 500 {
		store.addParts("a", 1, slices.Clone(parts)...)
	}
	require.LessOrEqual(t, len(store.blobs)*partCount*partOverhead, testStoreSize)
}

func TestRenewalKeepsAllBlobsOfItsRecipient(t *testing.T) {
	store := newTestStore(t)
	first, second, other := store.addUnits("a", 1, 1), store.addUnits("a", 1, 1), store.addUnits("a", 2, 1)
	for range 4 {
		store.now = store.now.Add(Timeout / 2)
		store.recordRead(store.blobs[first], 0)
		store.ExpireBlobs()
	}
	assert.True(t, store.hasBlob(second))
	assert.False(t, store.hasBlob(other))
}
