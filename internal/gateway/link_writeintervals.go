package gateway

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/gateway/overload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// With hundreds of hosts, a link carries a few messages per second. Each is then a packet, and causes another for TCP's
// acknowledgment. An overloaded loop therefore asks its hosts to let presence, and then broadcasts, wait for their keepalives.
// With few hosts, messages share packets without that wait, so it shrinks with the number of links. See journal/gateway-packets.md.
const (
	// Links count as dense up to maxDenseLinkCount, and as fully sparse from minSparseLinkCount.
	maxDenseLinkCount  = 8
	minSparseLinkCount = 64
	// maxWriteInterval is the keepalive interval of a link with streams.
	maxWriteInterval = 400 * time.Millisecond
	// Intervals are multiples of writeIntervalStep, so that a link which gains or loses its streams rarely changes them.
	writeIntervalStep = 50 * time.Millisecond
	// maxIntervalRequestCount bounds the writes that one update adds to the machine's queue.
	maxIntervalRequestCount = 100
)

// measureLinkSparsity rises from 0 to 1 with the number of links that have streams.
func (w *worker) measureLinkSparsity() float64 {
	usedCount := 0
	for _, h := range w.hosts {
		if len(h.streams) > 0 {
			usedCount++
		}
	}
	return min(max(float64(usedCount-maxDenseLinkCount)/(minSparseLinkCount-maxDenseLinkCount), 0), 1)
}

// selectWriteIntervals lets edits wait only on a machine that has had a delay. Steal time alone raises the level of many that never get one.
func selectWriteIntervals(level overload.Level, hasRecentDelay bool, sparsity float64) (intervals protocol.WriteIntervals) {
	interval := time.Duration(sparsity * float64(maxWriteInterval)).Round(writeIntervalStep)
	if level >= overload.LevelSlowSpectators {
		intervals.PresenceMilliseconds = uint32(interval.Milliseconds())
	}
	if level >= overload.LevelLimitOutput && hasRecentDelay {
		intervals.BroadcastMilliseconds = uint32(interval.Milliseconds())
	}
	return intervals
}

// requestWriteIntervals sends intervals to the hosts that have others. Only longer ones are worth a packet of their own.
func (w *worker) requestWriteIntervals(intervals protocol.WriteIntervals) {
	var outdated []protocol.Incarnation
	for incarnation, h := range w.hosts {
		if h.writeIntervals != intervals && h.isEstablished() && len(h.streams) > 0 {
			outdated = append(outdated, incarnation)
		}
	}
	slices.Sort(outdated)
	for _, incarnation := range outdated[:min(len(outdated), maxIntervalRequestCount)] {
		h := w.hosts[incarnation]
		previous := h.writeIntervals
		h.writeIntervals = intervals
		h.link.SendLazily(&h.writeIntervals)
		if intervals.PresenceMilliseconds > previous.PresenceMilliseconds || intervals.BroadcastMilliseconds > previous.BroadcastMilliseconds {
			h.link.Flush()
		}
	}
}
