package keycache_test

import (
	"fmt"
	"iter"
	"maps"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app/apptest"
	"github.com/mabrook-studio/roomd/internal/app/keycache"
)

const unlimitedSize = 1 << 30

func formatKey(index int) string { return fmt.Sprintf("%07d", index) }

func newFilledStore(entryCount int) *apptest.Store {
	store, value := new(apptest.Store), strings.Repeat("v", 100)
	for index := range entryCount {
		store.Keys.Set(formatKey(index), value)
	}
	return store
}

func TestSmallKeySpaceLoadsOnce(t *testing.T) {
	store := newFilledStore(100)
	cache := keycache.New(store.Load, unlimitedSize, false)
	cache.Get("")
	_, found := cache.Get("absent")
	require.False(t, found)
	count := 0
	for range cache.Descend("", keycache.EndKey) {
		count++
	}
	require.Equal(t, 100, count)
	require.Equal(t, 1, store.LoadCount)
}

func TestWritesAndReadsOfThemNeedNoLoad(t *testing.T) {
	store := newFilledStore(100)
	cache := keycache.New(store.Load, unlimitedSize, false)
	cache.Put(formatKey(1), "new")
	cache.Delete(formatKey(2))
	cache.DeleteRange(formatKey(3), formatKey(9))
	store.ApplyWrites(cache.Commit(nil))
	for index := 1; index < 9; index++ {
		_, found := cache.Get(formatKey(index))
		require.Equal(t, index == 1, found)
	}
	require.Zero(t, store.LoadCount)
}

func TestScanOfALargeKeySpaceStaysBounded(t *testing.T) {
	const entryCount, maxSize = 100_000, 1 << 20
	store := newFilledStore(entryCount)
	cache := keycache.New(store.Load, maxSize, false)
	count, peakSize := 0, 0
	for range cache.Ascend("", keycache.EndKey) {
		count, peakSize = count+1, max(peakSize, cache.Size())
	}
	require.Equal(t, entryCount, count)
	require.Less(t, peakSize, 3*maxSize, "the limit plus one page")
	require.Less(t, store.LoadCount, 20)
	cache.Commit(nil)
	require.LessOrEqual(t, cache.Size(), maxSize)
}

func TestPaginatedScanKeepsItsPageSize(t *testing.T) {
	const entryCount, pageLength = 100_000, 100
	forwardStore, backwardStore := newFilledStore(entryCount), newFilledStore(entryCount)
	forward, backward := keycache.New(forwardStore.Load, unlimitedSize, false), keycache.New(backwardStore.Load, unlimitedSize, false)
	for offset := 0; offset < entryCount; offset += pageLength {
		require.Len(t, maps.Collect(forward.Ascend(formatKey(offset), formatKey(offset+pageLength))), pageLength)
		require.Len(t, maps.Collect(backward.Descend(formatKey(entryCount-offset-pageLength), formatKey(entryCount-offset))), pageLength)
	}
	require.Less(t, forwardStore.LoadCount, 20)
	require.Less(t, backwardStore.LoadCount, 20)
}

func TestLongScanDoesNotEvictHotKeys(t *testing.T) {
	const entryCount, maxSize = 300_000, 16 << 20
	store := newFilledStore(entryCount)
	cache := keycache.New(store.Load, maxSize, false)
	cache.Get(formatKey(0))
	for offset := 0; offset < entryCount; offset += 1000 {
		require.Len(t, maps.Collect(cache.Ascend(formatKey(offset), formatKey(offset+1000))), 1000)
		cache.Commit(nil)
	}
	store.LoadCount = 0
	cache.Get(formatKey(0))
	require.Zero(t, store.LoadCount)
}

func TestDeletedKeysDoNotMultiplyTheLoadsOfAScan(t *testing.T) {
	const entryCount = 20_000
	for _, scan := range []func(*keycache.Cache, string, string) iter.Seq2[string, string]{(*keycache.Cache).Ascend, (*keycache.Cache).Descend} {
		store := newFilledStore(entryCount)
		cache := keycache.New(store.Load, unlimitedSize, false)
		for index := 0; index < entryCount; index += 2 {
			cache.Delete(formatKey(index))
		}
		require.Len(t, maps.Collect(scan(cache, "", keycache.EndKey)), entryCount/2)
		require.Less(t, store.LoadCount, 10)
	}
}

func TestPageOfAFullCacheRestoresNoKeyOfAnUncommittedRangeDeletion(t *testing.T) {
	const entryCount, deletedCount = 100_000, 20_000
	cache := keycache.New(newFilledStore(entryCount).Load, 1<<20, false)
	cache.DeleteRange(formatKey(1), formatKey(1+deletedCount))
	count := 0
	for range cache.Descend("", keycache.EndKey) {
		count++
	}
	require.Equal(t, entryCount-deletedCount, count)
}
