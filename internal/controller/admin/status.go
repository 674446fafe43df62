package admin

import (
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Status is the cluster as one controller sees it.
type Status struct {
	// Time is when the controller took the status, by its clock.
	Time time.Time `json:"time"`
	// Cluster is empty if the controller knows of no initialized cluster.
	Cluster string               `json:"cluster"`
	View    protocol.ViewVersion `json:"view"`
	// Format is the stored format, or zero if the controller's release does not report it.
	Format protocol.Format `json:"format,omitempty"`
	// Controller is the controller that answered.
	Controller protocol.NodeID `json:"controller"`
	IsActive   bool            `json:"active"`
	// IsOverloaded says that many hosts have had long queues.
	IsOverloaded bool `json:"overloaded,omitempty"`
	// Nodes is sorted by ID, and Shards by number, from the system shard.
	Nodes  []NodeStatus  `json:"nodes"`
	Shards []ShardStatus `json:"shards"`
	// IsolatedRooms is sorted by room.
	IsolatedRooms []IsolatedRoom `json:"isolated_rooms,omitempty"`
	// Builds has the builds of the hosts, sorted by ID. Rollout is the latest rollout, or nil.
	Builds  []BuildStatus `json:"builds,omitempty"`
	Rollout *Rollout      `json:"rollout,omitempty"`
	// UnfinishedRestore is nil unless a restore of a whole backup is running, or was interrupted.
	UnfinishedRestore *Restore `json:"unfinished_restore,omitempty"`
	// Problems describes whatever needs attention. It is empty in a healthy cluster.
	Problems []string `json:"problems,omitempty"`
	// ApplicationProblems describes the builds whose turns fail. It is separate from Problems, because a script
	// that waits for a healthy cluster between restarts must be able to deploy the correction.
	ApplicationProblems []string `json:"application_problems,omitempty"`
	// Notes describes the aftereffects of problems, which end by themselves.
	Notes []string `json:"notes,omitempty"`
}

// ListAllProblems returns the problems of the cluster, and then those of the application.
func (s Status) ListAllProblems() []string { return slices.Concat(s.Problems, s.ApplicationProblems) }

// NodeState summarizes the condition of a node.
type NodeState string

// The node states.
const (
	NodeActive   NodeState = "active"
	NodeStandby  NodeState = "standby"  // a controller that is not active
	NodeJoining  NodeState = "joining"  // heartbeats and is not in the view
	NodeDraining NodeState = "draining" // for a store: is being decommissioned
	NodeDegraded NodeState = "degraded" // is or was recently much slower than the others, and is given no work
	NodeDown     NodeState = "down"     // is in the view, or is a configured controller, and does not heartbeat
	NodeRemoved  NodeState = "removed"  // was recently evicted from the view and has not rejoined
)

// NodeStates lists every [NodeState].
var NodeStates = []NodeState{NodeActive, NodeStandby, NodeJoining, NodeDraining, NodeDegraded, NodeDown, NodeRemoved}

// NodeStatus describes a node. The counts of other roles, and those of a node that is down or removed, are zero.
type NodeStatus struct {
	ID          protocol.NodeID `json:"id"`
	Role        protocol.Role   `json:"role"`
	State       NodeState       `json:"state"`
	Incarnation string          `json:"incarnation"`
	Address     string          `json:"address"`
	Zone        string          `json:"zone,omitempty"`
	Machine     string          `json:"machine,omitempty"`
	Build       string          `json:"build,omitempty"`
	// IsCanary says that a host takes only the cohort of its build's rollout.
	IsCanary bool `json:"canary,omitempty"`
	// View is the newest view that the node has.
	View protocol.ViewVersion `json:"view"`
	// JoinedView is the first view that listed the incarnation.
	JoinedView protocol.ViewVersion `json:"joined_view,omitempty"`
	// Notice is the reason that the node's admission or drain is not granted.
	Notice string `json:"notice,omitempty"`

	// DelayMicroseconds and LossPermille are what most of the node's links have in common.
	DelayMicroseconds int64  `json:"delay_us,omitempty"`
	LossPermille      uint32 `json:"loss_permille,omitempty"`
	// WorkDelayMicroseconds is a host's wait for a core, or the duration of a store's log syncs.
	WorkDelayMicroseconds int64 `json:"work_delay_us,omitempty"`

	// Hosts and gateways.
	RoomCount uint64 `json:"room_count"`

	// Gateways.
	SocketCount uint64 `json:"socket_count"`

	// Hosts. Stores have CPUPermille too.
	Weight         uint32 `json:"weight,omitempty"`
	CPUPermille    uint32 `json:"cpu_permille,omitempty"`
	MemoryPermille uint32 `json:"memory_permille,omitempty"`
	MemoryBytes    uint64 `json:"memory_bytes,omitempty"`
	// ActiveRoomCount counts the rooms that are not hibernated.
	ActiveRoomCount uint64 `json:"active_room_count,omitempty"`
	MovedInCount    uint64 `json:"moved_in_count,omitempty"`
	MovedOutCount   uint64 `json:"moved_out_count,omitempty"`

	// Stores.
	ReplicaCount  int    `json:"replica_count,omitempty"`
	LeaderCount   int    `json:"leader_count,omitempty"`
	DiskUsedBytes uint64 `json:"disk_used_bytes,omitempty"`
	DiskFreeBytes uint64 `json:"disk_free_bytes,omitempty"`
}

// HasReport reports whether the node's figures are known. If not, they are zero and must not be shown.
func (n NodeStatus) HasReport() bool { return n.State != NodeDown && n.State != NodeRemoved }

// ShardState summarizes the condition of a shard.
type ShardState string

// The shard states.
const (
	ShardHealthy     ShardState = "healthy"
	ShardMoving      ShardState = "moving"      // its voters differ from its placement
	ShardDegraded    ShardState = "degraded"    // a voter is unreachable or behind
	ShardUnavailable ShardState = "unavailable" // it has no leader
)

// ShardStatus describes a shard.
type ShardStatus struct {
	Shard protocol.ShardID `json:"shard"`
	State ShardState       `json:"state"`
	// Stores is the desired placement. The other lists are the leader's.
	Stores   []protocol.NodeID `json:"stores"`
	Leader   protocol.NodeID   `json:"leader"`
	Term     uint64            `json:"term"`
	Voters   []protocol.NodeID `json:"voters,omitempty"`
	Learners []protocol.NodeID `json:"learners,omitempty"`
	// Lagging lists the voters that are unreachable or behind.
	Lagging []protocol.NodeID `json:"lagging,omitempty"`
	// WaitReasons says what the replicas wait for, each as "STORE: REASON".
	WaitReasons []string `json:"wait_reasons,omitempty"`
}
