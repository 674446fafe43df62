// Package admin defines the operations that an operator asks of the controllers,
// and a client for them. Every method is safe to repeat.
package admin

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Method names an operation and fixes the types of its request and result.
type Method[Request, Result any] struct {
	Name string
	// AllowsStandby says that any controller serves the method if none is active.
	AllowsStandby bool
	// checkResult, unless it is nil, returns the reason for which a request must be repeated.
	checkResult func(*Result) error
}

var (
	// Init creates the cluster. It has no effect on one that exists.
	Init = Method[InitRequest, InitResult]{Name: "init", AllowsStandby: true}
	// GetStatus describes the cluster.
	GetStatus = Method[struct{}, Status]{Name: "status", AllowsStandby: true}
	// GetClusterStatus is like GetStatus, but waits for a controller that has the view of an initialized cluster.
	GetClusterStatus = Method[struct{}, Status]{Name: GetStatus.Name, AllowsStandby: true, checkResult: checkHasView}
	// Drain starts to move every room off a host. Repeat it to follow the progress.
	Drain = Method[DrainRequest, DrainProgress]{Name: "drain"}
	// Undrain cancels the drain of a host or the decommissioning of a store.
	Undrain = Method[NodeRequest, struct{}]{Name: "undrain"}
	// CloseSockets makes some clients of a gateway reconnect. A repetition closes further sockets, but never a later one.
	CloseSockets = Method[CloseSocketsRequest, protocol.ClosedSockets]{Name: "close-sockets"}
	// Move moves a room, and returns once it has moved.
	Move = Method[MoveRequest, MoveResult]{Name: "move"}
	// Inspect describes a room.
	Inspect = Method[InspectRequest, RoomDescription]{Name: "inspect"}
	// Survey asks every host for its busiest rooms and for the last errors of its rooms.
	Survey = Method[SurveyRequest, SurveyResult]{Name: "survey"}
	// Decommission starts to move every replica off a store. Repeat it to follow the
	// progress. The store leaves the view once it has no replica and has stopped.
	Decommission = Method[NodeRequest, DecommissionProgress]{Name: "decommission"}
	// EraseStore makes a store that has been decommissioned delete its data. Repeat it while the result has a WaitReason.
	EraseStore = Method[NodeRequest, StoreErasure]{Name: "erase-store"}
	// CheckStop reports whether every shard would keep a writable quorum without a store.
	CheckStop = Method[NodeRequest, StopCheck]{Name: "check-stop", AllowsStandby: true}
)

func checkHasView(status *Status) error {
	if len(status.Shards) == 0 {
		return fmt.Errorf(`the cluster is not initialized, or controller %q has not loaded the view; see "status"`, status.Controller)
	}
	return nil
}

// The default and the limit of [InitRequest.ShardCount].
const (
	DefaultShardCount = 16
	MaxShardCount     = protocol.MaxDataShardCount
)

// InitRequest is the request of [Init].
type InitRequest struct {
	// StoreCount is the number of empty stores to wait for.
	StoreCount int `json:"store_count"`
	// ShardCount is the number of data shards, which never changes. Zero means the default.
	ShardCount int `json:"shard_count"`
}

// Validate accepts a ShardCount of zero, which means the default.
func (r InitRequest) Validate() error {
	switch {
	case r.StoreCount < 1:
		return fmt.Errorf("the store count is %d, and must be at least 1", r.StoreCount)
	case r.ShardCount < 0 || r.ShardCount > MaxShardCount:
		return fmt.Errorf("the shard count is %d, and must be from 1 to %d", r.ShardCount, MaxShardCount)
	}
	return nil
}

// InitResult is the result of [Init].
type InitResult struct {
	Cluster    string `json:"cluster"`
	StoreCount int    `json:"store_count"`
	ShardCount int    `json:"shard_count"`
	// AlreadyInitialized says that the cluster existed before the request.
	AlreadyInitialized bool `json:"already_initialized"`
	// ReplacedCluster is the last cluster that the controllers had before this one, or "". They refuse its stores.
	ReplacedCluster string `json:"replaced_cluster,omitempty"`
}

// NodeRequest names the node that a method applies to.
type NodeRequest struct {
	Node protocol.NodeID `json:"node"`
	// HasStarted makes [Decommission] only report its progress, and fail if it was canceled.
	HasStarted bool `json:"started,omitempty"`
}

// DrainRequest is the request of [Drain].
type DrainRequest struct {
	Host protocol.NodeID `json:"host"`
	// Incarnation is empty at first, and then that of the previous result, so that
	// polling does not drain a process that has replaced the original one.
	Incarnation string `json:"incarnation,omitempty"`
	// HasStarted says that an earlier result showed the drain in progress. The request then never starts one.
	HasStarted bool `json:"started,omitempty"`
	// View is that of the previous result. A later [Undrain] cancels the drain even before it has started.
	View protocol.ViewVersion `json:"view,omitempty"`
}

