package pool

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoomLeavesOnlyIfItsLongTurnsKeepOthersWaiting(t *testing.T) {
	for name, test := range map[string]struct {
		turnDuration, gap time.Duration
		hasWaiter         bool
		expectedTurnCount int
	}{
		"consecutive turns": {200 * time.Millisecond, 0, true, 5},
		"the longest turns": {2 * time.Second, 0, true, minStreakTurnCount},
		"short turns":       {maxComputeWait, 0, true, 100},
		"gaps":              {200 * time.Millisecond, 100 * time.Millisecond, true, 100},
		"idle neighbor":     {200 * time.Millisecond, 0, false, 100},
	} {
		synctest.Test(t, func(t *testing.T) {
			leases := addRooms(t, newTestPool(), sharedCount)
			slow := leases[0]
			neighbor := &testLease{pool: slow.pool, slot: slow.slot}
			suspend := func(work func()) { work() }
			turnCount := 0
			for ; turnCount < 100; turnCount++ {
				if err := slow.Reacquire(time.Minute, suspend); err != nil {
					require.ErrorIs(t, err, ErrSlow, name)
					break
				}
				time.AfterFunc(test.turnDuration, slow.Release)
				if test.hasWaiter {
					require.NoError(t, neighbor.Reacquire(time.Minute, suspend), name)
					neighbor.Release()
				} else {
					time.Sleep(test.turnDuration)
				}
				time.Sleep(test.gap)
				synctest.Wait()
			}
			require.Equal(t, test.expectedTurnCount, turnCount, name)
		})
	}
}
