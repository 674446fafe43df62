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
			c := startZonedLoad(t, *FirstSeed+2*run, "zone-2")
			c.applyFleetLatencies()
			for _, host := range c.cluster.listMachines(protocol.RoleHost) {
				pause := c.drawDuration(200*time.Millisecond, 350*time.Millisecond)
				c.world.AfterFunc(time.Duration(c.random.Int64N(int64(2*time.Second))), func() {
					host.process.Pause()
					c.world.AfterFunc(pause, host.process.Resume)
				})
			}
			c.world.RunFor(3 * time.Second)
			c.checkZoneCut(t)
		})
	}
}
