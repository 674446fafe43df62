package diagnosis

import (
	"cmp"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// DefaultHostTimeout is about as long as gateways wait before they report a host. A stall must last for the rest of a longer timeout.
	DefaultHostTimeout = 500 * time.Millisecond
	// SlowHostTimeout replaces the host timeout for a slow or lossy host, whose heartbeats
	// are expected to be late, as long as no gateway misses it.
	SlowHostTimeout = 5 * time.Second
	// While a fault affects many hosts, evictions would add to the load that may have caused it. A host
	// must then fail for WidespreadFaultTimeout, and only one that is cut off is evicted per WidespreadEvictionInterval.
	WidespreadFaultTimeout = 10 * time.Second
	// tentativeStallDelay is the further time for which a tentative stall must last. It takes
	// two reports of each witness. A relay or a retransmission ends most stalls by then.
	tentativeStallDelay = membership.ReportInterval + TickInterval
	// retransmissionStallDelay replaces tentativeStallDelay for one lagging link of a lossy host. By then, TCP has retransmitted
	// twice, and a gateway has replaced its connection, which it does after 1.2 s. A takeover still fits into the handoff deadline.
	retransmissionStallDelay = 3 * tentativeStallDelay
	// maxSurgeSilence is the heartbeat age that a surge explains. Its first burst fills the windows of all
	// links before flow control has measured any delay. A later takeover would risk the handoff deadline.
	maxSurgeSilence = 900 * time.Millisecond
)

// The reasons for an eviction. The last two are those in [Diagnosis.CutOffHosts].
const (
	ReasonExit             = "its process has exited"
	ReasonHeartbeatTimeout = "it does not heartbeat"
	ReasonStall            = "gateways wait for it much longer than for other hosts"
	ReasonMachine          = "other hosts of its machine have stalled"
	ReasonStorePartition   = "it cannot reach a store that other hosts reach"
	ReasonGatewayPartition = "gateways that reach other hosts cannot reach it"
)

// IsStillRunning reports whether reason is that of a host which is stalled or cut off, and may serve some of its clients.
func IsStillRunning(reason string) bool {
	return reason != ReasonExit && reason != ReasonHeartbeatTimeout
}

// Observer is the controller's configuration and its own condition, on which the meaning of a node's silence depends.
type Observer struct {
	// HostTimeout also bounds what delays add to any heartbeat timeout.
	HostTimeout, GatewayTimeout time.Duration
	Stores, Hosts, Gateways     Contact
	// IsBeingRerouted says that a node has just reached the controller through a relay, so other nodes may be about to.
	IsBeingRerouted bool
}

// FindEvictionReason returns why node must leave the view now, or "". Stores are never evicted.
func (t *Tracker) FindEvictionReason(node *Node, observer *Observer) string {
	reason, _ := t.JudgeNode(node, observer)
	return reason
}

// JudgeNode returns the result of [Tracker.FindEvictionReason]. If that is "" despite evidence against a host, obstacle says why.
func (t *Tracker) JudgeNode(node *Node, observer *Observer) (reason string, obstacle Obstacle) {
	switch {
	case node.Role == protocol.RoleHost && node.HasExited:
		return ReasonExit, ""
	case node.Role == protocol.RoleGateway && observer.Stores.IsReliable():
		return t.findGatewayFailure(node, observer), ""
	case node.Role == protocol.RoleGateway || node.Role == protocol.RoleStore:
		return "", ""
	}
	silence, stall, cutOff := t.judgeSilence(node, observer), t.judgeStall(node, observer.HostTimeout), t.judgeCutOff(node, observer.HostTimeout)
	switch {
	case silence.isDue:
		reason = ReasonHeartbeatTimeout
	case stall.isDue:
		reason = ReasonStall
	case cutOff.isDue:
		reason = t.Latest.CutOffHosts[node.ID]
	default:
		return "", cmp.Or(stall.obstacle, silence.obstacle, cutOff.obstacle)
	}
	if !observer.Stores.IsReliable() {
		return "", obstacleStoreContact
	}
	return reason, ""
}

// judgeSilence disregards silence that can be the controller's own fault, unless a gateway misses the host too or it is draining.
// While no other host can take its rooms, an eviction would only make the host lose them all if it resumes.
func (t *Tracker) judgeSilence(host *Node, observer *Observer) verdict {
	timeout, isCorroborated := observer.HostTimeout, t.Latest.MissedNodes[host.ID] || host.IsDraining
	obstacle := obstacleLateness
	switch {
	case host.HeartbeatAge <= timeout && !t.Latest.isLostWithZone(host, timeout):
		return verdict{}
	case !t.Latest.hasTakeoverTarget:
		return verdict{obstacle: obstacleNoTarget}
	case !isCorroborated && !observer.Hosts.IsReliable():
		return verdict{obstacle: obstacleHostContact}
	case observer.IsBeingRerouted && host.HeartbeatAge <= 2*observer.HostTimeout:
		return verdict{obstacle: obstacleRerouting}
	case t.isSilenceExplainedBySurge(host):
		return verdict{obstacle: obstacleSurge}
	case t.mayBeOverloaded() && !t.hasStopped(host):
		timeout, obstacle = max(timeout, WidespreadFaultTimeout), obstacleOverload
	case t.Latest.isLostWithZone(host, timeout):
		return verdict{isDue: true}
	case !isCorroborated && (host.Links.LostCount > 0 || host.HasRecentLoss || t.isSuspected(host.ID)):
		timeout, obstacle = max(timeout, SlowHostTimeout), obstacleSlowHost
	}
	return decideVerdict(host.IsTimedOut(timeout, observer.HostTimeout), obstacle)
}

