package store_test

import (
	"math/rand/v2"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// Two stores run in other directories of their machines, and then return to the original ones while the third is down.
func TestSupersededDataDirectoriesDoNotFormAQuorum(t *testing.T) {
	for name, isCopy := range map[string]bool{"copied directories": true, "empty directories": false} {
		t.Run(name, func(t *testing.T) {
			clusterID := protocol.ClusterID(rand.Uint64())
			for _, id := range []protocol.NodeID{"store-0", "store-1", "store-2"} {
				file, err := continuity.OpenSharedMemory(clusterID, id)
				if err != nil {
					t.Skip(err)
				}
				require.NoError(t, file.Close())
				t.Cleanup(func() { require.NoError(t, os.Remove(file.Name())) })
			}
			c := startClusterWithMemory(t, 1, store.Config{}, clusterID, func() continuity.Memory { return nil })
			killNodes := func(nodes ...*storeNode) {
				for _, n := range nodes {
					n.process.Kill()
					n.Close()
				}
			}
			const otherDirectory = "/var/other"
			pair := c.nodes[1:]
			killNodes(pair...)
			for _, n := range pair {
				if isCopy {
					_, err := vfs.Clone(n.disk, n.disk, dataDir, otherDirectory)
					require.NoError(t, err)
				}
				n.config.DataDir = otherDirectory
				c.startNode(n)
			}
			if !isCopy {
				c.world.RunFor(3 * time.Second) // A controller orders a recovery only for a shard that has had no leader for this long.
				for shard := range protocol.ShardID(1 + dataShardCount) {
					require.Empty(t, c.forceRecovery("store-0", shard))
				}
			}
			c.waitUntilReady()

			killNodes(c.nodes...)
			for _, n := range pair {
				n.config.DataDir = dataDir
				c.startNode(n)
			}
			c.world.RunFor(5 * time.Second)
			for _, n := range pair {
				require.ErrorContains(t, n.CheckReady(), "no answer from [store-0]")
			}
		})
	}
}
