package update

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

// treeGenerator creates the items of nested shared types. Most refer to a recent item, as real ones do.
type treeGenerator struct {
	random       *rand.Rand
	clocks       [3]uint64
	items, types []Range
}

func (g *treeGenerator) pickRange(ranges []Range) Range {
	if g.random.IntN(200) == 0 {
		return ranges[g.random.IntN(len(ranges))]
	}
	return ranges[len(ranges)-1-g.random.IntN(min(len(ranges), 5))]
}

func (g *treeGenerator) generateItems(count int) Update {
	var builder runBuilder
	client := uint64(g.random.IntN(len(g.clocks)))
	for range count {
		it := item{Range: Range{ID{client, g.clocks[client]}, 40}, kind: kindString, content: bytes.Repeat([]byte("x"), 40)}
		switch choice := g.random.IntN(10); {
		case choice < 2 || len(g.types) == 0:
			it.parent = lib0.AppendBytes([]byte{parentIsRoot}, "root")
		case choice < 5:
			parent := g.pickRange(g.types)
			it.parent = lib0.AppendUints(nil, 0, parent.Client, parent.Clock)
		case choice < 8:
			it.flags, it.origin = hasOrigin, g.pickRange(g.items).ID
		default:
			it.flags, it.rightOrigin = hasRightOrigin, g.pickRange(g.items).ID
		}
		if g.random.IntN(4) == 0 {
			it.kind, it.Length, it.content = kindType, 1, []byte{0}
			g.types = append(g.types, it.Range)
		}
		g.items = append(g.items, it.Range)
		g.clocks[client] = it.End()
		builder.addItem(it)
	}
	return Update{Runs: builder.finishRuns()}
}

func TestAddChangesFindsTheGarbageOfAFullSearch(t *testing.T) {
	for seed := range uint64(6) {
		g := treeGenerator{random: rand.New(rand.NewPCG(seed, 0))}
		var actual Document
		var delayed Update
		for step := range 100 {
			changes := g.generateItems([]int{1, 1, 3, 200}[g.random.IntN(4)])
			if g.random.IntN(10) == 0 {
				changes, delayed = delayed, changes
			}
			if g.random.IntN(2) == 0 {
				changes.Deletions = []Range{g.items[g.random.IntN(len(g.items))]}
			}
			expected, expectedGarbage := NewDocument(Merge(actual.Update, changes))
			var garbage Garbage
			actual, garbage = actual.AddChanges(changes)
			require.Equal(t, expectedGarbage.Orphaned, garbage.Orphaned, "seed %d, step %d", seed, step)
			require.True(t, bytes.Equal(expected.Compact(true).Encode(), actual.Compact(true).Encode()), "seed %d, step %d", seed, step)
		}
	}
}
