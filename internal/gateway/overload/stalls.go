package overload

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// minOwnStall is longer than any queue of the gateway's machine, because a longer one closes all its sockets.
const minOwnStall = protocol.HandoffDeadline

// Stalls records for how long one socket's connection has accepted no output since the socket last caught up.
// The invariant is that only the rest of its lag is attributed to the byte limit. The zero value has no stall.
//
// Suppose that a zone with a third of the spectators is cut off for 10 s. When it heals, their backlog
// starts the byte limit. They are then 10 s behind, although the gateway has withheld nothing.
type Stalls struct {
	// startTime is that of the latest stall, and longStallEndTime the end of the latest one that lasted minOwnStall.
	startTime, longStallEndTime env.Instant
	// ownLag is the part of the socket's lag that its stalls explain.
	ownLag time.Duration
}

// RecordStart follows a write that the connection has not accepted in full.
func (s *Stalls) RecordStart(now env.Instant) { s.startTime = now }

// RecordEnd follows when the connection has accepted the rest.
func (s *Stalls) RecordEnd(now env.Instant) {
	duration := now.Sub(s.startTime)
	s.ownLag += duration
	if duration >= minOwnStall {
		s.longStallEndTime = now
	}
}

// Lag describes the first broadcast that the byte limit has withheld from a socket.
type Lag struct {
	// Added is the part of its age that the socket's stalls do not explain.
	Added time.Duration
	// Wait is the time since its arrival, or since the end of the socket's own stall if that is later.
	Wait time.Duration
}

// MeasureLag takes the arrival time of that broadcast. s may be nil.
func (s *Stalls) MeasureLag(arrivalTime, now env.Instant) Lag {
	age := now.Sub(arrivalTime)
	if s == nil {
		return Lag{Added: age, Wait: age}
	}
	s.ownLag = min(s.ownLag, age)
	return Lag{Added: age - s.ownLag, Wait: now.Sub(max(arrivalTime, s.longStallEndTime))}
}
