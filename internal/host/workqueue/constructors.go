package workqueue

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
)

const (
	// maxConstructionTime caps each sample, so that one slow constructor does not stop the others. It is also the time
	// in which the instances of all admitted moves can be constructed. Edits on the source would invalidate later ones.
	maxConstructionTime = 8 * time.Millisecond
	// meanWeight is the weight of a mean relative to one sample.
	meanWeight = 8
	// minCoreShare is the share of the cores that wakes keep at full CPU pressure.
	minCoreShare = 0.25
	// maxIdleStarvation is about where loops begin to lengthen their periods, which delays every edit.
	maxIdleStarvation = 0.2
)

// constructorBudget keeps constructors from taking the cores that edits need. A constructor cannot be preempted by
// the runtime, and an edit passes several threads, each of which waits for the kernel if every core has one.
//
// Wakes may use all cores while the loop never waits for one, and moves half of them. Both fall to a quarter at full
// CPU pressure. Wakes are limited by rate, because the time that they spend on loads says nothing about cores.
type constructorBudget struct {
	coreCount int
	// wakeSeconds holds the CPU time that wakes may still use.
	wakeSeconds admission.TokenBucket
	// Both means omit the waits for a worker and for the loop, which make cheap constructors look costly while CPUs are scarce.
	meanWakeTime, meanMoveTime time.Duration
}

// newConstructorBudget assumes that moves have costly constructors, until it has measured some.
func newConstructorBudget(coreCount int) constructorBudget {
	return constructorBudget{coreCount: coreCount, meanMoveTime: maxConstructionTime}
}

func (b *constructorBudget) hasCPUTime(cpuPressure float64, now env.Instant) bool {
	b.wakeSeconds.RefillTokens(float64(b.coreCount)*(1-cpuPressure*(1-minCoreShare)), now)
	return b.wakeSeconds.HasTokens()
}

func (b *constructorBudget) chargeWake() { b.wakeSeconds.TakeTokens(b.meanWakeTime.Seconds()) }

// getMoveLimit returns the number of moves whose instances half of the cores construct in maxConstructionTime.
func (b *constructorBudget) getMoveLimit() int {
	workerTime := time.Duration((b.coreCount+1)/2) * maxConstructionTime
	return int(min((workerTime-1)/max(b.meanMoveTime, 1)+1, MaxIncomingMoves))
}

func updateMean(mean, sample time.Duration) time.Duration {
	return mean + (min(sample, maxConstructionTime)-mean)/meanWeight
}

// RecordWakeTime takes the time for which the first batch of a new instance computed.
func (q *Queue) RecordWakeTime(duration time.Duration) {
	q.constructors.meanWakeTime = updateMean(q.constructors.meanWakeTime, duration)
}

// RecordMoveConstruction takes the time for which the constructors of an incoming room computed.
// It counts twice at full CPU pressure.
func (q *Queue) RecordMoveConstruction(duration time.Duration) {
	q.constructors.meanMoveTime = updateMean(q.constructors.meanMoveTime, duration+env.ScaleByPressure(q.loop, duration))
	q.tickets.SetPeerLimit(&q.movesWithInstances, q.constructors.getMoveLimit())
	q.job.Schedule()
}

// RecordInstancesReady says that the rest of move waits only for its source and the store. That takes several times as
// long as a constructor, so the next move with instances starts now if cores are idle, and otherwise when this one ends.
func (q *Queue) RecordInstancesReady(move *Work) {
	if q.loop.GetStarvation() <= maxIdleStarvation {
		q.tickets.ReleasePeer(&move.ticket, &q.movesWithInstances)
		q.job.Schedule()
	}
}
