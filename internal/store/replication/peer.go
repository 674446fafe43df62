package replication

import (
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// peer is another store. Each side sends on links that it dials: heartbeats on a
// control link, so that they never queue behind entries, and the rest on a data link.
// Only the responses to appends travel in the other direction.
type peer struct {
	id protocol.NodeID
	// address comes from the peer's heartbeats, or else from the view.
	address           string
	advertisesAddress bool
	isInView          bool
	// listedIncarnation is the process that the view lists under id.
	listedIncarnation protocol.Incarnation
	// highestRank is the highest that any process with id is known to have.
	highestRank protocol.ProcessRank
	// announcedRankChangeCount is [environment.rankChangeCount] as of the last call of [environment.announceChangedRanks].
	announcedRankChangeCount uint64

	control, data *link.Link // both nil while disconnected
	// appendLink is the peer's own data link that carried its last append.
	appendLink *link.Link
	dialedAt   tick
	demand     linkDemand
	// verification is nil unless the peer has corrupt state.
	verification *stateVerification
	// leaderships accumulates the next heartbeat.
	leaderships []protocol.Leadership

	// The last heartbeat, and the link that carried it.
	heartbeatLink                      *link.Link
	lastHeartbeatAt, aliveSince        tick
	session                            uint64
	viewVersion                        protocol.ViewVersion
	canLead, canServeRooms             bool
	acceptsEntries                     bool
	hasCorruptState, isStateUnverified bool
	spaceLevel                         SpaceLevel
	isStopping, deniesStop             bool

	// lastProcess comes from the last heartbeat, or if isLastProcessRelayed, from another store. It is zero while unknown.
	lastProcess          protocol.AbsentStore
	isLastProcessRelayed bool
}

// peerTable holds every store that the node has heard of.
type peerTable struct {
	byID map[protocol.NodeID]*peer
	// ordered makes iteration deterministic.
	ordered []*peer
}

// findPeer returns nil if store id is unknown.
func (t *peerTable) findPeer(id protocol.NodeID) *peer { return t.byID[id] }

func (t *peerTable) findOrAdd(id protocol.NodeID) *peer {
	p := t.byID[id]
	if p == nil {
		p = &peer{id: id}
		t.byID[id], t.ordered = p, append(t.ordered, p)
	}
	return p
}

func (p *peer) isAlive(now tick) bool { return now-p.lastHeartbeatAt < peerTimeout }

// isFromDuplicate reports whether l leads to a second process with the peer's ID, such as one on a copy of its disk.
// As at the controllers, the listed process keeps its ID while it runs. A restarted store
// is no duplicate, because its predecessor's link has closed, or has been silent for peerTimeout.
func (p *peer) isFromDuplicate(l *link.Link, now tick) bool {
	return l.Peer().Incarnation != p.listedIncarnation &&
		p.heartbeatLink != nil && p.heartbeatLink.Peer().Incarnation == p.listedIncarnation && p.isAlive(now)
}

func (p *peer) recordHeartbeat(l *link.Link, heartbeat *protocol.PeerHeartbeat, now tick) {
	isReturning := !p.isAlive(now) || heartbeat.Session != p.session
	p.heartbeatLink, p.lastHeartbeatAt = l, now
	p.session, p.viewVersion, p.canLead = heartbeat.Session, heartbeat.View, heartbeat.CanLead
	p.canServeRooms, p.acceptsEntries = heartbeat.CanServeRooms, heartbeat.AcceptsEntries
	p.hasCorruptState, p.isStateUnverified = heartbeat.HasCorruptState, heartbeat.IsStateUnverified
	p.spaceLevel = decodeSpaceLevel(heartbeat)
	p.isStopping, p.deniesStop = heartbeat.IsStopping, heartbeat.DeniesStop
	p.demand.isRequested = !heartbeat.IsLinkOptional
	p.advertisesAddress = heartbeat.Address != ""
	p.setAddress(heartbeat.Address)
	if isReturning {
		p.aliveSince = now
	}
}

func (p *peer) setAddress(address string) {
	if address != p.address && address != "" {
		p.address = address
		p.closeLink()
	}
}

func (p *peer) needsDial(now tick) bool {
	return p.control == nil && p.address != "" && (p.isInView || p.isAlive(now)) && p.needsLink(now)
}

func (p *peer) closeLink() {
	if p.control != nil {
		p.control.Close()
		p.data.Close()
		p.control, p.data = nil, nil
	}
}

// sendMessage drops message unless the data link has room and is known to reach the right
// store, which may have exchanged addresses with another. Every sender retries.
func (p *peer) sendMessage(message protocol.Message) {
	p.demand.hasNewOutput = true
	if p.data != nil && p.data.Peer().Node == p.id && p.data.Backlog() < maxLinkBacklog {
		p.data.Send(message)
	}
}

// answerAppend sends response on the link of the append, where it also carries TCP's acknowledgment.
func (p *peer) answerAppend(response *protocol.RaftMessage) {
	if l := p.appendLink; l != nil && !l.IsClosed() && l.Backlog() < maxLinkBacklog {
		l.Send(response)
	} else {
		p.sendMessage(response)
	}
}
