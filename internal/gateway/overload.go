package gateway

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/gateway/overload"
	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

type overloadMetrics struct {
	loops   *prometheus.GaugeVec
	changes *prometheus.CounterVec
}

func newOverloadMetrics(registerer prometheus.Registerer, loopCount int) overloadMetrics {
	factory := promauto.With(registerer)
	m := overloadMetrics{
		loops: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "roomd_gateway_overload_loops", Help: "Event loops at each overload level.",
		}, []string{"level"}),
		changes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "roomd_gateway_overload_changes_total", Help: "Changes of a loop's overload level, by the new level.",
		}, []string{"level"}),
	}
	m.loops.WithLabelValues(overload.LevelNormal.String()).Set(float64(loopCount))
	return m
}

func (m overloadMetrics) recordChange(previous, level overload.Level) {
	m.loops.WithLabelValues(previous.String()).Dec()
	m.loops.WithLabelValues(level.String()).Inc()
	m.changes.WithLabelValues(level.String()).Inc()
}

// updateOverload runs once per [overload.UpdateInterval].
func (w *worker) updateOverload(now env.Instant) {
	previous, linkDelay := w.overload.GetLevel(), w.findMedianQueueDelay()
	w.delayEstimator.LinkQueueDelay = linkDelay
	sparsity := w.measureLinkSparsity()
	shortage := w.measureCPUShortage(sparsity)
	w.overload.RecordCPUShortage(now, shortage)
	w.overload.Update(now, overload.Signals{
		LinkDelay: linkDelay, LoopDelay: time.Duration(w.gateway.loopDelay.Load()), IsOutlier: w.isDegraded(),
	})
	w.scheduler.SetMaxRound(w.overload.GetMaxRound())
	if w.overload.GetLevel() != previous {
		w.reportOverloadLevel(previous, shortage)
	}
	w.endpoint.SetCongested(w.overload.IsMachineCongested(now))
	w.requestWriteIntervals(selectWriteIntervals(w.overload.GetLevel(), w.overload.HasRecentDelay(now), sparsity))
	w.probeLinks(now)
	w.probeClients(now)
	w.transferCostliestSessions()
	w.transferIdleSessions()
}

// measureCPUShortage counts steal time only as far as the links are sparse. On dense links, a queue forms larger batches, which drain it.
func (w *worker) measureCPUShortage(sparsity float64) float64 {
	if sparsity == 0 {
		return 0
	}
	return sparsity * w.loop.GetCPUShortage()
}

// allSilentThreshold is the interval of a host's keepalives on a link with streams.
const allSilentThreshold = 400 * time.Millisecond

func (w *worker) probeLinks(now env.Instant) {
	count := w.overload.CountNeededLinkWrites()
	if count == 0 {
		return
	}
	for _, incarnation := range slices.Sorted(maps.Keys(w.hosts)) {
		if h := w.hosts[incarnation]; count > 0 && h.isEstablished() {
			w.overload.RecordLinkWrite(now, h.link.WriteKeepalive())
			count--
		}
	}
}

// probeClients pings a few clients if no host has been heard for a while. A stall also stops
// the output for clients, so unless a write was in flight when it began, no sample would show it.
func (w *worker) probeClients(now env.Instant) {
	count := w.overload.CountNeededClientWrites()
	if count == 0 || !w.areAllHostsSilent(now) {
		return
	}
	for range min(count, w.sockets.Len()) {
		if s := w.sockets.sockets[w.loop.Rand().IntN(w.sockets.Len())]; s.state == socketOpen && s.conn.Buffered() == 0 {
			s.writePing()
		}
	}
}

// areAllHostsSilent requires several hosts with streams, because a single one has more probably failed itself.
func (w *worker) areAllHostsSilent(now env.Instant) bool {
	const minSilentCount = 3
	silentCount := 0
	for _, h := range w.hosts {
		if h.isEstablished() && len(h.streams) > 0 {
			if now.Sub(h.link.LastReceived()) < allSilentThreshold {
				return false
			}
			silentCount++
		}
	}
	return silentCount >= minSilentCount
}

