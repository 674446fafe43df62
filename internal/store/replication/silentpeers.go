package replication

import (
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A restarted replica votes only for logs that are not behind any reported one, because it may have forgotten that it
// acknowledged those entries. If the only voter with such a log then fails for good, no election can succeed.
//
// Suppose that leader A appends an entry that nobody else gets, B reboots and hears of it, and A's machine is destroyed.
// B cannot tell that from an old disk of its own, with which the entry may be committed. Only an operator can.

// isSilent reports whether member has stopped heartbeating. A peer has peerTimeout for its first heartbeat.
func (g *group) isSilent(member protocol.Replica) bool {
	p, now := g.env.peers.findPeer(member.Node), g.env.now
	return p != nil && !p.isAlive(now) && now-g.recovery.startedAt >= peerTimeout
}

// discardTailsOfSilentPeers shortens the log in each silent peer's report to its commit, once the disk is confirmed.
// The replica's own log then has all that it acknowledged. The commit remains, as evidence that the operator was wrong.
func (g *group) discardTailsOfSilentPeers() {
	r := &g.recovery
	if !r.isLogConfirmed() {
		return
	}
	for _, member := range r.newest.Replicas {
		if report := r.getReport(member); report != nil && g.isSilent(member) {
			shortened := *report
			shortened.LogEnd = report.Commit
			r.reports[member.Node] = &shortened
		}
	}
}

// isRequiredLogAbsent reports whether minLogEnd is ahead of the log of every running voter. Otherwise an election can succeed.
func (g *group) isRequiredLogAbsent() bool {
	r := &g.recovery
	return g.log.getEnd().IsBehind(r.minLogEnd) && !slices.ContainsFunc(r.newest.Replicas, func(member protocol.Replica) bool {
		report := r.getReport(member)
		return isVoter(member) && isReportedIntact(member, report) && !report.LogEnd.IsBehind(r.minLogEnd) && !g.isSilent(member)
	})
}

// explainSilentLog returns "" unless a silent voter has reported the log that limits the replica's votes.
func (g *group) explainSilentLog() string {
	r := &g.recovery
	stores := r.newest.listNodes(func(member protocol.Replica) bool {
		report := r.getReport(member)
		return isVoter(member) && report != nil && !report.LogEnd.IsBehind(r.minLogEnd) && g.isSilent(member)
	})
	if len(stores) == 0 || !g.isRequiredLogAbsent() {
		return ""
	}
	cause := fmt.Sprintf("no answer from %v, whose log has index %d of term %d; start those stores with their disks",
		stores, r.minLogEnd.Index, r.minLogEnd.Term)
	return cause + r.explainAlternative()
}

// explainAlternative continues the advice to start the absent stores.
func (r *recoveryState) explainAlternative() string {
	switch {
	case r.mayLackRecords:
		return ", because the log of this store is corrupt or incomplete, and may lack acknowledged writes; if they are lost, only force-recover helps"
	case r.isDiskConfirmed:
		return ""
	}
	return ", or " + confirmationRemedy
}
