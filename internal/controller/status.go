package controller

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// GetStatus describes the cluster. The result may be passed to other goroutines, for reading.
func (c *Controller) GetStatus() admin.Status {
	status := admin.Status{
		Time: c.loop.WallTime().UTC(), View: c.cluster.getVersion(),
		Controller: c.config.ID, IsActive: c.IsActive(),
	}
	self := admin.NodeStatus{
		ID: c.config.ID, Role: protocol.RoleController, State: admin.NodeStandby,
		Incarnation: c.agent.Incarnation().String(), Address: c.config.AdvertiseAddress,
		Zone: c.config.Zone, Machine: c.config.Machine, Build: c.config.Build, View: status.View,
	}
	if !c.cluster.describeControllers(&status, self, c.agent.ListControllers()) {
		status.Problems = append(status.Problems,
			fmt.Sprintf("controller %q is not active and reaches no active one: %s", self.ID, c.election.describeStandby(c.cluster)))
	}
	c.cluster.describeCluster(&status)
	for _, reason := range []string{c.config.DescribeReloadError(), c.describeRecordError()} {
		if reason != "" {
			status.Problems = append(status.Problems, fmt.Sprintf("controller %q %s", self.ID, reason))
		}
	}
	return status
}

// describeCluster adds the other roles, the shards and the isolated rooms to status.
func (c *clusterState) describeCluster(status *admin.Status) {
	peers := slicesx.Filter(c.peers.all, (*peer).isInStatus)
	evictions := c.listAbsentNodes(peers, status.Time)
	for _, p := range peers {
		status.Nodes = append(status.Nodes, describePeer(p))
	}
	for _, eviction := range evictions {
		status.Nodes = append(status.Nodes, describeRegistration(eviction.Member, admin.NodeRemoved))
	}
	c.describeProblems(status, peers, evictions)
	slices.SortStableFunc(status.Nodes, func(a, b admin.NodeStatus) int { return cmp.Compare(a.ID, b.ID) })
	if c.view != nil {
		status.Format = c.view.Format
		status.Cluster, status.Shards = formatCluster(c.view.Cluster), c.describeShards()
		status.Problems = slices.Concat(listServiceProblems(c.peers.all), status.Problems, listShardProblems(status.Shards), c.listHistoryProblems())
		status.Problems = append(status.Problems, c.listGrowthProblems(status.Shards)...)
		status.Problems = append(status.Problems, c.listQuarantineProblems(status.Shards)...)
		if beginView := c.view.Restores.BeginView; beginView != 0 {
			status.UnfinishedRestore = &admin.Restore{BeginView: beginView}
			status.Problems = append(status.Problems, unfinishedRestoreProblem)
		}
		describeIsolation(status, c.view.IsolatedRooms)
		c.describeBuilds(status)
	}
}

// describeControllers adds self to status, and each other controller that is configured or heartbeats.
func (c *clusterState) describeControllers(status *admin.Status, self admin.NodeStatus, configured []membership.ControllerState) (hasActive bool) {
	nodes := []admin.NodeStatus{self}
	for _, p := range c.peers.all {
		if p.Role == protocol.RoleController && p.isAlive() && p.Incarnation.String() != self.Incarnation {
			nodes = append(nodes, describePeer(p))
		}
	}
	activeIndex := -1
	for _, other := range configured {
		id := cmp.Or(other.ID, protocol.NodeID(other.Address))
		index := slices.IndexFunc(nodes, func(node admin.NodeStatus) bool { return node.ID == id || node.Address == other.Address })
		if index < 0 {
			index = len(nodes)
			nodes = append(nodes, admin.NodeStatus{ID: id, Role: protocol.RoleController, State: admin.NodeStandby, Address: other.Address})
			if !other.IsAnswering {
				nodes[index].State = admin.NodeDown
				status.Problems = append(status.Problems, fmt.Sprintf("controller %q does not heartbeat", id))
			}
		}
		if other.IsActive {
			activeIndex = index
		}
	}
	if status.IsActive {
		activeIndex = 0
	}
	hasActive = status.IsActive || activeIndex > 0
	if hasActive {
		nodes[activeIndex].State = admin.NodeActive
	}
	status.Nodes = append(status.Nodes, nodes...)
	return hasActive
}

