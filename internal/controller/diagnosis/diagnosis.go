// Package diagnosis is the controller's health policy.
//
// [Diagnose] is a pure function of the nodes' current reports, which tells a bad node from a bad
// link from a general overload. A [Tracker] adds time: it decides which faults have lasted, which
// nodes are degraded or evicted, and how they return. journal/degraded-machines.md has the measurements.
package diagnosis

import (
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/link/peerhealth"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const (
	// CongestionDelay is the delay of links and work from which a host is congested. Flow control holds a busy host below it.
	CongestionDelay = flow.TargetDelay * 3 / 2
	// workDelayTolerance is the tolerance of [peerhealth.IsOutlier] for [Node.WorkDelay].
	workDelayTolerance = 20 * time.Millisecond
	// A node's own load explains its delay if it uses a fifth more CPU time than the median
	// of its role. That threshold is at least minBusyPermille and at most maxBusyPermille.
	minBusyPermille = 500
	maxBusyPermille = 800
	// minLostCount keeps the stray losses of a node with little traffic from counting as a high rate.
	minLostCount = 3
	// From heavyLossPermille on, retransmissions stall some links of a node at any moment, even if the median link has no delay.
	heavyLossPermille = 100
	// Where most nodes have queues, a slow gateway must have gatewayDelayFactor times their delay, and a standing queue.
	gatewayDelayFactor = 5
	// minIndependentFaults machines, or a tenth of a large fleet, can fail without a common cause.
	minIndependentFaults = 6
)

// Node is a member of the view, with its latest report.
type Node struct {
	ID          protocol.NodeID
	Role        protocol.Role
	Incarnation protocol.Incarnation
	Machine     string
	Zone        string
	// IsDegraded says that the view has taken the node out of service.
	IsDegraded bool
	// IsFaulty is [Condition.IsFaulty]. A faulty node stays in service if a limit forbids its degradation.
	IsFaulty   bool
	IsDraining bool
	// IsDown says that the view lists a store as [protocol.MemberDown].
	IsDown bool

	Liveness
	// IsUnresponsive says that the node does not heartbeat, so its report counts only as a sign of congestion.
	IsUnresponsive bool
	HasExited      bool

	Links                   protocol.LinkHealth
	WorkDelay               time.Duration
	CPUPermille             uint32
	OutputKiBPerSecond      uint32
	RoomCount, SocketCount  uint64
	HasRecentLoss, HasRooms bool
	// Unreachable has the stores that a host needs and does not hear, or such hosts of a gateway.
	Unreachable []protocol.NodeID
	// Lagging has the nodes of [protocol.Report.LaggingPeers].
	Lagging []protocol.NodeID
	// Awaited has the nodes of [protocol.Report.AwaitedHosts].
	Awaited []protocol.NodeID
}

func (n *Node) getTotalDelay() time.Duration { return n.Links.Typical.Delay + n.WorkDelay }

// isStoreWithHeavyLoss is limited to stores, because their work is cheap to move and every handoff waits for them.
func (n *Node) isStoreWithHeavyLoss() bool {
	return n.Role == protocol.RoleStore && n.Links.Typical.LossPermille >= heavyLossPermille
}

