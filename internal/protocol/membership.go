package protocol

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// Messages on the control link that every node dials to every controller.
const (
	TypeRegistration MessageType = 128 + iota
	TypeHeartbeat
	TypeHeartbeatAck
	TypeReport
	TypeViewRequest
	TypeViewSnapshot
	TypeViewDelta
	TypeStoreDirectory
	TypeOrder
	TypeOrderReply
	TypeAttestation
)

func init() {
	registerMessage[Registration]()
	registerMessage[Heartbeat]()
	registerMessage[HeartbeatAck]()
	registerMessage[Report]()
	registerMessage[ViewRequest]()
	registerMessage[ViewSnapshot]()
	registerMessage[ViewDelta]()
	registerMessage[StoreDirectory]()
	registerMessage[Order]()
	registerMessage[OrderReply]()
	registerMessage[Attestation]()
}

// Registration is a node's first message. The member's State is that of the process's
// previous incarnation, so that an eviction does not cancel an operator's drain.
type Registration struct {
	Member Member
	// LatestFormat is the sender's [LatestFormat].
	LatestFormat Format
	// LoopCount is a gateway's number of event loops.
	LoopCount uint32
}

func (*Registration) Type() MessageType { return TypeRegistration }

func (m *Registration) VisitFields(c *wire.Codec) {
	m.Member.VisitFields(c)
	visitTypeSettings(c, m.Member)
	m.LatestFormat.VisitTrailingField(c)
	if c.HasMore() {
		wire.Bool(c, &m.Member.IsCanary)
	}
	if c.HasMore() {
		wire.Uint(c, &m.LoopCount)
	}
	if c.HasMoreIf(m.Member.UndrainView != 0) {
		wire.Uint(c, &m.Member.UndrainView)
	}
}

// Intent is what a node asks to become of its membership.
type Intent uint8

// The intents. An incarnation's intent never decreases.
const (
	IntentServe Intent = iota
	IntentDrain
	IntentLeave
)

// Heartbeat shows that a node is alive.
type Heartbeat struct {
	// SentAt is a reading of the node's clock, which the acknowledgment echoes.
	SentAt int64
	// Cluster and View identify the node's newest view. They are zero if it has none.
	Cluster ClusterID
	View    ViewVersion
	// UnlistedThrough, if nonzero, asks for admission, and asserts that no view up
	// to this version listed the incarnation. A controller therefore needs to
	// remember only recent removals in order never to readmit an incarnation.
	UnlistedThrough ViewVersion
	Intent          Intent
	// NeedsController says that no active controller answers the node.
	NeedsController bool
	// ExtraDelay is how much later than usual the next heartbeat may be sent.
	ExtraDelay time.Duration
	// Ownership is a host's claim to the active controller, or nil. It revokes the earlier ones.
	Ownership *OwnershipClaim
	// UnconfirmedHosts are the hosts for which a gateway asks the active controller for a [RelayedConfirmation].
	UnconfirmedHosts []Incarnation
}

func (*Heartbeat) Type() MessageType { return TypeHeartbeat }

func (m *Heartbeat) VisitFields(c *wire.Codec) {
	wire.Int(c, &m.SentAt)
	wire.Fixed64(c, &m.Cluster)
	wire.Uint(c, &m.View)
	wire.Uint(c, &m.UnlistedThrough)
	wire.Uint(c, &m.Intent)
	wire.Bool(c, &m.NeedsController)
	if c.HasMore() {
		wire.Int(c, &m.ExtraDelay)
	}
	// Release 0.2.0 has one more field here, so a new field must not take its position.
	if c.HasMoreIf(m.Ownership != nil || len(m.UnconfirmedHosts) > 0) && skipRetiredFields(c, 1) {
		wire.Optional(c, &m.Ownership)
		wire.ListFunc(c, &m.UnconfirmedHosts, wire.Fixed64)
	}
}