// transferCostliestSessions ranks only the busy streams, which include all with recent output.
func (w *worker) transferCostliestSessions() {
	if w.overload.CountAllowedTransfers(0) == 0 {
		return
	}
	streams := slicesx.Filter(w.busyStreams, func(st *stream) bool { return st.sessionCount > 0 })
	slices.SortStableFunc(streams, func(a, b *stream) int { return cmp.Compare(b.estimateRecentOutput(), a.estimateRecentOutput()) })
	for _, st := range streams {
		backlogBytes := st.output.Used
		maxCount := w.overload.CountAllowedTransfers(backlogBytes)
		if maxCount == 0 {
			return
		}
		w.overload.RecordTransfers(st.requestTransfers(maxCount), backlogBytes)
	}
}

// transferIdleSessions moves the sessions that transferCostliestSessions does not reach.
// They save only their pings, but they close with all other sockets if the machine's queue grows.
func (w *worker) transferIdleSessions() {
	const maxVisitCount = 256
	count, sockets := w.overload.CountAllowedIdleTransfers(), w.sockets.sockets
	if count == 0 || len(sockets) == 0 || !w.hasTransferTarget() {
		return
	}
	start := w.loop.Rand().IntN(len(sockets))
	for offset := 0; offset < min(maxVisitCount, len(sockets)) && count > 0; offset++ {
		if s := sockets[(start+offset)%len(sockets)]; !s.stream.isBusy && s.canTransfer() && !s.isTransferRequested() {
			s.requestTransfer(func() {})
			count--
		}
	}
}

// estimateRecentOutput returns the bytes that the stream's sockets still lack, plus those that have arrived for them since its last acknowledgment.
func (st *stream) estimateRecentOutput() int {
	return (st.output.Used + st.acks.unacknowledgedBytes) * st.openSocketCount
}

func (w *worker) findMedianQueueDelay() time.Duration {
	delays := make([]time.Duration, 0, len(w.hosts))
	for _, host := range w.hosts {
		if len(host.streams) > 0 { // An unused link has no recent round trip.
			delays = append(delays, host.link.GetQueueDelay())
		}
	}
	return peerhealth.FindMedian(delays)
}

// getPingDelay returns the silence after which a client is pinged. An overload postpones that
// by only one sweep of all sockets, because proxies commonly close a connection after a silence of PeerTimeout's default.
func (w *worker) getPingDelay() time.Duration {
	delay := w.config.PeerTimeout / 2
	if w.overload.IsSavingPackets() {
		delay += w.config.PeerTimeout / sweepsPerPeerTimeout
	}
	return delay
}

func (w *worker) isDegraded() bool {
	return w.view != nil && w.view.FindByIncarnation(w.incarnation).State == protocol.MemberDegraded
}

// refusesAllJoins reports whether the worker refuses each upgrade, for a reason that also fails the gateway's readiness check.
func (w *worker) refusesAllJoins() bool {
	return w.isDraining || w.view == nil || w.overload.RefusesJoins()
}

func (w *worker) reportOverloadLevel(previous overload.Level, cpuShortage float64) {
	level := w.overload.GetLevel()
	w.gateway.overloadMetrics.recordChange(previous, level)
	severity := slog.LevelInfo
	switch {
	case max(level, previous) <= overload.LevelDelayPresence: // Ordinary load causes these changes.
		severity = slog.LevelDebug
	case level > previous:
		severity = slog.LevelWarn
	}
	w.config.Logger.Log(context.Background(), severity, "the overload level changed",
		"overload_level", level.String(), "previous", previous.String(), "delay", w.overload.GetDelay(),
		"cpu_shortage", cpuShortage, "is_degraded", w.isDegraded())
}
