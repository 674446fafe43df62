package controller

import (
	"errors"

	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/witness"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/storeclient"
)

// A controller has no disk, so it learns its cluster from the first store that connects. That store may have the directory
// of another cluster, so the choice is provisional at first. The controller then follows the cluster with the most
// nodes, does not take over, and tells nothing to a node without a cluster, which would keep it for good.

var errClusterChanged = errors.New("the controller now follows another cluster")

// countLiveNodes returns the number of live nodes of each cluster.
func (c *clusterState) countLiveNodes() map[protocol.ClusterID]int {
	nodeCounts := map[protocol.ClusterID]int{}
	for _, p := range c.peers.all {
		if p.isAlive() && p.heartbeat.Cluster != 0 {
			nodeCounts[p.heartbeat.Cluster]++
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

// confirmClusterIfDue makes the choice final once the largest cluster could elect a controller.
func (c *Controller) confirmClusterIfDue() {
	if c.cluster.isClusterChoiceDue() && c.cluster.findLargerCluster(c.cluster.view.Cluster) == 0 && c.cluster.hasSystemMajority((*peer).isAlive) {
		c.confirmCluster()
	}
}

func (c *Controller) confirmCluster() {
	c.cluster.isClusterConfirmed = true
	c.endpoint.SetView(c.cluster.view.View, &c.agentConfig)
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
	c.config.Logger.Warn("a store belongs to another cluster than most nodes", "foreign_cluster", formatCluster(c.cluster.view.Cluster))
	for _, p := range c.cluster.peers.all {
		if s := p.session; s != nil {
			s.link.Close()
			s.OnClose(s.link, errClusterChanged)
		}
		p.exit.resetProbe()
	}
	evidence := c.cluster.evidence // Its links stay open.
	*c.cluster = *newClusterState(&c.config)
	c.cluster.evidence = evidence
	*c.witness = *witness.New(c.loop.Rand())
	c.store.Close()
	c.store = storeclient.New(c.endpoint)
	c.systemRoom.Store = c.store
	c.admin.store = c.store
}
