package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Raft repeats its probe of a follower, with up to 1 MiB of entries, for each heartbeat that the follower answers.
// Copies of that probe would fill the link on which the follower must catch up, and occupy the leader's loop.
func TestLaggingStoreReceivesFewEntriesTwice(t *testing.T) {
	t.Parallel()
	const slowStore = "store-1"
	c := loadedCluster{countedCluster: startCountedCluster(t, shape{storeCount: 3, shardCount: 3, hostCount: 3, gatewayCount: 2, hasNoDiskFaults: true})}
	type entryKey struct {
		shard protocol.ShardID
		index uint64
	}
	isReceived := map[entryKey]bool{}
	var newBytes, repeatedBytes int
	countEntries := func(message protocol.Message) bool {
		if message, isRaft := message.(*protocol.RaftMessage); isRaft {
			for offset, entry := range message.Entries {
				key := entryKey{message.Shard, message.Index + uint64(offset)}
				if isReceived[key] {
					repeatedBytes += len(entry.Data)
				} else {
					newBytes += len(entry.Data)
				}
				isReceived[key] = true
			}
		}
		return true
	}
	c.world.Network.Tap = func(dialer, listener *simenv.Process) (toListener, toDialer func([]byte)) {
		if listener.Machine() != slowStore || !isStoreProcess(dialer) {
			return nil, nil
		}
		var decoder link.Decoder
		return func(data []byte) { _ = decoder.Feed(data, countEntries) }, nil
	}
	c.generator = c.startLoad("", "{duration: 20s, classes: [{rooms: 200, sockets: 3, edit_rate: 400, edit_size: 2KiB, session_duration: 5s}]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsReady))
	c.generator.BeginLoad(0)
	c.world.RunFor(time.Second)
	// After the outage the leaders must search for the end of the follower's logs, over a slow path.
	c.cluster.findMachine(slowStore).process.Pause()
	c.world.RunFor(6 * time.Second)
	c.world.Network.ResetConnections(func(_, listener *simenv.Process) bool { return listener.Machine() == slowStore })
	for _, leader := range []string{"store-0", "store-2"} {
		c.world.Network.SetRouteBandwidth(leader, slowStore, getInterfaceBandwidth(1<<20))
	}
	c.cluster.findMachine(slowStore).process.Resume()
	require.True(t, c.world.RunUntil(recoveryTimeout, c.generator.IsDone))
	t.Logf("bytes of new entries: %d; of repeated entries: %d", newBytes, repeatedBytes)
	require.Positive(t, newBytes)
	assert.Less(t, repeatedBytes, newBytes/2)
	c.requireNoClose(t)
}
