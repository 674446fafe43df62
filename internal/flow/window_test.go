package flow

import (
	"testing"
	"time"

	"github.com/gammazero/deque"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
)

type windowSender struct {
	share                   Share[*windowSender]
	pendingBytes, sentBytes int
}

// windowModel sends through a window to a receiver that answers in order, at bytesPerSecond.
type windowModel struct {
	Window[*windowSender]
	now, idleTime  env.Instant
	bytesPerSecond int
	pathLatency    time.Duration
	answers        deque.Deque[windowAnswer]
}

type windowAnswer struct {
	batch Batch
	time  env.Instant
}

func (m *windowModel) sendBatch(s *windowSender) {
	if s.pendingBytes == 0 {
		return
	}
	if size := min(s.pendingBytes, m.RequestBatch(s, &s.share, Demand{PendingBytes: s.pendingBytes}, m.now)); size > 0 {
		s.pendingBytes, s.sentBytes = s.pendingBytes-size, s.sentBytes+size
		m.idleTime = max(m.idleTime, m.now).Add(time.Duration(size) * time.Second / time.Duration(m.bytesPerSecond))
		m.answers.PushBack(windowAnswer{m.RecordBatch(&s.share, size, m.now), m.idleTime.Add(m.pathLatency)})
	}
}

func (m *windowModel) advanceTime(duration time.Duration) {
	m.now = m.now.Add(duration)
	for m.answers.Len() > 0 && m.answers.Front().time <= m.now {
		m.RecordAnswer(m.answers.PopFront().batch, m.now)
	}
	for s, isGranted := m.GrantBatch(m.now); isGranted; s, isGranted = m.GrantBatch(m.now) {
		m.sendBatch(s)
	}
}

func TestWindowKeepsGoodputAndAShortQueueAtThreeTimesCapacity(t *testing.T) {
	const secondCount, busyCount = 20, 50
	for _, capacity := range []int{2 << 20, 200 << 20} {
		m := windowModel{now: 1, bytesPerSecond: capacity, pathLatency: 30 * time.Millisecond}
		steady, busy, maxQueueing := new(windowSender), make([]windowSender, busyCount), time.Duration(0)
		for millisecond := range secondCount * 1000 {
			m.advanceTime(time.Millisecond)
			for index := range busy {
				busy[index].pendingBytes += (2 + index%3) * capacity / busyCount / 1000
				m.sendBatch(&busy[index])
			}
			if millisecond%200 == 0 && millisecond > 1000 {
				steady.pendingBytes += 256
				m.sendBatch(steady)
				require.Zero(t, steady.pendingBytes)
				maxQueueing = max(maxQueueing, m.idleTime.Sub(m.now))
			}
		}
		assert.Less(t, maxQueueing, 3*overloadTarget)
		for _, s := range busy {
			require.InEpsilon(t, secondCount*capacity/busyCount, s.sentBytes, 0.05)
		}
	}
}

func TestWindowRegainsItsGoodputOnAPathThatHasBecomeLonger(t *testing.T) {
	const capacity = 2 << 20
	m := windowModel{now: 1, bytesPerSecond: capacity, pathLatency: time.Millisecond}
	senders := make([]windowSender, 10)
	measureSentBytes := func(duration time.Duration) int {
		startOffset := m.sentOffset
		for range duration / time.Millisecond {
			m.advanceTime(time.Millisecond)
			for index := range senders {
				senders[index].pendingBytes = capacity
				m.sendBatch(&senders[index])
			}
		}
		return m.sentOffset - startOffset
	}
	measureSentBytes(time.Second)
	m.pathLatency = 80 * time.Millisecond
	measureSentBytes(4 * time.Second)
	require.InEpsilon(t, capacity, measureSentBytes(time.Second), 0.05)
}

// sendAdmittedBatch requires that window admits a batch of share, and then records byteCount bytes.
func sendAdmittedBatch(t *testing.T, window *Window[string], share *Share[string], byteCount int) Batch {
	t.Helper()
	require.Positive(t, window.RequestBatch("", share, Demand{PendingBytes: byteCount}, 1))
	return window.RecordBatch(share, byteCount, 1)
}

func TestUnansweredBytesDoNotBlockAWindow(t *testing.T) {
	var window Window[string]
	var stalled, removed, busy Share[string]
	now := env.Instant(1)
	sendAdmittedBatch(t, &window, &stalled, 100*minWindowBytes)
	sendAdmittedBatch(t, &window, &removed, 1)
	batch := sendAdmittedBatch(t, &window, &busy, 1)
	require.Zero(t, window.RequestBatch("removed", &removed, Demand{PendingBytes: quantumBytes}, now))
	require.Zero(t, window.RequestBatch("busy", &busy, Demand{PendingBytes: quantumBytes}, now))
	window.RemoveShare(&removed)
	_, isGranted := window.GrantBatch(now)
	require.False(t, isGranted)

	sender, _ := window.GrantBatch(now.Add(TargetDelay))
	require.Equal(t, "busy", sender)
	require.Zero(t, window.waitingWeight)
	window.RecordAnswer(batch, now.Add(TargetDelay))
	require.Equal(t, minWindowBytes, window.RequestBatch("busy", &busy, Demand{PendingBytes: minWindowBytes}, now))
}

