package pageload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app/keycache"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// finishFirstPage answers a load of keys with a page that ends at "m", and returns the prefetch.
func finishFirstPage(p *Planner, keys protocol.KeyRange, hasMore bool) *Load {
	p.RequestKeys(keys)
	load := p.TakeWaitingLoad()
	load.Result = &protocol.Result{Page: protocol.Page{Entries: []protocol.Entry{{Key: []byte("m")}}, More: hasMore}}
	return p.FinishLoad(load)
}

func TestOnlyUnfinishedScanWithLargestPagesIsPrefetched(t *testing.T) {
	const maxBytes = keycache.MaxPageSize
	for name, test := range map[string]struct {
		keys     protocol.KeyRange
		hasMore  bool
		expected *Load
	}{
		"forward":    {protocol.KeyRange{MaxBytes: maxBytes}, true, &Load{Keys: protocol.KeyRange{Start: []byte("m\x00"), MaxBytes: maxBytes}}},
		"reverse":    {protocol.KeyRange{Reverse: true, MaxBytes: maxBytes}, true, &Load{Keys: protocol.KeyRange{End: []byte("m"), Reverse: true, MaxBytes: maxBytes}}},
		"last page":  {protocol.KeyRange{MaxBytes: maxBytes}, false, nil},
		"small page": {protocol.KeyRange{MaxBytes: maxBytes - 1}, true, nil},
	} {
		require.Equal(t, test.expected, finishFirstPage(new(Planner), test.keys, test.hasMore), name)
	}
}

func TestPrefetchIsUsedUnlessWriteMayOverlap(t *testing.T) {
	for _, test := range []struct {
		write  protocol.Write
		isUsed bool
	}{{protocol.Write{Key: []byte("m")}, true}, {protocol.Write{Key: []byte("n")}, false}, {protocol.Write{Kind: protocol.WriteDeleteRange}, false}} {
		var p Planner
		prefetch := finishFirstPage(&p, protocol.KeyRange{MaxBytes: keycache.MaxPageSize}, true)
		prefetch.Result = new(protocol.Result)
		p.InvalidatePrefetch([]protocol.Write{test.write})
		require.Equal(t, test.isUsed, p.RequestKeys(prefetch.Keys) == prefetch, "%+v", test)
		require.Equal(t, test.isUsed, prefetch.CanResumeTurn(), "%+v", test)
		require.Equal(t, !test.isUsed, p.HasWaitingLoad(), "%+v", test)
	}
}
