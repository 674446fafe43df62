package keycache

import (
	"fmt"
	"sort"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestWritesDuringAScanOfALargeRoomTakeLinearWork(t *testing.T) {
	const keyCount, maxSize = 60_000, 2 << 20
	stored, value := make([]protocol.Entry, keyCount), make([]byte, 500)
	for index := range stored {
		stored[index] = protocol.Entry{Key: fmt.Appendf(nil, "%08d", index), Value: value}
	}
	load := func(keys protocol.KeyRange) protocol.Page {
		start := sort.Search(keyCount, func(index int) bool { return string(stored[index].Key) >= string(keys.Start) })
		end := min(start+int(keys.MaxBytes)/len(value), keyCount)
		return protocol.Page{Entries: stored[start:end], More: end < keyCount}
	}
	for name, write := range map[string]func(*Cache, string){
		"delete": func(c *Cache, key string) { c.Delete(key) },
		"put":    func(c *Cache, key string) { c.Put(key, "") },
	} {
		cache, visitCount := New(load, maxSize, false), 0
		for key := range cache.Ascend("", EndKey) {
			if visitCount++; visitCount%2 == 0 {
				write(cache, key)
			}
			require.LessOrEqual(t, cache.Size(), maxSize+2*MaxPageSize+visitCount/2*rangeOverhead, name)
		}
		require.Equal(t, keyCount, visitCount)
		// version counts the changes of the tree of entries.
		require.Less(t, cache.version, uint64(4*keyCount), name)
	}
}
