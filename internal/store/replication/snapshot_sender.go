package replication

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// snapshotSender streams a shard's last checkpoint to one follower, one chunk at a time.
type snapshotSender struct {
	group    *group
	follower *follower
	applied  protocol.EntryID
	reader   SnapshotReader
	link     *link.Link
	// onRelease is called once the transfer holds no resource, and onResult when the receiver has ended it.
	onRelease, onResult func()

	repliedAt    tick
	hasSentChunk bool
	isReading    bool
	isFinished   bool
}

func (n *Node) tickSnapshots() {
	for _, s := range n.senders {
		if !s.isNeeded() || !s.follower.peer.isAlive(n.now) || n.now-s.repliedAt >= snapshotTimeout {
			s.finishTransfer()
		}
	}
	n.startSnapshots()
}

func (n *Node) startSnapshots() {
	for _, g := range n.sortedGroups {
		if g.leader == nil || g.raft == nil {
			continue
		}
		for _, f := range g.leader.followers {
			if f.needsSnapshot && !f.isLost && n.now >= f.snapshotAt && f.peer.isAlive(n.now) && n.canSendSnapshot(f) {
				s := &snapshotSender{group: g, follower: f, repliedAt: n.now, onResult: n.startSnapshots}
				s.onRelease = func() { n.senders = cloneWithout(n.senders, s) }
				n.senders = append(n.senders, s)
				if !g.durable.configuration.hasReplica(f.id) {
					n.RequestCheckpoint()
				}
				n.operations.enqueueOperation(func(finish func()) {
					s.sendOffer(n.config.Endpoint)
					finish()
				})
			}
		}
	}
}

func (n *Node) canSendSnapshot(f *follower) bool {
	var countToPeer int
	for _, s := range n.senders {
		if s.follower == f {
			return false
		}
		if s.follower.peer == f.peer {
			countToPeer++
		}
	}
	return len(n.senders) < maxSnapshotCount && countToPeer < maxSnapshotCountPerPeer
}

// isNeeded reports whether the leadership and the membership that started the transfer still last.
func (s *snapshotSender) isNeeded() bool {
	return !s.isFinished && s.group.raft != nil && s.group.getFollower(s.follower.id) == s.follower
}

func (s *snapshotSender) sendOffer(endpoint *link.Endpoint) {
	g := s.group
	if !s.isNeeded() || !g.durable.configuration.hasReplica(s.follower.id) {
		s.finishTransfer()
		return
	}
	s.applied, s.reader = g.durable.applied, g.env.machine.OpenSnapshot(g.shard)
	s.link = endpoint.DialNode(s.follower.peer.address, s.follower.peer.id, protocol.ClassBulk, s)
	s.link.Send(&protocol.SnapshotOffer{
		Shard: g.shard, To: s.follower.id, Applied: s.applied, Configuration: g.durable.configuration.ShardConfiguration, History: g.history,
	})
}

func (s *snapshotSender) OnMessage(_ *link.Link, message protocol.Message) {
	g := s.group
	reply, ok := message.(*protocol.SnapshotReply)
	if !ok || s.isReading || !s.isNeeded() {
		s.finishTransfer()
		return
	}
	switch reply.Result {
	case protocol.SnapshotContinue:
		s.repliedAt, s.isReading = g.env.now, true
		s.reader.Read(s.sendChunk)
		return
	case protocol.SnapshotInstalled:
		s.follower.needsSnapshot, s.follower.snapshotBackoff = false, 0
		g.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &s.follower.id, Term: &g.leader.term, Index: &s.applied.Index})
		g.raft.ReportSnapshot(s.follower.id, raft.SnapshotFinish)
	case protocol.SnapshotReplicaLost:
		s.follower.isLost = true
	}
	s.finishTransfer()
	s.onResult()
}

func (s *snapshotSender) OnClose(*link.Link, error) { s.finishTransfer() }

func (s *snapshotSender) sendChunk(chunk []byte, isLast bool, err error) {
	s.isReading = false
	if err != nil {
		s.group.env.logger.Warn("cannot read a snapshot", "shard", s.group.shard, "error", err)
	}
	if err != nil || !s.isNeeded() {
		s.finishTransfer()
		return
	}
	if !s.hasSentChunk {
		s.hasSentChunk, s.follower.snapshotBackoff = true, min(2*s.follower.snapshotBackoff+resendInterval, snapshotTimeout)
	}
	s.group.env.metrics.snapshotBytes.Add(float64(len(chunk)))
	s.link.Send(&protocol.SnapshotChunk{Data: chunk, IsLast: isLast})
}

// finishTransfer ends the transfer. If a read is in progress, its completion calls it again.
func (s *snapshotSender) finishTransfer() {
	s.isFinished = true
	if s.link != nil {
		s.link.Close()
	}
	if s.isReading || s.group.env.isClosed {
		return
	}
	if s.reader != nil {
		s.reader.Close()
		s.reader = nil
	}
	s.follower.snapshotAt = s.group.env.now + resendInterval + s.follower.snapshotBackoff
	s.onRelease()
}
