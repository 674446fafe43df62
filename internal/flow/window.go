package flow

import (
	"container/heap"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// batchOverheadBytes of small events cost about as much as a batch's commit and socket writes.
	batchOverheadBytes = 2 << 10
	// quantumBytes is the size of a batch from a backlog.
	quantumBytes = 8 * batchOverheadBytes
	// minWindowBytes is what remains if the latency has another cause than a queue, such as slow disks.
	minWindowBytes = 4 * quantumBytes
	// burstBytes is the unused share that a sender can save, so that a few edits in a row need not wait for a round.
	burstBytes = 2 * batchOverheadBytes
)

// Window bounds the queues that many senders share, and divides their capacity by weighted fair
// queueing. A sender within its fair share can always send a small batch. The others wait here,
// where their batches grow and so become cheaper.
//
// Bytes leave the window when they or any later ones are answered. A sender
// whose own receiver is slow therefore holds nobody back. The zero value is ready for use.
type Window[T any] struct {
	size                       adaptiveLimit // in bytes above minWindowBytes
	sentOffset, answeredOffset int
	lastSendTime               env.Instant
	// fairBytes is what a sender would have used had it always been waiting.
	fairBytes float64
	waiting   shareHeap[T]
}

// Share is one sender's state in a [Window].
type Share[T any] struct {
	sender T
	// Both are on the scale of Window.fairBytes. finishBytes includes the batch that waits.
	usedBytes, finishBytes float64
	heapIndex              int32
	state                  shareState
}

// IsWaiting reports whether a later [Window.GrantBatch] returns the sender.
func (s *Share[T]) IsWaiting() bool { return s.state == shareWaiting }

type shareState uint8

const (
	shareIdle shareState = iota
	shareWaiting
	shareGranted
)

// Batch identifies sent bytes until their answer.
type Batch struct {
	endOffset int
	sendTime  env.Instant
}

func (w *Window[T]) getFreeBytes() int {
	return minWindowBytes + w.size.limit - (w.sentOffset - w.answeredOffset)
}

// HasWaitingSenders reports whether [Window.GrantBatch] must be called after each answer, and periodically.
func (w *Window[T]) HasWaitingSenders() bool { return len(w.waiting) > 0 }

func (w *Window[T]) isUncontended() bool { return !w.HasWaitingSenders() && w.getFreeBytes() > 0 }

// RequestBatch returns how many of pendingBytes sender may send now, which it may round
// up to a whole event. If that is zero, a later [Window.GrantBatch] returns sender.
func (w *Window[T]) RequestBatch(sender T, share *Share[T], pendingBytes int) (maxBytes int) {
	switch {
	case share.state == shareWaiting:
		return 0
	case w.isUncontended():
		return max(w.getFreeBytes(), quantumBytes)
	case share.state == shareGranted:
		return quantumBytes
	case share.usedBytes <= w.fairBytes:
		return batchOverheadBytes
	}
	finishBytes := share.usedBytes + float64(min(pendingBytes, quantumBytes))
	share.sender, share.state, share.finishBytes = sender, shareWaiting, finishBytes
	heap.Push(&w.waiting, share)
	return 0
}

// GrantBatch returns the next waiting sender whose request will succeed. After TargetDelay
// without a batch, one may exceed the window, in case only slow receivers fill it.
func (w *Window[T]) GrantBatch(now env.Instant) (sender T, isGranted bool) {
	if !w.HasWaitingSenders() || w.getFreeBytes() <= 0 && now.Sub(w.lastSendTime) < TargetDelay {
		return sender, false
	}
	share := heap.Pop(&w.waiting).(*Share[T])
	share.state = shareGranted
	return share.sender, true
}

// RecordBatch accounts for bytes that the sender of share has sent.
func (w *Window[T]) RecordBatch(share *Share[T], byteCount int, now env.Instant) Batch {
	cost := float64(byteCount + batchOverheadBytes)
	if share.usedBytes == 0 {
		share.usedBytes = w.fairBytes // A new sender has saved nothing.
	}
	share.usedBytes = max(share.usedBytes, w.fairBytes-burstBytes) + cost
	if share.state == shareGranted || w.isUncontended() {
		w.fairBytes += cost / float64(len(w.waiting)+1)
	}
	share.state, w.lastSendTime = shareIdle, now
	w.sentOffset += byteCount
	return Batch{w.sentOffset, now}
}

// RecordAnswer frees the window up to the end of batch. It ignores the zero Batch.
func (w *Window[T]) RecordAnswer(batch Batch, now env.Instant) {
	if freedBytes := batch.endOffset - w.answeredOffset; freedBytes > 0 {
		w.answeredOffset = batch.endOffset
		w.size.addSample(now.Sub(batch.sendTime), TargetDelay, now, freedBytes, w.HasWaitingSenders())
	}
}

// RemoveShare cancels the request of share, which can then be used in any window.
func (w *Window[T]) RemoveShare(share *Share[T]) {
	if share.state == shareWaiting {
		heap.Remove(&w.waiting, int(share.heapIndex))
	}
	*share = Share[T]{}
}

// shareHeap implements heap.Interface.
type shareHeap[T any] []*Share[T]

func (h shareHeap[T]) Len() int           { return len(h) }
func (h shareHeap[T]) Less(i, j int) bool { return h[i].finishBytes < h[j].finishBytes }

func (h shareHeap[T]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = int32(i), int32(j)
}

func (h *shareHeap[T]) Push(item any) {
	share := item.(*Share[T])
	share.heapIndex, *h = int32(len(*h)), append(*h, share)
}

func (h *shareHeap[T]) Pop() any {
	lastIndex := len(*h) - 1
	last := (*h)[lastIndex]
	(*h)[lastIndex], *h = nil, (*h)[:lastIndex]
	return last
}
