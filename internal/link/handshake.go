package link

import (
	"errors"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// ErrRefused is wrapped by the error of a link whose handshake one end rejected.
var ErrRefused = errors.New("link: refused")

// expectedPeer is the process that a dialer intends to reach. A zero field matches any.
type expectedPeer struct {
	node        protocol.NodeID
	incarnation protocol.Incarnation
}

func (l *Link) newHello() *protocol.Hello {
	return &protocol.Hello{
		MinVersion:   protocol.MinVersion,
		MaxVersion:   protocol.Version,
		Class:        l.class,
		Sender:       l.endpoint.identity,
		LatestFormat: protocol.LatestFormat,
	}
}

// completeHandshake handles the peer's first message, which the decoder has
// checked to be a Hello or a Refusal. It returns a Hello that this node should relay.
func (l *Link) completeHandshake(message protocol.Message) (relayRequest *protocol.Hello) {
	if refusal, ok := message.(*protocol.Refusal); ok {
		l.Fail(fmt.Errorf("%w by the peer: %s", ErrRefused, refusal.Reason))
		return nil
	}
	hello := message.(*protocol.Hello)
	if isBlobLink(hello.Sender.Role, hello.Class) && hello.Expected == l.endpoint.previousIncarnation {
		hello.Expected = 0
	}
	switch err := checkHello(hello, l.endpoint.identity); {
	case err != nil:
		l.refuseHandshake(err)
	case l.isRelayed && hello.Relay == "":
		l.refuseHandshake(fmt.Errorf("node %q does not support relaying", hello.Sender.Node))
	case l.expectedNode != "" && hello.Sender.Node != l.expectedNode:
		l.refuseHandshake(fmt.Errorf("the node at %s is %q, not %q", l.address, hello.Sender.Node, l.expectedNode))
	case l.accept != nil && hello.Destination != "":
		return hello
	case l.endpoint.isOutdatedReplicaPeer(hello):
		l.refuseHandshake(fmt.Errorf("the cluster stores data in format %d, which store %q cannot read; upgrade it", l.endpoint.clusterFormat, hello.Sender.Node))
	default:
		l.peer, l.version = hello.Sender, min(hello.MaxVersion, protocol.Version)
		l.peerFormat = hello.LatestFormat
		if l.accept != nil {
			l.answerHello(hello)
		}
		switch l.class {
		case protocol.ClassControl:
			env.SetPriority(l.transport, env.PriorityControl)
		case protocol.ClassData:
			env.SetPriority(l.transport, l.getDataPriority())
		}
	}
	return nil
}

// getDataPriority lets entries, their acknowledgments and the results of commits skip the loop's period, because
// the leader's period has batched them. The messages between hosts skip it too, because a moving room waits for them.
func (l *Link) getDataPriority() env.Priority {
	if l.peer.Role == protocol.RoleStore || l.peer.Role == l.endpoint.identity.Role {
		return env.PriorityPrompt
	}
	return env.PriorityLink
}

// isOutdatedReplicaPeer reports whether hello is from a store that must not replicate with this one. Replication
// identifies a store by its ID, so the controller's refusal to admit the process does not keep it from voting.
func (e *Endpoint) isOutdatedReplicaPeer(hello *protocol.Hello) bool {
	areStores := e.identity.Role == protocol.RoleStore && hello.Sender.Role == protocol.RoleStore
	return areStores && !isTestClass(hello.Class) && hello.LatestFormat < e.clusterFormat
}

func (l *Link) answerHello(hello *protocol.Hello) {
	l.class = hello.Class
	if hello.Relay != "" {
		l.endpoint.lastRelayedHandshake = l.lastReceived
	}
	answer := l.newHello()
	answer.Relay = hello.Relay
	l.Send(answer)
	if isTestClass(l.class) {
		l.Close()
		return
	}
	if l.setHandler(l.accept(l)); l.handler == nil {
		l.output, l.copies = l.output[:0], copyState{} // the refusal replaces the Hello
		l.refuseHandshake(fmt.Errorf("%s %q does not accept this link from %s %q",
			l.endpoint.identity.Role, l.endpoint.identity.Node, l.peer.Role, l.peer.Node))
	}
}

func (l *Link) refuseHandshake(reason error) {
	if l.accept == nil {
		l.Fail(fmt.Errorf("%w: %w", ErrRefused, reason))
		return
	}
	l.Send(&protocol.Refusal{Reason: reason.Error()})
	l.Close()
}

func checkHello(hello *protocol.Hello, self protocol.Identity) error {
	peer := hello.Sender
	switch {
	case hello.LatestFormat < protocol.MinPeerFormat:
		return fmt.Errorf("%s %q runs a release before 0.5.0, which %s %q does not support; "+
			"upgrade all nodes to 0.5.0 first, or stop them all before the upgrade", peer.Role, peer.Node, self.Role, self.Node)
	case hello.MinVersion > protocol.Version || hello.MaxVersion < protocol.MinVersion:
		return fmt.Errorf("node %q supports protocol versions %d to %d, and node %q supports %d to %d",
			peer.Node, hello.MinVersion, hello.MaxVersion, self.Node, protocol.MinVersion, protocol.Version)
	case peer.Cluster != 0 && self.Cluster != 0 && peer.Cluster != self.Cluster:
		return fmt.Errorf("node %q belongs to cluster %016x, and node %q to cluster %016x",
			peer.Node, peer.Cluster, self.Node, self.Cluster)
	case hello.Destination == "" && hello.ExpectedNode != "" && hello.ExpectedNode != self.Node:
		return fmt.Errorf("this node is %q, not %q", self.Node, hello.ExpectedNode)
	case hello.Destination == "" && hello.Expected != 0 && hello.Expected != self.Incarnation:
		return fmt.Errorf("node %q has incarnation %v, not %v", self.Node, self.Incarnation, hello.Expected)
	}
	return nil
}
