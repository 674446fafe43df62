package replication

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// SetStateCorrupt says whether the state machine serves from files that it knows to be corrupt. Such a store hands over its
// leaderships where it can, and its heartbeats report the corruption, so no peer takes it for a source of repair.
func (n *Node) SetStateCorrupt(isCorrupt bool) { n.hasCorruptState = isCorrupt }

// stateVerification is a reading of this store's whole state, for a peer that will discard its own. The periodic scrub may be hours old.
type stateVerification struct{ isComplete bool }

// verifyStateFor starts one verification for each period in which p has corrupt state.
func (n *Node) verifyStateFor(p *peer) {
	if !p.hasCorruptState {
		p.verification = nil
	} else if p.verification == nil {
		verification := &stateVerification{}
		p.verification = verification
		n.config.VerifyState(func() { verification.isComplete = true })
	}
}

// redundancyState is what a store with corrupt state has learned by polling the other replicas of one shard.
//
// Heartbeats show only that a store runs, and the local replica may have missed changes of the configuration. Reports
// show the current voters and their logs, whatever the phase of the local replica.
type redundancyState struct {
	// knownCommits holds, for each poll of the last progressTimeout, the last entry that a member was known to have committed. The oldest is first.
	knownCommits []protocol.EntryID
	// samples holds each store's latest answer.
	samples map[protocol.NodeID]replicaSample
}

// replicaSample is an answer to a query of [Node.pollRedundancy].
type replicaSample struct {
	report *protocol.ReplicaReport
	// queriedAt is when the query was sent, and advancedAt is its last value at which the end of the log had changed.
	queriedAt, advancedAt tick
	// hasRequiredCommit says that the log reached the newest of knownCommits when the report arrived, and hasRecentCommit that it reached the oldest.
	hasRequiredCommit, hasRecentCommit bool
}

// AreAllReplicasRedundant reports whether the store could lose its state at present, and have it restored by its peers.
// Only a store with corrupt state collects the evidence. After a pause of the process, the result is false until it has new evidence.
func (n *Node) AreAllReplicasRedundant() bool {
	return !n.isTickOverdue() && !slices.ContainsFunc(n.sortedGroups, func(g *group) bool { return g.phase != phaseDropping && !g.isRedundant() })
}

// isTickOverdue reports whether the process has been paused, so that ticks understate the age of heartbeats and reports.
func (n *Node) isTickOverdue() bool {
	return n.loop.Now().Sub(n.lastTickTime) > peerTimeout.toDuration()
}

// pollRedundancy runs on each tick, and makes a store with corrupt state query the other replicas of its shards.
func (n *Node) pollRedundancy() {
	if !n.hasCorruptState || n.isTickOverdue() {
		n.pollingSince = n.now
	}
	n.lastTickTime = n.loop.Now()
	if !n.hasCorruptState || (n.now-n.pollingSince)%peerTimeout != 1 {
		return
	}
	for _, g := range n.sortedGroups {
		commits := append(g.redundancy.knownCommits, g.findLastCommit())
		g.redundancy.knownCommits = commits[max(0, len(commits)-1-int(progressTimeout/peerTimeout)):]
		// The nonce carries the tick. It differs from the session, so the recovery does not store the answers.
		query := &protocol.ReplicaQuery{Shard: g.shard, Nonce: n.session + uint64(n.now), Lineage: n.continuity.GetLineage()}
		for _, p := range g.listQueriedPeers() {
			p.sendMessage(query)
		}
	}
}

// findLastCommit returns the last entry that a member of the newest configuration is known to have committed.
func (g *group) findLastCommit() (last protocol.EntryID) {
	for _, member := range g.recovery.newest.Replicas {
		var commit protocol.EntryID
		if member.Node == g.env.id && member.ID == g.id {
			commit = g.log.getID(g.commit)
		} else if report := g.redundancy.samples[member.Node].report; report != nil && report.Replica == member.ID {
			commit = report.Commit
		}
		if last.IsBehind(commit) {
			last = commit
		}
	}
	return last
}

// recordSample stores report if it answers a query of [Node.pollRedundancy].
func (g *group) recordSample(p *peer, report *protocol.ReplicaReport) {
	state, queriedAt := &g.redundancy, tick(report.Query.Nonce-g.env.session)
	// A replica that was created after the last poll has no knownCommits.
	if !g.env.isRecentQuery(p, queriedAt) || len(state.knownCommits) == 0 {
		return
	}
	sample := replicaSample{
		report:            report,
		queriedAt:         queriedAt,
		hasRequiredCommit: !report.LogEnd.IsBehind(state.knownCommits[len(state.knownCommits)-1]),
		hasRecentCommit:   !report.LogEnd.IsBehind(state.knownCommits[0]),
	}
	if previous := state.samples[p.id]; g.env.isRecentQuery(p, previous.queriedAt) && previous.report.Replica == report.Replica {
		sample.advancedAt = previous.advancedAt
		if previous.report.LogEnd != report.LogEnd {
			sample.advancedAt = queriedAt
		}
	}
	state.samples[p.id] = sample
}

