package replication

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// tickQueries makes a replica without a leader ask its peers for their state. That is
// how it recovers, and how it learns of configurations that it has missed. A sole voter always asks.
func (g *group) tickQueries() {
	now := g.env.now
	switch g.phase {
	case phaseRecovering:
		g.advanceRecovery()
		if now%resendInterval == 0 || now-g.recovery.startedAt < peerTimeout {
			g.sendQueries()
		}
	case phaseRunning, phaseDamaged:
		if now%peerTimeout == 0 && (!g.election.hasLeader() || g.recovery.newest.hasRemoved(g.id)) || now%resendInterval == 0 && g.isRunningAlone() {
			g.sendQueries()
		}
	}
}

func (g *group) sendQueries() {
	for _, p := range g.listQueriedPeers() {
		g.sendQuery(p)
	}
}

// listQueriedPeers returns the stores that may have a voter of the shard.
func (g *group) listQueriedPeers() (peers []*peer) {
	r := &g.recovery
	stores := slices.Concat(r.newest.listNodes(isVoter), g.getPlacement().Stores, []protocol.NodeID{r.lastSender})
	if r.newest.isSoleVoter(g.id) {
		stores = append(stores, g.listKnownStores()...)
	}
	slices.Sort(stores)
	for _, store := range slices.Compact(stores) {
		if p := g.env.peers.findPeer(store); p != nil {
			peers = append(peers, p)
		}
	}
	return peers
}

func (g *group) sendQuery(p *peer) {
	p.sendMessage(&protocol.ReplicaQuery{Shard: g.shard, Nonce: g.env.queryNonce, FenceTerm: g.recovery.fenceTerm, Lineage: g.env.continuity.GetLineage()})
}

// onQuery answers also for a replica that is recovering, or else a shard could never
// restart after all its replicas lost power.
func (n *Node) onQuery(p *peer, query protocol.ReplicaQuery) {
	g := n.groups[query.Shard]
	if g != nil {
		g.processReady()
	}
	switch {
	case !n.isLineageDurable: // the memory of another machine could still match this disk, and would miss the query
	case g == nil || query.FenceTerm == 0 || g.phase == phaseDamaged:
		n.sendAnswer(p, n.answerQuery(p, query))
	case (g.phase == phaseRunning || g.phase == phaseRecovering) && n.disk.isLogAvailable():
		g.raiseTerm(query.FenceTerm)
		report := n.answerQuery(p, query)
		g.persistState(func() { n.sendAnswer(p, report) })
	}
}

func (n *Node) sendAnswer(p *peer, report *protocol.ReplicaReport) {
	n.announceChangedRanks(p)
	p.sendMessage(report)
}

func (n *Node) answerQuery(p *peer, query protocol.ReplicaQuery) *protocol.ReplicaReport {
	report := n.buildReport(query)
	n.continuity.FillReport(p.id, report)
	return report
}

func (n *Node) buildReport(query protocol.ReplicaQuery) *protocol.ReplicaReport {
	g := n.groups[query.Shard]
	if g == nil || g.phase == phaseCreating {
		return &protocol.ReplicaReport{Query: query}
	}
	committed := g.getCommittedConfiguration()
	return &protocol.ReplicaReport{
		Query:         query,
		Replica:       g.id,
		IsDamaged:     g.damage != nil,
		Term:          g.term,
		LogEnd:        g.log.getEnd(),
		Commit:        g.log.getID(g.commit),
		Configuration: committed.ShardConfiguration,
		IsDurable:     committed.Version <= g.syncedVersion,
		IsUnverified:  g.phase != phaseRunning || !g.isLogVerified(),
		History:       g.getHistory(),
		LostLog:       g.getLostLog(),
		IsDiverged:    g.isDiverged(),
		IsLeaderless:  !g.election.hasLeader(),

		IsDivergenceProven: g.isDiverged(),
		HasDiskEvidence:    g.recovery.isDiskConfirmed || n.continuity.HasContinuousLog(g.shard, g.id),
	}
}

// getCommittedConfiguration includes a change that is committed and not applied yet.
func (g *group) getCommittedConfiguration() configuration {
	return g.getConfigurationAt(min(g.commit, g.log.getLastIndex()))
}

// getConfigurationAt returns the configuration as of index, which must be from the applied index to the last one.
func (g *group) getConfigurationAt(index uint64) configuration {
	for _, entry := range slices.Backward(g.log.getRange(g.applied.Index, index)) {
		if isConfigurationEntry(entry) {
			_, next := decodeChange(entry)
			return next
		}
	}
	return g.configuration
}

func (n *Node) onReport(p *peer, report *protocol.ReplicaReport) {
	g := n.groups[report.Query.Shard]
	if g == nil {
		return
	}
	g.processReady()
	g.detectDivergence(report)
	g.observeReport(p, report)
	if report.Query.Nonce != n.queryNonce {
		g.recordSample(p, report)
		return
	}
	g.recovery.reports[p.id] = report
	if g.isSafeToDrop() && !n.isReceiving(g.shard) {
		n.dropGroup(g)
		return
	}
	g.adoptCommit(report)
	g.advanceRecovery()
}

// observeReport takes what report shows even if it answers no query of this process.
func (g *group) observeReport(p *peer, report *protocol.ReplicaReport) {
	r := &g.recovery
	r.observeConfiguration(configuration{report.Configuration})
	g.observeHistory(report.Replica, report.History)
	if f := g.getFollower(report.Missing); f != nil && f.peer == p {
		// A learner is missing until its first snapshot. Its store refuses that if it is lost.
		if isLearner(g.configuration.getReplica(f.id)) && report.Replica < f.id {
			f.needsSnapshot = true
		} else {
			f.isLost = true
		}
	}
}

// adoptCommit lets a replica without a leader apply a configuration that it has in its
// log and that a peer knows to be committed. Under the older one it may be unable to
// win, because removed voters have deleted their data.
func (g *group) adoptCommit(report *protocol.ReplicaReport) {
	if g.raft != nil && !g.election.hasLeader() && report.Configuration.Version > g.configuration.Version &&
		report.Commit.Index > g.commit && g.log.hasEntry(report.Commit) {
		g.commit = report.Commit.Index
		g.startRaft()
	}
}