func TestSenderExceedsAFullWindowWithOnlyOneBatch(t *testing.T) {
	var window Window[string]
	var busy, quiet Share[string]
	sendAdmittedBatch(t, &window, &quiet, 1)
	sendAdmittedBatch(t, &window, &busy, minWindowBytes) // Meanwhile, quiet saves its share.
	sendAdmittedBatch(t, &window, &quiet, 1)
	require.Zero(t, window.RequestBatch("quiet", &quiet, Demand{PendingBytes: 1, HasBatchInFlight: true}, 1))
	require.True(t, quiet.IsWaiting())
	require.Zero(t, window.RequestBatch("quiet", &quiet, Demand{PendingBytes: 2 * smallBatchBytes}, 1))

	require.Positive(t, window.RequestBatch("quiet", &quiet, Demand{PendingBytes: 1}, 1), "the previous batch has been answered")
	require.False(t, window.HasWaitingSenders())
	require.Zero(t, window.waitingWeight)
}

func TestSendersShareAWindowByTheirClientCounts(t *testing.T) {
	var window Window[int]
	clientCounts := []int{1, 3, 1000}
	shares, batchCounts := make([]Share[int], len(clientCounts)), make([]int, len(clientCounts))
	now := env.Instant(1)
	sendBatches := func(index int) {
		demand := Demand{PendingBytes: 1 << 20, ClientCount: clientCounts[index], HasBatchInFlight: true}
		for window.RequestBatch(index, &shares[index], demand, now) > 0 {
			window.RecordBatch(&shares[index], quantumBytes, now)
			batchCounts[index]++
		}
	}
	for index := range shares {
		sendBatches(index)
	}
	for range 100 * (1 + 3 + maxWeightedClients) {
		now = now.Add(TargetDelay)
		index, _ := window.GrantBatch(now)
		sendBatches(index)
	}
	require.InEpsilonSlice(t, []int{100, 300, 100 * maxWeightedClients}, batchCounts, 0.06)
}

func TestBatchesThatGrowWhileTheyWaitDoNotDelayASmallOne(t *testing.T) {
	const busyCount, smallIndex = 100, 100
	var window Window[int]
	shares, pendingBytes := make([]Share[int], busyCount+1), make([]int, busyCount+1)
	now := env.Instant(1)
	requestBatch := func(index int) int {
		return window.RequestBatch(index, &shares[index], Demand{PendingBytes: pendingBytes[index], HasBatchInFlight: true}, now)
	}
	var first Share[int]
	window.RequestBatch(-1, &first, Demand{}, now)
	window.RecordBatch(&first, minWindowBytes, now)
	for index := range shares {
		pendingBytes[index] = 100 + index
		require.Zero(t, requestBatch(index))
	}
	for index := range busyCount {
		pendingBytes[index] = 1 << 20
	}

	var sendOrder []int
	for now = now.Add(TargetDelay); window.HasWaitingSenders(); {
		index, isGranted := window.GrantBatch(now)
		require.True(t, isGranted)
		if requestBatch(index) > 0 {
			window.RecordBatch(&shares[index], min(pendingBytes[index], quantumBytes), now)
			sendOrder = append(sendOrder, index)
			now = now.Add(TargetDelay)
		}
	}
	require.Len(t, sendOrder, busyCount+1)
	require.Equal(t, smallIndex, sendOrder[0])
}

func TestUrgentSendersAreGrantedFirst(t *testing.T) {
	const urgentIndex, promotedIndex = 8, 9
	var window Window[int]
	shares, now := make([]Share[int], 10), env.Instant(1)
	requestBatch := func(index int, isUrgent bool) int {
		demand := Demand{PendingBytes: 4<<10 + index, HasBatchInFlight: true, IsUrgent: isUrgent}
		return window.RequestBatch(index, &shares[index], demand, now)
	}
	var first Share[int]
	window.RequestBatch(-1, &first, Demand{}, now)
	window.RecordBatch(&first, minWindowBytes, now)
	for index := range shares {
		require.Zero(t, requestBatch(index, index == urgentIndex))
	}
	require.Zero(t, requestBatch(promotedIndex, true), "an urgent sender must not exceed the window")

	var sendOrder []int
	for window.HasWaitingSenders() {
		now = now.Add(TargetDelay)
		index, isGranted := window.GrantBatch(now)
		require.True(t, isGranted)
		require.Positive(t, requestBatch(index, index >= urgentIndex))
		window.RecordBatch(&shares[index], 4<<10, now)
		sendOrder = append(sendOrder, index)
	}
	require.Equal(t, []int{urgentIndex, promotedIndex, 0, 1, 2, 3, 4, 5, 6, 7}, sendOrder)
}

func TestWindowGivesUpTheSizeThatItDoesNotUse(t *testing.T) {
	var window Window[int]
	var share Share[int]
	window.size.limit = 1 << 20
	for now := env.Instant(0); now <= env.Instant(2*usagePeriod); now = now.Add(TargetDelay) {
		window.RequestBatch(0, &share, Demand{PendingBytes: 100}, now)
		window.RecordAnswer(window.RecordBatch(&share, 100, now), now.Add(time.Millisecond))
	}
	require.Less(t, window.getFreeBytes(), minWindowBytes+smallBatchBytes)
}
