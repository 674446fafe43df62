package store_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestNextStoreCanStopAsSoonAsTheRestartedOneIsReady(t *testing.T) {
	for name, replacesDisk := range map[string]bool{"same disk": false, "empty disk": true} {
		t.Run(name, func(t *testing.T) {
			const commitCount = 300
			c := startCluster(t, 1, frequentCheckpoints)
			c.executeAll(newAcquire(room, hostA))
			for index, n := range c.nodes {
				c.powerOff(n)
				for seq := range uint64(commitCount) {
					c.requireStatus(protocol.StatusOK, newCommit(room, 1, uint64(index*commitCount)+seq+1))
				}
				c.world.RunFor(2 * time.Second)
				if replacesDisk {
					n.disk = vfs.NewCrashableMem()
				}
				c.startNode(n)
				c.waitUntil(func() bool { return n.CheckReady() == nil })
			}
			c.requireCommits(room, 3*commitCount)
		})
	}
}
