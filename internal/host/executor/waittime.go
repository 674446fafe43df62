package executor

import "time"

// measuredTurnCount is the number of turns after a slow batch that set [app.Event.MeasuresWait].
const measuredTurnCount = 10_000

// waitMeter has the share of a room's turn time that needs no CPU, as when a handler sleeps or waits for the network.
//
// A room with only brief turns is never measured. Time counts as CPU time unless a measurement shows otherwise,
// so a room that computes only in rare turns keeps its whole load.
type waitMeter struct {
	remainingTurnCount int
	waitShare          float64
}

func (m *waitMeter) needsMeasurement() bool { return m.remainingTurnCount > 0 }

// recordBatch takes the batch's last [app.Effects.WaitShare].
func (m *waitMeter) recordBatch(duration time.Duration, waitShare float64, turnCount int) {
	m.waitShare = waitShare
	m.remainingTurnCount = max(m.remainingTurnCount-turnCount, 0)
	if duration > time.Duration(turnCount)*maxBriefDuration && duration > maxCheapDuration {
		m.remainingTurnCount = measuredTurnCount
	}
}
