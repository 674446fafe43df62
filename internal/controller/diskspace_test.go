package controller

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func reportFullDisk(report *protocol.Report) { report.Store.IsDiskFull = true }

func TestFullStoresShedReplicasToAddedStores(t *testing.T) {
	c := startStoreCluster(t, 3)
	for _, id := range listIDs(protocol.RoleStore, 3) {
		c.nodes[id].editReport = reportFullDisk
	}
	c.assertViewIsStable(time.Second)
	for _, id := range listIDs(protocol.RoleStore, 6)[3:] {
		c.startNode(protocol.RoleStore, id)
	}
	c.RunFor(30 * time.Second)
	replicaCounts, _ := countPlacements(c.view.Shards)
	for _, id := range listIDs(protocol.RoleStore, 6) {
		assert.InDelta(t, 9, replicaCounts[id], 1, id)
	}
}

func TestExhaustedStoreShedsReplicasAlthoughItLags(t *testing.T) {
	c := startStoreCluster(t, 3)
	c.startNode(protocol.RoleStore, "store-3").Pause()
	for _, id := range listIDs(protocol.RoleStore, 4) {
		c.nodes[id].editReport = func(report *protocol.Report) {
			report.Store.IsDiskFull = id == "store-0"
			for index := range report.Store.Replicas {
				replica := &report.Store.Replicas[index]
				replica.CurrentVoters = slicesx.Filter(replica.CurrentVoters, func(voter protocol.NodeID) bool { return voter != "store-0" })
			}
		}
	}
	c.RunFor(time.Second)
	c.nodes["store-3"].Resume()
	c.RunFor(30 * time.Second)
	replicaCounts, _ := countPlacements(c.view.Shards)
	assert.LessOrEqual(t, replicaCounts["store-0"], 13)
}

func TestMovesToAFullStoreDoNotBlockRepairs(t *testing.T) {
	for name, editReport := range map[string]func(*protocol.Report){
		"low disk":              reportFullDisk,
		"snapshot does not fit": func(report *protocol.Report) { report.LacksReplicaSpace = true },
	} {
		c := startStoreCluster(t, 4)
		c.rejectingStore = "store-4"
		full := c.startNode(protocol.RoleStore, "store-4")
		c.RunFor(5 * time.Second)
		index := slices.IndexFunc(c.view.Shards[1:], func(p protocol.ShardPlacement) bool { return slices.Contains(p.Stores, "store-4") }) + 1
		require.Positive(t, index)
		source := slicesx.Filter(c.shards[index].Stores, func(id protocol.NodeID) bool { return !slices.Contains(c.view.Shards[index].Stores, id) })[0]
		full.editReport = editReport
		c.nodes[source].Kill()

		c.RunFor(40 * time.Second)
		replicaCounts, _ := countPlacements(c.shards)
		assert.Zero(t, replicaCounts[source], name)
		assert.Equal(t, c.view.Shards, c.shards, name)
		c.assertViewIsStable(10 * time.Second)
	}
}

func TestStatusNamesTheCorruptionOfAStoreWithAFullDisk(t *testing.T) {
	c := startStoreCluster(t, 3)
	c.nodes["store-1"].editReport = func(report *protocol.Report) {
		reportFullDisk(report)
		report.HasCorruptState = true
	}
	c.RunFor(2 * time.Second)
	problems := c.findActive().getProblems()
	assert.Contains(t, problems, `store "store-1" has a corrupt database`)
	assert.Contains(t, problems, `store "store-1" refuses writes`)
}
