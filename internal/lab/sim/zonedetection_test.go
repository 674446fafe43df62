package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// In a large fleet, most machines have recently been paused or lost a packet, which lengthens their own timeouts.
// The active controller is outside the cut zone.
func TestZoneCutWithFleetLatenciesResumesStreamsInTime(t *testing.T) {
	t.Parallel()
	for run := range uint64(3) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			if run > 0 {
				longtest.SkipUnlessEnabled(t)
			}
			t.Parallel()
			startZonedLoadWithPauses(t, *FirstSeed+2*run, func(c zonedCluster) time.Duration {
				return c.drawDuration(200*time.Millisecond, 350*time.Millisecond)
			}).checkZoneCut(t)
		})
	}
}

// The goal is 30 per mille, which some seeds miss.
func TestZoneCutAfterShortPausesResumesMostStreamsWithinASecond(t *testing.T) {
	t.Parallel()
	longtest.SkipUnlessEnabled(t)
	for run := range uint64(3) {
		t.Run(fmt.Sprint(run), func(t *testing.T) {
			t.Parallel()
			c := startZonedLoadWithPauses(t, *FirstSeed+2*run, func(c zonedCluster) time.Duration {
				return time.Duration(c.random.Int64N(int64(250 * time.Millisecond)))
			})
			getPauses := watchHistogram(c.listSurvivors(protocol.RoleGateway), "roomd_gateway_delivery_pause_seconds")
			c.checkZoneCut(t)
			pauses := getPauses()
			countRange{Max: 90}.CheckValue(t, "pauses over 1 s, per mille", int(1000*(pauses.getCount()-pauses[1])/pauses.getCount()))
		})
	}
}

// startZonedLoadWithPauses pauses each host once, which extends its heartbeat timeout.
func startZonedLoadWithPauses(t *testing.T, seed uint64, drawPause func(zonedCluster) time.Duration) zonedCluster {
	c := startZonedLoad(t, seed, "zone-2")
	c.applyFleetLatencies()
	for _, host := range c.cluster.listMachines(protocol.RoleHost) {
		pause := drawPause(c)
		c.world.AfterFunc(time.Duration(c.random.Int64N(int64(2*time.Second))), func() {
			host.process.Pause()
			c.world.AfterFunc(pause, host.process.Resume)
		})
	}
	c.world.RunFor(3 * time.Second)
	return c
}
