package loadgen

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestRouteDelayIsLimitedByTwoOtherRoutes(t *testing.T) {
	const now = time.Minute
	// A route with a queue still gets acknowledgments.
	createQueued := func(delay time.Duration) *routeProbe {
		return &routeProbe{delay: delay, path: &pathMonitor{route: &route{lastAckTime: now}}}
	}
	// A silent route gets none, and has not timed out yet.
	createSilent := func(delay time.Duration) *routeProbe {
		return &routeProbe{delay: delay, path: &pathMonitor{route: &route{lastAckTime: now - delay}}}
	}
	createFailed := func(delay time.Duration) *routeProbe {
		probe := createSilent(delay)
		probe.path.route.recordTimeout(now, delay)
		return probe
	}
	const short, long = time.Second, 9 * time.Second
	for name, test := range map[string]struct {
		probes   []*routeProbe // the first has the socket's route
		expected time.Duration
	}{
		"three long queues":            {[]*routeProbe{createQueued(long), createQueued(long), createQueued(long)}, long},
		"two long queues":              {[]*routeProbe{createQueued(long), createQueued(long), createQueued(short)}, short},
		"shortest queue":               {[]*routeProbe{createQueued(short), createQueued(long), createQueued(long), createQueued(long)}, short},
		"no queue":                     {[]*routeProbe{createQueued(0), createQueued(long), createQueued(long), createQueued(long)}, 0},
		"queue beside a zone cut":      {[]*routeProbe{createQueued(long), createFailed(long), createFailed(long)}, 0},
		"late timeout in the zone cut": {[]*routeProbe{createSilent(long), createFailed(long), createFailed(long)}, long},
	} {
		meter := sharedDelayMeter{probes: test.probes, measurementTime: now}
		assert.Equal(t, test.expected, meter.measureRouteDelay(test.probes[0].path, 1, now), name)
	}
}
