package replication

import (
	"bytes"
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

var errRolledBack = errors.New("it lacks entries that it had acknowledged")

func (g *group) sendRaftMessage(message *raftpb.Message) {
	p := g.routes[message.GetTo()]
	if p != nil && !g.interceptMessage(message) && !g.deferAppend(message) {
		g.transmitMessage(p, message)
	}
}

func (g *group) transmitMessage(p *peer, message *raftpb.Message) {
	if message.GetType() == raftpb.MsgTimeoutNow {
		// The target has acknowledged the whole log, but campaigns only if it has applied its promotion to voter.
		g.sendRaftMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), To: message.To, Term: message.Term, Commit: new(g.commit)})
	}
	encoded := &g.env.encoder.message
	*encoded = protocol.RaftMessage{
		Shard: g.shard, Kind: uint8(message.GetType()), From: g.id, To: message.GetTo(),
		Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(),
		Context: message.Context, Entries: g.env.encoder.encodeEntries(message.Entries),
	}
	if len(message.Entries) > 0 && g.isRepeatedProbe(message) {
		encoded.Entries = nil
	}
	if message.GetType() == raftpb.MsgHeartbeat {
		encoded.LogTerm = g.log.getID(encoded.Commit).Term
		if encoded.LogTerm == 0 {
			encoded.Commit = 0
		}
	}
	if message.GetType() == raftpb.MsgAppResp {
		p.answerAppend(encoded)
	} else {
		p.sendMessage(encoded)
	}
}

// interceptMessage reports whether a leader's message is handled without sending it.
func (g *group) interceptMessage(message *raftpb.Message) bool {
	f := g.getFollower(message.GetTo())
	switch {
	case message.GetType() == raftpb.MsgSnap:
		return true // measureFollowers starts the transfer
	case message.GetType() == raftpb.MsgApp && f != nil:
		// Raft announces each commit index with an empty append, which doubles the
		// messages per entry. The next entry or Raft heartbeat carries it instead.
		isAnnouncement := len(message.Entries) == 0 && !f.expectsProbe
		f.expectsProbe = false
		return isAnnouncement
	}
	return false
}

// isRepeatedProbe records an append with entries, and reports whether it repeats the last one to a follower that Raft is probing.
//
// Raft repeats a probe for each heartbeat that the follower answers, and every batch of reads causes a heartbeat.
// The copies would fill the link of a slow follower. A probe needs no entries: Raft does not count them as sent.
func (g *group) isRepeatedProbe(message *raftpb.Message) (isRepeated bool) {
	f := g.getFollower(message.GetTo())
	if f == nil || f.peer.spaceLevel >= SpaceLow { // Such a follower may admit only an append that reaches the commit index.
		return false
	}
	if firstIndex := message.GetIndex() + 1; firstIndex != f.lastAppendIndex {
		f.lastAppendIndex = firstIndex
		return false
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isRepeated = isRepeated || id == f.id && progress.State == tracker.StateProbe
	})
	return isRepeated
}

// onRaftMessage retains no memory of message.
func (n *Node) onRaftMessage(p *peer, message *protocol.RaftMessage) {
	g := n.groups[message.Shard]
	if g == nil || g.id != message.To || g.phase == phaseDamaged {
		report := n.buildReport(protocol.ReplicaQuery{Shard: message.Shard})
		report.Missing = message.To
		p.sendMessage(report)
		return
	}
	if message.From == 0 || message.From == g.id || message.Term == 0 {
		return
	}
	if g.isForeignSender(p, message.From) {
		g.sendQuery(p) // The answer shows whether the shard has two histories.
		return
	}
	g.routes[message.From], g.recovery.lastSender = p, p.id
	kind := raftpb.MessageType(message.Kind)
	if kind != raftpb.MsgApp && kind != raftpb.MsgAppResp {
		g.processReady() // admitMessage needs the current log and term
	}
	if g.raft == nil || !g.admitMessage(kind, message) {
		return
	}
	if message.Term == g.term {
		g.observeSender(kind, message)
	}
	g.stepRaft(decodeMessage(message))
}

// decodeMessage copies source, because Raft's responses point to the fields of their request.
func decodeMessage(source *protocol.RaftMessage) *raftpb.Message {
	// One allocation holds the message and the values that its fields point to.
	m := &struct {
		message raftpb.Message
		protocol.RaftMessage
		kind raftpb.MessageType
	}{RaftMessage: *source, kind: raftpb.MessageType(source.Kind)}
	m.message = raftpb.Message{
		Type: &m.kind, From: &m.From, To: &m.To,
		Term: &m.Term, LogTerm: &m.LogTerm, Index: &m.Index, Commit: &m.Commit,
		Reject: &m.Reject, RejectHint: &m.RejectHint,
		Context: bytes.Clone(source.Context), Entries: decodeEntries(source.Index, source.Entries),
	}
	return &m.message
}

// admitMessage reports whether Raft may see message.
func (g *group) admitMessage(kind raftpb.MessageType, message *protocol.RaftMessage) bool {
	switch kind {
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp, raftpb.MsgPreVoteResp, raftpb.MsgVoteResp:
		return true
	case raftpb.MsgApp:
		// A new leader serves no reads until its first entry commits, so a replica that
		// is nearly caught up takes that entry also while it refuses others.
		startsTerm := g.log.getEnd().Term < message.Term && message.Commit <= g.log.getLastIndex()+uint64(len(message.Entries))
		return g.env.disk.isLogAvailable() && (g.env.disk.checkWritable() == nil || startsTerm)
	case raftpb.MsgHeartbeat:
		// Raft trusts that a follower still has what it acknowledged. It would panic on
		// a shorter log, and commit the wrong entries of a different one.
		if message.Term >= g.term && message.Commit > g.commit && !g.log.hasEntry(protocol.EntryID{Term: message.LogTerm, Index: message.Commit}) {
			g.markDamaged(errRolledBack)
			return false
		}
		return true
	case raftpb.MsgPreVote:
		// Adopting the sender's term means that a term begins only once a quorum has
		// reached the previous one. Recovery's fence relies on that.
		g.raiseTerm(message.Term - 1)
		g.forgetFaultyLeader(message)
		isStarved := g.forgetOverdueLeader(message)
		return g.raft != nil && g.env.disk.isLogAvailable() && !g.preemptCandidate(message, isStarved) &&
			g.recovery.mayVoteForLog(getLogEnd(message))
	case raftpb.MsgVote:
		// Pre-votes are not limited by votedTerm, so that a candidate can get past it.
		return g.env.disk.isLogAvailable() && message.Term > g.recovery.votedTerm && g.recovery.mayVoteForLog(getLogEnd(message))
	case raftpb.MsgTimeoutNow:
		return g.canCampaign()
	}
	return false
}

// observeSender records that the sender of a message of the current term is alive.
func (g *group) observeSender(kind raftpb.MessageType, message *protocol.RaftMessage) {
	switch kind {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		g.recordLeaderContact()
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		if f := g.getFollower(message.From); f != nil {
			f.confirmedAt, f.isLost = g.env.now, false
			f.expectsProbe = f.expectsProbe || message.Reject || kind == raftpb.MsgHeartbeatResp
			if kind == raftpb.MsgAppResp && !message.Reject {
				g.recordAck(f.peer, message.Index)
			}
		}
	}
}
