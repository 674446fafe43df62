package host

import (
	"container/list"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/pageload"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

const (
	// A batch that has loaded at most maxExemptLoadBytes never waits for memory.
	maxExemptLoadBytes = storeclient.MaxDataLinkLoadBytes
	// A batch that has loaded over largeLoadBytes waits while all batches hold a quarter
	// of Config.MaxCacheBytes. A smaller one waits only at half, so that large rooms do not delay it.
	largeLoadBytes = 1 << 20
	// loadedEntryOverhead approximates the memory of a cached entry apart from its key and value.
	loadedEntryOverhead = 64
	// loadStallTimeout is the wait for a page after which a batch no longer delays the later ones.
	loadStallTimeout = 500 * time.Millisecond
)

// loadBudget bounds the state that running batches have loaded. The host can evict a room only between
// batches, so rooms that all grow together, page by page, would exhaust its memory before any could be evicted.
//
// At the limit, a batch's next page waits, unless that batch is the oldest. The oldest one therefore
// finishes whatever its size, and the batches hold at most the limit plus one room.
//
// For example, 20 rooms of 32 MiB wake at once with a limit of 80 MiB. Each loads 4 MiB, and then they finish
// one after another. Those that have finished hibernate if the cache is full.
type loadBudget struct {
	rooms        list.List // of *room, in the order in which their batches outgrew maxExemptLoadBytes
	usedBytes    int       // by the batches of rooms
	waitingCount int       // loads
	job          *env.BatchJob
}

// batchLoads is the part of a [loadBudget] that belongs to one room.
type batchLoads struct {
	loadedBytes int // by the running batch
	// reservedBytes stand for the page in transit, so that the budget does not admit all waiting loads at once.
	reservedBytes int
	element       *list.Element // in loadBudget.rooms, or nil
	waiting       []*pageload.Load
	// progressTime is when a page last arrived or was admitted.
	progressTime env.Instant
}

// chargePage counts page against the load budget and the cache limit, until the end of the batch.
func (r *room) chargePage(page *protocol.Page) {
	h, a, size := r.host, r.activity, 0
	for _, entry := range page.Entries {
		size += len(entry.Key) + len(entry.Value) + loadedEntryOverhead
	}
	// A turn can load the same keys again and again. Without a cap, its charge would evict every other room.
	loads := &a.batchLoads
	size = min(size, max(h.config.MaxCacheBytes/4, 2*largeLoadBytes)-loads.loadedBytes)
	a.cacheBytes += size
	h.cacheBytes += size
	loads.loadedBytes += size
	loads.progressTime = h.loop.Now()
	switch {
	case loads.element != nil:
		h.loadBudget.usedBytes += size - loads.reservedBytes
		loads.reservedBytes = 0
	case loads.loadedBytes > maxExemptLoadBytes:
		loads.element = h.loadBudget.rooms.PushBack(r)
		h.loadBudget.usedBytes += loads.loadedBytes
	}
}

// reservePage must precede the start of load.
func (r *room) reservePage(load *pageload.Load) {
	if loads := &r.activity.batchLoads; loads.element != nil {
		loads.reservedBytes += int(load.Keys.MaxBytes)
		loads.progressTime = r.host.loop.Now()
		r.host.loadBudget.usedBytes += int(load.Keys.MaxBytes)
	}
}

// releaseLoadBudget must follow the end of a batch.
func (r *room) releaseLoadBudget() {
	budget, loads := &r.host.loadBudget, &r.activity.batchLoads
	if loads.element != nil {
		budget.rooms.Remove(loads.element)
		budget.usedBytes -= loads.loadedBytes + loads.reservedBytes
		budget.waitingCount -= len(loads.waiting)
		budget.scheduleAdmission()
	}
	if len(loads.waiting) > 0 {
		r.activity.loads.DiscardPrefetch() // It may be among them, and would then never be answered.
	}
	*loads = batchLoads{}
}

func (r *room) hasLoadBudget() bool {
	loads, limit := &r.activity.batchLoads, r.host.config.MaxCacheBytes/2
	if loads.loadedBytes > largeLoadBytes {
		limit /= 2
	}
	return loads.element == nil || loads.element.Prev() == nil || r.host.loadBudget.usedBytes < limit
}

// awaitLoadBudget postpones load. The room's wake ends, so that small rooms can have its slot.
func (r *room) awaitLoadBudget(load *pageload.Load) {
	r.finishWake()
	r.activity.batchLoads.waiting = append(r.activity.batchLoads.waiting, load)
	r.host.loadBudget.waitingCount++
	r.host.loadBudget.scheduleAdmission()
}

func (b *loadBudget) scheduleAdmission() {
	if b.waitingCount > 0 {
		b.job.Schedule()
	}
}

// admitWaitingLoads starts the loads that are within the budget, and those of the oldest batch whose shard answers.
func (h *Host) admitWaitingLoads() (hasMore bool) {
	now, isOldest := h.loop.Now(), true
	for element := h.loadBudget.rooms.Front(); element != nil && h.loadBudget.waitingCount > 0; element = element.Next() {
		r, _ := element.Value.(*room)
		loads := &r.activity.batchLoads
		if waiting := loads.waiting; len(waiting) > 0 && (isOldest || r.hasLoadBudget()) {
			loads.waiting = nil
			h.loadBudget.waitingCount -= len(waiting)
			for _, load := range waiting {
				r.startLoad(load)
			}
		}
		isOldest = isOldest && r.getRunState() == stateLoading && now.Sub(loads.progressTime) >= loadStallTimeout
	}
	return false
}
