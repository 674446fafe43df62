package store_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/store"
)

func TestWriteCheckFailsOnlyIfAMajorityIsExhausted(t *testing.T) {
	const lowBytes, exhaustedBytes = store.DefaultDiskReserveBytes - 1, store.DefaultDiskReserveBytes/2 - 1
	for name, test := range map[string]struct {
		freeBytes          []uint64
		hasLeader          bool
		expectedIsWritable bool
	}{
		"all low":       {[]uint64{lowBytes, lowBytes, lowBytes}, true, true},
		"one exhausted": {[]uint64{exhaustedBytes}, true, true},
		"two exhausted": {[]uint64{exhaustedBytes, exhaustedBytes}, true, false},
		"no leader":     {[]uint64{exhaustedBytes, exhaustedBytes, exhaustedBytes}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, store.Config{})
			c.executeAll(newAcquire(room, hostA))
			for index, freeBytes := range test.freeBytes {
				c.nodes[index].disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: freeBytes, TotalBytes: 1 << 40})
			}
			c.world.RunFor(2 * time.Second)
			if !test.hasLeader {
				c.powerOff(c.nodes[0])
			}
			var results []bool
			for range 2 {
				c.client.CheckWritable(room, func(isWritable bool) { results = append(results, isWritable) })
			}
			c.waitUntil(func() bool { return len(results) > 0 })
			require.Equal(t, []bool{test.expectedIsWritable, test.expectedIsWritable}, results)
			require.Equal(t, test.expectedIsWritable, c.client.WasRecentlyWritable(room, time.Second))
		})
	}
}
