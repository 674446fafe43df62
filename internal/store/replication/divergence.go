package replication

import (
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// An old disk that has served, as a sole voter or with another old one, leaves two histories of one generation, and each can have acknowledged writes that
// the other lacks. Every replica that learns of this stops, and keeps its data until a forced recovery has chosen a history.
//
// That verdict is durable and spreads to every replica, so it needs proof: two committed prefixes that no log can have both of, or
// an acknowledged entry that [group.verifyLeaderLog] misses. In release 0.6.0, a leader that was merely stale could reach it too.
// Such a verdict therefore spreads only with a conflicting prefix, and on disk it only makes a cold start wait for an operator.

var errDiverged = errors.New("the shard has two histories, because an old disk has served")

// committedPrefix is a committed entry, with the configuration as of that entry.
type committedPrefix struct {
	end           protocol.EntryID
	configuration configuration
}

func (c configuration) hasSameGeneration(other configuration) bool {
	return c.Version>>generationShift == other.Version>>generationShift
}

// conflictsWith reports whether p and other are of one generation, and no log can have both. In one
// log, the term and the configuration's version never fall as the index rises, and an ID belongs to one store.
func (p committedPrefix) conflictsWith(other committedPrefix) bool {
	if !p.configuration.hasSameGeneration(other.configuration) || p.end.Term == 0 || other.end.Term == 0 {
		return false
	}
	isMisordered := func(first, second committedPrefix) bool {
		return first.end.Index <= second.end.Index && (first.end.Term > second.end.Term || first.configuration.Version > second.configuration.Version)
	}
	return isMisordered(p, other) || isMisordered(other, p) || slices.ContainsFunc(p.configuration.Replicas, func(member protocol.Replica) bool {
		counterpart := other.configuration.getReplica(member.ID)
		return counterpart.ID != 0 && (counterpart.Node != member.Node || counterpart.Session != member.Session)
	})
}

func (g *group) isDiverged() bool { return errors.Is(g.damage, errDiverged) }

// isOtherHistory reports whether prefix, which is from another store, contradicts what this replica has committed or may commit alone.
func (g *group) isOtherHistory(prefix committedPrefix) bool {
	if g.phase != phaseRunning && g.phase != phaseRecovering || !g.configuration.hasSameGeneration(prefix.configuration) {
		return false
	}
	// Only a sole voter itself can have committed the next configuration. This test does not depend on the clock.
	if g.isRunningAlone() && prefix.configuration.Version > g.getConfigurationAt(g.log.getLastIndex()).Version {
		return true
	}
	return prefix.conflictsWith(committedPrefix{g.log.getID(g.commit), g.getCommittedConfiguration()})
}

// isVerdictProven reports whether a divergence that replica id has stored or reported can be relied on. No other leader can replace a sole voter.
func isVerdictProven(hasProofFlag bool, id protocol.ReplicaID, c configuration) bool {
	return hasProofFlag || c.isSoleVoter(id)
}

// detectDivergence stops the replica if report shows a second history. The log of a replica with other damage shows nothing.
func (g *group) detectDivergence(report *protocol.ReplicaReport) {
	prefix := committedPrefix{report.Commit, configuration{report.Configuration}}
	hasProvenVerdict := report.IsDiverged && isVerdictProven(report.IsDivergenceProven, report.Replica, prefix.configuration)
	hasIntactLog := !report.IsDamaged || report.IsDiverged
	if hasProvenVerdict && g.configuration.hasSameGeneration(prefix.configuration) || hasIntactLog && g.isOtherHistory(prefix) {
		g.markDamaged(errDiverged)
	}
}

// isForeignSender reports whether no replica of this history can have id and be on the store of p.
func (g *group) isForeignSender(p *peer, id protocol.ReplicaID) bool {
	if member := g.configuration.getReplica(id); member.ID != 0 {
		return member.Node != p.id
	}
	return g.isRunningAlone()
}

// mustKeepData reports whether the shard has two histories, and replacement is not from a forced recovery that has chosen between them.
func (g *group) mustKeepData(replacement configuration) bool {
	return g.isExcludedWithoutOrder() || g.isExcludedByRuledOutRecovery() ||
		g.isDiverged() && replacement.Version>>generationShift <= g.configuration.Version>>generationShift
}

// announceDivergence tells every store about a diverged replica, because replicas that have a leader send no queries.
func (n *Node) announceDivergence(g *group) {
	if g.isDiverged() && n.now%resendInterval == 0 {
		report := n.buildReport(protocol.ReplicaQuery{Shard: g.shard})
		for _, p := range n.peers.ordered {
			p.sendMessage(report)
		}
	}
}