// isRecentQuery reports whether queriedAt is within maxSampleAge, and later than the last pause of this process and the last absence of p.
func (e *environment) isRecentQuery(p *peer, queriedAt tick) bool {
	return max(e.now-maxSampleAge, e.pollingSince, p.aliveSince) < queriedAt && queriedAt <= e.now
}

// isRedundant reports whether the voters on other stores form a quorum that can write, and
// one of them has the committed entries and has just found no corruption in its own state.
func (g *group) isRedundant() bool {
	newest := g.recovery.newest
	isIntact := func(r protocol.Replica) bool { return !g.env.peers.findPeer(r.Node).hasCorruptState }
	isRepairSource := func(r protocol.Replica) bool {
		return isVoter(r) && g.canAcknowledge(r) && isIntact(r) && !g.env.peers.findPeer(r.Node).isStateUnverified &&
			g.redundancy.samples[r.Node].hasRequiredCommit
	}
	canVote := func(r protocol.Replica) bool {
		return g.canAcknowledge(r) && !isBeingReplaced(newest, r) && (isIntact(r) || g.env.isRepairedBefore(r.Node))
	}
	return !g.mustKeepData(newest) && newest.hasQuorum(canVote) && slices.ContainsFunc(newest.Replicas, isRepairSource)
}

// canAcknowledge reports whether voter is on another store, and has recently shown that it would acknowledge the next entries.
// A slow disk trails the commit index under load, so a log that keeps advancing counts too, if it trails by at most progressTimeout.
func (g *group) canAcknowledge(voter protocol.Replica) bool {
	p, sample, now := g.env.peers.findPeer(voter.Node), g.redundancy.samples[voter.Node], g.env.now
	if p == nil || !p.isAlive(now) || !p.acceptsEntries || p.isStopping || !g.env.isRecentQuery(p, sample.queriedAt) {
		return false
	}
	report := sample.report
	isRunning := isReportedIntact(voter, report) && !report.IsUnverified && !report.IsLeaderless
	isKeepingUp := sample.hasRequiredCommit || sample.hasRecentCommit && now-sample.advancedAt < progressTimeout
	return isRunning && isKeepingUp && g.recovery.newest.hasSameVoters(configuration{report.Configuration})
}

// isBeingReplaced reports whether c has a successor of replica on the same store.
func isBeingReplaced(c configuration, replica protocol.Replica) bool {
	return slices.ContainsFunc(c.Replicas, func(other protocol.Replica) bool { return other.Node == replica.Node && other.ID > replica.ID })
}

// isRepairedBefore reports whether this store gives up its corrupt state before store does, so that no quorum loses both.
// The lower ID goes first, unless it waits for a snapshot to be installed here. A corrupt database may accept no snapshot.
func (e *environment) isRepairedBefore(store protocol.NodeID) bool {
	return e.id < store || slices.ContainsFunc(e.listGroups(), func(g *group) bool { return g.blocksRepairOf(store) })
}

// blocksRepairOf reports whether the shard has no quorum without store, because this replica is being replaced,
// or has not advanced since it failed to install a snapshot. In both cases, store does not count this replica.
func (g *group) blocksRepairOf(store protocol.NodeID) bool {
	newest := g.recovery.newest
	isStalled := g.logEndAtFailedInstallation.Index != 0 && g.logEndAtFailedInstallation == g.log.getEnd()
	isOwnBlockedVoter := func(r protocol.Replica) bool {
		return r.Node == g.env.id && isVoter(r) && (isBeingReplaced(newest, r) || r.ID == g.id && isStalled)
	}
	return g.phase != phaseDropping && slices.ContainsFunc(newest.Replicas, isOwnBlockedVoter) &&
		slices.ContainsFunc(newest.Replicas, func(r protocol.Replica) bool { return r.Node == store }) &&
		!newest.hasQuorum(func(r protocol.Replica) bool { return r.Node != store && !isOwnBlockedVoter(r) })
}

// HasStoredState reports whether the state machine stores a position of shard.
func (n *Node) HasStoredState(shard protocol.ShardID) bool {
	g := n.groups[shard]
	return g != nil && g.durable.id != 0 && !g.isStoredStateDiscarded
}
