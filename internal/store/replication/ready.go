package replication

import (
	"go.etcd.io/raft/v3/raftpb"
)

// processReady performs the effects that Raft has accumulated. Afterwards the group's
// log, hard state and leadership agree with Raft's. It calls the state machine, so an
// exported method of Node uses schedule instead.
func (g *group) processReady() {
	for g.raft != nil && g.raft.HasReady() {
		ready := g.raft.Ready()
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				g.appendToLog(message)
			case raftpb.MsgStorageApply: // always the last, so no message follows a stop
				g.applyEntries(message)
			default:
				g.sendRaftMessage(message)
			}
		}
		if g.raft != nil && (ready.SoftState != nil || g.term != g.election.term) {
			g.observeRole()
		}
		g.advanceReads(ready.ReadStates)
	}
	if g.raft == nil && !g.env.isClosed {
		g.endLeadership()
	}
}

// appendToLog stores entries and hard state. Raft is told at once that it can read
// them from storage, so a leader applies what its followers have synced without
// waiting for its own disk. Acknowledgments and votes, also its own, wait for the sync.
func (g *group) appendToLog(message *raftpb.Message) {
	before, after := g.hardState, g.log.getLastIndex()
	if message.Term != nil {
		g.hardState = hardState{term: message.GetTerm(), vote: message.GetVote(), commit: message.GetCommit()}
	}
	if len(message.Entries) > 0 {
		after = message.Entries[0].GetIndex() - 1
		g.log.replaceSuffix(after, message.Entries)
	}
	if len(message.Entries) > 0 || g.term != before.term || g.vote != before.vote {
		g.env.disk.countLogBytes(g.appendRecord(after) + entryOverhead*len(message.Entries))
	}

	responses := message.Responses
	if last := len(responses) - 1; last >= 0 && responses[last].GetType() == raftpb.MsgStorageAppendResp {
		g.stepRaft(responses[last])
		responses = responses[:last]
	}
	if len(responses) == 0 {
		return
	}
	origin := g.raft
	g.env.disk.wal.AfterSync(func() {
		if g.raft != origin {
			return
		}
		for _, response := range responses {
			if response.GetTo() == g.id {
				g.recordAck(nil, response.GetIndex())
				g.stepRaft(response)
			} else {
				g.sendRaftMessage(response)
			}
		}
	})
}

func (g *group) applyEntries(message *raftpb.Message) {
	version := g.configuration.Version
	for _, entry := range message.Entries {
		if isConfigurationEntry(entry) {
			g.applyConfiguration(entry)
		} else if len(entry.Data) > 0 {
			g.env.machine.Apply(g.shard, entry.GetIndex(), entry.Data, g.takeProposal(entry))
		}
		if g.raft == nil {
			return // the state machine reported corruption
		}
		g.applied = getEntryID(entry)
	}
	g.env.metrics.appliedEntries.Add(float64(len(message.Entries)))
	for _, response := range message.Responses {
		g.stepRaft(response)
	}
	if g.leader != nil && (!g.leader.isAnnounced || g.configuration.Version != version) {
		g.onLeaderProgress()
	}
}

func (g *group) applyConfiguration(entry *raftpb.Entry) {
	change, next := decodeChange(entry)
	g.raft.ApplyConfChange(change)
	g.setConfiguration(next)
	g.persistState(func() { g.syncedVersion = max(g.syncedVersion, next.Version) })
	if g.leader != nil {
		g.updateFollowers()
	}
}
