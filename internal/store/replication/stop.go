package replication

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxVoterLag is how far a voter may trail its leader and still count. It is the leader's
// own limit, plus the age that the last heartbeat of a live leader may have.
const maxVoterLag = 2 * peerTimeout

// RequestStop returns nil if every shard keeps a writable quorum without this node, which must
// then stop. Otherwise the node continues to serve, and the caller repeats the call.
//
// Heartbeats carry the request, and each peer's answer: whether this node may count on
// it as a voter. The request is also granted if the whole cluster is shutting down.
func (n *Node) RequestStop() error {
	n.advanceStopState(node.StopRequested)
	if n.stopState == node.StopRequested && !n.areAllPeersStopping() {
		for _, g := range n.sortedGroups {
			if err := g.checkQuorumWithoutSelf(); err != nil {
				return err
			}
		}
	}
	n.advanceStopState(node.StopGranted)
	return nil
}

// advanceStopState announces a new state at once, because the process may exit before its next heartbeats.
func (n *Node) advanceStopState(state node.StopState) {
	if state <= n.stopState {
		return
	}
	n.stopState = state
	n.markSharingPeers()
	for _, p := range n.peers.ordered {
		if p.control != nil {
			n.sendHeartbeat(p)
		}
	}
}

// areAllPeersStopping reports whether every store that runs or has replicas has announced its stop.
// An announcement outlasts its process. A store that fell silent without one may return, and then needs this node.
func (n *Node) areAllPeersStopping() bool {
	return !slices.ContainsFunc(n.peers.ordered, func(p *peer) bool {
		return !n.hasAnnouncedStop(p) && (p.heartbeatLink != nil || n.view.HasReplicasOn(p.id))
	})
}

// hasAnnouncedStop accepts a relayed announcement only from the process that the view lists, because
// its source may have missed a later process.
func (n *Node) hasAnnouncedStop(p *peer) bool {
	return p.lastProcess.HasAnnouncedStop && (!p.isLastProcessRelayed || n.isListedProcess(p.lastProcess))
}

func (n *Node) isListedProcess(process protocol.AbsentStore) bool {
	return slices.ContainsFunc(n.view.Members, func(member protocol.Member) bool { return member.Incarnation == process.Incarnation })
}

// ListAbsentStores returns the last known process of each store that has replicas and is not connected.
func (n *Node) ListAbsentStores() (stores []protocol.AbsentStore) {
	for _, p := range n.peers.ordered {
		if n.isAbsent(p) {
			stores = append(stores, p.lastProcess)
		}
	}
	return stores
}

func (n *Node) isAbsent(p *peer) bool {
	return p.heartbeatLink == nil && p.lastProcess.Incarnation != 0 && n.view.HasReplicasOn(p.id)
}

// mergeAbsentStore adds what another store knows. Processes have no known order, so
// of two different ones, one without an announcement prevails: silence is no consent.
func (n *Node) mergeAbsentStore(relayed protocol.AbsentStore) {
	p := n.peers.findPeer(relayed.ID)
	if p == nil || p.heartbeatLink != nil {
		return
	}
	known := p.lastProcess
	addsAnnouncement := known.Incarnation == relayed.Incarnation && !known.HasAnnouncedStop && relayed.HasAnnouncedStop
	refutesAnnouncement := known.HasAnnouncedStop && relayed.RefutesStop(known.ID, known.Incarnation)
	if known.Incarnation == 0 || addsAnnouncement || refutesAnnouncement {
		p.lastProcess, p.isLastProcessRelayed = relayed, true
	}
}

func (g *group) checkQuorumWithoutSelf() error {
	isOther := func(r protocol.Replica) bool { return r.ID != g.id }
	hasAgreed := func(r protocol.Replica) bool {
		p := g.env.peers.findPeer(r.Node)
		// The peer has agreed for the space level that it last heard of, which may have changed.
		return p != nil && p.isAlive(g.env.now) && !p.deniesStop && p.spaceLevel <= g.env.disk.spaceLevel
	}
	c := g.configuration
	canVote := g.phase == phaseRunning && g.damage == nil && g.isLogVerified()
	// A shard of one or two voters needs them all, so waiting would not help it.
	if !canVote || !c.hasQuorum(isOther) || c.hasQuorum(hasAgreed) {
		return nil
	}
	missing := c.listNodes(func(r protocol.Replica) bool { return isVoter(r) && isOther(r) && !hasAgreed(r) })
	return fmt.Errorf("shard %d would lose its quorum: stores %v have not confirmed that they can write and keep running", g.shard, missing)
}

// allowsStop reports whether p may count on this node as a voter. A disk that is no fuller than
// that of p accepts whatever p accepts, so stores that are all short of space can still restart in turn.
func (n *Node) allowsStop(p *peer) bool {
	return p.isStopping && n.stopState.CanStayFor(n.id, p.id) && n.isWritableVoter(p.spaceLevel)
}

// CanKeepQuorum reports whether an operator who stops another store can count on this node.
func (n *Node) CanKeepQuorum() bool {
	return n.stopState == node.StopNotRequested && n.isWritableVoter(SpaceSufficient)
}

// isWritableVoter reports whether this node votes in all its shards, and would acknowledge their next entries
// with its disk at maxLevel or below. Every decision that another store may stop rests on it.
func (n *Node) isWritableVoter(maxLevel SpaceLevel) bool {
	isLaggingVoter := func(g *group) bool {
		// An exhausted disk accepts no entries, so only its vote has to be replaced.
		isCaughtUp := g.leader != nil || maxLevel == SpaceExhausted || g.commitLag.getLag(n.now) <= maxVoterLag
		return isVoter(g.configuration.getReplica(g.id)) && (!isCaughtUp || !g.isLogVerified())
	}
	hasView := len(n.view.Shards) > 0
	return hasView && n.disk.spaceLevel <= maxLevel && n.CheckReady() == nil && !slices.ContainsFunc(n.sortedGroups, isLaggingVoter)
}
