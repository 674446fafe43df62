package host

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// timerRestartDelay is how long a room with timers stays without an instance after the host has discarded that.
const timerRestartDelay = time.Second

// timerSchedule gives a room an [app.EventTimer] whenever a timer of its instances is due. Those timers are only in memory.
//
// Invariant: while isPending is set, the room stays awake, and [protocol.HostState.HasTimers] is in its next commit.
// That flag stays until the room hibernates, so a room that keeps setting short timers writes it once.
//
// For example, a game's constructor starts an interval, its clients only listen, and its host crashes. The next
// owner finds the flag, and queues an event with [app.Event.HadTimers], whose turn runs the constructor again.
type timerSchedule struct {
	isPending bool
	dueTime   env.Instant
	// isQueued says that an event has not been consumed yet.
	isQueued bool
	timer    env.Timer
}

func (r *room) hasTimers() bool { return r.activity != nil && r.activity.timers.isPending }

// resumeTimers begins an ownership. A speculative construction may have set timers already.
func (r *room) resumeTimers() {
	if r.getHostState().HasTimers || r.hasTimers() {
		r.ensureActivity().timers.isPending = true
		r.scheduleTimerEvent(r.host.loop.Now())
	}
}

// applyTimerState takes the state after the turns of events.
func (r *room) applyTimerState(state app.TimerState, events []*queuedEvent) {
	s := &r.activity.timers
	needsSchedule := false
	for _, event := range events {
		if event.Kind == app.EventTimer {
			s.isQueued, needsSchedule = false, true
		}
	}
	dueTime := s.dueTime
	if state.IsKnown {
		needsSchedule = needsSchedule || !s.isPending || state.DueTime != s.dueTime
		s.isPending, dueTime = state.IsPending, state.DueTime
	}
	if s.isPending && needsSchedule {
		r.scheduleTimerEvent(dueTime)
	}
}

func (r *room) scheduleTimerEvent(dueTime env.Instant) {
	s := &r.activity.timers
	if s.dueTime = dueTime; r.phase != phaseServing {
		return
	}
	// Release 0.6.0 ignores the flag, so it needs no later format.
	if r.host.storedFormat >= protocol.Format6 && !r.getHostState().HasTimers {
		r.storeTimerFlag(true)
	}
	if delay := max(dueTime.Sub(r.host.loop.Now()), 0); s.timer == nil {
		s.timer = r.host.loop.AfterFunc(delay, r.queueTimerEvent)
	} else {
		s.timer.Reset(delay)
	}
}

func (r *room) storeTimerFlag(hasTimers bool) {
	r.editHostState(func(state *protocol.HostState) { state.HasTimers = hasTimers })
	r.requestCommit()
}

func (r *room) queueTimerEvent() {
	if s := &r.activity.timers; s.isPending && !s.isQueued && r.phase == phaseServing {
		s.isQueued = true
		r.queueEvent(nil, app.Event{Kind: app.EventTimer})
		r.runTurns()
	}
}

// restartTimers follows the discard of the room's instance, and so of its timers.
func (r *room) restartTimers() {
	if r.hasTimers() {
		r.scheduleTimerEvent(r.host.loop.Now().Add(timerRestartDelay))
	}
}

func (s *timerSchedule) stopTimer() {
	if s.isPending = false; s.timer != nil {
		s.timer.Stop()
	}
}
