package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// admitDrains grants the drains that hosts and gateways request for themselves.
func (d *draft) admitDrains() {
	for _, p := range d.cluster.peers.all {
		if p.heartbeat.Intent != protocol.IntentDrain || p.Role == protocol.RoleStore || !d.isStaying(p) {
			continue
		}
		// A gateway, or a host without rooms, needs nothing of the other hosts.
		p.notice = ""
		if p.host.RoomCount > 0 {
			p.notice = cmp.Or(d.checkDrainTarget(p), d.checkDrainLimit())
		}
		if p.notice == "" {
			d.startDrain(p)
		}
	}
}

func (d *draft) startDrain(p *peer) {
	d.editListing(p).State = protocol.MemberDraining
	d.config.Logger.Info("draining a node", "node_id", p.ID, "view", d.Version)
}

// findExclusiveRoomType returns a room type of host that no other serving host runs, or nil.
// Canary hosts do not count as other hosts, because an abort would leave their rooms without one.
func (d *draft) findExclusiveRoomType(host *peer) *protocol.RoomType {
	if host.isCanary() && host.host.RoomCount == 0 {
		return nil
	}
	for _, needed := range host.RoomTypes {
		if host.isCanary() && host.canRevert(needed.Name) {
			needed.Schema = 0
		}
		if !slices.ContainsFunc(d.cluster.peers.members[protocol.RoleHost], func(other *peer) bool {
			return other != host && !other.isCanary() && other.isServing() && d.hasState(other, protocol.MemberActive) && other.canRun(needed)
		}) {
			return &needed
		}
	}
	return nil
}

// checkDrainTarget returns the reason why host's rooms have nowhere to go, or "".
func (d *draft) checkDrainTarget(host *peer) string {
	if exclusive := d.findExclusiveRoomType(host); exclusive != nil {
		return fmt.Sprintf("host %q is the last host that can run room type %q with schema %d; start another host to drain it",
			host.ID, exclusive.Name, exclusive.Schema)
	}
	return ""
}

// checkDrainLimit returns the reason why no further drain may start, or "". The
// limit of a third keeps the load of the remaining hosts within 1.5 times its usual value.
func (d *draft) checkDrainLimit() string {
	hosts := d.cluster.peers.members[protocol.RoleHost]
	limit := (len(hosts) + 2) / 3
	if d.cluster.health.IsOverloaded() {
		limit = 1
	}
	if slicesx.Count(hosts, func(p *peer) bool { return p.host.RoomCount > 0 && d.hasState(p, protocol.MemberDraining) }) >= limit {
		return fmt.Sprintf("waiting for another drain to finish: at most %d of %d hosts drain at once", limit, len(hosts))
	}
	return ""
}

// drainHost starts the drain of a host if it may, and returns its progress. The client polls.
func (d *draft) drainHost(request admin.DrainRequest) (admin.DrainProgress, error) {
	progress := admin.DrainProgress{Host: request.Host, Incarnation: request.Incarnation}
	host, err := d.cluster.findMemberWithRole(request.Host, protocol.RoleHost)
	isPoll := request.Incarnation != ""
	wasEvicted := slices.ContainsFunc(d.cluster.view.Evictions, func(e protocol.Eviction) bool { return e.Member.ID == request.Host })
	switch {
	case err != nil && isPoll && wasEvicted: // If it was only paused or cut off, it rejoins as draining.
		return progress, newRetryableError("host %q failed during its drain, and takes rooms again if it restarts", request.Host)
	case err != nil && isPoll: // It has shut down.
		progress.IsComplete = true
		return progress, nil
	case err != nil:
		return progress, err
	case d.getListing(host) == nil:
		return progress, newRetryableError("host %q is being removed", host.ID)
	}
	progress.Incarnation, progress.RoomCount = host.Incarnation.String(), host.host.RoomCount
	if d.hasState(host, protocol.MemberDraining) {
		// An earlier report may omit rooms that arrived just before the drain began.
		progress.IsComplete = progress.RoomCount == 0 && host.drainingFor > membership.ReportInterval+tickInterval
		return progress, nil
	}
	switch {
	case isPoll && request.Incarnation != progress.Incarnation:
		return progress, fmt.Errorf("host %q restarted or rejoined during its drain, and takes rooms again; repeat the command", host.ID)
	case request.HasStarted || request.View != 0 && request.View < d.getListing(host).UndrainView:
		return progress, fmt.Errorf("the drain of host %q was canceled by undrain", host.ID)
	}
	if reason := d.checkDrainTarget(host); reason != "" {
		return progress, errors.New(reason)
	}
	progress.WaitReason = d.checkDrainLimit()
	if progress.WaitReason == "" {
		d.startDrain(host)
	} else {
		progress.View = d.cluster.view.Version
	}
	return progress, nil
}

func (d *draft) cancelDrain(request admin.NodeRequest) (_ struct{}, err error) {
	switch p := d.cluster.findMember(request.Node); {
	case p == nil:
		err = fmt.Errorf("the cluster has no node %q", request.Node)
	case p.heartbeat.Intent != protocol.IntentServe && p.Role != protocol.RoleStore:
		err = fmt.Errorf("%s %q is shutting down, so its drain cannot be canceled", p.Role, p.ID)
	case d.getListing(p) != nil:
		listing := d.editListing(p)
		listing.UndrainView = d.Version // It orders this request after any drain that waits to start.
		if listing.State == protocol.MemberDraining {
			listing.State = protocol.MemberActive
		}
	}
	return struct{}{}, err
}
