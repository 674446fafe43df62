package flow

import (
	"container/heap"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// A window is overloaded once senders have waited for overloadDuration without interruption.
	overloadDuration = 2 * TargetDelay
	// overloadTarget then replaces TargetDelay. It applies to a period's fastest batch, and the slowest take about five times as long.
	overloadTarget = TargetDelay / 5
	// An overloaded window grows by 1/overloadGrowthDivisor per round trip, instead of doubling.
	overloadGrowthDivisor = 8
	// batchOverheadBytes is added to the size of each batch, for its commit and its socket writes.
	batchOverheadBytes = 512
	// smallBatchBytes is the size of a batch that need not wait for the window.
	smallBatchBytes = 2 << 10
	// quantumBytes is the size of a batch from a backlog.
	quantumBytes = 8 * smallBatchBytes
	// minWindowBytes keeps the receiver busy while the answers to earlier batches return. An overloaded window keeps half of it.
	minWindowBytes = 4 * quantumBytes
	// usagePeriod is how long a window keeps a size that it does not use.
	usagePeriod = time.Second
	// maxWeightedClients bounds the clients that add to a sender's share.
	maxWeightedClients = 8
)

// Window bounds the queues that many senders share, and divides their capacity by weighted fair
// queueing. A sender within its fair share can always have one small batch in flight. The others wait here,
// where their batches grow and so become cheaper. Urgent senders precede the others, and are charged as usual.
//
// Bytes leave the window when they or any later ones are answered. A sender
// whose own receiver is slow therefore holds nobody back. The zero value is ready for use.
//
// A burst may queue at the receiver for [TargetDelay], so that it ends soon. In an overload, such a queue
// would never end, and would only delay the senders within their share. The window then aims at overloadTarget.
//
// The invariant is that waitingWeight is the sum of the weights of the shares in waiting.
//
// For example, 300 rooms offer a link three times what its host can commit. They take turns, with 16 KiB
// each, so the host has work for about 50 ms. An edit in any other room is sent at once, and waits only for that work.
type Window[T any] struct {
	size                       adaptiveLimit // in bytes above minWindowBytes
	sentOffset, answeredOffset int
	lastSendTime               env.Instant
	// fairBytes is what a sender of weight 1 would have used had it always been waiting.
	fairBytes     float64
	waiting       shareHeap[T]
	waitingWeight int
	// waitStart is when waiting last stopped being empty.
	waitStart    env.Instant
	isOverloaded bool // as of the last answer
	// peakBytes is the most that has been in flight since usagePeriodStart.
	peakBytes        int
	usagePeriodStart env.Instant
}

// Demand describes a sender that has something to send.
type Demand struct {
	PendingBytes, ClientCount int
	HasBatchInFlight          bool
	// IsUrgent says that pending bytes have a shorter deadline than usual. It must not last, because other senders wait meanwhile.
	IsUrgent bool
}

// getWeight shares by client, so a room's share does not depend on how its sockets are spread over gateways. A sender
// with a backlog gets half as much, because its clients wait anyway, and small batches cost the others more.
func (d Demand) getWeight() uint8 {
	weight := uint8(min(max(d.ClientCount, 1), maxWeightedClients))
	if d.PendingBytes > quantumBytes {
		return weight
	}
	return 2 * weight
}

// Share is one sender's state in a [Window].
type Share[T any] struct {
	sender T
	// Both are on the scale of Window.fairBytes. finishBytes includes the batch that waits.
	usedBytes, finishBytes float64
	heapIndex              int32
	state                  shareState
	// Both are as of the last request.
	weight   uint8
	isUrgent bool
}

// precedes reports whether s is granted before other.
func (s *Share[T]) precedes(other *Share[T]) bool {
	if s.isUrgent != other.isUrgent {
		return s.isUrgent
	}
	return s.finishBytes < other.finishBytes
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
	minBytes := minWindowBytes
	if w.isOverloaded {
		minBytes /= 2
	}
	return minBytes + w.size.limit - (w.sentOffset - w.answeredOffset)
}

// HasWaitingSenders reports whether [Window.GrantBatch] must be called after each answer, and periodically.
func (w *Window[T]) HasWaitingSenders() bool { return len(w.waiting) > 0 }

// IsOverloaded reports whether senders had waited for overloadDuration at the last answer.
func (w *Window[T]) IsOverloaded() bool { return w.isOverloaded }

func (w *Window[T]) isUncontended() bool { return !w.HasWaitingSenders() && w.getFreeBytes() > 0 }

// canBypassWindow reports whether a sender may send a small batch although others wait.
func (w *Window[T]) canBypassWindow(share *Share[T], demand Demand) bool {
	return share.usedBytes <= w.fairBytes && !demand.HasBatchInFlight
}

func (w *Window[T]) hasEarlierSender(share *Share[T]) bool {
	return w.HasWaitingSenders() && w.waiting[0].precedes(share)
}

