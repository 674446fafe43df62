package diagnosis

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyTheSilenceOfMostOfOneZoneCancelsTheExtensionsOfTheHostTimeout(t *testing.T) {
	for name, test := range map[string]struct {
		// silentCounts has the silent machines of each zone, which has six of hosts and six of stores.
		silentCounts [3]int
		observer     Observer
		isEvicted    bool
	}{
		"most of the zone":       {silentCounts: [3]int{7, 0, 0}, isEvicted: true},
		"and a few others":       {silentCounts: [3]int{12, 2, 2}, isEvicted: true},
		"half of the zone":       {silentCounts: [3]int{6, 0, 0}},
		"another zone":           {silentCounts: [3]int{1, 12, 0}},
		"many in the others too": {silentCounts: [3]int{12, 3, 3}},
		"relays are being found": {silentCounts: [3]int{12, 0, 0}, observer: Observer{IsBeingRerouted: true}},
		"longer host timeout":    {silentCounts: [3]int{12, 0, 0}, observer: Observer{HostTimeout: time.Second}},
	} {
		f, tracker := newFleet(18), new(Tracker)
		for index := range f.nodes[:36] {
			node := &f.nodes[index]
			node.Zone, node.HasHeartbeat, node.HasRecentLoss, node.expectedLateness = fmt.Sprint(index%3), true, true, time.Second
			if index/3 < test.silentCounts[index%3] {
				node.IsUnresponsive, node.HeartbeatAge = true, DefaultHostTimeout
			}
		}
		tracker.Observe(f.nodes, TickInterval)
		test.observer.HostTimeout = max(test.observer.HostTimeout, DefaultHostTimeout)
		assert.Equal(t, test.isEvicted, tracker.FindEvictionReason(&f.hosts[0], &test.observer) != "", name)
		assert.Empty(t, tracker.FindEvictionReason(&f.hosts[17], &test.observer), name)
	}
}
