package link

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxCoalescedSize is the output from which a longer wait would save no packet, even with segmentation offload.
const maxCoalescedSize = 48 << 10

type coalescing struct {
	lastFlush env.Instant
	timer     env.Timer
	// dueTime is when the waiting messages must be written, or zero.
	dueTime env.Instant
	// minInterval is that of [Link.SetMinWriteInterval].
	minInterval time.Duration
}

// SetMinWriteInterval makes the following calls of Send and SendCoalesced coalesce their messages
// for at least interval. Zero ends that, and leaves the earlier messages waiting.
func (l *Link) SetMinWriteInterval(interval time.Duration) { l.coalescing.minInterval = interval }

// SendCoalesced is like Send, unless the link's last write was less than interval ago.
// Then message shares the next write, which is at most interval after the last.
func (l *Link) SendCoalesced(message protocol.Message, interval time.Duration) {
	c, loop := &l.coalescing, l.endpoint.loop
	l.SendLazily(message)
	dueTime := c.lastFlush.Add(max(interval, c.minInterval))
	switch delay := dueTime.Sub(loop.Now()); {
	case delay <= 0 || len(l.output) >= maxCoalescedSize:
		l.scheduleFlush()
	case l.isFlushDue || c.dueTime != 0 && c.dueTime <= dueTime:
	case c.timer == nil:
		c.dueTime = dueTime
		c.timer = loop.AfterFunc(delay, func() {
			if c.dueTime != 0 {
				l.scheduleFlush()
			}
		})
	default:
		c.dueTime = dueTime
		c.timer.Reset(delay)
	}
}

func (c *coalescing) recordFlush(now env.Instant) { c.lastFlush, c.dueTime = now, 0 }
