package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The transfer applies, and a partition hides its reply. The controllers are on the side of the source.
func TestSocketOfTheSourceClosesAfterAnUnansweredTransfer(t *testing.T) {
	t.Parallel()
	for _, hasFollower := range []bool{false, true} {
		t.Run(fmt.Sprint("hasFollower=", hasFollower), func(t *testing.T) {
			r := startCountedRoom(t)
			viewer := r.dialClient("")
			r.world.RunFor(time.Second)
			source, leader := r.lastCommitter.Machine(), string(r.cluster.status.Shards[1].Leader)
			side := []string{source, "gateway-0", "controller-0", "controller-1", "controller-2"}
			if hasFollower {
				stores := r.cluster.listMachines(protocol.RoleStore)
				side = append(side, stores[slices.IndexFunc(stores, func(m *machine) bool { return m.name != leader })].name)
			}
			r.log = logCost{}
			admin.Start(r.cluster.operator, admin.Move, admin.MoveRequest{Room: "whiteboard/a"}, time.Second, func(admin.MoveResult, error) {})
			require.True(t, r.world.RunUntil(time.Second, func() bool { return r.log.commandCount > 0 }))
			r.world.Network.SetBlocked(leader, source, true)
			r.world.RunFor(10 * time.Millisecond)
			r.partitionMachines(side...)

			r.gatewayIndex = 1
			var writer *recordingClient
			for range 10 {
				writer = r.dialClient("")
				if r.world.RunUntil(2*time.Second, func() bool { return len(writer.messages) > 0 }) {
					break
				}
			}
			r.putKey(t, writer, "from-target")
			r.world.RunFor(protocol.HandoffDeadline)
			require.True(t, viewer.closeCode != 0 || strings.Contains(fmt.Sprint(viewer.messages), "from-target"),
				"2 s after an acknowledged write, the viewer's socket is open and lacks the broadcast")
		})
	}
}
