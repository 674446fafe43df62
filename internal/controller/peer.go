package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/diagnosis"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// removalRetention is how long the status lists an evicted node whose ID does not return.
const removalRetention = 15 * time.Minute

// peer is what a controller knows of one incarnation that is connected, in the view, or recently evicted.
type peer struct {
	// Member is the registration, which does not change with the view.
	protocol.Member
	// listing is the peer's entry in the view, or nil.
	listing *protocol.Member
	// removalTime is when the peer left the view. It is zero again once its ID has rejoined.
	removalTime env.Instant
	// session is nil while the peer is disconnected.
	session *session
	// readableFormat is the newest format that the node reads, or zero if it has never connected to this controller.
	readableFormat protocol.Format
	// loopCount is a gateway's number of event loops, or zero if it has never told this controller.
	loopCount int
	heartbeat protocol.Heartbeat
	// The latest report. Those of the other roles are zero.
	host               protocol.HostReport
	gateway            protocol.GatewayReport
	store              protocol.StoreReport
	controller         *protocol.ControllerReport
	clusterRecord      *protocol.ClusterRecord
	gatewayRoster      protocol.GatewayRoster
	recordError        string
	unmergedCommits    *protocol.AcknowledgedCommits
	diskHistory        protocol.DiskHistory
	histories          protocol.ForcedRecoveries
	unrunnableRooms    []protocol.RoomSchema
	outputKiBPerSecond uint32
	reloadError        string
	turnHealth         protocol.TurnHealth
	rolloutRooms       *protocol.RolloutRooms
	awaitedHosts       []protocol.Incarnation
	laggingPeers       []protocol.Incarnation
	links              protocol.LinkHealth
	cpuPermille        uint32
	workDelay          time.Duration
	lacksReplicaSpace  bool
	hasCorruptState    bool
	// quarantinedPaths is a store's [protocol.Report.QuarantinedPaths].
	quarantinedPaths []string
	hasRecentLoss    bool
	isUnready        bool
	absentStores     []protocol.AbsentStore
	// hasServingSuccessor says that the last heartbeat with this store's ID came from another process, and announced no stop.
	hasServingSuccessor bool
	// notice says why the peer's admission or drain is not granted.
	notice string
	// unmergedRecoveries wait for a heartbeat that names the controller's cluster.
	unmergedRecoveries protocol.ForcedRecoveries

	diagnosis.Liveness
	exit exitProbe
	// nextObstacleLogTimes has values of clusterState.uptime.
	nextObstacleLogTimes map[diagnosis.Obstacle]time.Duration
	// drainingFor is how long the peer has been alive and draining.
	drainingFor time.Duration
}

func (p *peer) probeIfDisconnected(endpoint *link.Endpoint) {
	isDue := p.Role == protocol.RoleHost && p.HasHeartbeat || p.HeartbeatAge >= diagnosis.SuspicionTimeout
	if p.session == nil && p.listing != nil && isDue {
		p.exit.dialIfDue(endpoint, p.Address)
	}
}

func (p *peer) isAlive() bool {
	return p.session != nil && p.HasHeartbeat && p.HeartbeatAge < diagnosis.SuspicionTimeout
}

func (p *peer) hasState(state protocol.MemberState) bool {
	return p.listing != nil && p.listing.State == state
}

// isCanary reports whether the view lists p as a canary host. Member.IsCanary is only what p has asked for.
func (p *peer) isCanary() bool { return p.listing != nil && p.listing.IsCanary }

// wasEvicted reports whether p was removed from the view without having asked for that.
func (p *peer) wasEvicted() bool {
	return p.removalTime != 0 && p.Role != protocol.RoleStore && p.heartbeat.Intent != protocol.IntentLeave
}

// isServing reports whether p may be given work.
func (p *peer) isServing() bool {
	return p.isAlive() && p.hasState(protocol.MemberActive) && p.heartbeat.Intent == protocol.IntentServe
}

func (p *peer) canRun(needed protocol.RoomType) bool {
	return slices.ContainsFunc(p.RoomTypes, func(offered protocol.RoomType) bool {
		return offered.Name == needed.Name && offered.Schema >= needed.Schema
	})
}

// canActivate is like canRun, for a room that may be outside the cohort. A canary host takes that only to revert it.
func (p *peer) canActivate(needed protocol.RoomType) bool {
	return p.canRun(needed) && (!p.isCanary() || p.canRevert(needed.Name))
}

func (p *peer) canRevert(typeName string) bool {
	return slices.ContainsFunc(p.RoomTypes, func(t protocol.RoomType) bool { return t.Name == typeName && t.Settings.Decode().CanRevert })
}

// checkUpgraded fails if p, which must have connected, is of release 0.5.0. That release cannot do operation.
func (p *peer) checkUpgraded(operation string) error {
	if p.readableFormat < protocol.Format6 {
		return fmt.Errorf("%s %q is of release 0.5.0, which cannot %s; upgrade it, and repeat the command", p.Role, p.ID, operation)
	}
	return nil
}

// peerTable holds the peers in a deterministic order.
type peerTable struct {
	all           []*peer
	byIncarnation map[protocol.Incarnation]*peer
	// members has the peers in the view, in its order.
	members map[protocol.Role][]*peer
}

func newPeerTable() peerTable {
	return peerTable{byIncarnation: make(map[protocol.Incarnation]*peer)}
}

func (t *peerTable) findOrAdd(registration protocol.Member) *peer {
	p := t.byIncarnation[registration.Incarnation]
	if p == nil {
		p = &peer{Member: registration}
		t.byIncarnation[p.Incarnation] = p
		t.all = append(t.all, p)
	}
	return p
}

func (t *peerTable) setView(view *membership.View, now env.Instant) {
	for _, p := range t.all {
		if p.listing == nil && view.FindByIncarnation(p.Incarnation) != nil {
			p.notice = "" // another controller may have admitted it
		}
		if view.FindByID(p.ID) != nil {
			p.removalTime = 0
		} else if p.listing != nil {
			p.removalTime = now
		}
		p.listing = nil
	}
	t.members = make(map[protocol.Role][]*peer)
	for index, member := range view.Members {
		p := t.findOrAdd(member)
		p.listing = &view.Members[index]
		t.members[p.Role] = append(t.members[p.Role], p)
	}
}

// removeStalePeers removes the peers that are not connected, in the view or recently evicted.
func (t *peerTable) removeStalePeers(now env.Instant) {
	t.all = slices.DeleteFunc(t.all, func(p *peer) bool {
		if p.session != nil || p.listing != nil || p.wasEvicted() && now.Sub(p.removalTime) < removalRetention {
			return false
		}
		p.exit.resetProbe()
		delete(t.byIncarnation, p.Incarnation)
		return true
	})
}
