package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// Messages between a store and its clients, which are hosts and controllers.
const (
	TypeStoreRequest MessageType = 48 + iota
	TypeStoreReply
	TypeActivate
	TypeLeaderQuery
	TypeLeaderReport
	TypeAcknowledgedCommits
)

func init() {
	registerMessage[StoreRequest]()
	registerMessage[StoreReply]()
	registerMessage[Activate]()
	registerMessage[LeaderQuery]()
	registerMessage[LeaderReport]()
	registerMessage[AcknowledgedCommits]()
}

// Operation is the kind of a [Command].
//
// Every replica checks a command's condition when it applies the log entry. It
// checks the epoch first, and only then recognizes a retry, which it answers
// with StatusOK and no effect. Every command is therefore safe to resend.
type Operation uint8

const (
	// OpCommit applies Batch, if Epoch is current and owned and CommitSeq is the next.
	OpCommit Operation = iota
	// OpAcquire makes Owner the owner under the next epoch, with View and
	// Activation, and returns the header and the outbox. It requires that the room
	// is unowned; or is Owner's under a lower Activation; or is Replace's, and View
	// is newer than the header's OwnerView. If the header already has Owner and
	// Activation, it is a retry. Otherwise the result is StatusOwned.
	// From [Format7] on, the epoch is at least NextEpoch.
	OpAcquire
	// OpTransfer makes Owner the owner under the next epoch, with View and
	// Activation, if Epoch is current and owned and CommitSeq is the last applied
	// commit. If the header has Epoch+1, Owner and Activation, it is a retry.
	OpTransfer
	// OpRelease leaves the room unowned, under the condition of OpTransfer.
	OpRelease
	// OpLoad reads Range, if Epoch is current and commit CommitSeq has been applied.
	// The page may also reflect later commits of Epoch.
	OpLoad
	// OpInspect returns the header, also of a room that does not exist.
	// The read is linearizable, so an owner can confirm its epoch with it.
	OpInspect
	// OpRestore makes Owner the owner under NextEpoch, if Epoch is current, whoever owns
	// it. No OpAcquire succeeds until Owner releases or transfers the room. If the header
	// has NextEpoch and Owner, it is a retry. It returns the header with either status.
	// With a zero Owner, it only raises the epoch and leaves the room unowned.
	// With [FencedOwner], which only release 0.6.0 submits, it raises the epoch and has a host acquire the room.
	OpRestore
	// OpPrune applies Batch, which deletes all keys, and merges the header into the
	// shard's [Tombstone], if Epoch is current and [RoomHeader.IsIdle]. Only a leader submits it.
	// From [Format6] on, it also raises the tombstone to NextEpoch, and keeps Remnant for the room's successor.
	OpPrune
	// OpSweep starts the next generation of the shard's [Tombstone], if CommitSeq is the
	// current one. It has no Room. View lists Gateways. Only a leader submits it.
	OpSweep
	// OpRaiseTombstone raises the shard's [Tombstone] to NextEpoch, before the restore of a whole backup.
	// Room only selects the shard. It needs [Format6].
	OpRaiseTombstone
	// OpExpireChanges drops the entries of the shard's change index up to the log index CommitSeq, so earlier
	// cursors expire. Room only selects the shard. It needs [Format6].
	OpExpireChanges
)

// IsRead reports whether o never changes a room.
func (o Operation) IsRead() bool { return o == OpLoad || o == OpInspect }

// Command is one operation on one room. Operation says which fields are used.
type Command struct {
	Operation Operation
	Room      RoomID
	Epoch     Epoch
	CommitSeq uint64
	Batch     Batch
	Range     KeyRange
	// ReadsOutbox makes an OpLoad return the outbox's segments above AfterSeq, up to about Range.MaxBytes, and no keys. It needs [Format6].
	ReadsOutbox bool
	AfterSeq    uint64

	Owner Incarnation
	// View is a view that lists Owner and does not list Replace.
	View ViewVersion
	// Activation increases with each ownership that Owner attempts.
	Activation uint64
	Replace    Incarnation
	NextEpoch  Epoch
	Gateways   []Incarnation
	Remnant    *Provenance
	// Format is the cluster's, in an OpSweep from [Format6] on.
	Format Format
}

func (m *Command) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Operation)
	wire.String(c, &m.Room)
	wire.Uint(c, &m.Epoch)
	wire.Uint(c, &m.CommitSeq)
	switch m.Operation {
	case OpCommit:
		m.Batch.VisitFields(c)
	case OpPrune:
		m.Batch.VisitFields(c)
		if c.HasMoreIf(m.NextEpoch != 0 || m.Remnant != nil) {
			wire.Uint(c, &m.NextEpoch)
			wire.Optional(c, &m.Remnant)
		}
	case OpRaiseTombstone:
		wire.Uint(c, &m.NextEpoch)
	case OpAcquire, OpTransfer:
		wire.Fixed64(c, &m.Owner)
		wire.Uint(c, &m.View)
		wire.Uint(c, &m.Activation)
		wire.Fixed64(c, &m.Replace)
		if c.HasMoreIf(m.NextEpoch != 0) {
			wire.Uint(c, &m.NextEpoch)
		}
	case OpLoad:
		m.Range.VisitFields(c)
		if c.HasMoreIf(m.ReadsOutbox) {
			wire.Bool(c, &m.ReadsOutbox)
			wire.Uint(c, &m.AfterSeq)
		}
	case OpRestore:
		wire.Fixed64(c, &m.Owner)
		wire.Uint(c, &m.NextEpoch)
	case OpSweep:
		wire.Uint(c, &m.View)
		wire.ListFunc(c, &m.Gateways, wire.Fixed64)
		if c.HasMoreIf(m.Format != 0) {
			wire.Uint(c, &m.Format)
		}
	case OpRelease, OpInspect, OpExpireChanges:
	default:
		c.Fail()
	}
}

