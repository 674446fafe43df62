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
// The invariant is that the loop does not use its main poller during a pause, unless it has a backlog. It waits in
// promptPoller, or in pausePoller, which watches no socket. A post or a timer ends either wait. For example, a host polls,
// submits three commits and pauses. Their results arrive 1 ms later, and it releases their outputs at once. The events
// that have arrived from gateways meanwhile stay in its sockets until the pause ends.
type pollSchedule struct {
	period.Schedule
	// Both pollers are nil unless the period is enabled.
	pausePoller, promptPoller *poller

	selector period.Selector
	period   atomic.Int64 // a time.Duration, for other goroutines

	supply         cpusupply.Counters
	scarcity       float64
	nextSupplyTime env.Instant
}

// EnablePeriod lets the loop pause between polls while it has concurrent input. It must be called from outside the loop.
func (l *Loop) EnablePeriod(phase period.Phase) error {
	pausePoller, err := newPoller()
	if err != nil {
		return err
	}
	promptPoller, err := newPoller()
	if err != nil {
		pausePoller.close()
		return err
	}
	l.Call(func() { l.polls.pausePoller, l.polls.promptPoller, l.polls.Phase = pausePoller, promptPoller, phase })
	return nil
}

// CountSource implements [env.Loop].
func (l *Loop) CountSource(id uint64) { l.polls.selector.CountSource(id) }

// GetPeriod implements [env.Loop].
func (l *Loop) GetPeriod() time.Duration { return time.Duration(l.polls.period.Load()) }

// GetStarvation implements [env.Loop]. Pressure alone may be steal time, and scarcity alone may be
// a neighbor that this loop preempts.
func (l *Loop) GetStarvation() float64 {
	if !l.polls.selector.HasConcurrentInput() {
		return 0
	}
	return min(l.GetCPUPressure(), l.polls.scarcity)
}

// scheduleNextPoll takes each result of a poller that watches sockets.
func (l *Loop) scheduleNextPoll(events []readiness) {
	s := &l.polls
	if s.pausePoller == nil {
		return
	}
	s.selector.CountEvents(len(events))
	selected := s.selector.SelectPeriod(l.iterationStart, l.GetStarvation())
	s.period.Store(int64(selected))
	if selected > 0 {
		s.RecordInput(l.classifyInput(events), l.iterationStart, l.WallTime(), selected)
	}
	if s.selector.HasConcurrentInput() {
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
	return l.polls.GetPause(l.Now())
}

// roundUpToPoll returns the first poll time from deadline on. A timer that expires then needs no wake-up of its own.
func (l *Loop) roundUpToPoll(deadline env.Instant) env.Instant {
	current, next := l.GetPeriod(), l.polls.NextPollTime
	if current == 0 || deadline < next {
		return deadline
	}
	return next.Add((deadline.Sub(next) + current - 1) / current * current)
}
