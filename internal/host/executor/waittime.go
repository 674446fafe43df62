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
	estimate           waitEstimate
}

// waitEstimate has [app.Effects.WaitShare] and [app.Effects.IsWaitSampled].
type waitEstimate struct {
	share     float64
	isSampled bool
}

func (m *waitMeter) getShare() (share float64, isKnown bool) {
	return m.estimate.share, m.estimate.isSampled || !m.needsMeasurement()
}

func (m *waitMeter) needsMeasurement() bool { return m.remainingTurnCount > 0 }

// recordBatch takes the batch's last estimate.
func (m *waitMeter) recordBatch(duration time.Duration, estimate waitEstimate, turnCount int) {
	m.estimate = estimate
	m.remainingTurnCount = max(m.remainingTurnCount-turnCount, 0)
	if duration > time.Duration(turnCount)*maxBriefDuration && duration > maxCheapDuration {
		m.remainingTurnCount = measuredTurnCount
	}
}