// Recycle prepares m for decoding another command into the memory of its lists.
func (m *Command) Recycle() {
	*m = Command{Batch: Batch{Writes: wire.RecycleList(m.Batch.Writes), Streams: wire.RecycleList(m.Batch.Streams)}}
}

// Status is the outcome of a [Command].
type Status uint8

// StatusOK, StatusFenced and StatusOwned are final. After the others, the client resends.
const (
	StatusOK        Status = iota // a write is fsynced on a quorum and applied
	StatusFenced                  // the epoch is superseded or released; an earlier copy of the command may have applied
	StatusOwned                   // Result.Header names the owner that prevents the OpAcquire
	StatusGap                     // an earlier commit has not been applied
	StatusNotLeader               // StoreReply.Leader may name the shard's leader
	StatusBusy                    // a queue is full
	StatusDiskFull                // the store accepts no writes until it has free space
)

// Result is the answer to a [Command].
type Result struct {
	Status Status
	Header *RoomHeader     // OpAcquire, OpInspect and OpRestore
	Outbox []OutboxSegment // a successful OpAcquire, without its [Spill], and an OpLoad with ReadsOutbox
	Page   Page            // OpLoad
	// Tombstone is the shard's, after a successful OpAcquire. [StoreReply] encodes it.
	Tombstone *Tombstone
	// LostPeriods are the shard's, and accompany Tombstone.
	LostPeriods []LostPeriod
}

func (r *Result) VisitFields(c *wire.Codec) {
	wire.Uint(c, &r.Status)
	wire.Optional(c, &r.Header)
	wire.List(c, &r.Outbox)
	r.Page.VisitFields(c)
}

// StoreRequest submits a command to the leader of the room's shard.
type StoreRequest struct {
	ID uint64
	// Background says that no client waits for the command, so it gets a smaller share.
	Background bool
	Command    Command
}

func (*StoreRequest) Type() MessageType { return TypeStoreRequest }

func (m *StoreRequest) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Bool(c, &m.Background)
	m.Command.VisitFields(c)
}

// StoreReply answers the StoreRequest with the same ID, on the same link.
type StoreReply struct {
	ID     uint64
	Result Result
	Leader NodeID
	// IsStorageFull says that a majority of the shard's replicas is low on disk space.
	IsStorageFull bool
	// AcceptsMigrations says that the leader nevertheless accepts a commit in which only migrations need space.
	AcceptsMigrations bool
	// IsExhausted says that the leader refuses every write for lack of disk space, at least for now.
	IsExhausted bool
	// Commit is a committed entry that includes the effect of the command, or zero.
	Commit CommittedEntry
}

func (*StoreReply) Type() MessageType { return TypeStoreReply }

func (m *StoreReply) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	m.Result.VisitFields(c)
	wire.String(c, &m.Leader)
	if c.HasMore() {
		wire.Bool(c, &m.IsStorageFull)
	}
	if c.HasMore() {
		wire.Optional(c, &m.Result.Tombstone)
	}
	if c.HasMore() {
		wire.Bool(c, &m.AcceptsMigrations)
		wire.Bool(c, &m.IsExhausted)
	}
	VisitLostPeriods(c, &m.Result.LostPeriods)
	if c.HasMore() {
		m.Commit.VisitFields(c)
	}
	if c.HasMore() {
		m.Commit.Leadership.VisitFields(c)
	}
}

// Activate asks a host to acquire a room that has a due alarm or a removed owner.
// A shard leader sends it on a control link that it dials, at a bounded rate, and
// repeats it while the cause lasts. It has no reply.
type Activate struct {
	Room RoomID
	// Owner is the owner in the room's header, or zero.
	Owner Incarnation
}

func (*Activate) Type() MessageType { return TypeActivate }

func (m *Activate) VisitFields(c *wire.Codec) {
	wire.String(c, &m.Room)
	wire.Fixed64(c, &m.Owner)
}

// LeaderQuery asks a store who leads Shards. A client sends it for the shards whose
// leader it does not know, or whose leader is slow to answer.
type LeaderQuery struct {
	Shards []ShardID
}

func (*LeaderQuery) Type() MessageType { return TypeLeaderQuery }

func (m *LeaderQuery) VisitFields(c *wire.Codec) { wire.ListFunc(c, &m.Shards, wire.Uint) }

// LeaderReport answers a LeaderQuery.
type LeaderReport struct {
	Leaders []ShardLeader
	// ExhaustedShards lists the queried shards in which every quorum includes a disk without space.
	ExhaustedShards []ShardID
	// AnnouncesLeaderships says that the store also sends a report on this link, without a query, whenever it gains a leadership.
	AnnouncesLeaderships bool
}

func (*LeaderReport) Type() MessageType { return TypeLeaderReport }

func (m *LeaderReport) VisitFields(c *wire.Codec) {
	wire.List(c, &m.Leaders)
	if c.HasMore() {
		wire.ListFunc(c, &m.ExhaustedShards, wire.Uint)
	}
	if c.HasMore() {
		wire.Bool(c, &m.AnnouncesLeaderships)
	}
}

// ShardLeader is what one store knows about the leader of a shard.
type ShardLeader struct {
	Shard ShardID
	// Leader is empty if the store knows of none.
	Leader NodeID
	// Term is the Raft term in which the reporting store itself serves as leader, or zero.
	Term uint64
}

func (l *ShardLeader) VisitFields(c *wire.Codec) {
	wire.Uint(c, &l.Shard)
	wire.String(c, &l.Leader)
	wire.Uint(c, &l.Term)
}
