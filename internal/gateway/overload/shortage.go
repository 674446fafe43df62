package overload

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

// fullShortageDelay lets a shortage reach LevelTransferSessions, because transfers help only if they precede a long queue.
const fullShortageDelay = 300 * time.Millisecond

// RecordCPUShortage takes [env.Loop.GetCPUShortage] before each update, and raises the level as the queue that it predicts would.
// A machine whose packets need more CPU time than it gets has a queue of a second within two seconds, which is too late to save them.
func (p *Policy) RecordCPUShortage(now env.Instant, shortage float64) {
	if level := findLevel(time.Duration(shortage * float64(fullShortageDelay))); level >= p.level {
		p.level, p.holdStart = level, now
	}
}