// HeartbeatAck answers a [Heartbeat].
type HeartbeatAck struct {
	SentAt int64
	// View is the controller's newest view.
	View ViewVersion
	// IsActive says that the store confirmed the controller's epoch EpochAge ago.
	IsActive bool
	EpochAge time.Duration
	// Notice says why the node's admission or drain is not granted, or describes its lasting fault.
	Notice string
	// NeedsHeartbeat asks for a heartbeat at once. The acknowledgment then repeats an earlier one.
	NeedsHeartbeat bool
	// Time is the active controller's clock, from which a host dates its next [OwnershipClaim], or zero.
	Time int64
	// Confirmations answers [Heartbeat.UnconfirmedHosts]. It revokes those of earlier acknowledgments.
	Confirmations []RelayedConfirmation
}

func (*HeartbeatAck) Type() MessageType { return TypeHeartbeatAck }

func (m *HeartbeatAck) VisitFields(c *wire.Codec) {
	wire.Int(c, &m.SentAt)
	wire.Uint(c, &m.View)
	wire.Bool(c, &m.IsActive)
	wire.Int(c, &m.EpochAge)
	wire.String(c, &m.Notice)
	if c.HasMore() {
		wire.Bool(c, &m.NeedsHeartbeat)
	}
	// Earlier releases read up to three more fields here, so a new field must not take their positions.
	if c.HasMoreIf(m.Time != 0 || len(m.Confirmations) > 0) && skipRetiredFields(c, 3) {
		wire.Int(c, &m.Time)
		wire.List(c, &m.Confirmations)
	}
}

// ViewRequest asks for a [ViewSnapshot]. Either end sends it when the other has a
// newer view, which is how a restarted controller finds the system shard.
type ViewRequest struct{}

func (*ViewRequest) Type() MessageType { return TypeViewRequest }

func (*ViewRequest) VisitFields(*wire.Codec) {}

// ViewSnapshot carries a whole view.
type ViewSnapshot struct {
	View
}

func (*ViewSnapshot) Type() MessageType { return TypeViewSnapshot }

func (m *ViewSnapshot) VisitFields(c *wire.Codec) {
	m.View.VisitFields(c)
	m.VisitTrailingFields(c)
}

// StoreDirectory tells a store the registrations of the stores that heartbeat. It
// is an unversioned hint, by which stores that restarted at new addresses find
// each other while the system shard is down and no view can be committed.
type StoreDirectory struct {
	Stores []Member
	// FaultyStores should lead no shard. A view would say so too late, because one of
	// them may lead the system shard, or share its machine with the active controller.
	FaultyStores []NodeID
}

func (*StoreDirectory) Type() MessageType { return TypeStoreDirectory }

func (m *StoreDirectory) VisitFields(c *wire.Codec) {
	wire.List(c, &m.Stores)
	if c.HasMore() {
		wire.ListFunc(c, &m.FaultyStores, wire.String)
	}
}

// OrderKind is the kind of an [Order].
type OrderKind uint8

