package protocol

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// ClusterID is drawn at random when a cluster is initialized. Zero means unknown.
type ClusterID uint64

// NewClusterID returns a nonzero ID for a cluster whose first nodes all read format. Its high half is prefix.
func NewClusterID(prefix, random uint32, format Format) ClusterID {
	id := ClusterID(prefix)<<32 | ClusterID(random) | 0b11
	if format >= Format6 {
		id &^= 1
	}
	return id
}

// PredatesFormat6 reports whether the cluster can have run below [Format6]. Releases up to 0.5.0 drew only odd IDs.
func (id ClusterID) PredatesFormat6() bool { return id == 0 || id&1 != 0 }

// NodeID is the operator's name for a node, such as "host-0". It survives restarts.
type NodeID string

// Incarnation identifies one membership of a node. A node draws a new one when
// it starts and after it has been removed from the view. Zero means none.
type Incarnation uint64

// NewIncarnation draws a nonzero incarnation.
func NewIncarnation(random *rand.Rand) Incarnation { return Incarnation(random.Uint64() | 1) }

func (i Incarnation) String() string { return fmt.Sprintf("%016x", uint64(i)) }

// Role is the function of a process.
type Role string

// The roles. RoleAdmin is a command-line client, and RoleMonitor the process that observes a host. Neither is a member.
const (
	RoleGateway    Role = "gateway"
	RoleHost       Role = "host"
	RoleStore      Role = "store"
	RoleController Role = "controller"
	RoleAdmin      Role = "admin"
	RoleMonitor    Role = "monitor"
)

// Epoch numbers the ownerships of a room, from 1. It is never reused.
type Epoch uint64

// RoomID names a room, as "TYPE/NAME".
type RoomID string

// SystemRoom holds the controllers' state, and its owner is the active
// controller. It has no slash, so no client can name it.
const SystemRoom RoomID = "system"

// ErasureRoom lists the erasures that continuous backups must apply. It is in the system shard, and needs [Format6].
const ErasureRoom RoomID = "erasures"

// MemberKeyPrefix and a node's ID form the key of its [Registration] in [SystemRoom].
const MemberKeyPrefix = "member/"

// Type returns the name of the room's type.
func (r RoomID) Type() string {
	roomType, _, _ := strings.Cut(string(r), "/")
	return roomType
}

// Name returns the part after the type.
func (r RoomID) Name() string {
	_, name, _ := strings.Cut(string(r), "/")
	return name
}

// Hash returns a hash of r. It selects the shard, so it is part of the disk format.
func (r RoomID) Hash() uint64 { return xxhash.Sum64String(string(r)) }

// ShardID identifies a Raft group. Rooms hash to the data shards, numbered from 1.
type ShardID uint32

// SystemShard holds only [SystemRoom].
const SystemShard ShardID = 0

// Shard returns the shard that stores r in a cluster with dataShardCount data shards.
func (r RoomID) Shard(dataShardCount int) ShardID {
	if r == SystemRoom || r == ErasureRoom {
		return SystemShard
	}
	return 1 + ShardID(r.Hash()%uint64(dataShardCount))
}

// StreamID identifies a stream within a gateway incarnation. It is nonzero and
// never reused, and a room's later streams have higher IDs.
type StreamID uint64

// SocketID identifies a WebSocket or an HTTP request within a gateway
// incarnation. It is nonzero and never reused.
type SocketID uint64

// SocketKey identifies a WebSocket or an HTTP request within the cluster.
type SocketKey struct {
	Gateway Incarnation
	ID      SocketID
}

func (k *SocketKey) VisitFields(c *wire.Codec) {
	wire.Uint(c, &k.ID)
	if k.ID != 0 {
		wire.Fixed64(c, &k.Gateway)
	}
}

// Compare orders keys by gateway, and then by ID.
func (k SocketKey) Compare(other SocketKey) int {
	return cmp.Or(cmp.Compare(k.Gateway, other.Gateway), cmp.Compare(k.ID, other.ID))
}

// AppendSocketName appends the ID by which applications know a socket.
func AppendSocketName(buffer []byte, socket SocketKey, stream StreamID) []byte {
	buffer = append(strconv.AppendUint(buffer, uint64(socket.Gateway), 16), '-')
	buffer = append(strconv.AppendUint(buffer, uint64(stream), 16), '-')
	return strconv.AppendUint(buffer, uint64(socket.ID), 16)
}

// ReopenIncrement is added to the ID of a socket each time that its gateway repeats its open.
const ReopenIncrement SocketID = 1 << 48
