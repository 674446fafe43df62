// Package period decides how often an event loop polls its sockets.
//
// At ordinary load, waking a process costs more than handling a message. A loop with a period polls once per period,
// so each wake-up, packet and log sync serves several messages. The period delays only socket input that no
// other loop has batched. Timers and posted callbacks run on time. An edit waits for one to three periods in all.
// See journal/loop-period.md and journal/prompt-input.md.
package period

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// Ordinary is the period of a loop that has concurrent input and enough CPU time.
	Ordinary = 3 * time.Millisecond
	// A loop that is starved of CPU time has a period of up to Max, in which it gets about starvedBatchSize events.
	// Larger batches save little more, and their latency is better spent in the host's turn delay.
	Max              = 6 * time.Millisecond
	starvedBatchSize = 48
	// Every period is a multiple of step, so that loops with similar load have the same one.
	step = time.Millisecond

	// window is the time over which events and sources are counted.
	window = 500 * time.Millisecond
	// A period starts with minEventRate events per second, from minSourceCount sources per window. At a lower rate, the
	// wake-up at the end of a pause costs more than the pause saves. Fewer sources may each wait for their replies,
	// in which case a pause lowers their rate instead of forming batches.
	minEventRate   = 800
	minSourceCount = 24
	// A period ends below hysteresis times either minimum, because batches have fewer events.
	hysteresis = 0.5
	// From minJoinStarvation on, sources count from their first event, because one client's serial joins starve no loop.
	minJoinStarvation = 0.1
)

// Phase is the offset of a loop's polls from the wall clock's multiples of its period, as a fraction of the period.
// Input that one role forwards at its poll arrives before the next role's. Clock offsets only change the latency.
type Phase float64

// The phases follow the path of an edit. The next period is for its commit, whose steps do not wait.
const (
	PhaseGateway Phase = 0
	PhaseHost    Phase = 0.4
	PhaseStore   Phase = 0.8
)

// GetTimeToPoll returns the time from wallTime to the next poll, which is above zero and at most period.
func (p Phase) GetTimeToPoll(wallTime time.Time, period time.Duration) time.Duration {
	shifted := wallTime.Add(-time.Duration(float64(p) * float64(period)))
	return period - shifted.Sub(shifted.Truncate(period))
}

// Selector selects the period of one loop. Its zero value is ready to use.
//
// The invariant is that the period is zero unless the last window had many events, and many sources that do not wait
// for each reply. Otherwise it is from Ordinary to Max. For example, 64 programs that each send an edit as soon as they
// have a reply are fast sources, and one that joins room after room makes no source steady. Neither waits for anything.
// Once people use 100 other rooms, the loop polls every 3 ms. If the machine then runs out of CPU time, it polls every 6 ms.
type Selector struct {
	windowStart env.Instant
	eventCount  int
	sources     sourceCounter

	hasConcurrentInput bool
	// starvedPeriod suits the last window at full starvation.
	period, starvedPeriod time.Duration
}

// CountEvents records ready sockets or messages.
func (s *Selector) CountEvents(count int) { s.eventCount += count }

// CountSource records an event from a room or a client. The low 10 bits of id must differ between most sources.
func (s *Selector) CountSource(id uint64) {
	s.eventCount++
	s.sources.countEvent(id)
}

// HasConcurrentInput reports whether the last window had many events and many sources of any kind.
func (s *Selector) HasConcurrentInput() bool { return s.hasConcurrentInput }

// SelectPeriod returns the period at now. starvation is from 0, with CPU time to spare, to 1.
func (s *Selector) SelectPeriod(now env.Instant, starvation float64) time.Duration {
	if elapsed := now.Sub(s.windowStart); elapsed >= window {
		s.endWindow(elapsed, starvation)
		s.windowStart, s.eventCount = now, 0
	}
	if s.period > 0 {
		target := Ordinary + time.Duration(starvation*float64(s.starvedPeriod-Ordinary))
		// A period near its target stays, so that noise does not change the phase.
		if (target - s.period).Abs() > step*3/4 {
			s.period = target.Round(step)
		}
	}
	return s.period
}

func (s *Selector) endWindow(elapsed time.Duration, starvation float64) {
	eventRate, sources := float64(s.eventCount)/elapsed.Seconds(), s.sources.endWindow(int(elapsed/window))
	hasLoad := func(sourceCount int, hadLoad bool) bool {
		load := min(eventRate/minEventRate, float64(sourceCount)/minSourceCount)
		return load >= 1 || hadLoad && load >= hysteresis
	}
	s.hasConcurrentInput = hasLoad(sources.active, s.hasConcurrentInput)
	sourceCount := sources.steady
	if starvation >= minJoinStarvation {
		sourceCount = max(sourceCount, sources.active-sources.fast)
	}
	if !hasLoad(sourceCount, s.period > 0) {
		s.period = 0
		return
	}
	s.period = cmp.Or(s.period, Ordinary)
	s.starvedPeriod = min(max(time.Duration(starvedBatchSize/eventRate*float64(time.Second)), Ordinary), Max)
}
