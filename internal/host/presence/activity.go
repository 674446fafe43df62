package presence

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// minPause is the time without presence after which a room's next value leaves at once.
const minPause = 250 * time.Millisecond

// Activity tells a cursor in motion, whose values can wait to share a packet, from one that begins to move.
type Activity struct {
	pauseTime env.Instant
	isBusy    bool
}

// RecordBroadcast precedes the sending of new values.
func (a *Activity) RecordBroadcast(now env.Instant) {
	a.isBusy, a.pauseTime = now < a.pauseTime, now.Add(minPause)
}

// GetWriteInterval returns how long after a link's last write the latest values may wait.
func (a *Activity) GetWriteInterval() time.Duration {
	if a.isBusy {
		return protocol.MinPresenceInterval
	}
	return 0
}
