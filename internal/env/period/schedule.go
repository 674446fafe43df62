package period

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// MaxPromptReads is how often prompt input may wake a loop in one period.
const MaxPromptReads = 6

// Input is what a loop has found when it woke.
type Input uint8

const (
	// InputNone means that only a timer or a post has woken the loop.
	InputNone Input = iota
	// InputPrompt is only from connections with [env.PriorityPrompt].
	InputPrompt
	// InputOrdinary includes input from any other connection.
	InputOrdinary
)

// Schedule decides when a loop with a period reads which sockets. Its zero value is ready to use.
//
// A period lasts until the next poll time. The invariant is that the loop reads in one period at most one batch of
// ordinary input, and MaxPromptReads other batches of prompt input. For example, a store reads its hosts' commits at
// its poll time, and sends them to a follower. That reads them at once, as the store does the acknowledgment.
// A follower of ten leaders reads six of them at once, and the other four together at its next poll time.
type Schedule struct {
	Phase Phase
	// NextPollTime ends the current period.
	NextPollTime     env.Instant
	hasOrdinaryInput bool
	promptReadCount  int
}

// RecordInput follows each read. wallTime is the calendar time at now, and period must be positive.
func (s *Schedule) RecordInput(input Input, now env.Instant, wallTime time.Time, period time.Duration) {
	if now >= s.NextPollTime {
		*s = Schedule{Phase: s.Phase, NextPollTime: now.Add(s.Phase.GetTimeToPoll(wallTime, period))}
	}
	switch input {
	case InputPrompt:
		s.promptReadCount++
	case InputOrdinary:
		s.hasOrdinaryInput = true
	case InputNone:
	}
}

// GetPause returns for how long the loop reads no ordinary input. It is zero in a period that has had little
// input, so that the loop does not wake for a poll that would probably find nothing.
func (s *Schedule) GetPause(now env.Instant) time.Duration {
	if !s.hasOrdinaryInput && s.AllowsPromptRead() {
		return 0
	}
	return max(s.NextPollTime.Sub(now), 0)
}

// AllowsPromptRead reports whether prompt input is read during the current pause.
func (s *Schedule) AllowsPromptRead() bool { return s.promptReadCount < MaxPromptReads }
