package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// Messages between stores.
const (
	TypeRaftMessage MessageType = 64 + iota
	TypePeerHeartbeat
	TypeReplicaQuery
	TypeReplicaReport
	TypeSnapshotOffer
	TypeSnapshotChunk
	TypeSnapshotReply
	_ // reserved
	_ // reserved
	TypeRankAnnouncement
)

func init() {
	registerMessage[RaftMessage]()
	registerMessage[PeerHeartbeat]()
	registerMessage[RankAnnouncement]()
	registerMessage[ReplicaQuery]()
	registerMessage[ReplicaReport]()
	registerMessage[SnapshotOffer]()
	registerMessage[SnapshotChunk]()
	registerMessage[SnapshotReply]()
}

// ReplicaID identifies a member of a shard's Raft group. It is never reused: it is
// the version of the [ShardConfiguration] that added the member.
type ReplicaID = uint64

// Replica is a member of a shard's Raft group. One that has neither vote is a learner.
type Replica struct {
	ID   ReplicaID
	Node NodeID
	// Session is the only process of Node that may create the replica, so a replica
	// that was lost with its disk cannot be created again. It is zero for an initial one.
	Session uint64
	IsVoter bool
	// IsOutgoingVoter says that the replica votes in the old half of a joint configuration.
	IsOutgoingVoter bool
}

func (r *Replica) VisitFields(c *wire.Codec) {
	wire.Uint(c, &r.ID)
	wire.String(c, &r.Node)
	wire.Fixed64(c, &r.Session)
	wire.Bool(c, &r.IsVoter)
	wire.Bool(c, &r.IsOutgoingVoter)
}

// ShardConfiguration is the membership of a shard's Raft group. It is immutable.
type ShardConfiguration struct {
	// Version increases with every change.
	Version  uint64
	Replicas []Replica
}

func (s *ShardConfiguration) VisitFields(c *wire.Codec) {
	wire.Uint(c, &s.Version)
	wire.List(c, &s.Replicas)
}

// EntryID identifies a log entry, and with it the log up to that entry.
type EntryID struct {
	Term  uint64
	Index uint64
}

func (e *EntryID) VisitFields(c *wire.Codec) {
	wire.Uint(c, &e.Term)
	wire.Uint(c, &e.Index)
}

// IsBehind reports whether a log that ends at e is less up to date than one that ends at other.
func (e EntryID) IsBehind(other EntryID) bool {
	return e.Term < other.Term || e.Term == other.Term && e.Index < other.Index
}

// LogEntry is a Raft log entry, whose index follows from its context.
type LogEntry struct {
	Term            uint64
	IsConfiguration bool
	Data            []byte
}

func (l *LogEntry) VisitFields(c *wire.Codec) {
	wire.Uint(c, &l.Term)
	wire.Bool(c, &l.IsConfiguration)
	wire.Bytes(c, &l.Data)
}

// RaftMessage carries a raftpb.Message on a data link. Kind is its type. In a
// heartbeat, LogTerm is the term of the entry at Commit.
type RaftMessage struct {
	Shard      ShardID
	Kind       uint8
	From       ReplicaID
	To         ReplicaID
	Term       uint64
	LogTerm    uint64
	Index      uint64
	Commit     uint64
	Reject     bool
	RejectHint uint64
	Context    []byte
	Entries    []LogEntry
}

func (*RaftMessage) Type() MessageType { return TypeRaftMessage }

func (m *RaftMessage) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Shard)
	wire.Uint(c, &m.Kind)
	wire.Uint(c, &m.From)
	wire.Uint(c, &m.To)
	wire.Uint(c, &m.Term)
	wire.Uint(c, &m.LogTerm)
	wire.Uint(c, &m.Index)
	wire.Uint(c, &m.Commit)
	wire.Bool(c, &m.Reject)
	wire.Uint(c, &m.RejectHint)
	wire.Bytes(c, &m.Context)
	wire.List(c, &m.Entries)
}

// PeerHeartbeat replaces the Raft heartbeats of all the groups that two stores share.
// Each store sends it on a control link that it dials.
type PeerHeartbeat struct {
	// Session is drawn at random when the sender starts.
	Session uint64
	View    ViewVersion
	// Address is where the sender accepts links, for a receiver whose view is stale. It may be empty.
	Address string
	// CanLead says that the sender accepts leadership transfers.
	CanLead bool
	// Leaderships lists the shards in which one of the two stores leads the other.
	Leaderships []Leadership
	// IsLowOnSpace says that the sender's free disk space is below its reserve, and
	// IsOutOfSpace that it accepts no entries for that reason.
	IsLowOnSpace, IsOutOfSpace bool
	// IsStopping says that the sender stops as soon as its shards keep a quorum without it.
	// Unless DeniesStop is set, a stopping receiver may count on the sender as a voter.
	IsStopping, DeniesStop bool
	// Lineage is the sender's, as in [LogMark].
	Lineage uint64
	// LineageToken changes whenever the sender sees another lineage of the receiver.
	LineageToken uint64
	// AbsentStores is what a store knows of the peers that are not connected to it.
	AbsentStores []AbsentStore
	// HasCorruptState says that the sender keeps a database that it knows to be corrupt.
	HasCorruptState bool
	// AcceptsEntries says that the sender's log completes its writes, even if slowly, and has refused no entries recently.
	AcceptsEntries bool
	// CanServeRooms says that at most low disk space keeps the sender from setting CanLead.
	CanServeRooms bool
	// IsLinkOptional says that the sender keeps its links to the receiver only while that needs them.
	IsLinkOptional bool
	// IsStateUnverified says that the sender has not read its whole database since it learned that the receiver's is corrupt.
	IsStateUnverified bool
}

func (*PeerHeartbeat) Type() MessageType { return TypePeerHeartbeat }

func (m *PeerHeartbeat) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &m.Session)
	wire.Uint(c, &m.View)
	wire.String(c, &m.Address)
	wire.Bool(c, &m.CanLead)
	wire.List(c, &m.Leaderships)
	if c.HasMore() {
		wire.Bool(c, &m.IsLowOnSpace)
	}
	if c.HasMore() {
		wire.Bool(c, &m.IsOutOfSpace)
	}
	if c.HasMore() {
		wire.Bool(c, &m.IsStopping)
		wire.Bool(c, &m.DeniesStop)
	}
	if c.HasMore() {
		wire.Fixed64(c, &m.Lineage)
		wire.Fixed64(c, &m.LineageToken)
		wire.Fixed64(c, new(uint64)) // reserved; protocol version 2 requires it
	}
	if c.HasMore() {
		wire.List(c, &m.AbsentStores)
	}
	if c.HasMore() {
		wire.Bool(c, &m.HasCorruptState)
		wire.Bool(c, &m.AcceptsEntries)
		wire.Bool(c, &m.CanServeRooms)
	}
	VisitRecoveries(c, new(ForcedRecoveries)) // reserved
	if c.HasMore() {
		wire.Bool(c, &m.IsLinkOptional)
	}
	if c.HasMore() {
		wire.Bool(c, &m.IsStateUnverified)
	}
}

// Leadership states that the sender leads Follower in Term, or is Follower and follows the receiver.
type Leadership struct {
	Shard    ShardID
	Term     uint64
	Follower ReplicaID
	// Commit is the sender's commit index.
	Commit uint64
}

func (l *Leadership) VisitFields(c *wire.Codec) {
	wire.Uint(c, &l.Shard)
	wire.Uint(c, &l.Term)
	wire.Uint(c, &l.Follower)
	wire.Uint(c, &l.Commit)
}
