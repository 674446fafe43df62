package executor

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// minInspectionLag is the uncharged time from which a turn's goroutines are inspected, which briefly stops the process.
	minInspectionLag = 200 * time.Millisecond
	// maxReloadCharge is about the wait for a full page from a healthy store.
	maxReloadCharge = 5 * time.Millisecond
)

// turnClock measures how much of a turn's duration is due to its room. The turn timeout applies to that.
//
// A turn is charged for the time in which it computes or blocks, and not for the time in which it waits for a CPU.
// Go has no clock per goroutine, so each interval is charged the CPU time that the process used in it, divided among all
// that needed a CPU. If nothing did, the turn is blocked and is charged the whole interval. No interval costs more
// than its nominal length, so a pause of the host, which delays the next check, costs at most that.
//
// That estimate undercharges a turn that is blocked while other work of its process waits for a CPU. Once it
// lags, the turn's own goroutines are therefore inspected, and an interval in which they are blocked counts in full.
//
// The wait for a load is due to the store, unless the turn has loaded the same page before.
//
// For example, a turn needs one second and its host gets a tenth of a core. After ten seconds it finishes, and has
// been charged one. A turn that loops on that host times out after at least 50 s, and one that deadlocks after about 5 s.
type turnClock struct {
	// observedTime is the sum of the intervals, and chargedTime the part that counts.
	observedTime, chargedTime time.Duration
	previous                  app.CPUSample
	loadedPages               map[pageIdentity]bool
}

// pageIdentity is equal for two loads that repeat each other. The first key alone does not
// suffice, because the loads of different missing keys all begin with the next key that exists.
type pageIdentity struct {
	start, end, firstKey string
	isReverse            bool
}

// addInterval takes the sample at the end of interval, during which the host's loop needed loopLoad CPUs.
func (c *turnClock) addInterval(interval time.Duration, sample app.CPUSample, loopLoad float64) {
	// The turn of a room that has just been isolated starts in the host, until it has a process.
	isComparable := c.observedTime > 0 && sample.IsOwnProcess == c.previous.IsOwnProcess && sample.CPUTime >= c.previous.CPUTime
	switch {
	case sample.RunnableCount == 0:
		c.chargedTime += interval
	case isComparable:
		// One sample can include threads that the loop has just woken, and that go back to sleep.
		demand := float64(max(min(sample.RunnableCount, c.previous.RunnableCount), 1))
		if sample.IsOwnProcess {
			demand += loopLoad
		}
		c.chargedTime += min(interval, time.Duration(float64(sample.CPUTime-c.previous.CPUTime)/demand))
	}
	c.observedTime += interval
	c.previous = sample
}

// needsInspection reports whether the next interval is a candidate for addBlockedInterval.
func (c *turnClock) needsInspection() bool { return c.observedTime-c.chargedTime >= minInspectionLag }

// addBlockedInterval replaces addInterval if the turn is known to need no CPU, whatever else in its process does.
func (c *turnClock) addBlockedInterval(interval time.Duration, sample app.CPUSample) {
	c.chargedTime += interval
	c.observedTime += interval
	c.previous = sample
}

// addLoad reports whether the turn has loaded page for keys before. A slow store adds at most maxReloadCharge to each such load.
func (c *turnClock) addLoad(keys protocol.KeyRange, page protocol.Page, wait time.Duration) (isReload bool) {
	identity := pageIdentity{start: string(keys.Start), end: string(keys.End), isReverse: keys.Reverse}
	if len(page.Entries) > 0 {
		identity.firstKey = string(page.Entries[0].Key)
	}
	if c.loadedPages[identity] {
		c.chargedTime += min(wait, maxReloadCharge)
		return true
	}
	if c.loadedPages == nil {
		c.loadedPages = map[pageIdentity]bool{}
	}
	c.loadedPages[identity] = true
	return false
}
