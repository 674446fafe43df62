package pool

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

type fakeRuntime struct {
	waitDuration        atomic.Int64
	hasFailed, isClosed bool
	instances           map[int]bool
}

func (r *fakeRuntime) GetWaitDuration() time.Duration { return time.Duration(r.waitDuration.Load()) }
func (r *fakeRuntime) HasFailed() bool                { return r.hasFailed }
func (r *fakeRuntime) Close()                         { r.isClosed = true }

func (r *fakeRuntime) FreeInstances(ids []int) {
	for _, id := range ids {
		delete(r.instances, id)
	}
}

type testLease = Lease[*fakeRuntime]

func newTestPool() *Pool[*fakeRuntime] {
	return New(func() (*fakeRuntime, error) { return &fakeRuntime{instances: map[int]bool{}}, nil })
}

func acquireLease(t *testing.T, p *Pool[*fakeRuntime], previous *testLease) *testLease {
	if previous != nil {
		if previous.Reacquire(0, nil) == nil {
			return previous
		}
		defer previous.End()
	}
	lease, err := p.Acquire()
	assert.NoError(t, err)
	return lease
}

// addRooms returns released leases.
func addRooms(t *testing.T, p *Pool[*fakeRuntime], count int) (leases []*testLease) {
	for range count {
		leases = append(leases, acquireLease(t, p, nil))
		leases[len(leases)-1].Release()
	}
	return leases
}

func TestRoomWaitsOnlyForANeighborThatComputesBriefly(t *testing.T) {
	for name, test := range map[string]struct {
		waitDuration, turnDuration, expectedDelay time.Duration
		keepsRuntime                              bool
	}{
		"brief":     {0, 3 * time.Millisecond, 3 * time.Millisecond, true},
		"looping":   {0, time.Second, maxComputeWait, false},
		"suspended": {minSuspension, time.Second, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newTestPool()
			leases := addRooms(t, p, 2*sharedCount)
			holder := acquireLease(t, p, leases[0])
			neighbor := leases[sharedCount+slices.IndexFunc(leases[sharedCount:], func(l *testLease) bool { return l.slot == holder.slot })]
			holder.GetRuntime().waitDuration.Store(int64(test.waitDuration))
			time.AfterFunc(test.turnDuration, holder.Release)
			startTime := time.Now()
			require.Equal(t, test.keepsRuntime, acquireLease(t, p, neighbor) == neighbor, name)
			require.Equal(t, test.expectedDelay, time.Since(startTime), name)
			require.Equal(t, sharedCount, p.CountRuntimes())
		})
	}
}

func TestPoolGrowsWhileAllRuntimesAreHeld(t *testing.T) {
	p := newTestPool()
	var leases []*testLease
	for range 3 * sharedCount {
		leases = append(leases, acquireLease(t, p, nil))
	}
	require.Equal(t, 3*sharedCount, p.CountRuntimes())
	for _, lease := range leases {
		lease.Release()
		lease.End()
	}
	require.Equal(t, sharedCount, p.CountRuntimes())
}

// The race detector finds any use of a runtime by two goroutines.
func TestConcurrentRoomsLeaveNoInstance(t *testing.T) {
	p := newTestPool()
	var rooms sync.WaitGroup
	for id := range 200 {
		rooms.Go(func() {
			var lease *testLease
			for range 50 {
				previous := lease
				if lease = acquireLease(t, p, previous); previous != nil && lease != previous {
					previous.DiscardInstance(id)
				}
				runtime := lease.GetRuntime()
				assert.False(t, runtime.isClosed)
				runtime.instances[id], runtime.hasFailed = true, rand.IntN(200) == 0
				lease.Release()
			}
			lease.DiscardInstance(id)
			lease.End()
		})
	}
	rooms.Wait()
	require.LessOrEqual(t, p.CountRuntimes(), sharedCount)
	for _, s := range p.slots {
		require.Empty(t, s.runtime.instances)
		require.Zero(t, s.leaseCount)
	}
}

// Loading a large script into a new runtime takes tens of milliseconds, which an awake room must not wait for.
func TestWakingRoomsDoNotMakeAnAwakeRoomLoadTheScript(t *testing.T) {
	if knownissue.ExpectFailure(t, "the awake room waited for a new runtime") {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		p := newTestPool()
		awakeRoom := addRooms(t, p, 1)[0]
		for range 4 * sharedCount {
			acquireLease(t, p, nil).GetRuntime().waitDuration.Store(int64(time.Second))
		}
		runtimeCount := p.CountRuntimes()
		acquireLease(t, p, awakeRoom)
		require.Equal(t, runtimeCount, p.CountRuntimes(), "the awake room waited for a new runtime")
	})
}
