package reactor

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// A probe is a timer that starts after messagesPerProbe messages, so an idle loop has none. Its delay separates
	// it from the work that those messages cause, and is also the most lateness that one probe can report.
	messagesPerProbe = 8
	probeDelay       = 5 * time.Millisecond
	// idleLateness covers the kernel's timer slack and the wake-up of an idle CPU.
	idleLateness = 180 * time.Microsecond
	// averagedProbeCount keeps one late probe from raising the mean above idleLateness.
	averagedProbeCount = 128
	// maxMessageRate keeps a high rate, in messages per second, from amplifying the noise of that mean.
	maxMessageRate = 8000
	// averagingTime is the time constant of a loop's message rate and utilization.
	averagingTime = 400 * time.Millisecond
)

// pressureMeter estimates how many messages wait in a loop's sockets because the loop has no CPU.
// The pressure is that mean, up to 1.
//
// By Little's law, that is the message rate times the lateness of the loop's wake-ups. The lateness includes
// run queues, a container's quota and a hypervisor's steal time. The rate keeps a lightly loaded loop, whose
// batches would stay small, from reacting to a busy neighbor. See journal/batching.md.
type pressureMeter struct {
	messageCount  int // since lastProbeTime
	lastProbeTime env.Instant
	messageRate   float64
	lateness      time.Duration
	pressureBits  atomic.Uint64 // a float64, for other goroutines
}

// countMessage reports whether a probe must start.
func (m *pressureMeter) countMessage() bool {
	m.messageCount++
	return m.messageCount == messagesPerProbe
}

// recordProbe takes the lateness of a probe that expired while the loop was waiting.
func (m *pressureMeter) recordProbe(now env.Instant, lateness time.Duration) {
	m.messageRate = updateAverage(m.messageRate, time.Duration(m.messageCount)*time.Second, now.Sub(m.lastProbeTime))
	m.lateness += (min(lateness, probeDelay) - m.lateness) / averagedProbeCount
	queueLength := min(m.messageRate, maxMessageRate) * max(m.lateness-idleLateness, 0).Seconds()
	m.pressureBits.Store(math.Float64bits(min(queueLength, 1)))
	m.messageCount, m.lastProbeTime = 0, now
}

func (m *pressureMeter) getPressure() float64 { return math.Float64frombits(m.pressureBits.Load()) }

// updateAverage adds a sample to the exponential moving average of the ratio of amount to elapsed.
func updateAverage(average float64, amount, elapsed time.Duration) float64 {
	return (average*float64(averagingTime) + float64(amount)) / float64(averagingTime+elapsed)
}

// CountMessage implements [env.Loop].
func (l *Loop) CountMessage() {
	l.polls.selector.CountEvents(1)
	if l.pressure.countMessage() {
		l.startProbe()
	}
}

func (l *Loop) startProbe() {
	now := l.Now()
	l.probeDeadline = l.roundUpToPoll(now.Add(probeDelay))
	if delay := l.probeDeadline.Sub(now); l.probeTimer == nil {
		l.probeTimer = l.AfterFunc(delay, l.finishProbe)
	} else {
		l.probeTimer.Reset(delay)
	}
}

func (l *Loop) finishProbe() {
	if l.waitStart < l.probeDeadline && l.probeDeadline < l.iterationStart {
		l.pressure.recordProbe(l.Now(), l.iterationStart.Sub(l.probeDeadline))
	} else {
		l.startProbe() // it expired during a callback, and the loop's own work forms batches without a delay
	}
}

// GetCPUPressure implements [env.Loop].
func (l *Loop) GetCPUPressure() float64 { return l.pressure.getPressure() }
