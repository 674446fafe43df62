package protocol

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// Report is a node's condition. The field of the node's role is set. It is sent
// only when it differs from the previous one on the link.
type Report struct {
	Host    *HostReport
	Gateway *GatewayReport
	Store   *StoreReport
	// UnrunnableRooms has at most one room per type that the node recently could not activate.
	UnrunnableRooms []RoomSchema
	Links           LinkHealth
	// WorkDelay is how long the turns of a host's light rooms have recently waited for a core,
	// or how long a store's log syncs have taken.
	WorkDelay time.Duration
	// IsUnready says that a controller could not take over, or that no other store may stop in reliance on a store.
	IsUnready bool
	// DiskHistory is set by a store.
	DiskHistory DiskHistory
	// HasRecentLoss says that retransmissions may delay the node's heartbeats.
	HasRecentLoss bool
	// StoreCPUPermille is like [HostReport.CPUPermille]. It is zero only if the store cannot measure that.
	StoreCPUPermille uint32
	// LaggingPeers lists the hosts of a gateway, or the stores of a host, whose links deliver late or not at all.
	LaggingPeers []Incarnation
	// OutputKiBPerSecond is what a host or a store has written to its links since its previous report.
	OutputKiBPerSecond uint32
	// ReloadError says why the node does not use the content of its certificate or key files.
	ReloadError string
	// Turns is set by a host.
	Turns *TurnHealth
	// Histories has the [ReplicaReport.History] of each replica of a store.
	Histories ForcedRecoveries
	// Controller is set by a controller.
	Controller *ControllerReport
	// LacksReplicaSpace says that a new replica recently filled a store's disk before it was complete.
	LacksReplicaSpace bool
	// HasCorruptState says that a store keeps using a database with corrupt blocks, because it is the only copy of a shard.
	HasCorruptState bool
	// AbsentStores is what a store knows of the peers that are not connected to it.
	AbsentStores []AbsentStore
	// AcknowledgedCommits is set by a host.
	AcknowledgedCommits *AcknowledgedCommits
	// QuarantinedPaths lists the files that a store has renamed as damaged, while it lacks disk space.
	QuarantinedPaths []string
	// ClusterRecord is set by a controller that has a data directory, and RecordError says why it cannot write there.
	ClusterRecord *ClusterRecord
	RecordError   string
	// GatewayRoster is the latest that a controller knows of.
	GatewayRoster GatewayRoster
	// AwaitedHosts lists the hosts on which an event of a gateway has waited for long. A slow room can be the cause,
	// so that is no evidence of a fault. It only shows that a host's fault delays clients.
	AwaitedHosts []Incarnation
	// RolloutRooms is set by a store while [Rollout.TracksRooms].
	RolloutRooms *RolloutRooms
}

func (*Report) Type() MessageType { return TypeReport }

func (m *Report) VisitFields(c *wire.Codec) {
	wire.Optional(c, &m.Host)
	wire.Optional(c, &m.Gateway)
	wire.Optional(c, &m.Store)
	if c.HasMore() {
		wire.List(c, &m.UnrunnableRooms)
		m.Links.VisitFields(c)
		wire.Int(c, &m.WorkDelay)
		wire.Bool(c, &m.IsUnready)
	}
	if c.HasMore() {
		m.DiskHistory.VisitFields(c)
		wire.Bool(c, &m.HasRecentLoss)
		wire.Uint(c, &m.StoreCPUPermille)
	}
	if c.HasMore() {
		wire.ListFunc(c, &m.LaggingPeers, wire.Fixed64)
	}
	if c.HasMore() {
		wire.Uint(c, &m.OutputKiBPerSecond)
	}
	if c.HasMore() {
		wire.String(c, &m.ReloadError)
	}
	if c.HasMore() {
		wire.Optional(c, &m.Turns)
	}
	m.DiskHistory.visitTrailingFields(c)
	VisitRecoveries(c, &m.Histories)
	if c.HasMore() {
		wire.Optional(c, &m.Controller)
	}
	if c.HasMore() {
		wire.Bool(c, &m.LacksReplicaSpace)
	}
	if c.HasMore() {
		wire.Bool(c, &m.HasCorruptState)
	}
	if c.HasMore() {
		wire.List(c, &m.AbsentStores)
	}
	if c.HasMore() {
		commits := (*reportedCommits)(m.AcknowledgedCommits)
		wire.Optional(c, &commits)
		m.AcknowledgedCommits = (*AcknowledgedCommits)(commits)
	}
	if c.HasMore() {
		wire.ListFunc(c, &m.QuarantinedPaths, wire.String)
	}
	if c.HasMore() {
		m.DiskHistory.visitRecordFields(c)
		wire.Optional(c, &m.ClusterRecord)
		wire.String(c, &m.RecordError)
		m.GatewayRoster.VisitFields(c)
		if m.AcknowledgedCommits != nil {
			m.AcknowledgedCommits.visitTrailingFields(c)
		}
	}
	if c.HasMore() {
		wire.ListFunc(c, &m.AwaitedHosts, wire.Fixed64)
	}
	if c.HasMore() {
		wire.Optional(c, &m.RolloutRooms)
	}
	if c.HasMore() {
		m.DiskHistory.ReplicatedCommits.VisitFields(c)
	}
}

