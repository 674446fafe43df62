package reactor

import (
	"container/heap"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

type timer struct {
	loop     *Loop
	callback func()
	deadline env.Instant
	index    int // in loop.timers, or -1
}

// AfterFunc implements [env.Loop].
func (l *Loop) AfterFunc(delay time.Duration, callback func()) env.Timer {
	t := &timer{loop: l, callback: callback, index: -1}
	t.Reset(delay)
	return t
}

func (t *timer) Stop() {
	if t.index >= 0 {
		heap.Remove(&t.loop.timers, t.index)
	}
}

func (t *timer) Reset(delay time.Duration) {
	t.deadline = t.loop.Now().Add(max(delay, 0))
	if t.index >= 0 {
		heap.Fix(&t.loop.timers, t.index)
	} else {
		heap.Push(&t.loop.timers, t)
	}
}

func (l *Loop) runTimers() {
	for now := l.Now(); len(l.timers) > 0 && l.timers[0].deadline < now; {
		heap.Pop(&l.timers).(*timer).callback()
	}
}

// timerHeap orders timers by deadline.
type timerHeap []*timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *timerHeap) Push(element any) {
	t := element.(*timer)
	t.index = len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], t.index = nil, -1
	*h = (*h)[:last]
	return t
}
