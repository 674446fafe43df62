package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestGracePeriodEndsAfterAClockStepsBack(t *testing.T) {
	// More sockets than one turn of the sweep handles.
	const socketCount = 300
	for name, injectFault := range map[string]func(r replayTest){
		"step": func(replayTest) {},
		"takeover": func(r replayTest) {
			r.lastCommitter.Kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := startReplayTest(t)
			clients := []*recordingClient{r.old}
			for r.session = ""; len(clients) < socketCount; {
				clients = append(clients, r.dialWithCursor(0, ""))
			}
			r.world.RunFor(2 * time.Second)
			for _, client := range clients {
				client.Conn().Abort()
			}
			r.world.RunFor(time.Second)
			injectFault(r)
			for _, host := range r.cluster.listMachines(protocol.RoleHost) {
				host.process.ClockOffset = -time.Hour
			}
			r.world.RunFor(whiteboard.Type.ResumeGracePeriod - 2*time.Second)
			r.Empty(describeFrames(r.peer))
			r.world.RunFor(5 * time.Second)
			r.Equal(slices.Repeat([]string{"leave"}, socketCount), describeFrames(r.peer))
		})
	}
}

func TestSocketResumesAfterAClockStepsBack(t *testing.T) {
	r := startReplayTest(t)
	r.old.Conn().Abort()
	r.world.RunFor(time.Second)
	for _, host := range r.cluster.listMachines(protocol.RoleHost) {
		host.process.ClockOffset = -time.Hour
	}
	r.world.RunFor(time.Second)
	r.sendAndWait(r.peer, formatPut(1))
	r.requireReplay(1, "update 1")
	r.world.RunFor(time.Minute)
	r.Equal([]string{"ack 1"}, describeFrames(r.peer))
}
