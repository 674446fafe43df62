package membership

import "github.com/mabrook-studio/roomd/internal/env"

// outputMeter derives [protocol.Report.OutputKiBPerSecond] from a running total.
type outputMeter struct {
	totalBytes   uint64
	sampleTime   env.Instant
	kibPerSecond uint32
}

func (m *outputMeter) recordTotal(totalBytes uint64, now env.Instant) {
	elapsed := max(now.Sub(m.sampleTime), ReportInterval)
	m.kibPerSecond = uint32(float64((totalBytes-m.totalBytes)>>10) / elapsed.Seconds())
	m.totalBytes = totalBytes
	m.sampleTime = now
}