// Diagnosis is the interpretation of one set of reports. A reason completes "NODE is degraded, because".
type Diagnosis struct {
	// SlowNodes has the reason for each node that is much slower than the others.
	SlowNodes map[protocol.NodeID]string
	// CutOffHosts has the reason for each live host that lacks a connection which most hosts have.
	CutOffHosts map[protocol.NodeID]string
	// StalledNodes has the hosts that gateways wait for, and the stores that hosts wait for, because of a fault of their process or machine.
	StalledNodes map[protocol.NodeID]bool
	// MissedNodes has the hosts and stores, responsive or not, that any node cannot reach.
	MissedNodes map[protocol.NodeID]bool
	// CongestedHosts has the hosts with at least CongestionDelay.
	CongestedHosts map[protocol.NodeID]bool
	// IsOverloaded says that too many hosts are congested for the others to relieve them.
	IsOverloaded bool
	// BadLinks has the slow or lossy links of which neither end is at fault.
	BadLinks []Link

	hosts         []*Node
	machines      []machine
	stores        []Candidate
	impairedNodes map[protocol.NodeID]bool
	// queuedHosts has the hosts with rooms that show any sign of a queue.
	queuedHosts map[protocol.NodeID]bool
	gatewayLag  lagReports
	// stallObstacle says why a host that several gateways wait for is not in StalledNodes.
	stallObstacle Obstacle
	// witnessCounts has, for each host, the healthy gateways whose link or event waits for it.
	witnessCounts map[protocol.NodeID]int
	// tentativeStalls has the hosts of StalledNodes that have few witnesses, or no sign of their own.
	tentativeStalls map[protocol.NodeID]bool
	// retransmissionStalls has the hosts of tentativeStalls whose only lagging link is explained by packet loss.
	retransmissionStalls map[protocol.NodeID]bool
	// saturatedNodes is true for those of SlowNodes whose links or turns have a standing queue, and for stores with heavy loss.
	saturatedNodes map[protocol.NodeID]bool
	// silentHosts has the hosts from which half of the gateways receive nothing.
	silentHosts map[protocol.NodeID]bool
	// silentStores has the stores that do not heartbeat.
	silentStores  map[protocol.NodeID]bool
	memberCounts  map[protocol.Role]int
	liveHostCount int
	// silentZone is the result of findSilentZone.
	silentZone string
	// hasTakeoverTarget says that a responsive host is not draining.
	hasTakeoverTarget bool
	// degradedHosts has the responsive hosts that are out of service.
	degradedHosts []protocol.NodeID
	// missedStoreLateness is the highest expected lateness of the stores that CutOffHosts cannot reach.
	missedStoreLateness time.Duration
}

// IsCutOff reports whether a host is in CutOffHosts, or a store in MissedNodes.
func (d *Diagnosis) IsCutOff(id protocol.NodeID, role protocol.Role) bool {
	return d.CutOffHosts[id] != "" || role == protocol.RoleStore && d.MissedNodes[id]
}

// Link is the path between Node and a peer.
type Link struct {
	Node protocol.NodeID
	protocol.PeerQuality
}

// Diagnose interprets the reports of nodes. If wasOverloaded, unresponsive hosts count as congested.
func Diagnose(nodes []Node, wasOverloaded bool) Diagnosis {
	d := Diagnosis{
		SlowNodes: map[protocol.NodeID]string{}, CutOffHosts: map[protocol.NodeID]string{},
		MissedNodes: map[protocol.NodeID]bool{}, CongestedHosts: map[protocol.NodeID]bool{}, memberCounts: map[protocol.Role]int{},
		StalledNodes: map[protocol.NodeID]bool{}, impairedNodes: map[protocol.NodeID]bool{}, silentHosts: map[protocol.NodeID]bool{},
		saturatedNodes: map[protocol.NodeID]bool{}, tentativeStalls: map[protocol.NodeID]bool{}, retransmissionStalls: map[protocol.NodeID]bool{},
		silentStores: map[protocol.NodeID]bool{},
	}
	live := liveNodes{byID: make(map[protocol.NodeID]*Node, len(nodes)), byRole: map[protocol.Role][]*Node{}}
	for index := range nodes {
		node := &nodes[index]
		if node.Role == protocol.RoleHost {
			d.hosts = append(d.hosts, node)
		}
		if node.Role == protocol.RoleStore && !node.IsDown {
			d.stores = append(d.stores, Candidate{node.ID, node.CPUPermille})
			d.silentStores[node.ID] = node.IsUnresponsive
		}
		if !node.IsUnresponsive {
			live.byID[node.ID] = node
			live.byRole[node.Role] = append(live.byRole[node.Role], node)
		}
		if node.Role == protocol.RoleHost && node.IsDegraded && !node.IsUnresponsive {
			d.degradedHosts = append(d.degradedHosts, node.ID)
		}
		d.memberCounts[node.Role]++
		if node.Role == protocol.RoleHost && (node.IsUnresponsive && wasOverloaded || node.getTotalDelay() >= CongestionDelay) {
			d.CongestedHosts[node.ID] = true
		}
	}
	d.machines = groupByMachine(d.hosts)
	d.silentZone = findSilentZone(nodes)
	d.liveHostCount = len(live.byRole[protocol.RoleHost])
	d.hasTakeoverTarget = slices.ContainsFunc(live.byRole[protocol.RoleHost], func(host *Node) bool { return !host.IsDraining })
	d.IsOverloaded = d.hasCommonCause(d.CongestedHosts)
	typical := live.findTypicalQuality()
	d.findImpairedNodes(nodes, typical)
	d.findStalledHosts(live)
	d.queuedHosts = d.findQueuedHosts()
	d.findStalledStores(live)
	d.findCutOffHosts(live)
	if d.IsOverloaded {
		return d
	}
	d.findSlowNodes(live.byRole[protocol.RoleHost], typical)
	// Where most nodes of any role have queues, their lengths differ widely without any fault. A wrong diagnosis is
	// then likely. The work of a store is cheap to move, but a host must have a long queue while few others have any.
	if typical.Delay <= peerhealth.DelayTolerance {
		d.findSlowNodes(live.byRole[protocol.RoleGateway], typical)
		d.findBadLinks(nodes, live, typical)
	} else {
		d.findSlowNodes(slicesx.Filter(live.byRole[protocol.RoleGateway], func(gateway *Node) bool {
			return gateway.Links.Typical.Delay >= max(flow.TargetDelay, gatewayDelayFactor*typical.Delay)
		}), typical)
		areQueuesCommon := d.hasCommonCause(d.queuedHosts)
		for _, host := range d.hosts {
			hasLongQueue := d.CongestedHosts[host.ID] || host.WorkDelay >= minSaturationDelay
			if areQueuesCommon || !hasLongQueue {
				delete(d.SlowNodes, host.ID)
			}
		}
	}
	d.findSlowNodes(live.byRole[protocol.RoleStore], typical)
	return d
}