// RequestBatch returns how many bytes sender may send now, which it may round
// up to a whole event. If that is zero, a later [Window.GrantBatch] returns sender.
//
// A granted sender whose batch has grown waits again, at the rank of its new size. Otherwise each busy sender would
// rank by the first few events of its batch and then send quantumBytes, and a small batch would wait for all of them.
// The rank stops rising at quantumBytes, so no sender starves.
func (w *Window[T]) RequestBatch(sender T, share *Share[T], demand Demand, now env.Instant) (maxBytes int) {
	if share.state == shareWaiting {
		// The small batches of other senders can keep the window full, and then no grant comes.
		canBypass := demand.PendingBytes <= smallBatchBytes && w.canBypassWindow(share, demand)
		if !canBypass && demand.IsUrgent == share.isUrgent {
			return 0
		}
		w.removeWaitingShare(share)
	}
	share.weight = demand.getWeight()
	share.isUrgent = demand.IsUrgent
	share.finishBytes = share.usedBytes + float64(min(demand.PendingBytes, quantumBytes))/float64(share.weight)
	switch {
	case w.isUncontended():
		return max(w.getFreeBytes(), quantumBytes)
	case share.state == shareGranted && !w.hasEarlierSender(share):
		return quantumBytes
	case share.state == shareIdle && w.canBypassWindow(share, demand):
		return smallBatchBytes
	}
	if !w.HasWaitingSenders() {
		w.waitStart = now
	}
	share.sender = sender
	share.state = shareWaiting
	w.waitingWeight += int(share.weight)
	heap.Push(&w.waiting, share)
	return 0
}

// GrantBatch returns the waiting sender with the lowest rank, which should repeat its request.
// After TargetDelay without a batch, one may exceed the window, in case only slow receivers fill it.
func (w *Window[T]) GrantBatch(now env.Instant) (sender T, isGranted bool) {
	if !w.HasWaitingSenders() || w.getFreeBytes() <= 0 && now.Sub(w.lastSendTime) < TargetDelay {
		return sender, false
	}
	share := w.waiting[0]
	w.removeWaitingShare(share)
	share.state = shareGranted
	return share.sender, true
}

// RecordBatch accounts for bytes that the sender of share has sent after [Window.RequestBatch].
// A sender can save smallBatchBytes, so that a few edits in a row need not wait for a round.
func (w *Window[T]) RecordBatch(share *Share[T], byteCount int, now env.Instant) Batch {
	cost := byteCount + batchOverheadBytes
	if share.usedBytes == 0 {
		share.usedBytes = w.fairBytes // A new sender has saved nothing.
	}
	weight := float64(share.weight)
	share.usedBytes = max(share.usedBytes, w.fairBytes-smallBatchBytes/weight) + float64(cost)/weight
	if share.state == shareGranted || w.isUncontended() {
		w.fairBytes += float64(cost) / float64(w.waitingWeight+int(share.weight))
	}
	share.state = shareIdle
	w.lastSendTime = now
	w.sentOffset += cost
	w.shrinkToUsage(now)
	return Batch{w.sentOffset, now}
}

// shrinkToUsage gives up the part of the window that was not used in the last usagePeriod. It was measured
// while other links were idle. If an overload then filled all such windows at once, their sum would queue for far over TargetDelay.
func (w *Window[T]) shrinkToUsage(now env.Instant) {
	if now.Sub(w.usagePeriodStart) >= usagePeriod {
		w.size.limit = min(w.size.limit, w.peakBytes)
		w.peakBytes, w.usagePeriodStart = 0, now
	}
	w.peakBytes = max(w.peakBytes, w.sentOffset-w.answeredOffset)
}

// RecordAnswer frees the window up to the end of batch. It ignores the zero Batch.
func (w *Window[T]) RecordAnswer(batch Batch, now env.Instant) {
	freedBytes := batch.endOffset - w.answeredOffset
	if freedBytes <= 0 {
		return
	}
	w.answeredOffset = batch.endOffset
	latency := now.Sub(batch.sendTime)
	w.isOverloaded = w.HasWaitingSenders() && now.Sub(w.waitStart) >= overloadDuration
	if !w.isOverloaded {
		w.size.addSample(latency, TargetDelay, now, freedBytes, w.HasWaitingSenders())
		return
	}
	wasMinimal := w.size.limit < smallBatchBytes
	isPeriodOver := w.size.addSample(latency, overloadTarget, now, freedBytes/overloadGrowthDivisor, true)
	if isPeriodOver && wasMinimal {
		w.size.filter.raiseMinLatency() // The delay has another cause than this window's queue, such as slow disks.
	}
}

// RemoveShare cancels the request of share, which can then be used in any window.
func (w *Window[T]) RemoveShare(share *Share[T]) {
	if share.state == shareWaiting {
		w.removeWaitingShare(share)
	}
	*share = Share[T]{}
}

func (w *Window[T]) removeWaitingShare(share *Share[T]) {
	heap.Remove(&w.waiting, int(share.heapIndex))
	w.waitingWeight -= int(share.weight)
	share.state = shareIdle
}

// shareHeap implements heap.Interface.
type shareHeap[T any] []*Share[T]

func (h shareHeap[T]) Len() int           { return len(h) }
func (h shareHeap[T]) Less(i, j int) bool { return h[i].precedes(h[j]) }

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
