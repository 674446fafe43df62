package replication

import (
	"log/slog"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/continuity"
)

// environment is what the replicas of one store share. A group uses nothing else outside itself, so it
// cannot reach other groups, snapshot transfers or the operation queue. Only [Node] assigns these fields.
type environment struct {
	loop    env.Loop
	id      protocol.NodeID
	machine StateMachine
	logger  *slog.Logger
	metrics *metrics
	// session identifies this run of the process.
	session uint64
	// rank orders this process among those with its ID, and rankChangeCount counts the changes of its peers' ranks.
	rank            protocol.ProcessRank
	rankChangeCount uint64
	// queryNonce identifies the queries of a recovery. It starts at session, and falls with each change of rank.
	queryNonce uint64

	now          tick
	view         *protocol.View
	faultyStores []protocol.NodeID
	// degradedStores are those of view.
	degradedStores []protocol.NodeID
	isHandingOver  bool
	isClosed       bool
	// hasUnlistedAddress says that view lists the store at another address, so that only its peers can reach it.
	hasUnlistedAddress bool
	// hasCorruptState is the argument of [Node.SetStateCorrupt].
	hasCorruptState bool
	// pollingSince is the last tick that lacked hasCorruptState or followed a pause of the process.
	pollingSince tick
	// isLineageDurable says that the log has a startup record of this process.
	isLineageDurable bool
	// knownRecoveries are the forced recoveries that a controller or a peer has stated.
	knownRecoveries protocol.ForcedRecoveries
	// isClusterReplaced is set by [Node.StopReplacedCluster].
	isClusterReplaced bool
	// acknowledgedCommits has the latest entries that were passed to [Node.AddAcknowledgedCommits].
	acknowledgedCommits protocol.CommitSet
	// listGroups returns all replicas on the disk, in shard order.
	listGroups func() []*group

	peers      peerTable
	disk       disk
	continuity *continuity.Tracker
	ready      readyQueue
	encoder    encoder
}

// getPlacement returns the desired placement of shard, which is empty if it is not known.
func (e *environment) getPlacement(shard protocol.ShardID) protocol.ShardPlacement {
	if int(shard) >= len(e.view.Shards) {
		return protocol.ShardPlacement{}
	}
	return e.view.Shards[shard]
}

// canLead reports whether the store accepts leadership transfers and keeps its leaderships.
func (e *environment) canLead() bool {
	return e.canServeRooms() && !e.disk.monitor.wasRecentlyLow(e.now)
}

// canServeRooms reports whether the store, as a leader, could serve at least the reads and deletes of all its rooms.
func (e *environment) canServeRooms() bool {
	return !e.isHandingOver && !e.hasUnlistedAddress && !e.hasCorruptState && e.disk.monitor.isHealthy(e.now)
}

// isFaulty reports whether store, which may be this one, is in the list of [Node.SetFaultyStores].
func (e *environment) isFaulty(store protocol.NodeID) bool {
	return slices.Contains(e.faultyStores, store)
}

// isOutOfService reports whether store, which may be this one, is faulty or degraded, and so should lead no shard.
// A degraded store can look healthy only because it leads none.
func (e *environment) isOutOfService(store protocol.NodeID) bool {
	return e.isFaulty(store) || slices.Contains(e.degradedStores, store)
}

// getPeerSession returns zero unless store is a peer that is alive.
func (e *environment) getPeerSession(store protocol.NodeID) uint64 {
	if p := e.peers.findPeer(store); p != nil && p.isAlive(e.now) {
		return p.session
	}
	return 0
}
