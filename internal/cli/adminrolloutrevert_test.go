package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
)

func TestAbortWaitsForRevertsUnlessTheyCannotFinish(t *testing.T) {
	healthy, failing := admin.BuildStatus{IsCanary: true}, admin.BuildStatus{IsCanary: true, FailedTurnCount: 1}
	for name, test := range map[string]struct {
		roomsLeft     *uint64
		build         admin.BuildStatus
		expectedError string
	}{
		"a large room":   {new(uint64(1)), healthy, ""},
		"no canary host": {new(uint64(1)), admin.BuildStatus{}, "start a canary host of build next"},
		"failing turns":  {new(uint64(1)), failing, "a corrected RevertStep"},
		"a silent shard": {nil, healthy, "a shard has not reported"},
	} {
		t.Run(name, func(t *testing.T) {
			watch, startTime := revertWatch{timeout: 10 * time.Second}, time.Unix(1, 0)
			checkAt := func(elapsed time.Duration, roomsLeft *uint64) (bool, error) {
				status := admin.Status{Rollout: &admin.Rollout{Build: "next", RoomsLeft: roomsLeft}, Builds: []admin.BuildStatus{test.build}}
				return watch.checkProgress(&status, startTime.Add(elapsed))
			}
			for minute := range 3 { // The count falls.
				isComplete, err := checkAt(time.Duration(minute)*time.Minute, new(uint64(3-minute)))
				require.NoError(t, err)
				require.False(t, isComplete)
			}
			isComplete, err := checkAt(time.Hour, test.roomsLeft)
			require.False(t, isComplete)
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			isComplete, err = checkAt(time.Hour, new(uint64(0)))
			require.NoError(t, err)
			require.True(t, isComplete)
		})
	}
}
