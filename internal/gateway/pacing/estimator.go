package pacing

import (
	"math"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
)

const (
	// probeSize connections must all be late for a probe to be late.
	probeSize = 8
	// minProbeInterval bounds the cost of probes, each of which makes a system call and ends a batch of writes.
	// On loopback, the first write is already acknowledged, so no round trip separates two probes.
	minProbeInterval = time.Millisecond
	// Each conclusive probe changes the estimate by a factor of 1 + 1/stepDivisor.
	stepDivisor = 16
	// minDelay is the kernel's default timer slack, below which a deadline is imprecise.
	minDelay = 50 * time.Microsecond
	// targetDelay is the queueing delay at which a large room's rounds reach their target duration.
	targetDelay = 500 * time.Microsecond
	// minStandingDelay separates a standing queue from jitter. It is the target of CoDel (RFC 8289).
	minStandingDelay = 5 * time.Millisecond
	// maxDistantLateness is below the jitter of eight Internet clients.
	maxDistantLateness = time.Millisecond
	// The first inconclusive probe raises the estimate by backoffSteps, because a real queue may just have outgrown the second check.
	backoffSteps = 2
	// decayTime is the duration of inconclusive probes that halves the estimate.
	decayTime = 2500 * time.Millisecond
	// A standing queue raises the estimate to at most 1/linkDelayDivisor of LinkQueueDelay.
	linkDelayDivisor = minStandingDelay / targetDelay
)

// DelayEstimator tracks the median delay in the queues that all of a loop's clients share.
//
// A probe follows consecutive writes to probeSize different connections. A write is late if TCP
// has no acknowledgment for it after the connection's shortest round trip plus the estimate.
// One write that is not late proves that the shared queue is shorter, and lowers the estimate by one step.
//
// Late writes prove less, because Internet clients have jitter and delay their acknowledgments at any
// write rate. They raise the estimate only if LinkQueueDelay shows a standing queue too, or, up to
// targetDelay, if the acknowledgments follow too closely for either cause. Any other
// late probe is inconclusive, and lets the estimate decay until the links report a queue.
type DelayEstimator struct {
	// LinkQueueDelay is a recent queueing delay towards other nodes, which includes this machine's queues.
	LinkQueueDelay time.Duration

	loop          env.Loop
	timer         env.Timer
	delay         time.Duration
	probe         []probedWrite
	isProbing     bool
	nextProbeTime env.Instant // the earliest start of the next probe
	decay         *decay      // nil unless the last late probe was inconclusive
}

// decay lowers the estimate during a series of inconclusive probes. Like a window of TCP CUBIC, it stays
// near the last known value at first, because the links take some time to report a queue.
type decay struct {
	startTime  env.Instant
	startDelay time.Duration
}

func (d *decay) computeDelay(now env.Instant) time.Duration {
	age := float64(now.Sub(d.startTime)) / float64(decayTime)
	return time.Duration(float64(d.startDelay) * math.Exp2(-age*age*age))
}

// writeState is what is known about the acknowledgment of a probed write.
type writeState uint8

const (
	writePending      writeState = iota // its deadline has not passed
	writeLate                           // it missed its deadline, and waits for a second check
	writeSlightlyLate                   // it was acknowledged at the second check
	writeUnacknowledged
)

type probedWrite struct {
	conn         env.Conn
	endOffset    uint64
	state        writeState
	minRoundTrip time.Duration
	checkTime    env.Instant
}

func (w probedWrite) needsCheck() bool { return w.state == writePending || w.state == writeLate }

func (w probedWrite) isAcknowledged() bool { return env.GetTCPStatus(w.conn).AckedBytes >= w.endOffset }
func (w probedWrite) isNearby() bool       { return w.minRoundTrip < minStandingDelay }

// NewDelayEstimator must be called on loop.
func NewDelayEstimator(loop env.Loop) *DelayEstimator {
	e := &DelayEstimator{loop: loop, delay: targetDelay}
	e.timer = loop.AfterFunc(0, e.checkProbe)
	return e
}

// GetDelay returns the estimate.
func (e *DelayEstimator) GetDelay() time.Duration { return e.delay }

func (e *DelayEstimator) hasStandingQueue() bool { return e.LinkQueueDelay >= minStandingDelay }

func (e *DelayEstimator) getStandingCeiling() time.Duration {
	return e.LinkQueueDelay / linkDelayDivisor
}