const (
	// OrderMove makes a host move Room to Target, or if Target is zero, to a host
	// that it chooses. The host replies once the move has succeeded or failed.
	OrderMove OrderKind = iota
	// OrderShed makes a host move rooms until Shares are met or no room fits the
	// rest of a share. The host replies once those moves have ended.
	OrderShed
	// OrderDescribe makes a host reply with a JSON object that describes Room.
	OrderDescribe
	// OrderBootstrap makes an empty store durably join the cluster of View, which
	// has version 1, as an initial voter of the shards that View places on it. It
	// succeeds without effect on a store of that cluster, and fails on any other.
	OrderBootstrap
	_ // was the forced recovery in one phase
	// OrderSurvey makes a host reply with a [Survey] of the rooms whose ID starts with Room.
	OrderSurvey
	// OrderCloseSockets makes a gateway close up to SocketCount of the sockets with an ID of
	// at most LastSocket, so that their clients reconnect. It replies with [ClosedSockets].
	OrderCloseSockets
	// OrderPrepareRecovery makes a store stage its replica of Shard as the shard's only voter. It changes
	// nothing durable, and the store replies with a [PreparedRecovery].
	OrderPrepareRecovery
	// OrderDecideRecovery makes the store that has prepared Recovery announce it, which stops every earlier replica
	// of its shard for good. The store replies once all controllers have recorded it.
	OrderDecideRecovery
	// OrderCommitRecovery makes the store that has announced Recovery store the staged replica. It replies with a
	// [RecoveryProgress], and the order may be repeated. An error means that the store will not complete Recovery.
	OrderCommitRecovery
	// OrderConfirmRecovery makes a gateway reply once it accepts no more output from the replicas that Recovery
	// excludes. With a zero Recovery, it only tests that the gateway answers.
	OrderConfirmRecovery
	// OrderConfirmDisk gives a store an operator's word that it has not started from an earlier copy of its disk.
	OrderConfirmDisk
	// OrderEraseStore makes a store without replicas delete every file that has their data. It replies with a [StoreErasure].
	OrderEraseStore
	// OrderStopReplicas tells a store that init has replaced its cluster. Its replicas stop until its process ends.
	OrderStopReplicas
)

// Order is a controller's command to a node. Kind says which fields are used.
type Order struct {
	ID       uint64
	Kind     OrderKind
	Room     RoomID
	Target   Incarnation
	Resource Resource
	Shares   []ShedShare
	View     *View
	Shard    ShardID
	// StoppedControllers are the addresses of the controllers that need not record a forced recovery.
	StoppedControllers []string
	SocketCount        uint32
	LastSocket         SocketID
	Recovery           ForcedRecovery
	// IsRecoveryRuledOut adds to [OrderConfirmDisk] that no absent store was the source of a forced recovery.
	IsRecoveryRuledOut bool
}

// ClosedSockets is the JSON reply to [OrderCloseSockets].
type ClosedSockets struct {
	Count int `json:"count"`
	// LastSocket is at least the ID of every socket that the gateway has, and below that of every later one.
	LastSocket SocketID `json:"last_socket"`
}

func (*Order) Type() MessageType { return TypeOrder }

func (m *Order) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.Uint(c, &m.Kind)
	wire.String(c, &m.Room)
	wire.Fixed64(c, &m.Target)
	wire.Uint(c, &m.Resource)
	wire.List(c, &m.Shares)
	wire.Optional(c, &m.View)
	wire.Uint(c, &m.Shard)
	if c.HasMore() {
		wire.ListFunc(c, &m.StoppedControllers, wire.String)
	}
	if c.HasMore() {
		wire.Uint(c, &m.SocketCount)
		wire.Uint(c, &m.LastSocket)
	}
	if c.HasMore() {
		wire.Int(c, new(int64)) // reserved
	}
	if c.HasMore() {
		m.Recovery.VisitFields(c)
	}
	if c.HasMore() {
		wire.Bool(c, &m.IsRecoveryRuledOut)
	}
}

// Resource is a dimension of a host's load.
type Resource uint8

// The resources.
const (
	ResourceCPU Resource = iota
	ResourceMemory
	ResourceRooms // their number, hibernated ones included
)

// ShedShare is the part of a host's load that should move to one target.
type ShedShare struct {
	Target Incarnation
	// Permille is relative to the use of the resource by all rooms of the source.
	Permille uint32
}

func (s *ShedShare) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &s.Target)
	wire.Uint(c, &s.Permille)
}

// OrderReply answers the [Order] with the same ID, on the same link.
type OrderReply struct {
	ID uint64
	// Error is empty on success.
	Error string
	Body  []byte
}

func (*OrderReply) Type() MessageType { return TypeOrderReply }

func (m *OrderReply) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.ID)
	wire.String(c, &m.Error)
	wire.Bytes(c, &m.Body)
}
