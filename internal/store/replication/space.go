package replication

import "github.com/mabrook-studio/roomd/internal/protocol"

// SpaceLevel says how short of free space a disk is.
type SpaceLevel uint8

const (
	// SpaceSufficient restricts nothing.
	SpaceSufficient SpaceLevel = iota
	// SpaceLow makes a node hand over its leaderships and refuse new replicas. It still
	// accepts entries and small snapshots, because those may free space.
	SpaceLow
	// SpaceExhausted also makes it refuse entries.
	SpaceExhausted
)

func decodeSpaceLevel(heartbeat *protocol.PeerHeartbeat) SpaceLevel {
	switch {
	case heartbeat.IsOutOfSpace:
		return SpaceExhausted
	case heartbeat.IsLowOnSpace:
		return SpaceLow
	}
	return SpaceSufficient
}

// SetSpaceLevel sets the level of this node's disk, which its heartbeats report.
func (n *Node) SetSpaceLevel(level SpaceLevel) { n.disk.spaceLevel = level }

// GetSpaceLevels describes a shard that this node leads. current is the level of the fullest
// disk that an entry needs now. lasting is the level that remains after silent replicas have
// returned and the leadership has moved: that of the fullest disk in the best quorum.
func (n *Node) GetSpaceLevels(shard protocol.ShardID) (current, lasting SpaceLevel) {
	if g := n.groups[shard]; g != nil && g.leader != nil {
		current, lasting = g.leader.currentSpaceLevel, g.leader.lastingSpaceLevel
	}
	return max(current, n.disk.spaceLevel), lasting
}

// IsSpaceExhausted reports whether every quorum of shard includes a live store at SpaceExhausted.
// Any replica can tell, which matters because such a shard may be unable to store an election's votes.
func (n *Node) IsSpaceExhausted(shard protocol.ShardID) bool {
	g := n.groups[shard]
	return g != nil && g.configuration.intersectsEveryQuorum(func(r protocol.Replica) bool {
		if p := g.routes[r.ID]; p != nil {
			return p.isAlive(n.now) && p.spaceLevel == SpaceExhausted
		}
		return n.disk.spaceLevel == SpaceExhausted
	})
}

func (g *group) updateSpaceLevels() {
	g.leader.currentSpaceLevel = g.findQuorumSpaceLevel(func(p *peer) bool { return p.isAlive(g.env.now) })
	g.leader.lastingSpaceLevel = g.findQuorumSpaceLevel(func(*peer) bool { return true })
}

// findQuorumSpaceLevel returns the lowest level that a quorum of this node and the peers that
// match does not exceed. Without such a quorum, space is not what the shard lacks.
func (g *group) findQuorumSpaceLevel(matches func(*peer) bool) SpaceLevel {
	for level := range SpaceExhausted + 1 {
		if g.configuration.hasQuorum(func(r protocol.Replica) bool {
			if r.ID == g.id {
				return g.env.disk.spaceLevel <= level
			}
			p := g.getFollower(r.ID).peer
			return matches(p) && p.spaceLevel <= level
		}) {
			return level
		}
	}
	return SpaceSufficient
}
