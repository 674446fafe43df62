package sim

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A leader that has sent an entry applies it about a millisecond later, and a resumed process normally reads its peers'
// messages together with all others. Faults at random times therefore almost never leave a leader that hears of
// its own entry's commit from a client first. These profiles aim at that interval, and reconnect the peers last.
var staleLeaderProfiles = []profile{
	{name: "stale leaders", faults: []fault{restartFault}, roles: []protocol.Role{protocol.RoleHost}, aimsAtAppends: true},
	{name: "stale leaders beside outages", faults: outageFaults, roles: []protocol.Role{protocol.RoleHost, protocol.RoleController}, aimsAtAppends: true},
}

// RunStaleLeaders is like [Run], with faults that begin while a leader has an entry in flight.
func RunStaleLeaders(ctx context.Context, seed uint64, trace io.Writer) Result {
	return runSeed(ctx, seed, trace, staleLeaderProfiles)
}

// freezeFault pauses a machine with its network, like a virtual machine. Its connections then resume at different times, as they do by TCP's backoff.
var freezeFault = fault{"freeze", nil, func(s *simulation, m *machine) func() {
	blockPeers := func(areStores bool) (undo func()) {
		return s.blockRoutes(func(from, to *machine) bool {
			return from == m && isStore(s, to) == areStores || to == m && isStore(s, from) == areStores
		})
	}
	resume, reconnectClients, reconnectStores := pauseFault.inject(s, m), blockPeers(false), blockPeers(true)
	return func() {
		resume()
		reconnectClients()
		s.world.AfterFunc(s.drawDuration(10*time.Millisecond, time.Second), func() {
			reconnectStores()
			s.faults.hasFrozenLeader = false
		})
	}
}}

// checkAppendTrigger runs just before message is delivered. It prefers the system shard, whose next commit can be far away.
func (s *simulation) checkAppendTrigger(message protocol.Message, sender *machine) {
	raftMessage, isRaftMessage := message.(*protocol.RaftMessage)
	if !s.profile.aimsAtAppends || !isRaftMessage || !s.faults.isEnabled || s.faults.hasFrozenLeader {
		return
	}
	hasData := slices.ContainsFunc(raftMessage.Entries, func(entry protocol.LogEntry) bool { return len(entry.Data) > 0 })
	if hasData && (raftMessage.Shard == protocol.SystemShard || s.random.IntN(1000) == 0) {
		s.faults.hasFrozenLeader = true
		s.world.AfterFunc(0, func() { s.beginFault(freezeFault, sender, s.drawDuration(500*time.Millisecond, 3*time.Second)) })
	}
}

// verifyReport checks that a seeded run marks no replica whose disk is intact. The cluster would hide that by its repair.
// One disk at a time loses data, so no shard can have two histories.
func (s *simulation) verifyReport(message protocol.Message, sender *machine) {
	report, isReport := message.(*protocol.ReplicaReport)
	switch {
	case !isReport || !s.faults.isEnabled && !s.faults.haveEnded:
	case report.IsDiverged:
		s.recordViolation("%s reports two histories of shard %d", sender.name, report.Query.Shard)
	case report.IsDamaged && !slices.Contains(s.faults.storesWithDiskFault, sender):
		s.recordViolation("%s reports its replica of shard %d as damaged, and has had no disk fault", sender.name, report.Query.Shard)
	}
}
