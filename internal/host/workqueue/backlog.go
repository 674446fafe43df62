package workqueue

import (
	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
)

// maxSkippedItems bounds the items without work that one admission removes.
const maxSkippedItems = 16

// BacklogConfig configures a [Backlog].
type BacklogConfig[T any] struct {
	Priority admission.Priority
	// MaxStartedCount bounds the items that have started and not finished. Zero means no limit.
	MaxStartedCount int
	// GetRate returns the most items with work that may start per second, while itemCount wait.
	GetRate func(itemCount int) float64
	// StartItem starts item, and must pass work to [Queue.FinishWork] now or later. If the item needs
	// nothing, it instead returns false and leaves work alone. Such an item does not count against the rate.
	StartItem func(item T, work *Work) (hasWork bool)
}

// Backlog feeds a [Queue] with work that the host itself begins in all of its rooms, such as a drain.
//
// Only the first item has an entry in the queue, and only while the rate allows it to start. A million
// items thus cost a million pointers, start in order, and never precede later work of the same priority.
type Backlog[T any] struct {
	queue   *Queue
	config  BacklogConfig[T]
	items   deque.Deque[T]
	next    *Work // the first item's entry, or nil
	tokens  admission.TokenBucket
	started admission.Peer
}

// NewBacklog returns an empty backlog of queue.
func NewBacklog[T any](queue *Queue, config BacklogConfig[T]) *Backlog[T] {
	b := &Backlog[T]{queue: queue, config: config}
	queue.tickets.SetPeerLimit(&b.started, config.MaxStartedCount)
	queue.backlogs = append(queue.backlogs, b)
	return b
}

// AddItem appends item. It never starts one itself.
func (b *Backlog[T]) AddItem(item T) {
	b.items.PushBack(item)
	b.queue.job.Schedule()
}

func (b *Backlog[T]) offerNextItem(now env.Instant) {
	if b.next != nil || b.items.Len() == 0 {
		return
	}
	b.tokens.RefillTokens(b.config.GetRate(b.items.Len()), now)
	if b.tokens.HasTokens() {
		b.next = b.queue.addWork(&Work{start: b.startNextItem}, b.config.Priority, 0, &b.started)
	} else {
		b.queue.awaitRefill()
	}
}

func (b *Backlog[T]) startNextItem() {
	work := b.next
	b.next = nil
	for range min(b.items.Len(), maxSkippedItems) {
		if b.config.StartItem(b.items.PopFront(), work) {
			b.tokens.TakeTokens(1)
			return
		}
	}
	b.queue.FinishWork(work)
}
