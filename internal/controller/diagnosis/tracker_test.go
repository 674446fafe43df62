package diagnosis

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const faultDelay = 40 * time.Millisecond

// trackedFleet applies the tracker's decisions about hosts, as a controller does.
type trackedFleet struct {
	fleet
	Tracker
	degraded         []protocol.NodeID
	degradationCount int
	// updateReports, if set, runs before each observation.
	updateReports func()
}

func (f *trackedFleet) runFor(duration time.Duration) {
	const interval = 100 * time.Millisecond
	for range duration / interval {
		if f.updateReports != nil {
			f.updateReports()
		}
		f.Observe(f.nodes, interval)
		var candidates []Candidate
		for _, host := range f.hosts {
			candidates = append(candidates, Candidate{host.ID, host.CPUPermille})
		}
		f.degraded = f.SelectDegraded(protocol.RoleHost, candidates)
		for index, host := range f.hosts {
			f.hosts[index].IsDegraded = slices.Contains(f.degraded, host.ID)
			if f.hosts[index].IsDegraded && !host.IsDegraded {
				f.degradationCount++
			}
		}
	}
}

func TestShortPausesDegradeNobody(t *testing.T) {
	f := trackedFleet{fleet: newFleet(6)}
	for range 100 {
		setDelay(f.hosts[:1], time.Second)
		f.runFor(1200 * time.Millisecond)
		setDelay(f.hosts, 0)
		f.runFor(2 * time.Second)
	}
	assert.Zero(t, f.degradationCount)
	assert.Empty(t, f.histories)
}

func TestDegradedNodeReturnsGraduallyAndIsForgotten(t *testing.T) {
	f := trackedFleet{fleet: newFleet(6)}
	setDelay(f.hosts[:1], faultDelay)
	f.runFor(slowConfirmationDelay)
	assert.Equal(t, []protocol.NodeID{"host-0"}, f.degraded)
	f.runFor(time.Hour)
	setDelay(f.hosts, 0)
	f.runFor(minHoldTime - time.Second)
	assert.NotEmpty(t, f.degraded)
	f.runFor(time.Second + RampDuration/2)
	assert.InDelta(t, 0.5, f.GetCondition("host-0").WorkShare, 0.01)
	f.runFor(maxHoldTime)
	assert.Equal(t, 1, f.degradationCount)
	assert.Empty(t, f.histories)
}

func TestHostThatIsSlowOnlyUnderLoadReturnsEverMoreRarely(t *testing.T) {
	f := trackedFleet{fleet: newFleet(6)}
	f.updateReports = func() {
		setDelay(f.hosts[:1], time.Duration(f.GetCondition("host-0").WorkShare*float64(faultDelay)))
	}
	f.runFor(time.Hour)
	assert.Equal(t, 6, f.degradationCount)
}

func TestRoomThatSlowsAnyHostMovesEverMoreRarely(t *testing.T) {
	f := trackedFleet{fleet: newFleet(3)}
	ownerIndex := 0
	f.updateReports = func() {
		if f.hosts[ownerIndex].IsDegraded {
			ownerIndex = (ownerIndex + 1) % len(f.hosts)
		}
		setDelay(f.hosts, 0)
		setDelay(f.hosts[ownerIndex:][:1], faultDelay)
	}
	f.runFor(time.Hour)
	assert.LessOrEqual(t, f.degradationCount, 5*len(f.hosts))
}

func TestAtMostAThirdLeavesServiceAndOnlyIfTheOthersHaveCapacity(t *testing.T) {
	for cpuPermille, expectedCount := range map[uint32]int{100: 4, 700: 2, 850: 0} {
		f := trackedFleet{fleet: newFleet(12)}
		for index := range f.hosts {
			f.hosts[index].CPUPermille = cpuPermille
		}
		setDelay(f.hosts[:6], faultDelay)
		f.runFor(time.Minute)
		assert.Len(t, f.degraded, expectedCount)
		assert.Equal(t, expectedCount, f.degradationCount)
	}
}

func TestNewFaultDisplacesOneThatHasEnded(t *testing.T) {
	f := trackedFleet{fleet: newFleet(3)}
	for index, host := range f.hosts {
		setDelay(f.hosts, 0)
		setDelay(f.hosts[index:][:1], faultDelay)
		f.runFor(2 * time.Second)
		assert.Equal(t, []protocol.NodeID{host.ID}, f.degraded)
	}
}

func TestNoHostLeavesServiceSoonAfterAnOverload(t *testing.T) {
	f := trackedFleet{fleet: newFleet(6)}
	setDelay(f.hosts, CongestionDelay)
	f.runFor(overloadStartDelay)
	assert.True(t, f.IsOverloaded())
	setDelay(f.hosts[1:], 0)
	f.runFor(overloadRecoveryTime)
	assert.True(t, f.IsOverloaded())
	assert.Zero(t, f.degradationCount)
	f.runFor(overloadEndDelay)
	assert.False(t, f.IsOverloaded())
	assert.Equal(t, 1, f.degradationCount)
}
