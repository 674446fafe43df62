package controller

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/record"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Invariant: once one running controller lists a cluster as replaced, no controller follows it, and none of its stores serves.
//
// Suppose that two controllers start from disks that predate init, with the stores of the replaced cluster, which then serves.
// When the third controller connects, the other two copy its entry and leave that cluster. Edits need no controller, so they also stop its stores.

func (c *clusterState) isReplacedAtOtherController(cluster protocol.ClusterID) bool {
	return slices.ContainsFunc(c.listOtherRecords(), func(other protocol.ClusterRecord) bool {
		return slices.Contains(other.ReplacedClusters, cluster)
	})
}

// leaveReplacedCluster records the cluster of the view as replaced, and returns the controller to the state after its start.
func (c *Controller) leaveReplacedCluster() {
	wasConfirmed := c.cluster.isClusterConfirmed
	c.endTerm(c.election.term, "the init command has replaced the cluster")
	c.setClusterRecord(record.ReplaceCluster(c.cluster.recorded, c.cluster.view.Cluster), 0)
	if !wasConfirmed {
		return
	}
	c.election = election{}
	c.agent.ForgetCluster() // This also ends the administration calls, which depend on the view.
	c.systemRoom.Owner = c.agent.Incarnation()
}

// stopReplacedStore orders the session's node to stop its replicas, once, if it is a store of a replaced cluster.
func (s *session) stopReplacedStore() {
	p := s.peer
	if p.Role == protocol.RoleStore && !s.isStopOrdered && slices.Contains(s.controller.cluster.recorded.ReplacedClusters, p.heartbeat.Cluster) {
		s.isStopOrdered = true
		p.sendOrder(protocol.Order{Kind: protocol.OrderStopReplicas}, func([]byte, error) {}) // The next link repeats it.
	}
}

// formatLastReplacedCluster returns "" if the record lists none.
func (c *clusterState) formatLastReplacedCluster() string {
	if replaced := c.recorded.ReplacedClusters; len(replaced) > 0 {
		return formatCluster(replaced[len(replaced)-1])
	}
	return ""
}

// describeRecordConflict returns "" unless p is a controller whose record names another cluster than this one follows.
func (c *clusterState) describeRecordConflict(p *peer) string {
	if p.clusterRecord == nil || !c.isForeignCluster(p.clusterRecord.Cluster) {
		return ""
	}
	return fmt.Sprintf("has the record of another cluster, %s; restart it with an empty --data-dir", formatCluster(p.clusterRecord.Cluster))
}
