package pool

import (
	"sync/atomic"
	"time"
)

const (
	// A long turn continues a streak if the runtime had other work or none for at most 1/maxGapDivisor of its duration.
	maxGapDivisor = 4
	// A room must leave once it has had minStreakTurnCount turns in a streak of minStreakDuration. A pause of the store causes fewer.
	minStreakTurnCount = 3
	minStreakDuration  = time.Second
)

// contention finds the room that starves the others of its runtime. Only the holder uses it, except for waiterCount.
//
// Invariant: turns of over maxComputeWait do not keep rooms waiting for much longer than minStreakDuration.
// Waiting rooms take turns, so a timeout per wait cannot ensure that.
//
// For example, room A has consecutive turns of 200 ms, and B gets 20 frames per second. B would run five of them
// per second, until its sockets close. After one second A must leave, and B catches up.
type contention struct {
	// waiterCount counts the rooms that wait without a worker.
	waiterCount atomic.Int32
	// A streak is a series of long turns for which other rooms have waited, with only short gaps.
	streakStartTime, streakEndTime time.Time
}

// streakShare is a room's part of the streak that began at startTime.
type streakShare struct {
	startTime time.Time
	turnCount int
}

// recordTurn ends a turn that began at startTime, and reports whether its room must leave the runtime.
func (c *contention) recordTurn(share *streakShare, startTime time.Time) (mustLeave bool) {
	if c.waiterCount.Load() == 0 {
		return false
	}
	now := time.Now()
	duration := now.Sub(startTime)
	if duration <= maxComputeWait {
		return false
	}
	if startTime.Sub(c.streakEndTime) > duration/maxGapDivisor {
		c.streakStartTime = startTime
	}
	if c.streakEndTime = now; !share.startTime.Equal(c.streakStartTime) {
		*share = streakShare{startTime: c.streakStartTime}
	}
	share.turnCount++
	return share.turnCount >= minStreakTurnCount && now.Sub(c.streakStartTime) >= minStreakDuration
}