// isInStatus reports whether p is a member or asks to join. Controllers are described separately.
func (p *peer) isInStatus() bool {
	isJoining := p.removalTime == 0 && p.isAlive() && p.heartbeat.Intent == protocol.IntentServe
	return p.Role != protocol.RoleController && (p.listing != nil || isJoining)
}

// listAbsentNodes returns the recent evictions whose ID none of peers has.
func (c *clusterState) listAbsentNodes(peers []*peer, wallTime time.Time) []protocol.Eviction {
	if c.view == nil {
		return nil
	}
	return slicesx.Filter(c.view.Evictions, func(record protocol.Eviction) bool {
		return isEvictionRecent(record, wallTime) && !slices.ContainsFunc(peers, func(p *peer) bool { return p.ID == record.Member.ID })
	})
}

// isDown reports whether the status lists the member p as down. The fault that degraded a node
// also delays its heartbeats, so while it is connected, it has the timeout after which the view marks a store as down.
func (p *peer) isDown() bool {
	if p.hasState(protocol.MemberDegraded) && p.session != nil && p.HasHeartbeat {
		return p.HeartbeatAge > diagnosis.ReconnectTimeout
	}
	return !p.isAlive() || p.hasState(protocol.MemberDown)
}

func (p *peer) getState() admin.NodeState {
	switch {
	case p.Role == protocol.RoleController:
		return admin.NodeStandby
	case p.listing == nil:
		return admin.NodeJoining
	case p.isDown():
		return admin.NodeDown
	case p.hasState(protocol.MemberDraining):
		return admin.NodeDraining
	case p.hasState(protocol.MemberDegraded):
		return admin.NodeDegraded
	}
	return admin.NodeActive
}

func describeRegistration(m protocol.Member, state admin.NodeState) admin.NodeStatus {
	return admin.NodeStatus{
		ID: m.ID, Role: m.Role, State: state, Incarnation: m.Incarnation.String(), Address: m.Address,
		Zone: m.Zone, Machine: m.Machine, Build: m.Build,
	}
}

func describePeer(p *peer) admin.NodeStatus {
	status := describeRegistration(p.Member, p.getState())
	status.View, status.Notice = p.heartbeat.View, p.notice
	if p.listing != nil {
		status.Weight, status.JoinedView = p.listing.Weight, p.listing.JoinedView
		status.IsCanary = p.listing.IsCanary
	}
	if status.State == admin.NodeDown {
		return status // its last report is obsolete
	}
	status.DelayMicroseconds, status.LossPermille = p.links.Typical.Delay.Microseconds(), p.links.Typical.LossPermille
	status.WorkDelayMicroseconds = p.workDelay.Microseconds()
	status.RoomCount, status.SocketCount = cmp.Or(p.host.RoomCount, p.gateway.RoomCount), p.gateway.SocketCount
	status.CPUPermille, status.MemoryPermille, status.MemoryBytes = p.cpuPermille, p.host.MemoryPermille, p.host.MemoryBytes
	status.ActiveRoomCount, status.MovedInCount, status.MovedOutCount = p.host.ActiveRoomCount, p.host.MovedInCount, p.host.MovedOutCount
	status.ReplicaCount, status.DiskUsedBytes, status.DiskFreeBytes = len(p.store.Replicas), p.store.DiskUsedBytes, p.store.DiskFreeBytes
	status.LeaderCount = slicesx.Count(p.store.Replicas, func(replica protocol.ReplicaStatus) bool { return replica.State == protocol.ReplicaLeader })
	return status
}