// ControllerReport lets controllers agree on which of them may stop.
type ControllerReport struct {
	// IsStopping says that the sender stops as soon as another controller allows it.
	IsStopping bool
	// AllowedStops lists the stopping controllers that may count on the sender to take over.
	AllowedStops []Incarnation
}

func (r *ControllerReport) VisitFields(c *wire.Codec) {
	wire.Bool(c, &r.IsStopping)
	wire.ListFunc(c, &r.AllowedStops, wire.Fixed64)
}

// RoomSchema is a room with the lowest [RoomType.Schema] that can run it.
type RoomSchema struct {
	Room   RoomID
	Schema uint32
}

func (r *RoomSchema) VisitFields(c *wire.Codec) {
	wire.String(c, &r.Room)
	wire.Uint(c, &r.Schema)
}

// HostReport is the condition of a host.
type HostReport struct {
	// RoomCount counts the owned rooms, and ActiveRoomCount those that are not hibernated.
	RoomCount, ActiveRoomCount uint64
	// CPUPermille and MemoryPermille are the recent use of what the host may use,
	// and may exceed 1000.
	CPUPermille, MemoryPermille uint32
	MemoryBytes                 uint64
	// MovedInCount and MovedOutCount are running totals of planned moves.
	MovedInCount, MovedOutCount uint64
	// UnreachableStores lists the stores that the host needs and has not heard
	// from for about half a second. A store that answers slowly is reachable.
	UnreachableStores []NodeID
}

func (r *HostReport) VisitFields(c *wire.Codec) {
	wire.Uint(c, &r.RoomCount)
	wire.Uint(c, &r.ActiveRoomCount)
	wire.Uint(c, &r.CPUPermille)
	wire.Uint(c, &r.MemoryPermille)
	wire.Uint(c, &r.MemoryBytes)
	wire.Uint(c, &r.MovedInCount)
	wire.Uint(c, &r.MovedOutCount)
	wire.ListFunc(c, &r.UnreachableStores, wire.String)
}

// GatewayReport is the condition of a gateway.
type GatewayReport struct {
	SocketCount, RoomCount uint64
	// UnreachableHosts lists the hosts that the gateway needs and has not heard
	// from for about half a second.
	UnreachableHosts []Incarnation
}

func (r *GatewayReport) VisitFields(c *wire.Codec) {
	wire.Uint(c, &r.SocketCount)
	wire.Uint(c, &r.RoomCount)
	wire.ListFunc(c, &r.UnreachableHosts, wire.Fixed64)
}

// StoreReport is the condition of a store.
type StoreReport struct {
	// Cluster is the cluster that the disk belongs to, or zero if it is empty.
	Cluster                      ClusterID
	DiskUsedBytes, DiskFreeBytes uint64
	// IsDiskFull says that the store refuses writes.
	IsDiskFull bool
	Replicas   []ReplicaStatus
}

func (r *StoreReport) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &r.Cluster)
	wire.Uint(c, &r.DiskUsedBytes)
	wire.Uint(c, &r.DiskFreeBytes)
	wire.Bool(c, &r.IsDiskFull)
	wire.List(c, &r.Replicas)
}

// Compact clears the fields that controllers do not use. The report of a healthy
// store then takes a few bytes per follower, and does not change with each commit.
func (r *StoreReport) Compact() {
	for index := range r.Replicas {
		replica := &r.Replicas[index]
		if replica.Leader != "" {
			replica.LastTerm, replica.LastIndex, replica.AppliedIndex = 0, 0, 0
		}
		if replica.State != ReplicaLeader {
			replica.Leader, replica.Voters, replica.Learners = "", nil, nil
		}
	}
}
