// Package pageload decides which pages of a room's keys are read from the store.
package pageload

import (
	"bytes"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app/keycache"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

// Load is one OpLoad.
type Load struct {
	Keys   protocol.KeyRange
	Result *protocol.Result // nil until the store has answered
	// isAwaited says that the suspended turn needs the page. Until then it is a prefetch.
	isAwaited bool
}

// CanResumeTurn reports whether the load is both awaited and answered.
func (l *Load) CanResumeTurn() bool { return l.isAwaited && l.Result != nil }

// Planner follows the loads of one room. The zero value has none.
type Planner struct {
	waiting   *Load // what the suspended turn needs, until it is submitted
	prefetch  *Load
	hasLoaded bool
}

// RequestKeys returns the prefetch of keys, which is already submitted. If there is none, it adds a waiting load.
func (p *Planner) RequestKeys(keys protocol.KeyRange) (prefetch *Load) {
	if p.prefetch == nil || !isSameRange(&p.prefetch.Keys, &keys) {
		p.waiting = &Load{Keys: keys, isAwaited: true}
		return nil
	}
	prefetch, p.prefetch = p.prefetch, nil
	prefetch.isAwaited = true
	return prefetch
}

// HasWaitingLoad reports whether a turn needs a load that has not been submitted.
func (p *Planner) HasWaitingLoad() bool { return p.waiting != nil }

// TakeWaitingLoad returns that load, which the caller submits.
func (p *Planner) TakeWaitingLoad() (load *Load) {
	load, p.waiting = p.waiting, nil
	return load
}

// IsLongScan reports whether load must wait in the host's work queue.
// A room whose shard is unavailable stops at its first load, and so takes none.
func (p *Planner) IsLongScan(load *Load) bool {
	return p.hasLoaded && load.Keys.MaxBytes > storeclient.MaxDataLinkLoadBytes
}

// FinishLoad takes a load that has succeeded. In a scan with pages of the maximum size it returns the
// next one, which the store can read while the turn processes this one. Otherwise it returns nil.
func (p *Planner) FinishLoad(load *Load) (prefetch *Load) {
	p.hasLoaded = true
	keys, page := load.Keys, &load.Result.Page
	if !page.More || keys.MaxBytes < keycache.MaxPageSize {
		return nil
	}
	if lastKey := page.Entries[len(page.Entries)-1].Key; keys.Reverse {
		keys.End = bytes.Clone(lastKey)
	} else {
		keys.Start = slices.Concat(lastKey, []byte{0})
	}
	p.prefetch = &Load{Keys: keys}
	return p.prefetch
}

// GetPrefetchBytes returns the size limit of the prefetched page, or zero if there is none.
func (p *Planner) GetPrefetchBytes() int {
	if p.prefetch == nil {
		return 0
	}
	return int(p.prefetch.Keys.MaxBytes)
}

// InvalidatePrefetch discards a prefetched page that writes may have made stale.
func (p *Planner) InvalidatePrefetch(writes []protocol.Write) {
	if p.prefetch != nil && slices.ContainsFunc(writes, func(write protocol.Write) bool {
		return write.Kind == protocol.WriteDeleteRange || p.prefetch.Keys.Contains(write.Key)
	}) {
		p.DiscardPrefetch()
	}
}

// DiscardPrefetch frees the prefetched page, if there is one.
func (p *Planner) DiscardPrefetch() { p.prefetch = nil }

func isSameRange(a, b *protocol.KeyRange) bool {
	return bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End) && a.Reverse == b.Reverse && a.MaxBytes == b.MaxBytes
}
