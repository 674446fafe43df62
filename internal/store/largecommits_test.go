package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

const largeRoomCount = 8

// newLargeCommit is a result of newCommit with size further bytes, which leave no value.
func newLargeCommit(id protocol.RoomID, seq uint64, size int) protocol.Command {
	commit := newCommit(id, 1, seq)
	write := commit.Batch.Writes[0]
	commit.Batch.Writes = []protocol.Write{{Key: write.Key, Value: make([]byte, size)}, write}
	return commit
}

// startSlowCluster has room and largeRoomCount others, and needs 25 ms to replicate 1 MiB.
func startSlowCluster(t *testing.T) *cluster {
	c := startCluster(t, 1, store.Config{})
	c.executeAll(newAcquire(room, hostA))
	for index := range largeRoomCount {
		c.executeAll(newAcquire(formatRoom(index), hostA))
	}
	for _, follower := range []string{"store-1", "store-2"} {
		c.world.Network.SetRouteBandwidth("store-0", follower, simenv.Bandwidth{BytesPerSecond: 40 << 20})
	}
	return c
}

// submitLargeCommits sends commits 1 to 4 of each large room. The first and the third have 1 MiB.
func (c *cluster) submitLargeCommits() (isComplete func() bool) {
	var commits []protocol.Command
	for index := range largeRoomCount {
		id := formatRoom(index)
		commits = append(commits, newLargeCommit(id, 1, 1<<20), newCommit(id, 1, 2), newLargeCommit(id, 3, 1<<20), newCommit(id, 1, 4))
	}
	return c.submitAll(commits...)
}

func TestLargeCommitsBarelyDelayAnotherRoom(t *testing.T) {
	for name, size := range map[string]int{"with small commits": 0, "with smaller large commits": 100 << 10} {
		t.Run(name, func(t *testing.T) {
			c := startSlowCluster(t)
			isComplete := c.submitLargeCommits()
			c.client = c.newClient("other client")
			c.world.RunFor(10 * time.Millisecond)
			for seq := uint64(1); !isComplete(); seq++ {
				require.Less(t, c.requireStatus(protocol.StatusOK, newLargeCommit(room, seq, size)), 100*time.Millisecond, "commit %d", seq)
			}
			for index := range largeRoomCount {
				c.requireCommits(formatRoom(index), 4)
			}
		})
	}
}

// A value of 1 MB and its copy in the outbox are one log entry, which no commit can overtake. See journal/large-commits.md.
func TestSmallCommitOvertakesACommitOfTwoMegabytes(t *testing.T) {
	if knownissue.ExpectFailure(t, `the wait of small commit \d+`) {
		return
	}
	c := startSlowCluster(t)
	isComplete := c.submitAll(newLargeCommit(formatRoom(0), 1, 2<<20))
	c.client = c.newClient("other client")
	for seq := uint64(1); !isComplete(); seq++ {
		require.Less(t, c.requireStatus(protocol.StatusOK, newCommit(room, 1, seq)), 25*time.Millisecond, "the wait of small commit %d", seq)
	}
}

// Each large commit needs 350 ms to replicate. See journal/bugs/very-large-commits-block-other-rooms.md.
func TestVeryLargeCommitsDelayAnotherRoomByAboutOneCommit(t *testing.T) {
	if knownissue.ExpectFailure(t, `the wait of small commit \d+`) {
		return
	}
	c := startSlowCluster(t)
	var commits []protocol.Command
	for index := range largeRoomCount {
		commits = append(commits, newLargeCommit(formatRoom(index), 1, 14<<20))
	}
	isComplete := c.submitAll(commits...)
	c.client = c.newClient("other client")
	c.world.RunFor(10 * time.Millisecond)
	for seq := uint64(1); !isComplete(); seq++ {
		require.Less(t, c.requireStatus(protocol.StatusOK, newCommit(room, 1, seq)), 500*time.Millisecond, "the wait of small commit %d", seq)
	}
}

func TestHeldCommitsSurviveAChangeOfLeader(t *testing.T) {
	c := startSlowCluster(t)
	isComplete := c.submitLargeCommits()
	c.world.RunFor(10 * time.Millisecond)
	c.setIsolated(c.nodes[0], true)
	c.waitUntil(isComplete)
	c.setIsolated(c.nodes[0], false)
	c.waitUntilReady()
	c.moveLeaders(c.nodes[0])
	for index := range largeRoomCount {
		c.executeAll(newLargeCommit(formatRoom(index), 5, 1<<20))
		c.requireCommits(formatRoom(index), 5)
	}
}
