package gateway

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/budget"
)

// largeBudgetWaitTimeout is how long the budget of large messages may admit none before those that wait for
// it count as stalled. It exceeds the time in which stalled holders of that budget end.
const largeBudgetWaitTimeout = 3 * budget.UploadStallTimeout

// setReservation replaces the socket's reservation with next.
func (s *socket) setReservation(next *budget.Reservation) {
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
		return r.IsBlockingOthers(now)
	}
	awaitsLargeBudget := s.decoder.Buffered() > r.Size
	isLargeBudgetHeld := now.Sub(s.stream.worker.largeMessages.AdmissionTime) >= largeBudgetWaitTimeout
	return awaitsLargeBudget && isLargeBudgetHeld && r.Budget.GetRoot().RefusalTime >= r.ProgressTime
}

// closeStalledUploads closes each socket whose stalled message holds memory for which another waits.
func (w *worker) closeStalledUploads(now env.Instant) {
	for _, s := range w.uploadingSockets {
		switch {
		case w.suspension.HasResumedAt(now):
			s.reservation.RestartStallTimeout(now)
		case s.state == socketOpen && s.isUploadBlockingOthers(now):
			s.beginClose(closeMessageTimeout)
		}
	}
	w.uploadingSockets = slices.DeleteFunc(w.uploadingSockets, func(s *socket) bool {
		s.isListedAsUploading = s.reservation != nil
		return !s.isListedAsUploading
	})
}
