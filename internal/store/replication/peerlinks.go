package replication

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

var errDuplicateStore = errors.New("another running store has the peer's ID")

// AcceptLink returns the handler for a link that another store has dialed.
func (n *Node) AcceptLink(l *link.Link) link.Handler {
	switch known := n.peers.findPeer(l.Peer().Node); {
	case n.isClosed || l.Peer().Node == n.id:
		return nil
	case known != nil && known.isFromDuplicate(l, n.now):
		return nil
	case l.Class() == protocol.ClassBulk:
		return &snapshotReceiver{node: n, link: l}
	}
	if l.Class() == protocol.ClassData {
		l.RelaxKeepalives()
	}
	l.Send(n.buildRankAnnouncement())
	return &peerHandler{node: n, peer: n.peers.findOrAdd(l.Peer().Node)}
}

func (n *Node) updatePeers() {
	for _, p := range n.peers.ordered {
		p.isInView = false
	}
	for _, member := range n.view.Members {
		if member.ID == n.id {
			n.hasUnlistedAddress = n.config.AdvertiseAddress != "" && member.Address != n.config.AdvertiseAddress
		}
		if member.ID != n.id && member.Role == protocol.RoleStore {
			p := n.peers.findOrAdd(member.ID)
			p.isInView, p.listedIncarnation = true, member.Incarnation
			if !p.isAlive(n.now) || !p.advertisesAddress {
				p.setAddress(member.Address)
			}
		}
	}
	n.markSharingPeers()
	for _, p := range n.peers.ordered {
		if p.isInView {
			n.connectPeer(p)
		}
	}
}

func (n *Node) connectPeer(p *peer) {
	if p.needsDial(n.now) {
		p.dialedAt = n.now
		p.control, p.data = n.dialPeer(p, protocol.ClassControl), n.dialPeer(p, protocol.ClassData)
		n.sendHeartbeat(p)
	}
}

func (n *Node) dialPeer(p *peer, class protocol.LinkClass) *link.Link {
	l := n.config.Endpoint.DialNode(p.address, p.id, class, &peerHandler{node: n, peer: p})
	l.Send(n.buildRankAnnouncement())
	return l
}

// peerHandler gives the node the events of one link, which either side has dialed.
type peerHandler struct {
	node *Node
	peer *peer
	// rank is the last one that the other end has announced for itself, or zero if it runs 0.5.0.
	rank protocol.ProcessRank
}

// GetScratchMessage implements [link.ScratchHandler].
func (h *peerHandler) GetScratchMessage(messageType protocol.MessageType) protocol.Message {
	if messageType != protocol.TypeRaftMessage {
		return nil
	}
	message := &h.node.receivedMessage
	*message = protocol.RaftMessage{Entries: wire.RecycleList(message.Entries)}
	return message
}

func (h *peerHandler) OnMessage(l *link.Link, message protocol.Message) {
	n, p := h.node, h.peer
	if n.isClosed {
		return
	}
	if p.isFromDuplicate(l, n.now) { // It connected while the listed process was silent.
		l.Fail(errDuplicateStore)
		return
	}
	if announcement, ok := message.(*protocol.RankAnnouncement); ok {
		h.rank = n.mergeRanks(p, announcement.Ranks)
		return
	}
	if h.rank.Number != 0 && h.rank.IsBelow(p.highestRank) {
		h.refuseReplacedProcess(l, message)
		return
	}
	switch message := message.(type) {
	case *protocol.RaftMessage:
		if raftpb.MessageType(message.Kind) == raftpb.MsgApp {
			p.appendLink = l
		}
		n.onRaftMessage(p, message)
	case *protocol.PeerHeartbeat:
		n.onHeartbeat(p, l, message)
	case *protocol.ReplicaQuery:
		n.onQuery(p, *message)
	case *protocol.ReplicaReport:
		n.onReport(p, message)
	}
}

// refuseReplacedProcess discards message, and makes its sender learn the rank that has replaced its own.
func (h *peerHandler) refuseReplacedProcess(l *link.Link, message protocol.Message) {
	if l == h.peer.data {
		h.peer.closeLink() // The next link starts with the current ranks of both sides.
	} else if message.Type() == protocol.TypePeerHeartbeat {
		l.Send(h.node.buildRankAnnouncement())
	}
}

func (h *peerHandler) OnClose(l *link.Link, _ error) {
	n, p := h.node, h.peer
	switch l {
	case p.control, p.data:
		p.closeLink()
	case p.heartbeatLink:
		p.heartbeatLink, p.lastHeartbeatAt = nil, 0
		n.replaceLeaders(p)
	case p.appendLink:
		// An append that arrived after the other link closed has restored its sender as the leader.
		if p.heartbeatLink == nil {
			n.replaceLeaders(p)
		}
	}
}

// replaceLeaders starts elections without waiting for the timeout, because the peer's process has probably ended.
func (n *Node) replaceLeaders(p *peer) {
	for _, g := range n.sortedGroups {
		if g.routes[g.election.leaderID] == p {
			g.replaceLeader()
		}
	}
}
