package protocol

import "github.com/mabrook-studio/roomd/internal/wire"

// Report is a node's condition. The field of the node's role is set. It is sent
// only when it differs from the previous one on the link.
type Report struct {
	Host    *HostReport
	Gateway *GatewayReport
	Store   *StoreReport
}

func (*Report) Type() MessageType { return TypeReport }

func (m *Report) VisitFields(c *wire.Codec) {
	wire.Optional(c, &m.Host)
	wire.Optional(c, &m.Gateway)
	wire.Optional(c, &m.Store)
}

// HostReport is the condition of a host.
type HostReport struct {
	// RoomCount counts the owned rooms, and ActiveRoomCount those that are not hibernated.
	RoomCount, ActiveRoomCount uint64
	SocketCount                uint64
	// CPUPermille and MemoryPermille are the recent use of what the host may use.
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
	wire.Uint(c, &r.SocketCount)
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
	Replicas   []ReplicaReport
}

func (r *StoreReport) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &r.Cluster)
	wire.Uint(c, &r.DiskUsedBytes)
	wire.Uint(c, &r.DiskFreeBytes)
	wire.Bool(c, &r.IsDiskFull)
	wire.List(c, &r.Replicas)
}

// ReplicaReport is the condition of a store's replica of a shard. A healthy
// follower's takes a few bytes.
type ReplicaReport struct {
	Shard    ShardID
	Term     uint64
	IsLeader bool
	// Only a leader's lists are sent. Lagging has the voters that do not count
	// toward a quorum now, because they are silent, recovering or far behind.
	Voters, Learners, Lagging []NodeID
	// WaitReason says why the replica does not take part in its shard, if it does not.
	WaitReason string
	// LastTerm and LastIndex are the end of the log. They select the replica for a
	// forced recovery, and may be zero while the replica knows of a leader.
	LastTerm, LastIndex uint64
}

func (r *ReplicaReport) VisitFields(c *wire.Codec) {
	wire.Uint(c, &r.Shard)
	wire.Uint(c, &r.Term)
	if wire.Bool(c, &r.IsLeader); r.IsLeader {
		wire.ListFunc(c, &r.Voters, wire.String)
		wire.ListFunc(c, &r.Learners, wire.String)
		wire.ListFunc(c, &r.Lagging, wire.String)
	}
	wire.String(c, &r.WaitReason)
	wire.Uint(c, &r.LastTerm)
	wire.Uint(c, &r.LastIndex)
}
