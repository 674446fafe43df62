package controller

import (
	"fmt"
	"math"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/record"
	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// loadRecord opens the data directory, and restores what the previous process had synced.
func (c *Controller) loadRecord() (err error) {
	if c.recordFile, err = record.Open(c.loop, c.config.FS, c.config.DataDir, c.config.Logger); err != nil {
		return fmt.Errorf("data directory %s: %w", c.config.DataDir, err)
	}
	stored := c.recordFile.GetSynced()
	c.cluster.recorded, c.cluster.expectedCluster = stored.ClusterRecord, stored.Cluster
	c.cluster.recoveries, c.cluster.gatewayRoster = stored.Recoveries, stored.GatewayRoster
	c.cluster.acknowledgedCommits.AddCommits(&stored.Acknowledged)
	c.witness = witness.Restore(c.loop.Rand(), stored.DurableState)
	c.config.Logger.Info("opened the record", "directory", c.config.DataDir, "cluster", formatCluster(stored.Cluster))
	return nil
}

// saveRecord is called in each tick. What the controller has learned under a provisional choice of its cluster is not saved.
func (c *Controller) saveRecord() {
	current := record.Record{ClusterRecord: c.cluster.recorded}
	if current.Cluster != 0 {
		current.Recoveries, current.GatewayRoster = c.cluster.recoveries, c.cluster.gatewayRoster
		current.DurableState = c.witness.GetDurableState()
		current.Acknowledged = *c.cluster.acknowledgedCommits.ListChanges(current.Cluster, math.MaxUint64)
	}
	c.recordFile.SaveIfDue(&current)
	if synced := c.recordFile.GetSynced(); synced.Cluster == current.Cluster {
		c.witness.SetSyncedCommits(synced.Commits)
	}
}

// hasUnsyncedRecovery reports whether a forced recovery is not in the record yet.
func (c *Controller) hasUnsyncedRecovery() bool {
	return c.cluster.recorded.Cluster != 0 && !slices.Equal(c.recordFile.GetSynced().Recoveries, c.cluster.recoveries)
}

// describeRecordError returns "" unless the last write of the record has failed.
func (c *Controller) describeRecordError() string {
	if err := c.recordFile.GetWriteError(); err != nil {
		return fmt.Sprintf("cannot write its record, so it would not detect old disks after a restart: %v", err)
	}
	return ""
}

// discardUnmaintainedEvidence precedes the first view. It discards the stored commits and voters if a store of release 0.5.0 already serves.
// That release keeps no record, so the cluster may have returned to a copy of its disks, and have continued from there, since the record was written.
func (c *Controller) discardUnmaintainedEvidence(cluster protocol.ClusterID) {
	hasLeader := func(replica protocol.ReplicaStatus) bool { return replica.Leader != "" }
	if slices.ContainsFunc(c.cluster.peers.all, func(p *peer) bool {
		return p.store.Cluster == cluster && p.readableFormat < protocol.Format6 && slices.ContainsFunc(p.store.Replicas, hasLeader)
	}) {
		recoveries := c.cluster.recoveries // They exclude replicas for good, under any release.
		c.forgetEvidence()
		c.cluster.recoveries = recoveries
	}
}
