package diagnosis

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// usualOutputHorizon is the time constant of the moving average in a surgeDetector.
	usualOutputHorizon = 3 * time.Second
	// outputTolerance is the tolerance of [peerhealth.IsOutlier] for [Node.OutputKiBPerSecond].
	outputTolerance = 64
)

// surgeDetector recognizes an overload by its cause, before the hosts can report their queues.
//
// Its invariant is that no fault of a few machines is a surge: a fault lowers their output, and leaves the median.
// For example, clients read all rooms at once. After half a second, the weakest machine looks just like
// one that has lost bandwidth. But by then most hosts report four times their usual output, and short delays.
type surgeDetector struct {
	usualKiBPerSecond float64
	// remainingBurstTime runs from the last diagnosis with unusual output, whether or not it had delays. Those are reported a window later.
	remainingBurstTime time.Duration
}

// recordDiagnosis accounts for d having been current for elapsed, and reports whether the hosts have a surge.
func (s *surgeDetector) recordDiagnosis(d *Diagnosis, elapsed time.Duration) (hasSurge bool) {
	var rates []uint32
	delayedHosts := map[protocol.NodeID]bool{}
	for _, host := range d.hosts {
		if host.hasLateHeartbeat() || host.Links.Typical.Delay > peerhealth.DelayTolerance {
			delayedHosts[host.ID] = true
		}
		if host.HasRooms && !host.hasLateHeartbeat() { // A late report can predate the surge that delays it.
			rates = append(rates, host.OutputKiBPerSecond)
		}
	}
	rate := peerhealth.FindMedian(rates)
	s.usualKiBPerSecond += (float64(rate) - s.usualKiBPerSecond) * min(float64(elapsed)/float64(usualOutputHorizon), 1)
	if !peerhealth.IsOutlier(rate, uint32(s.usualKiBPerSecond), outputTolerance) {
		s.remainingBurstTime = max(s.remainingBurstTime-elapsed, 0)
		return false
	}
	s.remainingBurstTime = maxSurgeSilence + tentativeStallDelay
	return d.hasCommonCause(delayedHosts)
}
