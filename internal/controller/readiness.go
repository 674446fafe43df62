package controller

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var _ node.StopGuard = (*Controller)(nil)

// CheckReady implements [node.Node]. A standby is ready once it could take over without
// evicting a healthy member. That can be long after its start, if the members' DNS
// caches hold its previous address.
func (c *Controller) CheckReady() error {
	switch {
	case c.isClosed:
		return errors.New("the controller has stopped")
	case c.IsActive():
		return nil
	case c.cluster.getVersion() <= 1 || !c.cluster.isClusterConfirmed || !c.cluster.hasSystemMajority((*peer).isAlive):
		return errors.New(c.election.describeStandby(c.cluster))
	}
	for _, p := range c.cluster.peers.all {
		if p.hasState(protocol.MemberActive) && !p.HasHeartbeat {
			return fmt.Errorf("%s %q has not connected to this controller yet", p.Role, p.ID)
		}
	}
	return nil
}

// RequestStop implements [node.StopGuard]. A ready one of several controllers waits until another
// promises to stay, or until all stores have announced their stop. It keeps waiting if it
// becomes unready meanwhile, because the stores that have fallen silent need it when they return.
func (c *Controller) RequestStop() error {
	isUnneeded := len(c.config.Controllers) <= 1 || c.stopState == node.StopNotRequested && c.CheckReady() != nil
	if isUnneeded || slices.ContainsFunc(c.cluster.peers.all, c.isStopAllowedBy) || c.cluster.areAllStoresStopping() {
		c.stopState = node.StopGranted
	}
	c.stopState = max(c.stopState, node.StopRequested)
	c.agent.ReportNow()
	if c.stopState != node.StopGranted {
		return errors.New("no other controller is ready to take over")
	}
	return nil
}

func (c *Controller) isStopAllowedBy(p *peer) bool {
	if p.Role != protocol.RoleController || p.ID == c.config.ID || !p.isAlive() || c.cluster.isForeign(p) || !c.cluster.isFormatReadableBy(p) {
		return false
	}
	return p.controller != nil && slices.Contains(p.controller.AllowedStops, c.agent.Incarnation())
}

func (c *clusterState) isFormatReadableBy(p *peer) bool {
	return c.view == nil || p.readableFormat >= c.view.Format
}

func (c *Controller) buildReport() protocol.Report {
	isReady := c.CheckReady() == nil
	report := &protocol.ControllerReport{IsStopping: c.stopState != node.StopNotRequested}
	for _, p := range c.cluster.peers.all {
		if isReady && p.controller != nil && p.controller.IsStopping && c.stopState.CanStayFor(c.config.ID, p.ID) {
			report.AllowedStops = append(report.AllowedStops, p.Incarnation)
		}
	}
	return protocol.Report{
		IsUnready: !isReady || report.IsStopping, Controller: report,
		ClusterRecord: new(c.cluster.recorded), RecordError: c.describeRecordError(), GatewayRoster: c.cluster.gatewayRoster,
	}
}

// areAllStoresStopping reports whether every store with replicas has announced its stop. An announcement outlasts its process.
func (c *clusterState) areAllStoresStopping() bool {
	return !slices.ContainsFunc(c.peers.members[protocol.RoleStore], func(p *peer) bool {
		return c.view.HasReplicasOn(p.ID) && !c.hasAnnouncedStop(p)
	})
}

// hasAnnouncedStop relies on the other stores for a listed store that this controller has never heard.
func (c *clusterState) hasAnnouncedStop(store *peer) (isAnnounced bool) {
	if store.hasServingSuccessor {
		return false
	}
	if store.HasHeartbeat {
		return store.heartbeat.Intent == protocol.IntentLeave
	}
	for _, reporter := range c.peers.all {
		for _, absent := range reporter.absentStores {
			if c.isOwnNode(reporter) && absent.RefutesStop(store.ID, store.Incarnation) {
				return false
			}
			isAnnounced = isAnnounced || absent.Incarnation == store.Incarnation && absent.HasAnnouncedStop
		}
	}
	return isAnnounced
}

// recordStoreIntent follows each heartbeat of p. The view cannot list a restarted store while the system shard has no quorum.
func (c *clusterState) recordStoreIntent(p *peer) {
	if p.Role != protocol.RoleStore || !c.isOwnNode(p) {
		return
	}
	if listed := c.findMember(p.ID); listed != nil {
		listed.hasServingSuccessor = listed != p && p.heartbeat.Intent != protocol.IntentLeave
	}
}
