package replication

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Two stores are linked while either needs the other, which its heartbeats state. Most need only the stores that share a shard.
//
// The invariant is that a shard which may have had a sole voter links its stores to all others. Suppose that a cluster
// grew from store A, whose shards have all moved, and that A restarts from its first image. It is a sole voter there,
// and knows no other store. The current voters still dial it, so it learns that its disk is old. Any other replica
// waits for the voters of its own configuration, and dials those itself.

// linkLinger keeps a link between two uses, such as the queries of a replica.
const linkLinger tick = 40

// linkDemand says why a peer's links exist.
type linkDemand struct {
	// neededAt is when this node last needed the peer.
	neededAt tick
	// hasNewOutput says that the node has tried to send the peer a message since the last tick.
	hasNewOutput bool
	// isRequested says that the peer needed this node as of its last heartbeat.
	isRequested bool
}

func (p *peer) isNeeded(now tick) bool { return now-p.demand.neededAt < linkLinger }

func (p *peer) needsLink(now tick) bool {
	return p.isNeeded(now) || p.demand.isRequested && p.isAlive(now)
}

// markSharingPeers renews the need for the stores that have or should have a replica of one of this store's shards.
func (n *Node) markSharingPeers() {
	if n.needsAllPeers() {
		for _, p := range n.peers.ordered {
			p.demand.neededAt = n.now
		}
		return
	}
	markStore := func(store protocol.NodeID) {
		if p := n.peers.findPeer(store); p != nil {
			p.demand.neededAt = n.now
		}
	}
	for shard, placement := range n.view.Shards {
		if n.groups[protocol.ShardID(shard)] != nil || slices.Contains(placement.Stores, n.id) {
			for _, store := range placement.Stores {
				markStore(store)
			}
		}
	}
	for _, g := range n.sortedGroups {
		for _, replica := range g.configuration.Replicas {
			markStore(replica.Node)
		}
	}
}

// needsAllPeers holds if a shard may have had a sole voter, and for a store that stops, because the whole cluster may be stopping.
func (n *Node) needsAllPeers() bool {
	hasBeenForced := func(g *group) bool { return g.configuration.Version>>generationShift > 0 }
	return n.stopState != node.StopNotRequested || slices.ContainsFunc(n.sortedGroups, hasBeenForced) ||
		len(n.sortedGroups) > 0 && !slices.ContainsFunc(n.sortedGroups, (*group).hasSecondInitialReplica)
}

// hasSecondInitialReplica shows that the cluster began with several stores, so that none of its shards began with a sole voter.
func (g *group) hasSecondInitialReplica() bool {
	return slices.ContainsFunc(g.configuration.Replicas, func(r protocol.Replica) bool { return r.Session == 0 && r.ID > 1 })
}

// tickLinks closes the links that neither side needs.
func (n *Node) tickLinks() {
	if n.now%idleHeartbeatInterval == 0 {
		n.markSharingPeers()
	}
	for _, p := range n.peers.ordered {
		// Only the peer itself can end the report of its absence.
		if p.demand.hasNewOutput || n.isAbsent(p) {
			p.demand.neededAt, p.demand.hasNewOutput = n.now, false
		}
		if p.control != nil && !p.needsLink(n.now) {
			n.sendHeartbeat(p) // It tells the peer that the close is no failure.
			p.closeLink()
			p.lastProcess = protocol.AbsentStore{}
		}
	}
}
