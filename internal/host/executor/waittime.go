package executor

import "time"

// maxMeasuredTurns bounds the turns that one slow batch causes to be measured.
const maxMeasuredTurns = 10_000

// waitMeter estimates the time for which a room's batches need no CPU, as when a handler sleeps or waits for the network.
//
// Measuring a turn's CPU time takes two system calls, which a brief turn must not pay for. So a batch whose turns are not brief
// earns one measured turn per maxBriefDuration that it took. For example, after a turn that slept for 100 ms the
// next 800 are measured, which covers a room that sleeps only in some turns. A room with only brief turns is never measured.
type waitMeter struct {
	remainingTurnCount int
	// lastWaitTime is that of the last batch.
	lastWaitTime time.Duration
}

func (m *waitMeter) needsCPUTime() bool { return m.remainingTurnCount > 0 }

// recordBatch takes the cpuTime of a batch if needsCPUTime was true at its start.
func (m *waitMeter) recordBatch(duration, cpuTime time.Duration, turnCount int) {
	if !m.needsCPUTime() {
		cpuTime = maxBatchDuration // Nothing shows that a longer batch has computed.
	}
	m.lastWaitTime = max(duration-cpuTime, 0)
	m.remainingTurnCount = max(m.remainingTurnCount-turnCount, 0)
	if duration > time.Duration(turnCount)*maxBriefDuration {
		m.remainingTurnCount = min(max(m.remainingTurnCount, int(duration/maxBriefDuration)), maxMeasuredTurns)
	}
}
