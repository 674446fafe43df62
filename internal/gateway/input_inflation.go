package gateway

import (
	"bytes"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/scheduler"
	"github.com/mabrook-studio/roomd/internal/gateway/budget"
	"github.com/mabrook-studio/roomd/internal/gateway/deadline"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

const (
	// The loop itself inflates up to maxInlinePayloadSize bytes into up to maxReadSize.
	maxInlinePayloadSize = 4 << 10
	// A payload of empty blocks costs far more than its size suggests. The loop's time in inflation therefore counts against
	// the socket's frame rate, inlineCostFactor times. Above maxInlineDebt, all of the socket's messages are inflated in jobs.
	inlineCostFactor = 20
	maxInlineDebt    = frameRateBurst / 5
	// maxCheapPayloadSize is the largest payload whose job may share a lane with those that compress output.
	maxCheapPayloadSize = 16 << 10
)

// inflation is a compressed message that the loop cannot inflate at once. It is the head of its socket's backlog,
// so the socket's later input, its close and a drain all wait for it. It waits in an [inflationQueue] until its
// room has memory for it, and then runs as a job.
//
// The invariant is that a job retains no more inflated bytes than it has reserved. Suppose that 100 KiB inflate to
// 100 MiB, in a room that allows that. The first job reserves Config.MaxFrameSize, and only counts the rest, which also
// refuses a message above the limit. The second job reserves the exact size from the budget of large messages.
type inflation struct {
	socket     *socket
	message    websocket.Message
	acceptance acceptance
	startTime  env.Instant
	// neededSize is what the next job reserves.
	neededSize int
}

// isCanceled reports whether the socket has discarded its input.
func (i *inflation) isCanceled() bool { return i.socket.backlog.getInflation() != i }

// handleCompressedMessage handles message at once if it is small, and otherwise begins an inflation.
func (s *socket) handleCompressedMessage(message websocket.Message, accepted acceptance) {
	w := s.stream.worker
	s.releaseReservation()
	if s.tryInflateInline(message, accepted) {
		return
	}
	message.Payload = bytes.Clone(message.Payload)
	i := &inflation{
		socket: s, message: message, acceptance: accepted, startTime: w.loop.Now(),
		neededSize: min(s.decoder.GetMaxMessageSize(), w.config.MaxFrameSize),
	}
	s.ensureBacklog()
	s.setInflation(i)
	w.queueInflation(i)
}

func (s *socket) tryInflateInline(compressed websocket.Message, accepted acceptance) (isHandled bool) {
	loop := s.stream.worker.loop
	start := loop.Now()
	if len(compressed.Payload) > maxInlinePayloadSize || s.rateDebtUntil > start.Add(maxInlineDebt) {
		return false
	}
	// Like a read, the message may exceed a full budget by minReadSize.
	size := minReadSize
	if s.hasMemoryToInflate() {
		size = maxReadSize
	}
	isSizeLimitFinal := s.decoder.GetMaxMessageSize() <= size
	size = min(size, s.decoder.GetMaxMessageSize())
	message, _, err := compressed.Inflate(websocket.InflateLimits{MaxSize: size, MaxRetainedSize: size})
	s.rateDebtUntil = s.rateDebtUntil.Add(inlineCostFactor * loop.Now().Sub(start))
	switch {
	case err == nil:
		s.handleMessage(message, accepted)
	case err.Code == protocol.CloseFrameTooLarge && !isSizeLimitFinal:
		return false
	default:
		s.rejectInput(err)
	}
	return true
}

// hasMemoryToInflate applies the limits on uncommitted input, which reading checks only for compressed bytes.
// It ignores backlogs, because those can wait for an inflation.
func (s *socket) hasMemoryToInflate() bool {
	st, w := s.stream, s.stream.worker
	isSocketFull := s.inputBytes-s.backlog.getSize() >= w.config.SocketInputLimit
	isRoomFull := st.input.events.Used-st.input.backlogBytes >= st.input.events.Limit
	return len(st.events) == 0 || !isSocketFull && !isRoomFull && w.input.GetFreeBytes() > 0
}

// setInflation replaces the head of the backlog. i may be nil.
func (s *socket) setInflation(i *inflation) {
	s.accountBacklog(-1)
	if previous := s.backlog.inflation; previous != nil {
		s.backlog.size -= previous.getSize()
	}
	if s.backlog.inflation = i; i != nil {
		s.backlog.size += i.getSize()
	}
	s.accountBacklog(+1)
}

func (i *inflation) getSize() int { return i.message.GetSize() + queuedOverhead }

// inflationQueue holds the inflations of a worker that wait for memory, oldest first.
type inflationQueue struct {
	waiting    []*inflation
	retryTimer env.Timer // nil unless one waits
}

func (w *worker) queueInflation(i *inflation) {
	if len(w.inflations.waiting) == 0 && i.tryStartJob() {
		return
	}
	w.inflations.waiting = append(w.inflations.waiting, i)
	w.scheduleInflations(0)
}

// scheduleInflations has the waiting inflations tried after delay.
func (w *worker) scheduleInflations(delay time.Duration) {
	switch q := &w.inflations; {
	case len(q.waiting) == 0:
	case q.retryTimer == nil:
		q.retryTimer = w.loop.AfterFunc(delay, w.startInflations)
	default:
		q.retryTimer.Reset(delay)
	}
}

func (w *worker) startInflations() {
	q, now := &w.inflations, w.loop.Now()
	q.waiting = slices.DeleteFunc(q.waiting, func(i *inflation) bool {
		if !i.isCanceled() && now.Sub(i.startTime) >= w.getMessageTimeout(i.neededSize) {
			i.socket.beginClose(closeInflationTimeout)
		}
		return i.isCanceled() || i.tryStartJob()
	})
	w.scheduleInflations(deadline.TickInterval)
}

var closeInflationTimeout = closure{protocol.CloseTryAgainLater, causeOverload, "overload: no memory to inflate a message"}

func (i *inflation) tryStartJob() bool {
	s := i.socket
	loop := s.stream.worker.loop
	if !s.hasMemoryToInflate() {
		return false
	}
	reservation := s.stream.getReassemblyBudget(i.neededSize).TryReserve(i.neededSize, i.neededSize, loop.Now())
	if reservation == nil {
		return false
	}
	var (
		message websocket.Message
		size    int
		err     *websocket.Error
	)
	limits := websocket.InflateLimits{MaxSize: s.decoder.GetMaxMessageSize(), MaxRetainedSize: i.neededSize}
	job := &scheduler.Job{
		Work: func() { message, size, err = i.message.Inflate(limits) },
		Done: func() { i.finishJob(reservation, message, size, err) },
	}
	if len(i.message.Payload) > maxCheapPayloadSize || limits.MaxSize > protocol.MaxFrameSize {
		job.Lane = scheduler.LaneCostly
	}
	loop.Compute(job)
	return true
}

func (i *inflation) finishJob(reservation *budget.Reservation, message websocket.Message, size int, err *websocket.Error) {
	s, w := i.socket, i.socket.stream.worker
	reservation.ReleaseBytes()
	w.scheduleInflations(0)
	switch {
	case i.isCanceled():
	case err != nil:
		s.rejectInput(err)
	case size > i.neededSize:
		i.neededSize = size
		w.queueInflation(i)
	default:
		if size > w.config.MaxFrameSize && !i.acceptance.isDeferred {
			i.acceptance = newAcceptance(w.loop.Now()) // as for an uncompressed message, whose last bytes are read once it has memory
		}
		s.setInflation(nil)
		s.handleMessage(message, i.acceptance)
		s.continueInput()
	}
}

// holdInput makes the socket's later input wait as it does for an inflation, until setInflation(nil) and continueInput.
func (s *socket) holdInput(accepted acceptance) *inflation {
	hold := &inflation{socket: s, acceptance: accepted}
	s.ensureBacklog()
	s.setInflation(hold)
	return hold
}

// continueInput follows the handling of the message at the head of the backlog.
func (s *socket) continueInput() {
	s.finishBacklogIfEmpty()
	s.decodeBacklog((*socket).needsFrame)
	s.resumeInput()
}
