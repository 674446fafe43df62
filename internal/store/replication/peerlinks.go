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
	return &peerHandler{n, n.peers.findOrAdd(l.Peer().Node)}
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
			n.connectPeer(p)
		}
	}
}

func (n *Node) connectPeer(p *peer) {
	if p.needsDial(n.now) {
		p.dialLink(n.config.Endpoint, &peerHandler{n, p}, n.now)
		n.sendHeartbeat(p)
	}
}

// peerHandler gives the node the events of one peer's links, in both directions.
type peerHandler struct {
	node *Node
	peer *peer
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
