package controller

import (
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/controller/roomisolation"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// rejoinTimeout is how long a node that was evicted by timeout still counts as an unresponsive member. A
// controller that loses its hosts a few at a time therefore evicts at most half of them.
const rejoinTimeout = 5 * time.Second

// clusterState is what a controller knows of the cluster. It does no I/O. Standbys
// maintain it too, so that a takeover overlaps the detection of failures.
type clusterState struct {
	self protocol.NodeID
	// dataDirectory is the controller's own, for messages.
	dataDirectory string
	// view is the newest known view, or nil. Version 1 is the plan of an
	// initialization, and is never published. Every later version is committed.
	view      *membership.View
	peers     peerTable
	directory storeDirectory
	observer  diagnosis.Observer
	health    diagnosis.Tracker
	evidence  roomisolation.Collector
	uptime    time.Duration
	// listedControllerCount is the length of this controller's list, and controllerCount also covers the others that heartbeat.
	listedControllerCount, controllerCount int
	// recoveries are the forced recoveries that any node has stated.
	recoveries protocol.ForcedRecoveries
	// gatewayRoster is the latest that the controller has seen, also before its restart.
	gatewayRoster protocol.GatewayRoster
	// recorded is what the controller stores about its cluster, and expectedCluster the cluster that any controller's record names, or zero.
	recorded        protocol.ClusterRecord
	expectedCluster protocol.ClusterID
	// isClusterConfirmed says that the cluster of view is final. See clusterchoice.go.
	isClusterConfirmed bool
	// acknowledgedCommits has the latest entries that any host has reported.
	acknowledgedCommits protocol.CommitSet
}

func newClusterState(config *Config) *clusterState {
	c := &clusterState{
		self: config.ID, dataDirectory: config.DataDir, listedControllerCount: len(config.Controllers), peers: newPeerTable(),
		observer: diagnosis.Observer{HostTimeout: config.HostTimeout, GatewayTimeout: config.GatewayTimeout},
	}
	c.countControllers()
	return c
}

func (c *clusterState) getVersion() protocol.ViewVersion {
	if c.view == nil {
		return 0
	}
	return c.view.Version
}

// isForeign reports whether p belongs to another cluster.
func (c *clusterState) isForeign(p *peer) bool { return c.isForeignCluster(p.heartbeat.Cluster) }

// findMember returns the peer that the view lists under id, or nil.
func (c *clusterState) findMember(id protocol.NodeID) *peer {
	if member := c.view.FindByID(id); member != nil {
		return c.peers.byIncarnation[member.Incarnation]
	}
	return nil
}

func (c *clusterState) findMemberWithRole(id protocol.NodeID, role protocol.Role) (*peer, error) {
	switch p := c.findMember(id); {
	case p == nil:
		return nil, fmt.Errorf("the cluster has no %s %q", role, id)
	case p.Role != role:
		return nil, fmt.Errorf("node %q is a %s, not a %s", id, p.Role, role)
	default:
		return p, nil
	}
}

// findNewerViewSource returns the peer with the newest view above c.view, or nil. Only a store
// may determine the cluster, because another node may be left over from a deleted one.
func (c *clusterState) findNewerViewSource() (source *peer) {
	if store := c.findStoreOfLargerCluster(); store != nil {
		return store
	}
	version := c.getVersion()
	for _, p := range c.peers.all {
		if p.heartbeat.View > version && p.isAlive() && !c.isForeign(p) && (c.view != nil || p.Role == protocol.RoleStore) {
			source, version = p, p.heartbeat.View
		}
	}
	return source
}

// isTimedOut reports whether the heartbeat age of p exceeds timeout, extended for observed delays.
func (c *clusterState) isTimedOut(p *peer, timeout time.Duration) bool {
	return p.IsTimedOut(timeout, c.observer.HostTimeout)
}

// recordTick accounts for one tick, which ran late by lateness.
func (c *clusterState) recordTick(now env.Instant, lateness time.Duration) {
	c.uptime += tickInterval
	c.countControllers()
	c.observer.Stores.RecordTick(c.view == nil || c.hasSystemMajority((*peer).isAlive))
	c.observer.Hosts.RecordTick(c.isHalfAlive(protocol.RoleHost, now))
	c.observer.Gateways.RecordTick(c.isHalfAlive(protocol.RoleGateway, now))
	nodes := make([]diagnosis.Node, 0, len(c.peers.all))
	for _, p := range c.peers.all {
		p.RecordTick(lateness, p.listing != nil && c.health.Latest.IsCutOff(p.ID, p.Role))
		p.RecordStall(c.health.Latest.StalledNodes[p.ID])
		p.drainingFor += tickInterval
		if !p.isAlive() || !p.hasState(protocol.MemberDraining) {
			p.drainingFor = 0
		}
		if p.listing != nil {
			nodes = append(nodes, c.describeMember(p))
		}
	}
	c.health.Observe(nodes, tickInterval)
}

func (c *clusterState) countControllers() {
	ids := map[protocol.NodeID]bool{c.self: true}
	for _, p := range c.peers.all {
		if p.Role == protocol.RoleController && p.isAlive() && !c.isForeign(p) {
			ids[p.ID] = true
		}
	}
	c.controllerCount = max(c.listedControllerCount, len(ids))
}

// omitsController reports whether p is a store that lists too few controllers. Its restart evidence depends on all.
func (c *clusterState) omitsController(p *peer) bool {
	return p.diskHistory.WitnessCount > 0 && int(p.diskHistory.WitnessCount) < c.controllerCount
}

func (c *clusterState) describeOmission(p *peer) string {
	return fmt.Sprintf("store %q has only %d of the %d controllers in --controllers; restart it with all", p.ID, p.diskHistory.WitnessCount, c.controllerCount)
}

func (c *clusterState) isHalfAlive(role protocol.Role, now env.Instant) bool {
	members := c.peers.members[role]
	suspectCount := slicesx.Count(c.peers.all, func(p *peer) bool {
		return p.Role == role && p.wasEvicted() && !p.exit.isRefused && now.Sub(p.removalTime) < rejoinTimeout
	})
	return 2*slicesx.Count(members, (*peer).isAlive) >= len(members)+suspectCount
}

func (c *clusterState) describeMember(p *peer) diagnosis.Node {
	node := diagnosis.Node{
		ID: p.ID, Role: p.Role, Incarnation: p.Incarnation, Machine: p.Machine, Zone: p.Zone,
		IsDegraded: p.hasState(protocol.MemberDegraded), IsDraining: p.hasState(protocol.MemberDraining), IsDown: p.hasState(protocol.MemberDown),
		IsFaulty: c.health.GetCondition(p.ID).IsFaulty,
		Liveness: p.Liveness, IsUnresponsive: !p.isAlive(), HasExited: p.exit.isRefused && !c.evidence.IsAwaited(p.ID, p.Incarnation),
		Links: p.links, HasRecentLoss: p.hasRecentLoss, WorkDelay: p.workDelay, CPUPermille: p.cpuPermille, OutputKiBPerSecond: p.outputKiBPerSecond,
		RoomCount: p.host.RoomCount,
		HasRooms:  p.host.RoomCount > 0, Unreachable: p.host.UnreachableStores, Lagging: c.listMemberIDs(p.laggingPeers),
	}
	if p.Role == protocol.RoleGateway {
		node.Unreachable = c.listMemberIDs(p.gateway.UnreachableHosts)
		node.Awaited = c.listMemberIDs(p.awaitedHosts)
		node.SocketCount = p.gateway.SocketCount
	}
	return node
}

// listMemberIDs omits the incarnations that have left the view.
func (c *clusterState) listMemberIDs(incarnations []protocol.Incarnation) (ids []protocol.NodeID) {
	for _, incarnation := range incarnations {
		if member := c.view.FindByIncarnation(incarnation); member != nil {
			ids = append(ids, member.ID)
		}
	}
	return ids
}
