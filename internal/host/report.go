package host

import "github.com/mabrook-studio/roomd/internal/protocol"

func (h *Host) measureUsage() {
	measure := h.config.MeasureUsage
	if measure == nil || h.isMeasuringUsage {
		return
	}
	h.isMeasuringUsage = true
	var usage Usage
	h.loop.Go(func() { usage = measure() }, func() { h.usage, h.isMeasuringUsage = usage, false })
}

func (h *Host) buildReport() protocol.Report {
	statistics := h.executors.TakeStatistics()
	h.metrics.turnSeconds.Add(statistics.ComputeTime.Seconds())
	turns := h.turnMeter.GetHealth()
	report := protocol.Report{Turns: &turns, WorkDelay: statistics.GetMeanWait(), LaggingPeers: h.store.ListLaggingStores(), Host: &protocol.HostReport{
		RoomCount:       uint64(len(h.rooms.Items)),
		ActiveRoomCount: uint64(len(h.awakeRooms.Items)),
		CPUPermille:     h.usage.CPUPermille,
		MemoryPermille:  h.usage.MemoryPermille,
		MemoryBytes:     h.usage.MemoryBytes,
		MovedInCount:    h.mover.movedInCount,
		MovedOutCount:   h.mover.movedOutCount,

		UnreachableStores: h.store.ListUnreachableStores(),
	}}
	report.AcknowledgedCommits = h.store.GetAcknowledgedCommits()
	return report
}
