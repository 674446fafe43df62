package reactor

import (
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/cpusupply"
	"github.com/mabrook-studio/roomd/internal/env/period"
)

// supplyInterval is the least time between two readings of the CPU supply, whose unit is 10 ms per CPU.
const supplyInterval = 200 * time.Millisecond

// pollSchedule applies the period that package period selects.
//
// The invariant is that the loop does not poll its sockets before nextPollTime, unless it has a backlog. Until then it
// waits in pausePoller, which watches no socket, so only a post or a timer ends that wait. For example, a store polls,
// appends three entries and pauses. Its sync ends 1 ms later, and it acknowledges the entries at once. What has
// arrived meanwhile stays in its sockets for another millisecond.
type pollSchedule struct {
	pausePoller  *poller // nil unless the period is enabled
	phase        period.Phase
	selector     period.Selector
	period       atomic.Int64 // a time.Duration, for other goroutines
	nextPollTime env.Instant

	supply         cpusupply.Counters
	scarcity       float64
	nextSupplyTime env.Instant
}

// EnablePeriod lets the loop pause between polls while it has concurrent input. It must be called from outside the loop.
func (l *Loop) EnablePeriod(phase period.Phase) error {
	pausePoller, err := newPoller()
	if err == nil {
		l.Call(func() { l.polls.pausePoller, l.polls.phase = pausePoller, phase })
	}
	return err
}

// CountSource implements [env.Loop].
func (l *Loop) CountSource(id uint64) { l.polls.selector.CountSource(id) }

// GetPeriod implements [env.Loop].
func (l *Loop) GetPeriod() time.Duration { return time.Duration(l.polls.period.Load()) }

// GetStarvation implements [env.Loop]. Pressure alone may be steal time, and scarcity alone may be
// a neighbor that this loop preempts.
func (l *Loop) GetStarvation() float64 {
	if l.GetPeriod() == 0 {
		return 0
	}
	return min(l.GetCPUPressure(), l.polls.scarcity)
}

// scheduleNextPoll follows each poll.
func (l *Loop) scheduleNextPoll(eventCount int) {
	s := &l.polls
	if s.pausePoller == nil {
		return
	}
	s.selector.CountEvents(eventCount)
	selected := s.selector.SelectPeriod(l.iterationStart, l.GetStarvation())
	s.period.Store(int64(selected))
	if selected > 0 {
		s.nextPollTime = l.iterationStart.Add(s.phase.GetTimeToPoll(l.WallTime(), selected))
		l.measureScarcity()
	}
}

// measureScarcity reads the CPU supply only under CPU pressure, without which it has no effect.
func (l *Loop) measureScarcity() {
	s := &l.polls
	if l.iterationStart < s.nextSupplyTime || l.GetCPUPressure() == 0 {
		return
	}
	s.nextSupplyTime = l.iterationStart.Add(time.Hour) // until the reading is done
	var supply cpusupply.Counters
	l.Go(func() { supply = cpusupply.ReadCounters() }, func() {
		s.scarcity = (s.scarcity + cpusupply.ComputeScarcity(s.supply, supply)) / 2
		s.supply, s.nextSupplyTime = supply, l.Now().Add(supplyInterval)
	})
}

// getTimeToPoll returns zero if the loop may poll now.
func (l *Loop) getTimeToPoll() time.Duration {
	if l.hasBacklog {
		return 0
	}
	return max(l.polls.nextPollTime.Sub(l.Now()), 0)
}

// roundUpToPoll returns the first poll time from deadline on. A timer that expires then needs no wake-up of its own.
func (l *Loop) roundUpToPoll(deadline env.Instant) env.Instant {
	current, next := l.GetPeriod(), l.polls.nextPollTime
	if current == 0 || deadline < next {
		return deadline
	}
	return next.Add((deadline.Sub(next) + current - 1) / current * current)
}
