package simenv

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/period"
)

// CountSource implements [env.Loop]. The period is what the test sets.
func (*Process) CountSource(uint64) {}

// GetPeriod implements [env.Loop].
func (p *Process) GetPeriod() time.Duration { return p.Period }

// GetStarvation implements [env.Loop].
func (p *Process) GetStarvation() float64 { return p.CPUPressure }

// GetCPUShortage implements [env.Loop].
func (p *Process) GetCPUShortage() float64 { return p.CPUShortage }

// SetPriority implements [env.SetPriority]. Only [env.PriorityPrompt] has an effect.
func (c *conn) SetPriority(priority env.Priority) { c.isPrompt = priority == env.PriorityPrompt }

// tryPoll reports whether the process reads a connection's input now. Otherwise it does so at p.polls.NextPollTime.
// All input of one instant counts as one read.
func (p *Process) tryPoll(isPrompt bool) bool {
	now := p.Now()
	if p.Period == 0 {
		return true
	}
	if p.polls.GetPause(now) == 0 {
		p.lastPollTime = now
	}
	input := period.InputOrdinary
	switch {
	case isPrompt && now == p.lastPromptTime:
		return true
	case isPrompt && (now == p.lastPollTime || p.polls.AllowsPromptRead()):
		input, p.lastPromptTime = period.InputPrompt, now
	case now != p.lastPollTime:
		return false
	}
	p.polls.Phase = p.Phase
	p.polls.RecordInput(input, now, p.WallTime(), p.Period)
	return true
}
