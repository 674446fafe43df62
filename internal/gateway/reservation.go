package gateway

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// A message has stalled if fewer than minProgressSize bytes of it arrived within uploadStallTimeout.
const (
	minProgressSize    = 16 << 10
	uploadStallTimeout = 5 * time.Second
)

// largeBudgetWaitTimeout is how long the budget of large messages may admit none before those that wait for
// it count as stalled. It exceeds the time in which stalled holders of that budget end.
const largeBudgetWaitTimeout = 3 * uploadStallTimeout

// reservation is the memory that one partially received message or HTTP body holds of a budget.
//
// A message that has reserved its whole size can always end, so such messages cannot deadlock.
// But a client declares a size at no cost, and a few that then stall would exhaust a budget.
// Up to half of each budget is therefore granted in small steps, as bytes arrive. A message
// that needs memory beyond that half takes its whole size at once. If it does so from the loop's
// budget, it also does from its room's, so that it cannot wait for a message that waits for it.
type reservation struct {
	// budget is that of a room, whose parent is the loop's, or the loop's own.
	budget *budget
	// size bounds the message. The loop's budget counts grantedSize of it, and a room's counts roomSize, which is no less.
	size, grantedSize, roomSize int
	// startTime is when the message's timeout began.
	startTime env.Instant
	// progressSize bytes had arrived at progressTime.
	progressSize int
	progressTime env.Instant
}

// tryReserve returns nil if b has no memory for a message of size bytes, of which receivedSize have arrived.
func (b *budget) tryReserve(size, receivedSize int, now env.Instant) *reservation {
	if !b.checkFreeBytes(now) {
		return nil
	}
	return b.reserveBytes(size, receivedSize, now)
}

// reserveBytes is like tryReserve, but may exceed the limit.
func (b *budget) reserveBytes(size, receivedSize int, now env.Instant) *reservation {
	r := &reservation{budget: b, size: size, startTime: now, progressSize: receivedSize, progressTime: now}
	r.extendGrant(receivedSize)
	b.getRoot().admissionTime = now
	return r
}

// extendGrant grants memory for more than receivedSize bytes, or for the whole message.
func (r *reservation) extendGrant(receivedSize int) {
	loopBudget := r.budget.getRoot()
	nextSize := r.chooseGrant(loopBudget, r.grantedSize, receivedSize+max(receivedSize/8, maxReadSize))
	r.replaceGrant(loopBudget, &r.grantedSize, nextSize)
	if r.budget != loopBudget && r.roomSize < r.size {
		r.replaceGrant(r.budget, &r.roomSize, r.chooseGrant(r.budget, r.roomSize, nextSize))
	}
}

// chooseGrant returns how much of b the message should hold instead of heldSize.
func (r *reservation) chooseGrant(b *budget, heldSize, neededSize int) int {
	if b.partialGrantBytes+neededSize-heldSize > b.limit/2 {
		return r.size
	}
	return min(neededSize, r.size)
}

// replaceGrant makes b count nextSize instead of *heldSize, which it updates.
func (r *reservation) replaceGrant(b *budget, heldSize *int, nextSize int) {
	b.used += nextSize - *heldSize
	if *heldSize < r.size {
		b.partialGrantBytes -= *heldSize
	}
	if nextSize < r.size {
		b.partialGrantBytes += nextSize
	}
	*heldSize = nextSize
}

// tryContinue reports whether more of the message may be read, after receivedSize bytes.
func (r *reservation) tryContinue(receivedSize int, now env.Instant) bool {
	if receivedSize < r.grantedSize || r.grantedSize == r.size {
		return true
	}
	neededBudget := r.budget
	if r.roomSize == r.size {
		neededBudget = r.budget.getRoot()
	}
	isFree := neededBudget.checkFreeBytes(now)
	if isFree {
		r.extendGrant(receivedSize)
	}
	return isFree
}

// restartStallTimeout follows a time in which the gateway did not read the message. r may be nil.
func (r *reservation) restartStallTimeout(now env.Instant) {
	if r != nil {
		r.progressTime = now
	}
}

// recordProgress follows each read. r may be nil.
func (r *reservation) recordProgress(receivedSize int, now env.Instant) {
	if r != nil && receivedSize >= r.progressSize+minProgressSize {
		r.progressSize = receivedSize
		r.progressTime = now
	}
}

// isBlockingOthers reports whether the message has stalled, and another has meanwhile been refused its budget. r may be nil.
func (r *reservation) isBlockingOthers(now env.Instant) bool {
	if r == nil {
		return false
	}
	refusalTime := max(r.budget.refusalTime, r.budget.getRoot().refusalTime)
	return now.Sub(r.progressTime) >= uploadStallTimeout && refusalTime >= r.progressTime
}

// getGrantedSize returns 0 if r is nil.
func (r *reservation) getGrantedSize() int {
	if r == nil {
		return 0
	}
	return r.grantedSize
}

// releaseBytes ends the reservation. r may be nil.
func (r *reservation) releaseBytes() {
	if r == nil {
		return
	}
	r.replaceGrant(r.budget, &r.roomSize, 0)
	r.replaceGrant(r.budget.getRoot(), &r.grantedSize, 0)
}

// setReservation replaces the socket's reservation with next.
func (s *socket) setReservation(next *reservation) {
	s.releaseReservation()
	s.reservation = next
	if w := s.stream.worker; !s.isListedAsUploading {
		s.isListedAsUploading = true
		w.uploadingSockets = append(w.uploadingSockets, s)
	}
}

// isUploadBlockingOthers excuses a socket that the gateway has paused, with one exception. A message that waits
// for the budget of large messages keeps its reassembly memory. Behind one slow upload, a few such
// messages would stop every message above minReadSize, in all rooms of the loop.
func (s *socket) isUploadBlockingOthers(now env.Instant) bool {
	r := s.reservation
	if r == nil || !s.isPaused {
		return r.isBlockingOthers(now)
	}
	awaitsLargeBudget := s.decoder.Buffered() > r.size
	isLargeBudgetHeld := now.Sub(s.stream.worker.largeMessages.admissionTime) >= largeBudgetWaitTimeout
	return awaitsLargeBudget && isLargeBudgetHeld && r.budget.getRoot().refusalTime >= r.progressTime
}

// closeStalledUploads closes each socket whose stalled message holds memory for which another waits.
func (w *worker) closeStalledUploads(now env.Instant) {
	for _, s := range w.uploadingSockets {
		switch {
		case w.suspension.hasResumedAt(now):
			s.reservation.restartStallTimeout(now)
		case s.state == socketOpen && s.isUploadBlockingOthers(now):
			s.beginClose(closeMessageTimeout)
		}
	}
	w.uploadingSockets = slices.DeleteFunc(w.uploadingSockets, func(s *socket) bool {
		s.isListedAsUploading = s.reservation != nil
		return !s.isListedAsUploading
	})
}
