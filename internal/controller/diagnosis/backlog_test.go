package diagnosis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyAQueueThatBeganAmongOthersIsABacklog(t *testing.T) {
	for name, test := range map[string]struct {
		// queueCount hosts have a queue during the surge, and host-0 keeps its own if isQueueLasting.
		queueCount                 int
		isQueueLasting, isDegraded bool
		expectedReason             string
	}{
		"only queue of a surge":          {queueCount: 1, isQueueLasting: true, expectedReason: ReasonStall},
		"last queue of a surge":          {queueCount: 5, isQueueLasting: true},
		"new queue after a surge":        {queueCount: 5, expectedReason: ReasonStall},
		"last queue, on a degraded host": {queueCount: 5, isQueueLasting: true, isDegraded: true, expectedReason: ReasonStall},
	} {
		f := trackedFleet{fleet: newFleet(12)}
		setOutput(f.hosts, 1000)
		f.runFor(time.Minute)
		setOutput(f.hosts, 4000)
		setDelay(f.hosts[:5], faultDelay)
		setDelay(f.hosts[:test.queueCount], minSaturationDelay)
		f.Observe(f.nodes, TickInterval)
		setDelay(f.hosts, 0)
		if !test.isQueueLasting {
			f.Observe(f.nodes, TickInterval)
		}
		f.stallHosts(f.hosts[:1])
		f.hosts[0].IsDegraded = test.isDegraded
		f.hosts[0].stallDuration = tentativeStallDelay
		f.Observe(f.nodes, TickInterval)
		assert.Equal(t, test.expectedReason, f.FindEvictionReason(&f.hosts[0], &Observer{HostTimeout: DefaultHostTimeout}), name)
	}
}

func TestBacklogOutlastsABriefGapWhileAnotherHostHasOne(t *testing.T) {
	for gap, expectedReason := range map[time.Duration]string{500 * time.Millisecond: "", 1500 * time.Millisecond: ReasonStall} {
		f := trackedFleet{fleet: newFleet(12)}
		setOutput(f.hosts, 1000)
		f.runFor(time.Minute)
		setOutput(f.hosts, 4000)
		setDelay(f.hosts[:5], minSaturationDelay)
		f.Observe(f.nodes, TickInterval)
		setDelay(f.hosts, 0)
		setDelay(f.hosts[1:2], minSaturationDelay)
		for range gap / TickInterval {
			f.Observe(f.nodes, TickInterval)
		}
		f.stallHosts(f.hosts[:1])
		setDelay(f.hosts[1:2], minSaturationDelay)
		f.hosts[0].stallDuration = tentativeStallDelay
		f.Observe(f.nodes, TickInterval)
		assert.Equal(t, expectedReason, f.FindEvictionReason(&f.hosts[0], &Observer{HostTimeout: DefaultHostTimeout}), gap)
	}
}
