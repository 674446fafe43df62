package update

import (
	"runtime"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

func measureAllocatedBytes(run func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	run()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func TestSplittingManySurrogatePairsCopiesTheTextOnce(t *testing.T) {
	const rangeCount = 10_000
	data := append(lib0.AppendBytes([]byte("\x01\x01\x05\x00\x04\x01\x01t"), strings.Repeat("😀😀", rangeCount)), 0)
	text := mustDecode(t, data)
	var collected, merged Update
	for index := range uint64(rangeCount) {
		collected.Runs = append(collected.Runs, NewCollectedRun(Range{ID{5, 4*index + 1}, 2}))
	}
	assert.Less(t, measureAllocatedBytes(func() { merged = Merge(collected, text) }), 2000*rangeCount)
	assert.Equal(t, 2*rangeCount, strings.Count(string(mustDecode(t, merged.Encode()).Encode()), "\ufffd"))
	assert.Equal(t, mustDecode(t, data), text, "a run is immutable")
}

func TestDecodeRejectsARepeatedOperation(t *testing.T) {
	_, err := Decode([]byte("\x02\x01\x05\x02\x00\x03\x01\x05\x00\x00\x03\x00"))
	assert.ErrorContains(t, err, "clock 2 of client 5 occurs twice")
}

func TestConflictSearchDoesNotCollectKeysThatWereSetOnce(t *testing.T) {
	const entryCount = 100_000
	var builder runBuilder
	addEntry := func(id ID, key int) {
		parent := lib0.AppendBytes([]byte("\x01\x01m"), strconv.Itoa(key))
		builder.addItem(item{Range: Range{id, 1}, kind: kindAny, flags: hasMapKey, parent: parent, content: []byte{0x7e}})
	}
	for key := range entryCount {
		addEntry(ID{1, uint64(key)}, key)
	}
	addEntry(ID{2, 0}, 7)
	document := Update{Runs: builder.finishRuns()}
	var losers []Range
	assert.Less(t, measureAllocatedBytes(func() { losers, _ = document.FindConflictLosers() }), document.EstimateSize())
	assert.Equal(t, []Range{{ID{1, 7}, 1}}, losers)
}
