package diagnosis

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// trackedGateways applies the tracker's decisions about gateways, as a controller does.
type trackedGateways struct {
	fleet
	Tracker
	// candidateCount gateways are running. The first is the one with faults.
	candidateCount int
}

func newTrackedGateways() *trackedGateways {
	return &trackedGateways{fleet: newFleet(3), candidateCount: 3}
}

// runUntil returns the time until the first gateway's state is isDegraded.
func (f *trackedGateways) runUntil(t *testing.T, isDegraded bool) (elapsed time.Duration) {
	t.Helper()
	for ; f.gateways[0].IsDegraded != isDegraded; elapsed += 100 * time.Millisecond {
		require.Less(t, elapsed, time.Hour)
		f.runStep()
	}
	return elapsed
}

func (f *trackedGateways) runStep() {
	f.Observe(f.nodes, 100*time.Millisecond)
	var candidates []Candidate
	for _, gateway := range f.gateways[:f.candidateCount] {
		candidates = append(candidates, Candidate{gateway.ID, gateway.CPUPermille})
	}
	degraded := f.SelectDegraded(protocol.RoleGateway, candidates)
	for index, gateway := range f.gateways {
		f.gateways[index].IsDegraded = slices.Contains(degraded, gateway.ID)
	}
}

func TestOneFaultIsNoRelapseWhileTheOtherGatewaysRestart(t *testing.T) {
	f := newTrackedGateways()
	setDelay(f.gateways[:1], faultDelay)
	f.runUntil(t, true)
	for range 5 {
		f.candidateCount = 1
		f.runUntil(t, false)
		f.candidateCount = 3
		f.runUntil(t, true)
	}
	setDelay(f.gateways, 0)
	require.Equal(t, minHoldTime, f.runUntil(t, false))
}

func TestGatewayReturnsWithinAMinuteAfterAnyNumberOfRelapses(t *testing.T) {
	f := newTrackedGateways()
	for _, expectedHoldTime := range []time.Duration{minHoldTime, time.Minute, time.Minute, time.Minute} {
		setDelay(f.gateways[:1], faultDelay)
		f.runUntil(t, true)
		setDelay(f.gateways, 0)
		require.Equal(t, expectedHoldTime, f.runUntil(t, false))
	}
}

func TestRecoveredGatewayReturnsAtOnceIfTheOthersLackCapacity(t *testing.T) {
	f := newTrackedGateways()
	setDelay(f.gateways[:1], faultDelay)
	f.runUntil(t, true)
	f.gateways[0].CPUPermille, f.gateways[1].CPUPermille, f.gateways[2].CPUPermille = 100, 950, 950
	for range 100 {
		f.runStep()
		require.True(t, f.gateways[0].IsDegraded, "its fault lasts")
	}
	setDelay(f.gateways, 0)
	require.Equal(t, slowConfirmationDelay, f.runUntil(t, false))
}
