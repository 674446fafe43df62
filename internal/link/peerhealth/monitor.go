package peerhealth

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// WindowDuration is the time between two calls of [Monitor.EndWindow].
const WindowDuration = 400 * time.Millisecond

// A value is an outlier if it exceeds outlierFactor times the typical value by its tolerance.
const (
	outlierFactor         = 2
	DelayTolerance        = 10 * time.Millisecond
	LossTolerancePermille = 15
)

const (
	// A peer is reported while its outlierScore is at least minReportedScore.
	minReportedScore = 4
	maxOutlierScore  = 2 * minReportedScore
	maxOutlierCount  = 8

	// minLossyShare is what remains of one lost segment after about lossHorizon further ones.
	minLossyShare = 0.003
	// maxPeerWeight limits the segments by which one peer counts as traffic, so that one busy link is never most of it.
	maxPeerWeight = 20
	// maxIdleWindowCount keeps the shortest round trips of a degraded node, which has few links, until it returns.
	maxIdleWindowCount = int(time.Hour / WindowDuration)
)

// IsOutlier reports whether value is much higher than typical.
func IsOutlier[T time.Duration | uint32](value, typical, tolerance T) bool {
	return value > outlierFactor*typical+tolerance
}

// FindMedian sorts values and returns their lower median, or zero if there are none.
// The result is therefore high only if more than half of the values are.
func FindMedian[T cmp.Ordered](values []T) (median T) {
	slices.Sort(values)
	if len(values) > 0 {
		median = values[(len(values)-1)/2]
	}
	return median
}

// Monitor holds a node's estimates. The zero value is ready to use, by several loops at once.
type Monitor struct {
	mutex        sync.Mutex
	detours      []protocol.Detour // of this window
	estimates    map[peerKey]*estimate
	typicalDelay time.Duration
	// lastSegments is the previous result of countTypicalSegments. Under light load, one window may have no loss by chance.
	lastSegments        segmentCounts
	hasRecentLoss       bool
	typicalLossPermille uint32
}

// peerKey has the incarnation, because a node can restart at another distance.
type peerKey struct {
	node        protocol.NodeID
	incarnation protocol.Incarnation
}

// AddSample accounts for a sample of any link to peer.
func (m *Monitor) AddSample(peer protocol.Identity, sample Sample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	key := peerKey{peer.Node, peer.Incarnation}
	if m.estimates == nil {
		m.estimates = make(map[peerKey]*estimate)
	}
	if m.estimates[key] == nil {
		m.estimates[key] = &estimate{peerKey: key}
	}
	m.estimates[key].addSample(sample)
}

// AddDetours records links that use a relay during this window.
func (m *Monitor) AddDetours(detours []protocol.Detour) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, detour := range detours {
		if len(m.detours) < maxOutlierCount && !slices.Contains(m.detours, detour) {
			m.detours = append(m.detours, detour)
		}
	}
}

// EndWindow summarizes the samples since its previous call.
func (m *Monitor) EndWindow() protocol.LinkHealth {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.updateTypicalDelay()
	segments := m.lastSegments
	m.lastSegments, m.hasRecentLoss = m.countTypicalSegments()
	segments.addCounts(m.lastSegments)
	health := protocol.LinkHealth{
		Typical:   protocol.LinkQuality{Delay: m.typicalDelay, LossPermille: segments.getLossPermille()},
		LostCount: segments[0].Lost + segments[1].Lost,
	}
	m.typicalLossPermille = health.Typical.LossPermille
	for key, e := range m.estimates {
		e.endWindow(health.Typical)
		if e.outlierScore >= minReportedScore {
			health.Outliers = append(health.Outliers, protocol.PeerQuality{Peer: key.node, LinkQuality: e.outlierQuality})
		}
		if e.idleWindowCount > maxIdleWindowCount {
			delete(m.estimates, key)
		}
	}
	slices.SortFunc(health.Outliers, func(a, b protocol.PeerQuality) int {
		return cmp.Or(cmp.Compare(a.Peer, b.Peer), cmp.Compare(a.Delay, b.Delay))
	})
	health.Outliers = health.Outliers[:min(len(health.Outliers), maxOutlierCount)]
	health.Detours, m.detours = m.detours, nil
	return health
}

// HasRecentLoss reports whether over a tenth of the last window's traffic had peers with recent loss. The summary may omit those peers.
func (m *Monitor) HasRecentLoss() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.hasRecentLoss
}

// IsLossy reports whether most of the node's traffic lost more than [LossTolerancePermille] in the last windows.
func (m *Monitor) IsLossy() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.typicalLossPermille > LossTolerancePermille
}

// GetTypicalDelay returns the queueing delay that most links had in the last window.
func (m *Monitor) GetTypicalDelay() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.typicalDelay
}

// updateTypicalDelay keeps the last value through a window without any round trip, which growing queues can cause.
func (m *Monitor) updateTypicalDelay() {
	var delays []time.Duration
	hasRoundTrip := false
	for _, e := range m.estimates {
		hasRoundTrip = hasRoundTrip || e.window.roundTripCount > 0
		if e.hasBaseline && e.window.roundTripCount > 0 {
			delays = append(delays, e.getQuality().Delay)
		}
	}
	if hasRoundTrip {
		m.typicalDelay = FindMedian(delays)
	}
}

// countTypicalSegments sums the window's segments. Unless over 60% of the traffic has lossy peers, it omits
// the half whose peers have had the most loss. Earlier windows decide which half that is, so the rest is unbiased.
func (m *Monitor) countTypicalSegments() (total segmentCounts, hasRecentLoss bool) {
	var lossy []*estimate
	var totalWeight, lossyWeight int
	for _, e := range m.estimates {
		totalWeight += e.getWeight()
		if e.getLossShare() >= minLossyShare {
			lossy = append(lossy, e)
			lossyWeight += e.getWeight()
		} else {
			total.addCounts(e.window.segments)
		}
	}
	slices.SortFunc(lossy, func(a, b *estimate) int {
		return cmp.Or(cmp.Compare(b.getLossShare(), a.getLossShare()), cmp.Compare(a.incarnation, b.incarnation))
	})
	excludedWeight := 0
	for _, e := range lossy {
		excludedWeight += e.getWeight()
		if 2*excludedWeight > totalWeight || 5*lossyWeight > 3*totalWeight {
			total.addCounts(e.window.segments)
		}
	}
	return total, 10*lossyWeight > totalWeight
}
