package reactor

import (
	"errors"
	"fmt"
	"runtime"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// minReadsPerPeriod is the mean size below which batches would add latency and save almost nothing.
	minReadsPerPeriod = 2
	// A connection is exempt from batching after maxConsecutiveReads reads that each followed the previous one within
	// maxConsecutiveReadPeriods. Its client sends a stream or waits for each reply, so a delay would lower its rate.
	maxConsecutiveReads       = 3
	maxConsecutiveReadPeriods = 2.5
)

// readBatcher reads the clients of a busy loop once per period, at multiples of it on the wall clock.
//
// A message costs each process on its path a wake-up and a system call, unless it travels with others. A batch keeps
// its size from hop to hop, so the first hop is the one to wait: its batch then shares the packets between nodes,
// the log entries and the syncs. Gateways with synchronized clocks also share them with each other. See journal/wake-ups.md.
//
// The batched connections are in a second poller. The invariant is that the loop either watches that poller's
// descriptor, and then reads without a delay, or wakes at nextReadTime. A connection that is paused or has
// a backlog is in the loop's own poller, so flow control never waits for a period.
//
// For example, a gateway gets 2,500 frames/s from many sockets. With a period of 3 ms it wakes 333 times per second for
// them instead of 2,500, and sends each host one packet per period. When the rate falls, it watches the descriptor again.
type readBatcher struct {
	loop   *Loop
	poller *poller
	period time.Duration

	isDelaying   bool
	nextReadTime env.Instant // valid while isDelaying

	readRate     float64 // a moving average, in reads per second
	lastPollTime env.Instant
}

// readHistory decides which poller watches a connection.
type readHistory struct {
	lastReadTime         env.Instant
	consecutiveReadCount uint8 // up to maxConsecutiveReads
	allowsBatching       bool
	isBatched            bool
}

// EnableReadBatching lets input of the connections that [env.AllowReadBatching] has marked wait for up to period,
// which must be positive. It must be called from outside the loop. After a failure, the loop continues to read at once.
func (l *Loop) EnableReadBatching(period time.Duration) error {
	if runtime.GOOS != "linux" {
		return fmt.Errorf("read batching on %s: %w", runtime.GOOS, errors.ErrUnsupported)
	}
	poller, err := newPoller()
	if err != nil {
		return err
	}
	l.Call(func() {
		b := &readBatcher{loop: l, poller: poller, period: period, lastPollTime: l.Now()}
		if err = l.registerDescriptor(poller.fd, b, interest{read: true}); err != nil {
			poller.close()
			return
		}
		l.readBatcher = b
	})
	return err
}

func (b *readBatcher) onReady(readiness) { b.queueReads() }

// queueReads queues the batched connections that have input, and decides when to do so again.
func (b *readBatcher) queueReads() {
	l, now, events := b.loop, b.loop.Now(), b.poller.waitForEvents(0)
	for _, event := range events {
		l.ready.addEvent(event, l.getClass(event.fd))
	}
	b.readRate = updateAverage(b.readRate, time.Duration(len(events))*time.Second, now.Sub(b.lastPollTime))
	b.lastPollTime = now

	if shouldDelay := b.readRate*b.period.Seconds() >= minReadsPerPeriod; shouldDelay != b.isDelaying {
		if l.poller.setInterest(b.poller.fd, interest{read: !shouldDelay}) == nil {
			b.isDelaying = shouldDelay
		}
	}
	if len(events) == maxEventsPerWait { // More are ready.
		b.nextReadTime, l.hasBacklog = now, true
	} else {
		b.nextReadTime = now.Add(env.GetTimeToNextInstant(l, b.period))
	}
}

// getTimeToNextRead returns at most limit. b may be nil.
func (b *readBatcher) getTimeToNextRead(limit time.Duration) time.Duration {
	if b == nil || !b.isDelaying {
		return limit
	}
	return min(max(b.nextReadTime.Sub(b.loop.Now()), 0), limit)
}

// queueDueReads runs once per iteration. b may be nil.
func (b *readBatcher) queueDueReads() {
	if b != nil && b.isDelaying && b.nextReadTime <= b.loop.iterationStart {
		b.queueReads()
	}
}

// AllowReadBatching implements [env.AllowReadBatching].
func (c *conn) AllowReadBatching() { c.reads.allowsBatching = c.loop.readBatcher != nil }

// recordRead moves the connection to the poller that suits its recent reads.
func (c *conn) recordRead() {
	r := &c.reads
	if !r.allowsBatching {
		return
	}
	now := c.loop.iterationStart
	if now.Sub(r.lastReadTime).Seconds() < maxConsecutiveReadPeriods*c.loop.readBatcher.period.Seconds() {
		r.consecutiveReadCount = min(r.consecutiveReadCount+1, maxConsecutiveReads)
	} else {
		r.consecutiveReadCount = 0
	}
	r.lastReadTime = now
	c.setBatched(r.consecutiveReadCount < maxConsecutiveReads && c.registered == interest{read: true})
}

// setBatched leaves the connection in its poller if the other one has no room for it.
func (c *conn) setBatched(isBatched bool) {
	if isBatched != c.reads.isBatched && c.loop.getPoller(isBatched).addDescriptor(c.fd, c.registered) == nil {
		c.loop.getPoller(c.reads.isBatched).removeDescriptor(c.fd)
		c.reads.isBatched = isBatched
	}
}

func (l *Loop) getPoller(isBatched bool) *poller {
	if isBatched {
		return l.readBatcher.poller
	}
	return l.poller
}