// StartProbe begins a probe with the next write, unless one is in progress or began within minProbeInterval.
func (e *DelayEstimator) StartProbe() {
	if now := e.loop.Now(); !e.isProbing && now >= e.nextProbeTime {
		e.isProbing = true
		e.nextProbeTime = now.Add(minProbeInterval)
	}
}

// RecordWrite must directly follow a write to conn.
func (e *DelayEstimator) RecordWrite(conn env.Conn) {
	if !e.isProbing || len(e.probe) == probeSize || slices.ContainsFunc(e.probe, func(w probedWrite) bool { return w.conn == conn }) {
		return
	}
	status := env.GetTCPStatus(conn)
	switch {
	case status.WrittenBytes == 0: // conn has failed, or the platform reports nothing
	case status.AckedBytes >= status.WrittenBytes:
		e.finishPromptProbe()
	default:
		now := e.loop.Now()
		e.probe = append(e.probe, probedWrite{conn: conn, endOffset: status.WrittenBytes, minRoundTrip: status.MinRoundTrip, checkTime: now.Add(status.MinRoundTrip + e.delay)})
		e.scheduleCheck(now)
	}
}

func (e *DelayEstimator) checkProbe() {
	now := e.loop.Now()
	for index := range e.probe {
		switch write := &e.probe[index]; {
		case !write.needsCheck() || write.checkTime > now:
		case !write.isAcknowledged():
			recordMissedCheck(write)
		case write.state == writeLate:
			write.state = writeSlightlyLate
		default:
			e.finishPromptProbe()
			return
		}
	}
	e.scheduleCheck(now)
}

func recordMissedCheck(write *probedWrite) {
	if write.state == writeLate {
		write.state = writeUnacknowledged
		return
	}
	lateness := maxDistantLateness
	if write.isNearby() {
		lateness = minStandingDelay
	}
	write.state = writeLate
	write.checkTime = write.checkTime.Add(lateness)
}

func (e *DelayEstimator) scheduleCheck(now env.Instant) {
	const noCheck env.Instant = math.MaxInt64
	next := noCheck
	for _, write := range e.probe {
		if write.needsCheck() {
			next = min(next, write.checkTime)
		}
	}
	if next != noCheck {
		e.timer.Reset(next.Sub(now))
	} else if len(e.probe) == probeSize {
		e.finishLateProbe()
	}
}

func (e *DelayEstimator) finishPromptProbe() {
	e.finishProbe(e.delay - e.delay/(stepDivisor+1))
}

// showsShortQueue reports whether the acknowledgments of a late probe followed too closely for jitter or
// delayed acknowledgments. If all clients are nearby, they share a data center's network, and one slightly late
// write suffices. Beside distant clients, a nearby one is just an Internet client in the same city, with jitter of its own.
func (e *DelayEstimator) showsShortQueue() bool {
	var nearbyCount, slightlyLateCount int
	for _, write := range e.probe {
		if write.isNearby() {
			nearbyCount++
		}
		if write.state == writeSlightlyLate {
			slightlyLateCount++
		}
	}
	return slightlyLateCount == probeSize || nearbyCount == probeSize && slightlyLateCount > 0
}

func (e *DelayEstimator) finishLateProbe() {
	raised := e.delay + e.delay/stepDivisor
	switch isQueueShort := e.showsShortQueue(); {
	case isQueueShort && e.delay <= targetDelay:
		e.finishConclusiveProbe(min(raised, targetDelay))
	case isQueueShort:
		e.finishPromptProbe()
	case e.hasStandingQueue():
		// Single steps would need seconds to follow a queue that is already long.
		floor := (e.LinkQueueDelay - flow.TargetDelay) / linkDelayDivisor
		e.finishConclusiveProbe(max(e.delay, min(raised, e.getStandingCeiling()), floor))
	default:
		if e.decay == nil {
			e.delay = max(e.delay, min(e.delay+backoffSteps*e.delay/stepDivisor, targetDelay))
			e.decay = &decay{startTime: e.loop.Now(), startDelay: e.delay}
		}
		e.finishProbe(min(e.delay, e.decay.computeDelay(e.loop.Now())))
	}
}

func (e *DelayEstimator) finishConclusiveProbe(delay time.Duration) {
	e.decay = nil
	e.finishProbe(delay)
}

func (e *DelayEstimator) finishProbe(delay time.Duration) {
	e.delay = min(max(delay, minDelay), max(minStandingDelay, e.getStandingCeiling()))
	clear(e.probe)
	e.probe, e.isProbing = e.probe[:0], false
	e.timer.Stop()
}
