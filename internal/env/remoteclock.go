package env

import "time"

// clockPeriod is long enough that a queue of some seconds does not delay all samples of two periods.
const clockPeriod = 16 * time.Second

// RemoteClock converts instants to lower bounds on a peer's clock. It uses the least delayed sample
// of the current and the previous clockPeriod. Older ones would accumulate the drift between the clocks.
type RemoteClock struct {
	offsets     [2]Instant
	periodStart Instant
	hasSamples  bool
}

// AddSample takes a reading of the peer's clock that has arrived at now.
func (c *RemoteClock) AddSample(remoteTime, now Instant) {
	switch offset := remoteTime - now; {
	case !c.hasSamples:
		*c = RemoteClock{offsets: [...]Instant{offset, offset}, periodStart: now, hasSamples: true}
	case now.Sub(c.periodStart) >= clockPeriod:
		c.offsets, c.periodStart = [...]Instant{c.offsets[1], offset}, now
	default:
		c.offsets[1] = max(c.offsets[1], offset)
	}
}

// HasSamples reports whether ConvertTime may be called.
func (c *RemoteClock) HasSamples() bool { return c.hasSamples }

// ConvertTime returns a time that the peer's clock had reached at local.
func (c *RemoteClock) ConvertTime(local Instant) Instant {
	return local + max(c.offsets[0], c.offsets[1])
}
