package replication

import (
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// idleHeartbeatInterval applies between stores of which neither leads the other, so
// that no election depends on it. It is below peerTimeout.
const idleHeartbeatInterval tick = 5

// sendHeartbeats tells each peer which shards this node leads it in or follows it in.
// Heartbeats decide only when elections happen, never what commits or is read.
func (n *Node) sendHeartbeats() {
	for _, g := range n.sortedGroups {
		if g.leader != nil {
			g.commitLag.observeProgress(n.now, g.commit, g.commit)
			for _, f := range g.leader.followers {
				f.peer.addLeadership(g, f.id)
			}
		} else if p := g.routes[g.election.leaderID]; p != nil {
			p.addLeadership(g, g.id)
		}
	}
	for index, p := range n.peers.ordered {
		switch {
		case p.control != nil && (len(p.leaderships) > 0 || (n.now+tick(index))%idleHeartbeatInterval == 0):
			n.sendHeartbeat(p)
		case n.now-p.dialedAt >= resendInterval:
			n.connectPeer(p)
		}
		p.leaderships = p.leaderships[:0]
	}
}

func (p *peer) addLeadership(g *group, follower protocol.ReplicaID) {
	p.leaderships = append(p.leaderships, protocol.Leadership{Shard: g.shard, Term: g.term, Follower: follower, Commit: g.commit})
}

func (n *Node) sendHeartbeat(p *peer) {
	heartbeat := &protocol.PeerHeartbeat{
		Session:      n.session,
		View:         n.view.Version,
		Address:      n.config.AdvertiseAddress,
		CanLead:      n.canLead(),
		Leaderships:  p.leaderships,
		IsLowOnSpace: n.disk.spaceLevel >= SpaceLow,
		IsOutOfSpace: n.disk.spaceLevel == SpaceExhausted,
		IsStopping:   n.stopState != node.StopNotRequested,
		DeniesStop:   !n.allowsStop(p),
		AbsentStores: n.ListAbsentStores(),

		HasCorruptState: n.hasCorruptState,
		AcceptsEntries:  n.disk.monitor.isAcceptingEntries(n.now),
		CanServeRooms:   n.canServeRooms(),
		IsLinkOptional:  !p.isNeeded(n.now),

		IsStateUnverified: p.verification == nil || !p.verification.isComplete,
	}
	n.continuity.FillHeartbeat(p.id, heartbeat)
	p.control.Send(heartbeat)
}

func (n *Node) onHeartbeat(p *peer, l *link.Link, heartbeat *protocol.PeerHeartbeat) {
	n.continuity.OnHeartbeat(p.id, heartbeat)
	isNewRequest := heartbeat.Session != p.session || !p.demand.isRequested
	p.recordHeartbeat(l, heartbeat, n.now)
	n.verifyStateFor(p)
	p.lastProcess = protocol.AbsentStore{ID: p.id, Incarnation: l.Peer().Incarnation, HasAnnouncedStop: heartbeat.IsStopping}
	p.isLastProcessRelayed = false
	if !p.needsLink(n.now) { // The links are about to close, after which the peer is not absent.
		p.lastProcess = protocol.AbsentStore{}
	}
	for _, absent := range heartbeat.AbsentStores {
		n.mergeAbsentStore(absent)
	}
	if isNewRequest {
		n.connectPeer(p)
	}
	for _, leadership := range heartbeat.Leaderships {
		g := n.groups[leadership.Shard]
		if g == nil || g.term != leadership.Term {
			continue
		}
		if f := g.getFollower(leadership.Follower); f != nil {
			f.confirmedAt, f.commit = n.now, leadership.Commit
		} else if leadership.Follower == g.id {
			g.recordLeaderContact()
			g.commitLag.observeProgress(n.now, g.commit, leadership.Commit)
		}
	}
}
