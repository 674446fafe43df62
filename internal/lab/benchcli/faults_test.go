package benchcli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/env/faultfile"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

func TestDelaysOfOverlappingSlowDiskEventsAddUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &schedule{
			target: &target{faultFilePath: filepath.Join(t.TempDir(), "faults.json")},
			config: &loadgen.Config{Workload: &workload.Workload{Duration: time.Minute}},
			events: []workload.Event{
				{Action: workload.ActionSlowDisk, Delay: 100, Duration: 3 * time.Second},
				{Action: workload.ActionSlowDisk, Delay: 20, At: time.Second, Duration: time.Second},
			},
		}
		go s.runEvents(t.Context(), time.Now())
		time.Sleep(500 * time.Millisecond)
		for _, expectedDelay := range []time.Duration{100, 120, 100, 0} {
			content, err := os.ReadFile(s.target.faultFilePath)
			require.NoError(t, err)
			var settings faultfile.Settings
			require.NoError(t, json.Unmarshal(content, &settings))
			assert.Equal(t, expectedDelay, settings.SyncDelay)
			time.Sleep(time.Second)
		}
	})
}

func TestOverlappingFaultsOfANodeEndNoneEarly(t *testing.T) {
	for name, test := range map[string]struct {
		outerKind, innerKind faultKind
		expectedEndTime      time.Duration
		expectedError        string
	}{
		"pause within a pause": {faultPaused, faultPaused, 10 * time.Second, ""},
		"kill within a drain":  {faultDown, faultDown, 10 * time.Second, ""},
		"kill within a pause":  {faultPaused, faultDown, 2 * time.Second, "host-0 was restarted while this event was to keep it paused"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var mutex sync.Mutex
				var endTimes []time.Duration
				start, pid := time.Now(), 1
				s := &schedule{target: &target{getManifest: func() devcluster.Manifest {
					mutex.Lock()
					defer mutex.Unlock()
					return devcluster.Manifest{Nodes: []devcluster.Node{{ID: "host-0", PID: pid}}}
				}}}
				runFault := func(kind faultKind, duration time.Duration) error {
					event := workload.Event{Node: "host-0", Duration: duration}
					return s.injectNodeFault(t.Context(), event, kind, func(string) error { return nil }, func(string) error {
						mutex.Lock()
						defer mutex.Unlock()
						endTimes = append(endTimes, time.Since(start))
						if kind == faultDown {
							pid++
						}
						return nil
					})
				}
				time.AfterFunc(time.Second, func() { assert.NoError(t, runFault(test.innerKind, time.Second)) })
				if err := runFault(test.outerKind, 10*time.Second); test.expectedError == "" {
					require.NoError(t, err)
				} else {
					require.EqualError(t, err, test.expectedError)
				}
				require.Equal(t, []time.Duration{test.expectedEndTime}, endTimes)
			})
		})
	}
}
