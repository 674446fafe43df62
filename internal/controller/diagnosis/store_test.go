package diagnosis

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// trackStores is like runFor, for the decisions about stores.
func (f *trackedFleet) trackStores(duration time.Duration) {
	for range duration / TickInterval {
		f.Observe(f.nodes, TickInterval)
		f.degraded = f.SelectDegraded(protocol.RoleStore, f.Latest.stores)
		for index, store := range f.stores {
			f.stores[index].IsDegraded = slices.Contains(f.degraded, store.ID)
		}
	}
}

func TestFaultyStoreAlwaysDisplacesOneThatHasRecovered(t *testing.T) {
	f := trackedFleet{fleet: newFleet(3)}
	for _, index := range []int{0, 1, 0, 1} {
		setDelay(f.stores, 0)
		setDelay(f.stores[index:][:1], faultDelay)
		f.trackStores(2 * time.Second)
		assert.Equal(t, []protocol.NodeID{f.stores[index].ID}, f.degraded)
		assert.Equal(t, f.degraded, f.ListFaultyStores())
	}
}

func TestStalledStoreDisplacesOneThatIsSlow(t *testing.T) {
	f := trackedFleet{fleet: newFleet(3)}
	setOutput(f.hosts, 0)
	setDelay(f.stores[:1], faultDelay)
	f.trackStores(2 * time.Second)
	reportLag(f.hosts, f.stores[1:2])
	f.trackStores(TickInterval)
	assert.Equal(t, []protocol.NodeID{"store-1"}, f.ListFaultyStores())
}

func TestSlowStoreIsDegradedAfterAnOverloadAndBesideGeneralQueues(t *testing.T) {
	f := trackedFleet{fleet: newFleet(6)}
	setDelay(f.hosts, CongestionDelay)
	f.trackStores(time.Second)
	setDelay(f.nodes, faultDelay/2)
	setDelay(f.stores[:1], 2*faultDelay)
	f.trackStores(slowConfirmationDelay)
	assert.Equal(t, []protocol.NodeID{"store-0"}, f.degraded)
}

func TestReturnOfADownStoreIsNoRelapse(t *testing.T) {
	f := trackedFleet{fleet: newFleet(3)}
	store := &f.stores[0]
	setDelay(f.stores[:1], faultDelay)
	f.trackStores(2 * time.Second)
	setDelay(f.stores, 0)
	for _, isDown := range []bool{true, false} {
		store.IsDown = isDown
		store.IsDegraded = !isDown
		store.IsUnresponsive = isDown
		f.trackStores(minHoldTime + time.Second)
	}
	assert.Empty(t, f.degraded)
}

func TestCauseOfAStoreStallReplacesItsSymptom(t *testing.T) {
	f := trackedFleet{fleet: newFleet(3)}
	setOutput(f.hosts, 0)
	reportLag(f.hosts, f.stores[:1])
	f.trackStores(time.Second)
	assert.Equal(t, reasonStoreStall, f.GetCondition("store-0").Reason)
	setDelay(f.stores[:1], faultDelay)
	f.trackStores(TickInterval)
	setDelay(f.stores[:1], 0)
	f.trackStores(TickInterval)
	assert.Contains(t, f.GetCondition("store-0").Reason, "delays its links")
}

func TestOnlyAStallThatPrecedesAStoresOutageIsNoRelapse(t *testing.T) {
	for faultDuration, expectsReturn := range map[time.Duration]bool{2 * time.Second: true, 10 * time.Second: false} {
		f := trackedFleet{fleet: newFleet(3)}
		store := &f.stores[0]
		delayStore := func(duration time.Duration) {
			setDelay(f.stores[:1], faultDelay)
			f.trackStores(duration)
			setDelay(f.stores, 0)
		}
		delayStore(2 * time.Second)
		f.trackStores(time.Minute)
		delayStore(faultDuration)
		store.IsDown, store.IsDegraded, store.IsUnresponsive = true, false, true
		f.trackStores(5 * time.Second)
		store.IsDown, store.IsDegraded, store.IsUnresponsive = false, true, false
		f.trackStores(minHoldTime + time.Second)
		assert.Equal(t, expectsReturn, len(f.degraded) == 0, "after a fault of %v", faultDuration)
	}
}
