package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/record"
	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

// A controller follows the cluster that its record names, or that the other controllers' records do; see [record.ChooseCluster].
// If none names one, it learns its cluster from the first store that connects. That store may have the directory of another
// cluster, so the controller then follows the cluster with the most nodes, and waits until that one's system shard has a leader.
//
// Until the choice is confirmed, the controller does not take over, and tells nothing to a node without a cluster, which would keep it for good.
// A confirmed choice ends only if a controller lists the cluster as replaced; see replacedcluster.go.

var errClusterChanged = errors.New("the controller now follows another cluster")

// isForeignCluster reports whether the controller refuses the nodes of cluster. Zero is no cluster.
func (c *clusterState) isForeignCluster(cluster protocol.ClusterID) bool {
	own := c.getCluster()
	return cluster != 0 && cluster != own && (own != 0 || slices.Contains(c.recorded.ReplacedClusters, cluster))
}

// getCluster returns the cluster that the controller follows, or zero.
func (c *clusterState) getCluster() protocol.ClusterID {
	if c.view != nil {
		return c.view.Cluster
	}
	return c.expectedCluster
}

func (c *clusterState) describeForeign(p *peer) string {
	description := fmt.Sprintf("%s %q belongs to cluster %016x", p.Role, p.ID, p.heartbeat.Cluster)
	if slices.Contains(c.recorded.ReplacedClusters, p.heartbeat.Cluster) {
		return description + ", which the init command has replaced"
	}
	return fmt.Sprintf("%s, not to cluster %016x", description, c.getCluster())
}

// listOtherRecords returns the records of the other live controllers. One of release 0.5.0 has none, and states its cluster.
func (c *clusterState) listOtherRecords() (records []protocol.ClusterRecord) {
	for _, p := range c.peers.all {
		if p.Role == protocol.RoleController && p.ID != c.self && p.isAlive() && p.controller != nil {
			records = append(records, *cmp.Or(p.clusterRecord, &protocol.ClusterRecord{Cluster: p.heartbeat.Cluster}))
		}
	}
	return records
}

// countLiveNodes returns the number of live nodes of each cluster among which the controller may choose.
func (c *clusterState) countLiveNodes() map[protocol.ClusterID]int {
	nodeCounts := map[protocol.ClusterID]int{}
	for _, p := range c.peers.all {
		cluster := p.heartbeat.Cluster
		isEligible := cluster == c.expectedCluster || c.expectedCluster == 0 && !slices.Contains(c.recorded.ReplacedClusters, cluster)
		if p.isAlive() && cluster != 0 && isEligible {
			nodeCounts[cluster]++
		}
	}
	return nodeCounts
}

// findLargerCluster returns a cluster that has more live nodes than cluster, even if none is a store, or zero.
func (c *clusterState) findLargerCluster(cluster protocol.ClusterID) protocol.ClusterID {
	nodeCounts := c.countLiveNodes()
	for _, p := range c.peers.all {
		if nodeCounts[p.heartbeat.Cluster] > nodeCounts[cluster] {
			return p.heartbeat.Cluster
		}
	}
	return 0
}

// findLargestCluster returns the cluster with the most live nodes, among that of the view and those with a live store.
func (c *clusterState) findLargestCluster() protocol.ClusterID {
	nodeCounts := c.countLiveNodes()
	largest := c.view.Cluster
	for _, p := range c.peers.all {
		if p.Role == protocol.RoleStore && p.isAlive() && nodeCounts[p.heartbeat.Cluster] > nodeCounts[largest] {
			largest = p.heartbeat.Cluster
		}
	}
	return largest
}

// isClusterChoiceDue reports whether the choice is provisional, and every running node has had time to connect.
func (c *clusterState) isClusterChoiceDue() bool {
	return c.view != nil && !c.isClusterConfirmed && c.uptime >= diagnosis.SuspicionTimeout
}

// findStoreOfLargerCluster returns a store whose cluster should replace the provisional one, or nil.
func (c *clusterState) findStoreOfLargerCluster() *peer {
	if !c.isClusterChoiceDue() {
		return nil
	}
	largest := c.findLargestCluster()
	for _, p := range c.peers.all {
		if p.Role == protocol.RoleStore && p.isAlive() && c.isForeign(p) && p.heartbeat.Cluster == largest {
			return p
		}
	}
	return nil
}

// mayFollowController reports whether another controller's choice of cluster may become final here. That controller
// may have chosen while it reached only a foreign store, or belong to another cluster and have taken a listed address.
func (c *clusterState) mayFollowController(cluster protocol.ClusterID) bool {
	if c.isClusterConfirmed {
		return cluster == c.view.Cluster
	}
	if c.expectedCluster != 0 && cluster != c.expectedCluster || slices.Contains(c.recorded.ReplacedClusters, cluster) {
		return false
	}
	return c.uptime >= diagnosis.SuspicionTimeout && c.findLargerCluster(cluster) == 0
}

// isOwnNode reports whether p has joined the cluster of the view. A node without a cluster may still join another.
func (c *clusterState) isOwnNode(p *peer) bool {
	return c.view != nil && p.heartbeat.Cluster == c.view.Cluster
}

// mayInform reports whether p may be given the cluster's views.
func (c *clusterState) mayInform(p *peer) bool {
	return !c.isForeign(p) && (c.isClusterConfirmed || p.heartbeat.Cluster != 0)
}

