package evidence

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// The sampler spends 1/profileCostFactor of the time in profiles, whose cost grows with the number of goroutines.
	// It can save that budget for profileBudgetWindow, so a room's first slow turns are sampled at once.
	profileCostFactor   = 25
	profileBudgetWindow = 20 * time.Second
	// meanWaitSampleInterval applies while that budget lasts.
	meanWaitSampleInterval = 50 * time.Millisecond
	// A turn that is younger than minProfiledTurnAge counts as computing, so brief turns cause no profile.
	minProfiledTurnAge = 125 * time.Microsecond
	// waitSampleWindow is about the number of a room's latest samples that its estimate covers.
	waitSampleWindow = 16
	// maxUnsampledTurnTime is the turn time without a sample after which a room's estimate expires.
	maxUnsampledTurnTime = 20 * meanWaitSampleInterval
)

// waitSampler estimates the share of a room's turn time in which its code is blocked, as when it sleeps.
//
// Go has no CPU clock per goroutine, and that of a thread is useless unless the turn is locked to it, which would make
// [iter.Pull] in application code a fatal error. So the sampler takes goroutine profiles at random times, while measured
// turns run. The intervals are exponential, so each moment of a turn is equally likely to be sampled.
//
// For example, a room whose turns sleep for 30 ms and compute for 10 ms is blocked in three of four samples.
type waitSampler struct {
	mutex sync.Mutex
	// turns has the start time of each measured turn that runs code.
	turns      map[*waitEstimate]time.Time
	isSampling bool
	// resumeTime is when the budget permits the next profile. Only the sampling goroutine uses it.
	resumeTime time.Time
}

// waitEstimate is the result for one room. The sampler's mutex guards it.
type waitEstimate struct {
	room        protocol.RoomID
	share       float64
	sampleCount int
	// threadID is that of the thread on which the latest turn began or resumed. A goroutine keeps its thread during a system call.
	threadID int
	// unsampledTurnTime is the duration of the measured turns that have ended since the last sample.
	unsampledTurnTime time.Duration
	lastSampleTime    time.Time
}

// addTurn discards the samples if they no longer describe the room, as after a profile that has used up the budget.
func (e *waitEstimate) addTurn(startTime, endTime time.Time) {
	e.unsampledTurnTime += min(endTime.Sub(startTime), endTime.Sub(e.lastSampleTime))
	if e.unsampledTurnTime > maxUnsampledTurnTime {
		e.share, e.sampleCount = 0, 0
	}
}

func (e *waitEstimate) addSample(isBlocked bool) {
	sample := 0.0
	if isBlocked {
		sample = 1
	}
	e.unsampledTurnTime, e.lastSampleTime = 0, time.Now()
	e.sampleCount = min(e.sampleCount+1, waitSampleWindow)
	e.share += (sample - e.share) / float64(e.sampleCount)
}

// enterTurn must precede the room's goroutine labels, which the sampler's goroutine would inherit.
func (s *waitSampler) enterTurn(estimate *waitEstimate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.turns[estimate], estimate.threadID = time.Now(), getThreadID()
	if !s.isSampling {
		s.isSampling = true
		go s.sampleUntilIdle()
	}
}

// leaveTurn returns the room's estimate, from 0 to 1. Without a current sample it is zero.
func (s *waitSampler) leaveTurn(estimate *waitEstimate) (share float64, isSampled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	estimate.addTurn(s.turns[estimate], time.Now())
	delete(s.turns, estimate)
	return estimate.share, estimate.sampleCount > 0
}

func (s *waitSampler) sampleUntilIdle() {
	for {
		time.Sleep(time.Until(s.resumeTime))
		time.Sleep(time.Duration(rand.ExpFloat64() * float64(meanWaitSampleInterval)))
		estimates, isIdle := s.sampleBriefTurns()
		if isIdle {
			return
		}
		if len(estimates) > 0 {
			startTime := time.Now()
			s.sampleProfile(estimates)
			s.chargeProfile(startTime, time.Since(startTime))
		}
	}
}

func (s *waitSampler) chargeProfile(startTime time.Time, duration time.Duration) {
	if windowStart := startTime.Add(-profileBudgetWindow); s.resumeTime.Before(windowStart) {
		s.resumeTime = windowStart
	}
	s.resumeTime = s.resumeTime.Add(duration * profileCostFactor)
}

// sampleBriefTurns returns the estimates of the other turns. If no turn runs, the next one starts a new goroutine.
func (s *waitSampler) sampleBriefTurns() (estimates []*waitEstimate, isIdle bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for estimate, startTime := range s.turns {
		if time.Since(startTime) < minProfiledTurnAge {
			estimate.addSample(false)
		} else {
			estimates = append(estimates, estimate)
		}
	}
	s.isSampling = len(s.turns) > 0
	return estimates, !s.isSampling
}

func (s *waitSampler) sampleProfile(estimates []*waitEstimate) {
	threadIDs := map[protocol.RoomID]int{}
	s.mutex.Lock()
	for _, estimate := range estimates {
		threadIDs[estimate.room] = estimate.threadID
	}
	s.mutex.Unlock()
	isInBlockingCall := map[protocol.RoomID]bool{}
	for room, threadID := range threadIDs {
		isInBlockingCall[room] = isThreadBlockedInCall(threadID)
	}
	isComputing := map[protocol.RoomID]bool{}
	for _, group := range listGoroutines() {
		if group.task == "" {
			isBlocked := group.state == stateParked || group.state == stateExternal && isInBlockingCall[group.room]
			isComputing[group.room] = isComputing[group.room] || !isBlocked
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, estimate := range estimates {
		if isRoomComputing, isInTurn := isComputing[estimate.room]; isInTurn {
			estimate.addSample(!isRoomComputing)
		}
	}
}
