package pacing

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const (
	// A socket gets up to maxSocketPresenceRate bytes of presence per second, and a room's sockets on one loop maxRoomPresenceRate.
	maxSocketPresenceRate = 64 << 10
	maxRoomPresenceRate   = 32 << 20
	// presenceBurst is how much unused time a socket can save.
	presenceBurst = 250 * time.Millisecond
	// maxPresenceWait bounds the time until a socket has the last values, however many there are.
	maxPresenceWait = 8 * time.Second

	presenceTimeUnit = 100 * time.Microsecond
)

// PresenceBudget limits the presence that one socket receives, which otherwise grows with the square of a room's size.
//
// Invariant: a socket gets all values that it lacks or none, so no sender is starved. It then waits for as long as those
// bytes take at its rate, and skips the values that are replaced meanwhile. For example, 200 cursors of 80 bytes
// reach a socket four times per second if the room has up to 512 sockets on its loop, and every 2 s if it has 4,096.
//
// The value is the end of that wait in units of presenceTimeUnit. It wraps, because a socket has only four bytes to spare.
type PresenceBudget uint32

func getPresenceTime(now env.Instant) PresenceBudget {
	return PresenceBudget(now.Sub(0) / presenceTimeUnit)
}

// getWait returns the time until the budget is available, which is negative if the socket has saved some.
func (b PresenceBudget) getWait(now env.Instant) time.Duration {
	wait := time.Duration(int32(b-getPresenceTime(now))) * presenceTimeUnit
	if wait > maxPresenceWait { // The value has wrapped.
		return -presenceBurst
	}
	return max(wait, -presenceBurst)
}

// IsAvailable reports whether the socket may receive presence.
func (b PresenceBudget) IsAvailable(now env.Instant) bool { return b.getWait(now) <= 0 }

// ChargeBytes follows a write of byteCount bytes to one of socketCount sockets. jitter is random from 0 to 1.
// It spreads the sockets' next writes, which would otherwise all be in one round, and delay the edits in it.
func (b *PresenceBudget) ChargeBytes(now env.Instant, byteCount, socketCount int, jitter float64) {
	rate := min(maxSocketPresenceRate, maxRoomPresenceRate/float64(max(socketCount, 1)))
	cost := min(time.Duration(float64(byteCount)/rate*float64(time.Second)), maxPresenceWait*2/3)
	wait := b.getWait(now) + time.Duration(float64(cost)*(0.5+jitter))
	*b = getPresenceTime(now.Add(min(wait, maxPresenceWait)))
}
