package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
	"github.com/mabrook-studio/roomd/internal/store/roomstate"
)

func TestPruningWaitsForEveryMemberToUpgradeAndSurvivesALeaderChange(t *testing.T) {
	const roomCount, interval = 1500, 2 * time.Second
	c := startCluster(t, 1, store.Config{PruneInterval: interval, CheckpointInterval: interval / 4})
	var acquires, releases []protocol.Command
	for index := range roomCount {
		acquires = append(acquires, newAcquire(formatRoom(index), hostA))
		releases = append(releases, protocol.Command{Operation: protocol.OpRelease, Room: formatRoom(index), Epoch: 1})
	}
	countRooms := func() (count int) {
		answerCount := 0
		for index := range roomCount {
			c.client.Submit(protocol.Command{Operation: protocol.OpInspect, Room: formatRoom(index)}, func(result protocol.Result) {
				answerCount++
				if result.Header.Exists() {
					count++
				}
			})
		}
		c.waitUntil(func() bool { return answerCount == roomCount })
		return count
	}
	c.controller.ApplyDelta(protocol.ViewDelta{Format: protocol.FormatInitial})
	c.executeAll(acquires...)
	c.executeAll(releases...)
	c.world.RunFor(4 * interval)
	require.Equal(t, roomCount, countRooms())

	c.controller.ApplyDelta(protocol.ViewDelta{Format: protocol.FormatTombstones})
	c.world.RunFor(interval / 2)
	require.Equal(t, roomCount, countRooms())
	c.world.RunFor(interval/2 + 400*time.Millisecond)
	c.powerOff(c.nodes[0])
	require.InDelta(t, roomCount/2, countRooms(), roomCount/2-1, "the pass was interrupted")
	c.world.RunFor(2 * interval)
	require.Zero(t, countRooms())
	for _, n := range c.nodes[1:] {
		require.Equal(t, roomstate.PrunedFormatVersion, readFormatVersion(t, n))
	}
	require.EqualValues(t, 2, c.execute(acquires[0]).Header.Epoch)
}

func TestDefaultPruneIntervalCoversTheSessionTimeout(t *testing.T) {
	require.GreaterOrEqual(t, store.DefaultPruneInterval, roomd.SessionTimeout)
}
