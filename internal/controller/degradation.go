package controller

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// updateDegradedMembers takes the faulty members of role out of service, and returns the others to it.
// It reports whether it took any out.
func (d *draft) updateDegradedMembers(role protocol.Role) (hasDegraded bool) {
	members := slicesx.Filter(d.cluster.peers.all, func(p *peer) bool {
		isAssessable := p.isAlive() || d.cluster.health.GetCondition(p.ID).IsFaulty // The fault may be what delays its heartbeats.
		return p.Role == role && isAssessable && p.heartbeat.Intent == protocol.IntentServe && d.isStaying(p)
	})
	candidates := make([]diagnosis.Candidate, len(members))
	for index, p := range members {
		candidates[index] = diagnosis.Candidate{ID: p.ID, LoadPermille: max(p.cpuPermille, p.host.MemoryPermille)}
	}
	selected := d.cluster.health.SelectDegraded(role, candidates)
	for _, p := range members {
		switch isDegraded := slices.Contains(selected, p.ID) && d.findExclusiveRoomType(p) == nil; {
		case isDegraded == d.hasState(p, protocol.MemberDegraded):
			if !isDegraded && d.cluster.health.GetCondition(p.ID).IsFaulty {
				d.logObstacle(p, "not degrading a slow node", cmp.Or(d.cluster.health.FindDegradationObstacle(role), obstacleFewOthers))
			}
		case isDegraded:
			d.editListing(p).State, hasDegraded = protocol.MemberDegraded, true
			d.config.Logger.Warn("a node is degraded", "node_id", p.ID, "reason", d.cluster.health.GetCondition(p.ID).Reason, "view", d.Version)
		default:
			d.editListing(p).State = protocol.MemberActive
			d.config.Logger.Info("a degraded node returns to service", "node_id", p.ID, "view", d.Version)
		}
	}
	return hasDegraded
}

// describeFault returns the lasting fault of a member, or "".
func (c *clusterState) describeFault(p *peer) string {
	switch condition := c.health.GetCondition(p.ID); {
	case !condition.IsFaulty:
	case p.hasState(protocol.MemberDegraded):
		return fmt.Sprintf("%s %q is degraded, because %s", p.Role, p.ID, condition.Reason)
	case p.hasState(protocol.MemberActive):
		if obstacle := c.health.FindDegradationObstacle(p.Role); obstacle != "" {
			return fmt.Sprintf("%s %q stays in service because %s, although %s", p.Role, p.ID, obstacle, condition.Reason)
		}
		return fmt.Sprintf("%s %q stays in service for lack of others, although %s", p.Role, p.ID, condition.Reason)
	}
	return ""
}
