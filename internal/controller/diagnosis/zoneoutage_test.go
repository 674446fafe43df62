package diagnosis

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestHoldIsShortOnlyAfterTheOutageOfAWholeZone(t *testing.T) {
	for name, test := range map[string]struct {
		isOneMachine, hasResponsiveNode bool
		expectedHoldTimes               [2]time.Duration
	}{
		"silent zone":         {expectedHoldTimes: [...]time.Duration{2 * time.Second, 8 * time.Second}},
		"a gateway responds":  {hasResponsiveNode: true, expectedHoldTimes: [...]time.Duration{20 * time.Second, 80 * time.Second}},
		"zone of one machine": {isOneMachine: true, expectedHoldTimes: [...]time.Duration{20 * time.Second, 80 * time.Second}},
	} {
		f := trackedFleet{fleet: newFleet(6)}
		host, gateway := &f.hosts[0], &f.gateways[0]
		host.Zone, gateway.Zone = "c", "c"
		if test.isOneMachine {
			gateway.Machine = host.Machine
		}
		for _, expected := range test.expectedHoldTimes {
			host.IsUnresponsive, gateway.IsUnresponsive = true, !test.hasResponsiveNode
			f.RecordEviction(host, ReasonHeartbeatTimeout)
			f.runFor(10 * time.Second)
			host.Incarnation++
			host.IsUnresponsive, gateway.IsUnresponsive = false, false
			f.runFor(expected - time.Second)
			assert.True(t, host.IsDegraded, "%s: before %v", name, expected)
			f.runFor(2 * time.Second)
			assert.False(t, host.IsDegraded, "%s: after %v", name, expected)
			assert.Less(t, f.GetCondition(host.ID).WorkShare, 0.1, name)
		}
	}
}

// newZonedFleet returns a fleet whose zone "c" has one host and one gateway.
func newZonedFleet() (f *trackedFleet, host *Node, setOutage func(bool)) {
	f = &trackedFleet{fleet: newFleet(6)}
	host, gateway := &f.hosts[0], &f.gateways[0]
	host.Zone, gateway.Zone = "c", "c"
	return f, host, func(isSilent bool) { host.IsUnresponsive, gateway.IsUnresponsive = isSilent, isSilent }
}

func TestZoneOutageDoesNotShortenAnEarlierHold(t *testing.T) {
	f, host, setOutage := newZonedFleet()
	setDelay(f.hosts[:1], faultDelay)
	f.runFor(time.Minute)
	assert.True(t, host.IsDegraded)
	setDelay(f.hosts[:1], 0) // A host without rooms looks healthy.
	setOutage(true)
	f.runFor(time.Second)
	setOutage(false)
	f.runFor(minHoldTime - time.Second)
	assert.True(t, host.IsDegraded)
}

func TestShortenedHoldDoesNotCountAsHealthyTime(t *testing.T) {
	f, host, setOutage := newZonedFleet()
	for range 2 {
		f.runFor(10 * time.Second)
		setOutage(true)
		f.RecordEviction(host, ReasonHeartbeatTimeout)
		f.runFor(time.Second)
		host.Incarnation++
		setOutage(false)
	}
	f.runFor(time.Second)
	f.releaseRecoveredHosts()
	assert.Positive(t, f.GetCondition(host.ID).RemainingHoldTime)
	f.runFor(minRecoveryTime)
	f.releaseRecoveredHosts()
	assert.Zero(t, f.GetCondition(host.ID).RemainingHoldTime)
}

func TestHostIsHeldAgainAfterAnEvictionThatNeverCommitted(t *testing.T) {
	f := trackedFleet{fleet: newFleet(6)}
	host := &f.hosts[0]
	f.RecordEviction(host, ReasonHeartbeatTimeout)
	f.runFor(2 * minHoldTime)
	assert.False(t, host.IsDegraded)

	f.RecordEviction(host, ReasonHeartbeatTimeout)
	f.runFor(time.Second)
	host.Incarnation++
	f.runFor(minHoldTime / 2)
	assert.True(t, host.IsDegraded)
}

func TestOnlyTheReturnFromAZoneOutageRefundsTheBudget(t *testing.T) {
	for _, isZoneSilent := range []bool{true, false} {
		f, host, setOutage := newZonedFleet()
		f.runFor(time.Second)
		setOutage(isZoneSilent)
		f.RecordEviction(host, ReasonHeartbeatTimeout)
		f.runFor(3 * time.Second)
		f.budget.used = f.budget.capacity + 1
		host.Incarnation++
		setOutage(false)
		f.runFor(3 * time.Second)
		assert.Equal(t, isZoneSilent, !f.budget.isOverdrawn())
		assert.Equal(t, isZoneSilent, len(f.budget.evictionTimes) == 0)
		assert.False(t, f.budget.allowsDegradation())
	}
}