// hasStopped tells a host that has failed from an overloaded one, which usually still delivers bytes.
func (t *Tracker) hasStopped(host *Node) bool {
	return t.Latest.silentHosts[host.ID] && !t.isSilenceExplainedBySurge(host) && t.budget.allowsEvictionDuringOverload()
}

// isSilenceExplainedBySurge reports whether all output of host may be waiting in its network interface's queue.
// After a late heartbeat has arrived, the gateways get tentativeStallDelay to report that they hear the host too.
func (t *Tracker) isSilenceExplainedBySurge(host *Node) bool {
	switch {
	case t.surges.remainingBurstTime == 0:
		return false
	case host.hasLateHeartbeat():
		return host.HeartbeatAge <= maxSurgeSilence
	}
	return host.cutOffDuration < min(host.expectedLateness, tentativeStallDelay)
}

// judgeStall needs no budget for a degraded host, which has been charged already and whose rooms
// must move anyway. During a surge, the other hosts get tentativeStallDelay to report that they have queues too.
func (t *Tracker) judgeStall(host *Node, timeout time.Duration) verdict {
	requiredDuration := timeout - DefaultHostTimeout
	mayHaveBacklog := t.backlog.isPossible() || t.isSilenceExplainedBySurge(host)
	switch {
	case t.Latest.retransmissionStalls[host.ID]:
		requiredDuration = max(requiredDuration, 0) + retransmissionStallDelay
	case t.Latest.tentativeStalls[host.ID] || mayHaveBacklog && !host.IsDegraded && !t.hasStopped(host):
		requiredDuration = max(requiredDuration, 0) + tentativeStallDelay
	}
	switch {
	case !t.Latest.StalledNodes[host.ID] && t.Latest.gatewayLag.isBehind(host.ID):
		return verdict{obstacle: t.Latest.stallObstacle}
	case !t.Latest.StalledNodes[host.ID] || host.IsDegraded && !host.HasRooms:
		return verdict{}
	case host.stallDuration < requiredDuration:
		return verdict{obstacle: obstacleShortEvidence}
	case t.Latest.CountWitnesses(host.ID) == 0: // A takeover would pause clients that the host still serves in time.
		return verdict{obstacle: obstacleNoWitness}
	case t.massJoin.explainsStall(host) && !t.hasStopped(host):
		return verdict{obstacle: obstacleMassJoin}
	case host.IsDegraded:
		return verdict{isDue: true}
	case t.backlog.hosts[host.ID] && !t.hasStopped(host):
		return verdict{obstacle: obstacleBacklog}
	case t.takeover.explainsQueues() && !t.hasStopped(host):
		return verdict{obstacle: obstacleTakeover}
	case !t.budget.allowsStallEviction(host.Machine):
		return verdict{obstacle: obstacleBudget}
	}
	return decideVerdict(t.Latest.canReplaceStalledHosts(), obstacleCapacity)
}

// judgeCutOff lets the other nodes report a failure that is not specific to host. It
// allows for delays at either end, because an overloaded node answers late.
func (t *Tracker) judgeCutOff(host *Node, timeout time.Duration) verdict {
	switch {
	case host.cutOffDuration == 0 || host.IsDegraded && !host.HasRooms:
		return verdict{}
	case t.mayBeOverloaded() || t.IsPartitionWidespread():
		obstacle := obstacleWidespreadCuts
		if t.mayBeOverloaded() {
			obstacle = obstacleOverload
		}
		return decideVerdict(host.cutOffDuration >= WidespreadFaultTimeout && t.budget.allowsPacedEviction(), obstacle)
	}
	return decideVerdict(host.cutOffDuration > timeout+host.expectedLateness+t.Latest.missedStoreLateness, obstacleShortEvidence)
}

// findGatewayFailure waits out the timeout even after an exit, because removing a gateway makes every room that it
// had sockets in commit their close events. It waits massTimeoutFactor times as long if most gateways are silent.
func (t *Tracker) findGatewayFailure(gateway *Node, observer *Observer) string {
	const massTimeoutFactor = 4
	switch {
	case !gateway.IsTimedOut(observer.GatewayTimeout, observer.HostTimeout):
	case gateway.HasExited:
		return ReasonExit
	case observer.Gateways.IsReliable():
		return ReasonHeartbeatTimeout
	case !observer.Hosts.IsReliable():
	case t.Latest.memberCounts[protocol.RoleGateway] == 1 || gateway.IsTimedOut(massTimeoutFactor*observer.GatewayTimeout, observer.HostTimeout):
		return ReasonHeartbeatTimeout
	}
	return ""
}
