package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/node"
)

// requestSafeStops acts like SIGTERM with --safe-shutdown, and returns the nodes that still run after 10 s.
func (s recoveryScenario) requestSafeStops(names ...string) (running []string) {
	for range 40 {
		running = nil
		for _, name := range names {
			m := s.cluster.findMachine(name)
			if m.isRunning() && !m.isStopping && m.node.(node.StopGuard).RequestStop() == nil {
				m.stopGracefully(func() {})
			}
			if m.isRunning() {
				running = append(running, name)
			}
		}
		s.world.RunFor(250 * time.Millisecond)
	}
	return running
}

func TestRestartedNodesLearnOfAnAnnouncedStop(t *testing.T) {
	t.Parallel()
	controllers, stores := []string{"controller-0", "controller-1", "controller-2"}, []string{"store-1", "store-2"}
	for name, test := range map[string]struct {
		afterStop      func(recoveryScenario)
		expectsConsent bool
	}{
		"stays stopped": {afterStop: func(recoveryScenario) {}, expectsConsent: true},
		"restarts and crashes": {afterStop: func(s recoveryScenario) {
			s.startNodes("store-0")
			s.killNodes("store-0")
		}},
		"restarts and crashes without a controller": {afterStop: func(s recoveryScenario) {
			s.killNodes(controllers...)
			s.startNodes("store-0")
			s.killNodes("store-0")
			s.startNodes(controllers...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCountedCluster(t, shape{storeCount: 3, shardCount: 2, hostCount: 1, gatewayCount: 1})
			s := recoveryScenario{countedRoom{countedCluster: c}, t}
			require.Empty(t, s.requestSafeStops("store-0"))
			test.afterStop(s)
			for _, store := range stores {
				s.killNodes(store)
				s.startNodes(store)
			}
			s.killNodes(controllers...)
			s.startNodes(controllers...)
			require.Len(t, s.requestSafeStops(controllers...), 1)

			running := s.requestSafeStops(append(controllers, stores...)...)
			if test.expectsConsent {
				require.Empty(t, running)
			} else {
				require.Len(t, running, len(stores)+1)
			}
		})
	}
}
