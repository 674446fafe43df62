package turnqueue

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A group of turns is complete at either of these limits.
const (
	maxGroupDuration  = 300 * time.Millisecond
	maxGroupTurnCount = protocol.StreamWindowEvents
)

// meanDuration is the mean duration of a sender's recent turns, which converts turn time to a credit of events.
// It covers the current group of turns and the previous one, so cheap turns stop counting after about 0.6 s of costly ones.
//
// Suppose that a gateway alternates between two turns of 100 ms and 25 cheap edits. Their mean of 7 ms allows 13 events
// per period. The costly turns alone would allow one, and the room would be idle while the edits wait in the gateway.
type meanDuration struct {
	current, previous turnGroup
}

type turnGroup struct {
	duration  time.Duration
	turnCount int
}

func (m *meanDuration) addTurn(duration time.Duration) {
	if m.current.duration >= maxGroupDuration || m.current.turnCount >= maxGroupTurnCount {
		m.previous, m.current = m.current, turnGroup{}
	}
	m.current.duration += duration
	m.current.turnCount++
}

// computeMean returns zero before the first turn.
func (m *meanDuration) computeMean() time.Duration {
	return (m.current.duration + m.previous.duration) / time.Duration(max(m.current.turnCount+m.previous.turnCount, 1))
}