// DrainProgress is the result of [Drain].
type DrainProgress struct {
	Host        protocol.NodeID `json:"host"`
	Incarnation string          `json:"incarnation"`
	// RoomCount is the number of rooms that remain.
	RoomCount  uint64 `json:"room_count"`
	IsComplete bool   `json:"complete"`
	// WaitReason is the reason that the drain has not started. It starts only if the request is repeated.
	WaitReason string `json:"wait_reason,omitempty"`
	// View is the version of the view in which the drain still waited, or zero.
	View protocol.ViewVersion `json:"view,omitempty"`
}

// BuildNextRequest returns the request that continues the drain that p describes.
func (p DrainProgress) BuildNextRequest() DrainRequest {
	return DrainRequest{Host: p.Host, Incarnation: p.Incarnation, HasStarted: p.WaitReason == "", View: p.View}
}

// CloseSocketsRequest is the request of [CloseSockets].
type CloseSocketsRequest struct {
	Gateway     protocol.NodeID `json:"gateway"`
	Incarnation string          `json:"incarnation"`
	MaxCount    uint32          `json:"max_count"`
	// LastSocket is from an earlier result of the same incarnation. Later sockets stay open.
	LastSocket protocol.SocketID `json:"last_socket"`
}

// MoveRequest is the request of [Move].
type MoveRequest struct {
	Room protocol.RoomID `json:"room"`
	// Target is empty for any other host.
	Target protocol.NodeID `json:"target,omitempty"`
}

// MoveResult is the result of [Move]. Source equals Target if the room was already there.
type MoveResult struct {
	Room   protocol.RoomID `json:"room"`
	Source protocol.NodeID `json:"source"`
	Target protocol.NodeID `json:"target"`
	Epoch  protocol.Epoch  `json:"epoch"`
}

// InspectRequest is the request of [Inspect].
type InspectRequest struct {
	Room protocol.RoomID `json:"room"`
}

// SurveyRequest is the request of [Survey].
type SurveyRequest struct {
	Prefix protocol.RoomID `json:"prefix"`
}

// SurveyResult is the result of [Survey].
type SurveyResult struct {
	protocol.Survey
	// HostErrors has one element for each host that has not contributed.
	HostErrors []string `json:"host_errors"`
}

// RoomDescription is the result of [Inspect].
type RoomDescription struct {
	Room  protocol.RoomID  `json:"room"`
	Shard protocol.ShardID `json:"shard"`
	Epoch protocol.Epoch   `json:"epoch"`
	// Owner is empty if the room is released or its owner has been removed.
	Owner     protocol.NodeID `json:"owner"`
	CommitSeq uint64          `json:"commit_seq"`
	OutputSeq uint64          `json:"output_seq"`
	Schema    uint32          `json:"schema"`
	AlarmTime time.Time       `json:"alarm_time,omitzero"`
	// IsRestoring says that a restore or an import of the room has started and not finished.
	IsRestoring bool `json:"restoring,omitempty"`
	// HasPendingMessages says that the room stores messages for other rooms.
	HasPendingMessages bool `json:"has_pending_messages,omitempty"`
	// Gateways lists the gateways with an open stream to the room.
	Gateways []protocol.NodeID `json:"gateways,omitempty"`
	// Runtime is the owner's description, a JSON object. RuntimeError says why it is missing.
	Runtime      json.RawMessage `json:"runtime,omitempty"`
	RuntimeError string          `json:"runtime_error,omitempty"`
}

// DecommissionProgress is the result of [Decommission].
type DecommissionProgress struct {
	// IsGateway says that Store is an evicted gateway, which the cluster has now forgotten.
	IsGateway bool            `json:"gateway,omitempty"`
	Store     protocol.NodeID `json:"store"`
	// ReplicaCount is the number of shards that may still depend on the store.
	ReplicaCount int  `json:"replica_count"`
	IsComplete   bool `json:"complete"`
}

// StoreErasure is the result of [EraseStore].
type StoreErasure struct {
	protocol.StoreErasure
	// IsDown says that the store does not run, so its disk keeps whatever it has.
	IsDown bool `json:"down,omitempty"`
}

// StopCheck is the result of [CheckStop].
type StopCheck struct {
	Store  protocol.NodeID `json:"store"`
	IsSafe bool            `json:"safe"`
	// Reasons has an entry for each shard that needs the store, and then for each running store that cannot replace it.
	Reasons []string `json:"reasons,omitempty"`
}
