package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/membership/membershiptest"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store"
)

var frequentCheckpoints = store.Config{CheckpointBytes: 32 << 10, LogSegmentBytes: 16 << 10, CheckpointInterval: time.Second}

func TestCommitsResumeSoonAfterTheLeaderFails(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster){
		"killed":      func(c *cluster) { c.nodes[0].process.Kill() },
		"stopped":     func(c *cluster) { c.nodes[0].process.Pause() },
		"partitioned": func(c *cluster) { c.setIsolated(c.nodes[0], true) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, store.Config{})
			c.executeAll(newAcquire(room, hostA))
			injectFault(c)
			latency := c.requireStatus(protocol.StatusOK, newCommit(room, 1, 1))
			t.Log("latency:", latency)
			require.Less(t, latency, time.Second)
		})
	}
}

func TestShutdownHandsOverLeaderships(t *testing.T) {
	c := startCluster(t, 1, store.Config{})
	c.executeAll(newAcquire(room, hostA))
	isDone := false
	c.nodes[0].Shutdown(func(err error) { isDone = err == nil })
	for _, commit := range newCommits(1, 1000) {
		require.Less(t, c.requireStatus(protocol.StatusOK, commit), 25*time.Millisecond)
	}
	require.True(t, isDone)
}

func TestStoresResumeAfterAPowerLossOnceAControllerAnswers(t *testing.T) {
	c := startCluster(t, 1, frequentCheckpoints)
	c.executeAll(newAcquire(room, hostA))
	for _, commit := range newCommits(1, 300) {
		c.executeAll(commit)
	}
	c.controllerProcess.Kill()
	for _, n := range c.nodes {
		c.powerOff(n)
		c.startNode(n)
	}
	c.world.RunFor(5 * time.Second)
	require.ErrorContains(t, c.nodes[0].CheckReady(), "0 of the 1 controllers have answered")
	c.controller = membershiptest.Start(c.world.NewProcess("controller"), "controller:1", c.controller.View().View)
	c.requireCommits(room, 300)
	c.executeAll(newCommit(room, 1, 301))
	c.waitUntilReady()
}

func flipByte(t *testing.T, disk vfs.FS, path string, offset int64) {
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	data := make([]byte, 1)
	_, err = file.ReadAt(data, offset)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte{^data[0]}, offset)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func TestDamagedStoreIsRepairedByItsPeers(t *testing.T) {
	for name, damageDisk := range map[string]func(*testing.T, vfs.FS){
		"empty disk":       func(t *testing.T, disk vfs.FS) { require.NoError(t, disk.RemoveAll(dataDir)) },
		"no room database": func(t *testing.T, disk vfs.FS) { require.NoError(t, disk.RemoveAll(dataDir+"/room-state")) },
		"corrupt identities": func(t *testing.T, disk vfs.FS) {
			flipByte(t, disk, dataDir+"/IDENTITY", 20)
			flipByte(t, disk, dataDir+"/IDENTITY.copy", 20)
		},
		"corrupt tables": func(t *testing.T, disk vfs.FS) {
			names, err := disk.List(dataDir + "/room-state")
			require.NoError(t, err)
			for _, name := range names {
				path := dataDir + "/room-state/" + name
				if info, _ := disk.Stat(path); strings.HasSuffix(name, ".sst") && info.Size() > 20_000 {
					flipByte(t, disk, path, info.Size()/2) // only a load reads this block
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, frequentCheckpoints)
			c.executeAll(newAcquire(room, hostA))
			c.executeAll(newCommits(1, 300)...)
			c.world.RunFor(2 * time.Second)
			n := c.nodes[0]
			c.powerOff(n)
			damageDisk(t, n.disk)
			c.startNode(n)
			for range 2 { // the first load may be what detects the damage
				c.moveLeaders(n)
				c.requireCommits(room, 300)
			}
			require.Equal(t, 1+dataShardCount, n.readMetric("roomd_store_led_shards"))
		})
	}
}

func (c *cluster) injectRandomFault() {
	random := c.world.Rand()
	n, duration := c.nodes[random.IntN(len(c.nodes))], time.Duration(random.IntN(2000))*time.Millisecond
	switch kind := random.IntN(5); kind {
	case 0:
		n.process.Pause()
		c.world.RunFor(duration)
		n.process.Resume()
	case 1:
		c.setIsolated(n, true)
		c.world.RunFor(duration)
		c.setIsolated(n, false)
	default:
		if c.powerOff(n); kind == 2 {
			n.disk = vfs.NewCrashableMem()
		}
		c.world.RunFor(duration)
		c.startNode(n)
	}
	c.moveLeaders(n)
	c.waitUntilReady()
}

// runRandomFaults checks every replica's content after faults under load, and returns the number of steps.
func runRandomFaults(t *testing.T, seed uint64) uint64 {
	c := startCluster(t, seed, frequentCheckpoints)
	var lastSeqs [8]uint64
	for index := range lastSeqs {
		c.executeAll(newAcquire(formatRoom(index), hostA))
	}
	isStopped := false
	var submitCommit func()
	submitCommit = func() {
		if index := c.world.Rand().IntN(len(lastSeqs)); !isStopped {
			lastSeqs[index]++
			c.submitAll(newCommit(formatRoom(index), 1, lastSeqs[index]))
			c.world.AfterFunc(10*time.Millisecond, submitCommit)
		}
	}
	submitCommit()
	for range 5 {
		c.injectRandomFault()
	}
	isStopped = true
	for _, n := range c.nodes {
		c.moveLeaders(n)
		for index, lastSeq := range lastSeqs {
			c.requireCommits(formatRoom(index), lastSeq)
		}
	}
	return c.world.StepCount()
}

func TestCommitsSurviveRandomFaultsDeterministically(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			require.Equal(t, runRandomFaults(t, seed), runRandomFaults(t, seed))
		})
	}
}
