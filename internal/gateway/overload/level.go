// Package overload decides what a gateway's loop gives up while it is short of CPU time or bandwidth.
//
// A room without edits needs no output, but its sockets close if its host's confirmations are late. Those share
// the machine's queues with the output of large rooms, which is most of the bytes. The [Policy] therefore keeps those
// queues short. What does not fit waits in the rooms' broadcast logs, where it delays nobody else and is stored once.
// See journal/slow-gateways.md.
package overload

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/flow"
)

// Level is the last step that a loop has taken. Each level includes those below it.
type Level uint8

const (
	// LevelNormal gives up nothing.
	LevelNormal Level = iota
	// LevelDelayPresence writes presence less often.
	LevelDelayPresence
	// LevelSlowSpectators writes to a large room's sockets that do not send four times per second.
	LevelSlowSpectators
	// LevelLimitOutput does so once per second, and limits their bytes while the machine's output queues.
	// It also postpones the packets that no edit needs. See [Policy.IsSavingPackets].
	LevelLimitOutput
	// LevelRefuseJoins sends new clients to other gateways. It has no effect unless the gateway is an outlier.
	LevelRefuseJoins
	// LevelTransferSessions sends open sessions there too, under the same condition.
	LevelTransferSessions
	// LevelCloseSockets closes the sockets that the byte limit would put too far behind.
	LevelCloseSockets
)

// levels has the delay above which each level begins, and its time between two writes to a spectator.
//
// The first two levels have none. With 20 ms, rooms of spectators took 39% less of a gateway's CPU time, but rooms whose
// sockets all send now and then gained little, and were slower. Use it if most sockets only watch. See journal/slow-gateways.md.
var levels = [...]struct {
	name              string
	minDelay          time.Duration
	spectatorInterval time.Duration
}{
	LevelNormal:           {"normal", 0, 0},
	LevelDelayPresence:    {"delay_presence", flow.ToleratedQueueDelay, 0},
	LevelSlowSpectators:   {"slow_spectators", 50 * time.Millisecond, 250 * time.Millisecond},
	LevelLimitOutput:      {"limit_output", 150 * time.Millisecond, time.Second},
	LevelRefuseJoins:      {"refuse_joins", 200 * time.Millisecond, time.Second},
	LevelTransferSessions: {"transfer_sessions", 250 * time.Millisecond, time.Second},
	LevelCloseSockets:     {"close_sockets", minLagLimit, time.Second},
}

func (l Level) String() string { return levels[l].name }

// findLevel returns the highest level whose threshold delay exceeds.
func findLevel(delay time.Duration) Level {
	level := LevelNormal
	for level < LevelCloseSockets && delay > levels[level+1].minDelay {
		level++
	}
	return level
}
