package turnqueue

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
)

// Sender is a FIFO of events that share one account of turn time. It belongs to one [Queue]. The zero value is idle.
type Sender[S any] struct {
	first, last *Event[S]
	// virtualTime is the turn time that the sender has been charged. An idle sender saves up none: see [Queue.admitSender].
	virtualTime time.Duration
	// loadTime is the total duration of its turns, without closes.
	loadTime time.Duration
	// recentLoad has the latest of those turns.
	recentLoad meanDuration
	// lastDuration and previousDuration are those of its last two turns.
	lastDuration, previousDuration time.Duration
	credit                         flow.Credit
	// priorityDeadline is when the sender's stream end loses its higher weight, or zero before it has had that.
	priorityDeadline env.Instant

	// SelectBatch uses nextCandidate and selectionTime in place of first and virtualTime.
	nextCandidate *Event[S]
	selectionTime time.Duration

	hasRun       bool
	isBlocked    bool
	isWindowFull bool
}

// GetEventInterval returns the sender's credit, as the least mean time between its events. It is zero for a nil sender, and if there is no limit.
func (s *Sender[S]) GetEventInterval() time.Duration {
	if s == nil {
		return 0
	}
	return s.credit.GetInterval()
}

// RecordFullWindow notes that the sender's gateway holds further events back until one of the queued ones is answered. s may be nil.
func (s *Sender[S]) RecordFullWindow() {
	if s != nil {
		s.isWindowFull = true
	}
}

// estimateTurnDuration ignores a single long turn, which may have run a constructor or been preempted by the kernel.
func (s *Sender[S]) estimateTurnDuration() time.Duration {
	return min(s.lastDuration, s.previousDuration)
}

func (s *Sender[S]) getRound() int64 { return int64(s.virtualTime / quantum) }

func (s *Sender[S]) isRunnable() bool { return s.first != nil && !s.isBlocked }
