package membership

import "github.com/mabrook-studio/roomd/internal/link/peerhealth"

const (
	// A node skips one heartbeat in a row per membersPerSkippedTick members, so the
	// load of a standby stays constant until maxSkippedTicks is reached.
	membersPerSkippedTick = 32
	maxSkippedTicks       = 9
)

// countSkippableTicks returns how many heartbeats in a row the controller does not
// need. The active controller needs all those of hosts and stores. A standby needs
// them once it may have to take over, and always those of the system shard's stores,
// by which it notices its own isolation. It also needs the evidence against a faulty store at once.
func (c *controllerLink) countSkippableTicks() int {
	a := c.agent
	self := a.Self()
	switch {
	case self == nil || a.activeController == nil || a.unansweredTicks > 1:
	case a.view.hasSystemReplica(self.ID) || a.hasEvidenceAgainstStore():
	case c == a.activeController && (a.report.Gateway == nil || a.hasEvidenceAgainstHost()):
	default:
		return min(len(a.view.Members)/membersPerSkippedTick, maxSkippedTicks)
	}
	return 0
}

// hasEvidenceAgainstHost reports whether the node, which must be a gateway, waits for a host.
func (a *Agent) hasEvidenceAgainstHost() bool {
	return len(a.report.Gateway.UnreachableHosts)+len(a.report.LaggingPeers)+len(a.report.AwaitedHosts)+len(a.unconfirmedHosts) > 0
}

// hasEvidenceAgainstStore reports whether the node is a host that waits for a store, or a store whose links queue.
func (a *Agent) hasEvidenceAgainstStore() bool {
	if host := a.report.Host; host != nil {
		return len(host.UnreachableStores)+len(a.report.LaggingPeers) > 0
	}
	return a.report.Store != nil && a.report.Links.Typical.Delay > peerhealth.DelayTolerance
}

func (c *controllerLink) sendHeartbeatIfDue() {
	if c.skippedTicks >= min(c.skippableTicks, c.countSkippableTicks()) {
		c.sendReport()
		c.sendHeartbeat()
		return
	}
	c.skippedTicks++
	if a := c.agent; c == a.activeController && c.lastAcknowledged == c.lastHeartbeat {
		a.unansweredTicks = 0
	}
}