// getDegradedLimit returns how many of nodeCount nodes of a role may be out of service: a third, rounded.
func getDegradedLimit(nodeCount int) int { return (nodeCount + 1) / 3 }

func getIndependentFaultLimit(count int) int { return max(minIndependentFaults, count/10) }

// liveNodes indexes the nodes without IsUnresponsive.
type liveNodes struct {
	byID   map[protocol.NodeID]*Node
	byRole map[protocol.Role][]*Node
}

func findMedian[T time.Duration | uint32](nodes []*Node, getValue func(*Node) T) T {
	values := make([]T, len(nodes))
	for index, node := range nodes {
		values[index] = getValue(node)
	}
	return peerhealth.FindMedian(values)
}

// findTypicalQuality returns the medians of the worst role, since every link has an end in another
// role. A role of one node has no median that could show that node to be an outlier.
func (l liveNodes) findTypicalQuality() (typical protocol.LinkQuality) {
	for _, nodes := range l.byRole {
		if len(nodes) > 1 {
			typical.Delay = max(typical.Delay, findMedian(nodes, func(n *Node) time.Duration { return n.Links.Typical.Delay }))
			typical.LossPermille = max(typical.LossPermille, findMedian(nodes, func(n *Node) uint32 { return n.Links.Typical.LossPermille }))
		}
	}
	return typical
}

// findSlowNodes examines the live nodes of one role.
func (d *Diagnosis) findSlowNodes(nodes []*Node, typical protocol.LinkQuality) {
	typicalWorkDelay := findMedian(nodes, func(n *Node) time.Duration { return n.WorkDelay })
	typicalCPU := findMedian(nodes, func(n *Node) uint32 { return n.CPUPermille })
	busyPermille := min(max(typicalCPU*6/5, minBusyPermille), maxBusyPermille)
	for _, node := range nodes {
		switch linkFault := describeLinkFault(node, typical); {
		case node.CPUPermille >= busyPermille: // Its work would take the delay with it.
		case linkFault != "":
			d.SlowNodes[node.ID] = linkFault
			d.saturatedNodes[node.ID] = node.hasQueue(flow.TargetDelay) || node.isStoreWithHeavyLoss()
		case !peerhealth.IsOutlier(node.WorkDelay, typicalWorkDelay, workDelayTolerance):
		case node.Role == protocol.RoleStore:
			d.SlowNodes[node.ID] = fmt.Sprintf("its log syncs take %d ms", node.WorkDelay.Milliseconds())
		default:
			d.SlowNodes[node.ID] = fmt.Sprintf("its turns wait %d ms for a core", node.WorkDelay.Milliseconds())
			d.saturatedNodes[node.ID] = node.WorkDelay >= flow.TargetDelay
		}
	}
}

