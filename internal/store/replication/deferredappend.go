package replication

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/store/replication/fanout"
)

// A leader joins its appends to the follower that package fanout defers, and sends them as one at its next tick.
// Any other message to that follower sends them first. To Raft, that is a slow link which keeps the order of messages.

const (
	// maxDeferredBytes bounds the burst that the deferred appends of a pair add to the network and to the follower's loop.
	maxDeferredBytes = 256 << 10
	// maxDeferredEntries is per shard. It is well below the entries that a follower keeps in case it becomes the leader.
	maxDeferredEntries = maxInflightMessages / 4
)

// followerPair is shared by the groups that this store leads with the same two followers.
type followerPair struct {
	// peers are ordered by ID, so all leaders defer the same stores, which then wake rarely.
	peers    [2]*peer
	selector *fanout.Selector
	// waitingGroups have deferred an append since the last sendDeferredAppends, and deferredBytes is the size of those.
	waitingGroups []*group
	deferredBytes int
}

// deferredAppend is the consecutive appends that Raft regards as sent to follower.
type deferredAppend struct {
	// follower is nil if there are none.
	follower *follower
	previous protocol.EntryID
	entries  []*raftpb.Entry
}

// getMember returns the member on store p, which is nil for the leader's.
func (pair *followerPair) getMember(p *peer) fanout.Member {
	switch p {
	case pair.peers[0]:
		return fanout.FirstFollower
	case pair.peers[1]:
		return fanout.SecondFollower
	}
	return fanout.Leader
}

func (pair *followerPair) sendDeferredAppends() {
	for _, g := range pair.waitingGroups {
		g.sendDeferredAppend()
	}
	clear(pair.waitingGroups)
	pair.waitingGroups, pair.deferredBytes = pair.waitingGroups[:0], 0
}

// updateFollowerPair must follow each change of the leader's followers.
func (g *group) updateFollowerPair() {
	g.sendDeferredAppend()
	l, c := g.leader, g.configuration
	l.pair = nil
	if len(l.followers) != 2 || len(c.Replicas) != 3 || c.isJoint() || slices.ContainsFunc(c.Replicas, isLearner) {
		return
	}
	peers := [2]*peer{l.followers[0].peer, l.followers[1].peer}
	if peers[1].id < peers[0].id {
		slices.Reverse(peers[:])
	}
	for _, other := range g.env.listGroups() {
		if other.leader != nil && other.leader.pair != nil && other.leader.pair.peers == peers {
			l.pair = other.leader.pair
			return
		}
	}
	l.pair = &followerPair{peers: peers}
	l.pair.selector = fanout.NewSelector(g.env.loop, l.pair.sendDeferredAppends)
}

// isSteady reports whether the leader expects to stay, and to get prompt acknowledgments from all members.
// A transfer or an election would otherwise find one follower behind.
func (g *group) isSteady() bool {
	e := g.env
	isSteadyFollower := func(f *follower) bool {
		return f.isWithinLag(e.now, resendInterval) && f.peer.canLead && !f.peer.isStopping && !e.isFaulty(f.peer.id)
	}
	l := g.leader
	return l.pair != nil && l.isAnnounced && l.transferTarget == nil && e.canLead() && !e.isFaulty(e.id) &&
		isSteadyFollower(l.followers[0]) && isSteadyFollower(l.followers[1])
}

// deferAppend reports whether it has added message to the deferred append.
// If not, no earlier message to the same follower is deferred any more.
func (g *group) deferAppend(message *raftpb.Message) bool {
	f := g.getFollower(message.GetTo())
	if f == nil {
		return false
	}
	l, deferred := g.leader, &g.leader.deferred
	isDeferred := g.isNewAppend(message) && g.isSteady() && g.selectFollower(f, message)
	isConsecutive := deferred.follower == f && deferred.previous.Index+uint64(len(deferred.entries)) == message.GetIndex()
	if isDeferred && !isConsecutive || !isDeferred && deferred.follower == f {
		g.sendDeferredAppend()
	}
	if !isDeferred {
		return false
	}
	if deferred.follower == nil {
		deferred.follower, deferred.previous = f, protocol.EntryID{Term: message.GetLogTerm(), Index: message.GetIndex()}
		l.pair.waitingGroups = append(l.pair.waitingGroups, g)
	}
	deferred.entries = append(deferred.entries, message.Entries...)
	l.pair.deferredBytes += sumEntrySizes(message.Entries)
	if l.pair.deferredBytes >= maxDeferredBytes || len(deferred.entries) >= maxDeferredEntries {
		l.pair.sendDeferredAppends()
	}
	return true
}

// isNewAppend reports whether message has only entries that this leader has just proposed.
// A Ready's messages precede its write to the log.
func (g *group) isNewAppend(message *raftpb.Message) bool {
	return len(message.Entries) > 0 && message.GetTerm() == g.leader.term && message.GetIndex() >= g.log.getLastIndex()
}

// selectFollower records message, and reports whether f is the deferred follower.
func (g *group) selectFollower(f *follower, message *raftpb.Message) bool {
	pair := g.leader.pair
	pair.selector.RecordAppend(g.shard, message.GetIndex()+uint64(len(message.Entries)))
	return pair.selector.GetDeferred() == pair.getMember(f.peer)
}

// sendDeferredAppend drops the append if the replica has ceased to lead, like a message that was lost.
func (g *group) sendDeferredAppend() {
	l := g.leader
	if l == nil || l.deferred.follower == nil {
		return
	}
	deferred := &l.deferred
	if g.raft != nil && g.term == l.term {
		message := &g.env.encoder.message
		*message = protocol.RaftMessage{
			Shard: g.shard, Kind: uint8(raftpb.MsgApp), From: g.id, To: deferred.follower.id, Term: l.term,
			LogTerm: deferred.previous.Term, Index: deferred.previous.Index, Commit: g.commit,
			Entries: g.env.encoder.encodeEntries(deferred.entries),
		}
		deferred.follower.peer.sendMessage(message)
		g.env.metrics.deferredEntries.Add(float64(len(deferred.entries)))
	}
	clear(deferred.entries)
	*deferred = deferredAppend{entries: deferred.entries[:0]}
}

// recordAck records that the member on store p, which is nil for this one, has synced the log up to index.
func (g *group) recordAck(p *peer, index uint64) {
	if g.leader != nil && g.leader.pair != nil {
		g.leader.pair.selector.RecordAck(g.leader.pair.getMember(p), g.shard, index)
	}
}

// sendDeferredAppends runs at each tick, after the leaders have measured their followers.
func (n *Node) sendDeferredAppends() {
	for _, g := range n.sortedGroups {
		if g.leader != nil && g.leader.pair != nil {
			g.leader.pair.sendDeferredAppends()
		}
	}
}
