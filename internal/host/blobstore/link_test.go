package blobstore

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestSharedPartsCrossALinkOncePerCacheGeneration(t *testing.T) {
	store := New(func() env.Instant { return 1 }, 1<<30)
	reader, slots, random := blobLink{store: store}, map[uint32][]byte{}, rand.NewChaCha8([32]byte{})
	addBlobs := func(partSizes ...int) (first, second uint64, content []byte) {
		var payload protocol.Blob
		for _, size := range partSizes {
			part := make([]byte, size)
			_, _ = random.Read(part)
			payload.Parts, payload.Size = append(payload.Parts, part), payload.Size+uint64(size)
		}
		first, _ = store.AddBlob(Recipient{}, &payload)
		second, _ = store.AddBlob(Recipient{}, &payload)
		return first, second, bytes.Join(payload.Parts, nil)
	}
	readBlob := func(id, generation uint64, expected []byte) (sentBytes int) {
		var content []byte
		for len(content) < len(expected) {
			read := protocol.BlobRead{Offset: uint64(len(content)), Length: 128 << 10, CacheGeneration: generation}
			data, slot := reader.readChunk(store.blobs[id], &read)
			sentBytes += len(data)
			if len(data) > 0 {
				slots[slot] = bytes.Clone(data)
			}
			content = append(content, slots[slot]...)
		}
		require.True(t, bytes.Equal(expected, content))
		return sentBytes
	}
	first, second, content := addBlobs(10, 70_000, 0, 20, 300_000, 30)
	require.Equal(t, len(content), readBlob(first, 1, content))
	require.Equal(t, 60, readBlob(second, 1, content))
	require.Equal(t, len(content), readBlob(second, 0, content), "a gateway without a cache")
	clear(slots)
	require.Equal(t, len(content), readBlob(second, 2, content), "a new generation")

	large, _, largeContent := addBlobs((protocol.BlobSlotCount + 1) * 128 << 10)
	readBlob(large, 2, largeContent)
	require.Equal(t, len(content), readBlob(first, 2, content), "replaced slots")
}
