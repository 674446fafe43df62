package simenv

import "time"

// CountSource implements [env.Loop]. The period is what the test sets.
func (*Process) CountSource(uint64) {}

// GetPeriod implements [env.Loop].
func (p *Process) GetPeriod() time.Duration { return p.Period }

// GetStarvation implements [env.Loop].
func (p *Process) GetStarvation() float64 { return p.CPUPressure }

// GetCPUShortage implements [env.Loop].
func (p *Process) GetCPUShortage() float64 { return p.CPUShortage }

// tryPoll reports whether the process reads input now. Otherwise it does so at p.nextPollTime.
// As in the reactor, input that follows a period without any is read at once.
func (p *Process) tryPoll() bool {
	now := p.Now()
	if p.Period == 0 || now == p.lastPollTime {
		return true
	}
	if now < p.nextPollTime {
		return false
	}
	p.lastPollTime, p.nextPollTime = now, now.Add(p.Phase.GetTimeToPoll(p.WallTime(), p.Period))
	return true
}