// describeLinkFault returns the reason why node's links are outliers, or "". A degraded node
// has little traffic, so any loss is evidence that its fault lasts.
func describeLinkFault(node *Node, typical protocol.LinkQuality) string {
	quality, isLossSignificant := node.Links.Typical, node.Links.LostCount >= minLostCount || node.IsDegraded
	switch {
	case isLossSignificant && peerhealth.IsOutlier(quality.LossPermille, typical.LossPermille, peerhealth.LossTolerancePermille):
		return fmt.Sprintf("its links lose %.1f%% of their packets", float64(quality.LossPermille)/10)
	case peerhealth.IsOutlier(quality.Delay, typical.Delay, peerhealth.DelayTolerance):
		return fmt.Sprintf("its network or CPU delays its links by %d ms", quality.Delay.Milliseconds())
	}
	return ""
}

func (d *Diagnosis) findBadLinks(nodes []Node, live liveNodes, typical protocol.LinkQuality) {
	hasGoodLinks := func(id protocol.NodeID) bool {
		node := live.byID[id]
		return node != nil && !node.IsDegraded && describeLinkFault(node, typical) == ""
	}
	isListed := map[[2]protocol.NodeID]bool{}
	for _, node := range nodes {
		for _, outlier := range node.Links.Outliers {
			ends := [...]protocol.NodeID{min(node.ID, outlier.Peer), max(node.ID, outlier.Peer)}
			if !isListed[ends] && hasGoodLinks(node.ID) && hasGoodLinks(outlier.Peer) {
				isListed[ends] = true
				d.BadLinks = append(d.BadLinks, Link{node.ID, outlier})
			}
		}
	}
}

// findCutOffHosts treats missing connections like delay: what most of a store's or gateway's hosts have in common is
// its own fault, and the rest is the hosts'. A host needs every store, but its rooms move only for half of the gateways.
func (d *Diagnosis) findCutOffHosts(live liveNodes) {
	isLive := func(id protocol.NodeID) bool { return live.byID[id] != nil }
	gateways, gatewayCounts := live.byRole[protocol.RoleGateway], map[protocol.NodeID]int{}
	for _, gateway := range gateways {
		isAtFault := 2*slicesx.Count(gateway.Unreachable, isLive) > d.liveHostCount
		for _, host := range gateway.Unreachable {
			d.MissedNodes[host] = true
			if !isAtFault {
				gatewayCounts[host]++
			}
		}
	}
	for host, gatewayCount := range gatewayCounts {
		if 2*gatewayCount < len(gateways) {
			continue
		}
		d.silentHosts[host] = true
		if isLive(host) {
			d.CutOffHosts[host] = ReasonGatewayPartition
		}
	}

	hostsByMissedStore := map[protocol.NodeID][]protocol.NodeID{}
	for _, host := range live.byRole[protocol.RoleHost] {
		for _, store := range host.Unreachable {
			d.MissedNodes[store] = true
			hostsByMissedStore[store] = append(hostsByMissedStore[store], host.ID)
		}
	}
	for _, store := range live.byRole[protocol.RoleStore] {
		hosts := hostsByMissedStore[store.ID]
		if d.impairedNodes[store.ID] || d.StalledNodes[store.ID] || 2*len(hosts) > d.liveHostCount { // A saturated store stalls the links of random hosts.
			continue
		}
		for _, host := range hosts {
			d.CutOffHosts[host] = ReasonStorePartition
			d.missedStoreLateness = max(d.missedStoreLateness, store.expectedLateness)
		}
	}
}
