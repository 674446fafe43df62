package controller

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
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

func (l *removalLog) add(incarnation protocol.Incarnation, version protocol.ViewVersion) {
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

func (c *Controller) admitPeers(d *draft) {
	admitted := make(map[protocol.NodeID]bool)
	for _, p := range c.peers.all {
		if p.listing != nil || !p.isAlive() || p.heartbeat.Intent != protocol.IntentServe ||
			c.isForeign(p) || admitted[p.ID] || !c.term.removals.isNew(p) {
			continue
		}
		if p.notice = c.checkAdmission(p); p.notice != "" {
			continue
		}
		listing := p.Member
		listing.JoinedView = d.Version
		if predecessor := c.findMember(p.ID); predecessor != nil {
			if p.Role == protocol.RoleStore && d.hasState(predecessor, protocol.MemberDraining) {
				listing.State = protocol.MemberDraining
			} else if p.Role == protocol.RoleStore {
				listing.State = protocol.MemberActive // its drain may have been canceled while it was down
			}
			d.removeMember(predecessor)
		}
		d.changed[p], admitted[p.ID] = &listing, true
		delete(c.term.suspects, p.ID)
		c.config.Logger.Info("admitting a node", "node_id", p.ID, "incarnation", p.Incarnation, "view", d.Version)
	}
}

// checkAdmission returns the reason why p must wait, or "".
func (c *Controller) checkAdmission(p *peer) string {
	if holder := c.findLiveHolder(p); holder != nil {
		return fmt.Sprintf("node ID %q is in use by the %s at %s; every node needs its own ID", p.ID, holder.Role, holder.Address)
	}
	if q := c.term.quarantines[p.ID]; c.loop.Now() < q.end && slices.ContainsFunc(c.peers.members[p.Role], (*peer).isServing) {
		return fmt.Sprintf("host %q may rejoin %v after its removal, because %s", p.ID, q.duration, q.cause.description)
	}
	return ""
}

// findLiveHolder returns the member that has p's ID and may still be running, or
// nil. A running process keeps its ID, so two with one ID do not evict each other.
func (c *Controller) findLiveHolder(p *peer) *peer {
	if c.view == nil || p.listing != nil {
		return nil
	}
	holder := c.findMember(p.ID)
	if holder == nil || holder.Role != p.Role {
		return holder
	}
	// Each sign has a harmless explanation, so it takes two.
	signs := []bool{holder.session == nil, holder.Address == p.Address, c.isTimedOut(holder, c.config.HostTimeout)}
	if holder.isRefusing || countFunc(signs, func(isPresent bool) bool { return isPresent }) >= 2 {
		return nil
	}
	return holder
}

func (c *Controller) removeLeavingMembers(d *draft) {
	for _, p := range c.peers.all {
		if p.listing != nil && p.Role != protocol.RoleStore && p.heartbeat.Intent == protocol.IntentLeave {
			d.removeMember(p)
			c.config.Logger.Info("a node is leaving", "node_id", p.ID, "view", d.Version)
		}
	}
}
