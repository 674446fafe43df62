package diagnosis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestHoldIsShortOnlyAfterTheOutageOfAWholeZone(t *testing.T) {
	for name, test := range map[string]struct {
		isOneMachine, hasResponsiveNode bool
		expectedHoldTimes               [2]time.Duration
	}{
		"silent zone":         {expectedHoldTimes: [...]time.Duration{2 * time.Second, 8 * time.Second}},
		"a gateway responds":  {hasResponsiveNode: true, expectedHoldTimes: [...]time.Duration{20 * time.Second, 80 * time.Second}},
		"zone of one machine": {isOneMachine: true, expectedHoldTimes: [...]time.Duration{20 * time.Second, 80 * time.Second}},
	} {
		f := trackedFleet{fleet: newFleet(6)}
		host, gateway := &f.hosts[0], &f.gateways[0]
		host.Zone, gateway.Zone = "c", "c"
		if test.isOneMachine {
			gateway.Machine = host.Machine
		}
		for _, expected := range test.expectedHoldTimes {
			host.IsUnresponsive, gateway.IsUnresponsive = true, !test.hasResponsiveNode
			f.RecordEviction(host, ReasonHeartbeatTimeout)
			f.runFor(10 * time.Second)
			host.Incarnation++
			host.IsUnresponsive, gateway.IsUnresponsive = false, false
			f.runFor(expected - time.Second)
			assert.True(t, host.IsDegraded, "%s: before %v", name, expected)
			f.runFor(2 * time.Second)
			assert.False(t, host.IsDegraded, "%s: after %v", name, expected)
			assert.Less(t, f.GetCondition(host.ID).WorkShare, 0.1, name)
		}
	}
}
