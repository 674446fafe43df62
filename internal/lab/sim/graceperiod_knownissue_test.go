package sim

import (
	"testing"
	"time"

	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// See journal/bugs/clock-step-prolongs-a-grace-period.md.
func TestGracePeriodEndsAfterAClockStepsBack(t *testing.T) {
	const failure = "the frames after the grace period"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	r := startReplayTest(t)
	r.old.Conn().Abort()
	r.world.RunFor(time.Second)
	for _, host := range r.cluster.listMachines(protocol.RoleHost) {
		host.process.ClockOffset = -time.Hour
	}
	r.world.RunFor(whiteboard.Type.ResumeGracePeriod + time.Minute)
	r.Equal([]string{"leave"}, describeFrames(r.peer), failure)
}
