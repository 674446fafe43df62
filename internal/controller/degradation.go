package controller

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// maxListedLinks bounds the bad links in a status. A fault between two zones affects thousands.
const maxListedLinks = 10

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
		return fmt.Sprintf("%s %q stays in service for lack of others, although %s", p.Role, p.ID, condition.Reason)
	}
	return ""
}

// describeHealth adds to status what no single node's fault covers.
func (c *clusterState) describeHealth(status *admin.Status) {
	status.IsOverloaded = c.health.IsOverloaded()
	if status.IsOverloaded {
		status.Problems = append(status.Problems, fmt.Sprintf("hosts are overloaded: many have queues of over %v", diagnosis.CongestionDelay))
		return
	}
	var links []string
	for _, p := range slicesx.Filter(c.peers.all, (*peer).isAlive) {
		for _, detour := range p.links.Detours {
			links = append(links, fmt.Sprintf("%q reaches %s only through %s", p.ID, c.describeAddress(detour.Destination), c.describeAddress(detour.Relay)))
		}
	}
	for _, l := range c.health.Latest.BadLinks {
		links = append(links, fmt.Sprintf("the link between %q and %q is degraded: %d ms of delay and %.1f%% loss",
			l.Node, l.Peer, l.Delay.Milliseconds(), float64(l.LossPermille)/10))
	}
	status.Problems = append(status.Problems, links[:min(len(links), maxListedLinks)]...)
	if len(links) > maxListedLinks {
		status.Problems = append(status.Problems, fmt.Sprintf("at least %d further links are degraded", len(links)-maxListedLinks))
	}
	for _, p := range c.peers.all {
		if condition := c.health.GetCondition(p.ID); p.getState() == admin.NodeDegraded && !condition.IsFaulty {
			status.Notes = append(status.Notes, fmt.Sprintf("%s %q returns to service in %v if it stays healthy; its last fault: %s",
				p.Role, p.ID, condition.RemainingHoldTime.Round(time.Second), cmp.Or(condition.Reason, "unknown")))
		}
	}
}

// describeAddress returns the quoted ID of the node at address, or else the quoted address.
func (c *clusterState) describeAddress(address string) string {
	if index := slices.IndexFunc(c.peers.all, func(p *peer) bool { return p.Address == address }); index >= 0 {
		address = string(c.peers.all[index].ID)
	}
	return strconv.Quote(address)
}