// updateClusterChoice applies the other controllers' records to a provisional choice, and confirms that once it is due.
func (c *Controller) updateClusterChoice() {
	state := c.cluster
	if state.view != nil && state.isReplacedAtOtherController(state.view.Cluster) {
		c.leaveReplacedCluster()
	}
	if state.isClusterConfirmed {
		return
	}
	c.setClusterRecord(record.ChooseCluster(state.recorded, state.listOtherRecords(), state.controllerCount))
	if state.isClusterChoiceDue() && state.canConfirmCluster() {
		c.confirmCluster()
	}
}

// canConfirmCluster reports whether the cluster of the view could elect a controller, and no better one is in sight.
// After a power loss, the shards of a cluster that no record names have no leader until an operator confirms their disks.
func (c *clusterState) canConfirmCluster() bool {
	leadsSystemShard := func(p *peer) bool {
		replica := p.findReplica(protocol.SystemShard)
		return p.isAlive() && replica != nil && replica.State == protocol.ReplicaLeader
	}
	return c.hasSystemMajority((*peer).isAlive) && c.findLargerCluster(c.view.Cluster) == 0 &&
		(c.areRecordsConclusive() || slices.ContainsFunc(c.directory.stores, leadsSystemShard))
}

// areRecordsConclusive reports whether no absent controller can have taken part in an init that replaced the expected cluster.
// That init needed a majority, so the records of a majority exclude it, and so do the answers of all.
func (c *clusterState) areRecordsConclusive() bool {
	records := append(c.listOtherRecords(), c.recorded)
	holderCount := slicesx.Count(records, func(r protocol.ClusterRecord) bool { return r.Cluster == c.expectedCluster })
	return c.expectedCluster != 0 && (2*holderCount > c.controllerCount || len(records) >= c.controllerCount)
}

func (c *Controller) confirmCluster() {
	cluster := c.cluster.view.Cluster
	c.cluster.isClusterConfirmed, c.cluster.recorded.Cluster, c.cluster.expectedCluster = true, cluster, cluster
	c.endpoint.SetView(c.cluster.view.View, &c.agentConfig)
}

// setClusterRecord changes a provisional choice, and discards what the controller knows of any other cluster than expected.
func (c *Controller) setClusterRecord(recorded protocol.ClusterRecord, expected protocol.ClusterID) {
	state := c.cluster
	previous := state.recorded.Cluster
	state.recorded, state.expectedCluster = recorded, expected
	switch view := state.view; {
	case view != nil && (expected != 0 && view.Cluster != expected || slices.Contains(recorded.ReplacedClusters, view.Cluster)):
		c.forgetCluster()
	case previous != recorded.Cluster:
		c.config.Logger.Warn("discarding the record of a cluster that has been replaced", "replaced_cluster", formatCluster(previous))
		c.forgetEvidence()
	}
}

// retireCluster must succeed before init creates a cluster. It makes a majority of the controllers discard their records
// of an earlier one. A controller that is merely cut off from a working cluster therefore cannot replace that.
func (c *Controller) retireCluster() error {
	state, others := c.cluster, c.cluster.listOtherRecords()
	hasMajority := 2*(len(others)+1) > state.controllerCount
	switch {
	case state.expectedCluster != 0 && !hasMajority:
		return newRetryableError("replacing cluster %s needs a majority of the controllers: %d of %d are connected",
			formatCluster(state.expectedCluster), len(others)+1, state.controllerCount)
	case state.expectedCluster != 0:
		c.setClusterRecord(record.ReplaceCluster(state.recorded, state.expectedCluster), 0)
		c.agent.ReportNow()
	case c.recordFile.GetSynced().Cluster == 0:
		return nil
	}
	return newRetryableError("waiting for the controllers to discard their records of the previous cluster")
}

// learnNodeView handles the view that a node has sent on request.
func (c *Controller) learnNodeView(view *membership.View) {
	if store := c.cluster.findStoreOfLargerCluster(); store != nil && store.heartbeat.Cluster == view.Cluster {
		c.forgetCluster()
	}
	c.learnView(view)
}

// learnControllerView handles a view from another controller, whose choice of the cluster is final.
func (c *Controller) learnControllerView(view *membership.View) {
	if c.cluster.view != nil && c.cluster.view.Cluster != view.Cluster {
		c.forgetCluster()
	}
	c.learnView(view)
	c.confirmCluster()
}

// forgetCluster discards all that the controller has learned under a provisional choice. The nodes connect again, as after its restart.
func (c *Controller) forgetCluster() {
	c.config.Logger.Warn("a store belongs to another cluster than the controllers or most nodes", "foreign_cluster", formatCluster(c.cluster.view.Cluster))
	for _, p := range c.cluster.peers.all {
		if s := p.session; s != nil {
			s.link.Close()
			s.OnClose(s.link, errClusterChanged)
		}
		p.exit.resetProbe()
	}
	next := newClusterState(&c.config)
	next.evidence = c.cluster.evidence // Its links stay open.
	next.recorded, next.expectedCluster = c.cluster.recorded, c.cluster.expectedCluster
	*c.cluster = *next
	c.forgetEvidence()
	c.store.Close()
	c.store = storeclient.New(c.endpoint)
	c.systemRoom.Store = c.store
	c.admin.store = c.store
}

// forgetEvidence discards the fields of the record that describe the shards.
func (c *Controller) forgetEvidence() {
	*c.witness = *witness.New(c.loop.Rand())
	c.cluster.recoveries, c.cluster.acknowledgedCommits = nil, protocol.CommitSet{}
	c.cluster.gatewayRoster = protocol.GatewayRoster{}
}
