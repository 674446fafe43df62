package controller

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

const maxRememberedRemovals = 1024

// removalLog holds every removal in the views after horizon.
type removalLog struct {
	horizon  protocol.ViewVersion
	removals []removal
}

type removal struct {
	incarnation protocol.Incarnation
	version     protocol.ViewVersion
}

func (l *removalLog) recordRemoval(incarnation protocol.Incarnation, version protocol.ViewVersion) {
	if len(l.removals) == maxRememberedRemovals {
		l.horizon, l.removals = l.removals[0].version, l.removals[1:]
	}
	l.removals = append(l.removals, removal{incarnation, version})
}

// isNew reports whether p, which is not listed, provably never was. The node
// vouches for the views up to the horizon, and the log for the later ones.
func (l *removalLog) isNew(p *peer) bool {
	return p.heartbeat.UnlistedThrough >= l.horizon &&
		!slices.ContainsFunc(l.removals, func(r removal) bool { return r.incarnation == p.Incarnation })
}

func (d *draft) admitPeers(removals *removalLog) {
	admitted := make(map[protocol.NodeID]bool)
	for _, p := range d.cluster.peers.all {
		if p.listing != nil || !p.isAlive() || p.heartbeat.Intent != protocol.IntentServe ||
			d.cluster.isForeign(p) || admitted[p.ID] || !removals.isNew(p) {
			continue
		}
		if holder := d.cluster.findLiveHolder(p); holder != nil {
			p.notice = fmt.Sprintf("node ID %q is in use by the %s at %s; every node needs its own ID", p.ID, holder.Role, holder.Address)
			continue
		}
		if p.readableFormat < d.Format {
			p.notice = p.describeUnreadableFormat(d.Format)
			continue
		}
		if p.notice = cmp.Or(d.checkRolloutAdmission(p), d.checkGatewayAdmission(p)); p.notice != "" {
			continue
		}
		listing := p.Member
		listing.JoinedView = d.Version
		listing.IsCanary = d.isAdmittedAsCanary(p)
		if predecessor := d.cluster.findMember(p.ID); predecessor != nil {
			if p.Role == protocol.RoleStore && d.hasState(predecessor, protocol.MemberDraining) {
				listing.State = protocol.MemberDraining
			} else if p.Role == protocol.RoleStore {
				listing.State = protocol.MemberActive // its drain may have been canceled while it was down
			}
			d.removeMember(predecessor)
		}
		d.changed[p], admitted[p.ID] = &listing, true
		if p.Role == protocol.RoleHost && !listing.IsCanary {
			d.promoteCanaries(p.Build) // a plain rolling restart has put the build into service
		}
		d.config.Logger.Info("admitting a node", "node_id", p.ID, "incarnation", p.Incarnation, "view", d.Version)
	}
}

// findLiveHolder returns the member that has p's ID and may still be running, or
// nil. A running process keeps its ID, so two with one ID do not evict each other.
func (c *clusterState) findLiveHolder(p *peer) *peer {
	if c.view == nil || p.listing != nil {
		return nil
	}
	holder := c.findMember(p.ID)
	if holder == nil || holder.Role != p.Role {
		return holder
	}
	// A running holder can be redialing, share an address through a proxy, or be late. Two of these mean that it has exited.
	conditions := []bool{holder.session == nil, holder.Address == p.Address, c.isTimedOut(holder, c.observer.HostTimeout)}
	if holder.exit.isRefused || slicesx.Count(conditions, func(isPresent bool) bool { return isPresent }) >= 2 {
		return nil
	}
	return holder
}

func (d *draft) removeLeavingMembers() {
	for _, p := range d.cluster.peers.all {
		if p.listing != nil && p.Role != protocol.RoleStore && p.heartbeat.Intent == protocol.IntentLeave {
			d.removeMember(p)
			d.config.Logger.Info("a node is leaving", "node_id", p.ID, "view", d.Version)
		}
	}
}

func (p *peer) describeUnreadableFormat(format protocol.Format) string {
	return fmt.Sprintf("the cluster stores data in format %d, and %s %q reads only format %d; upgrade it", format, p.Role, p.ID, p.readableFormat)
}
