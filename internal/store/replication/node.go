// Package replication runs the Raft groups of one store.
package replication

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The reasons why a proposal or a read barrier is refused or fails.
var (
	ErrNotLeader = errors.New("replication: this node does not lead the shard")
	ErrBusy      = errors.New("replication: the shard has too many outstanding requests")
	ErrDiskFull  = errors.New("replication: the disk accepts no writes")
)

// Position says which prefix of a shard's log a state reflects. The state machine
// stores it and hands it back in [Config.Positions].
type Position struct {
	Shard protocol.ShardID
	// Encoded is opaque. It holds the applied index and term and the Raft configuration.
	Encoded []byte
}

// Config configures a [Node]. Zero tuning values mean defaults.
type Config struct {
	// Endpoint dials the other stores, and supplies the loop and the node's ID.
	Endpoint *link.Endpoint
	// FS and Directory locate the log. The directory is created if it is missing.
	FS        vfs.FS
	Directory string

	StateMachine StateMachine
	// Positions lists the durable position of each shard in StateMachine. If the
	// state machine has lost its data, the list is empty and the peers restore it.
	Positions []Position

	Logger  *slog.Logger
	Metrics prometheus.Registerer

	// SegmentSize is the size in bytes at which the log starts another file.
	SegmentSize int
	// CheckpointBytes is the amount of log in bytes that triggers a checkpoint.
	CheckpointBytes int
}

// Node hosts this store's replicas. It must be used only on the endpoint's loop.
// No method calls the state machine or a callback before it returns, and every
// method may be called from them.
type Node struct{}

// Open reads the log. The node contacts its peers once it has been given a view.
func Open(config Config) (*Node, error) { return &Node{}, nil }

// Bootstrap creates this node's replicas of a new cluster, from the view that
// every initial store is given, and calls done once they are durable. It implies
// SetView. On a node that already has replicas it creates nothing and succeeds.
func (n *Node) Bootstrap(view *protocol.View, done func(error)) {}

// SetView supplies the stores' addresses and the desired placement. The caller
// persists the last view and passes it again after Open. Older versions are ignored.
func (n *Node) SetView(view *protocol.View) {}

// AcceptLink returns the handler for a link that another store has dialed.
func (n *Node) AcceptLink(l *link.Link) link.Handler { return nil }

// Propose appends data, which must not be empty or be modified afterwards, to the
// log of shard. Entries apply in the order of their proposals. If Propose returns
// an error, the entry was not appended and proposal is not used. proposal may be nil.
func (n *Node) Propose(shard protocol.ShardID, data []byte, proposal Proposal) error {
	return ErrNotLeader
}

// ReadBarrier calls done with nil once the state machine reflects every entry
// that had committed before the call. Concurrent barriers share one message round.
func (n *Node) ReadBarrier(shard protocol.ShardID, done func(error)) {}

// IsLeader reports what [StateMachine.OnLeadershipChange] last reported for shard.
func (n *Node) IsLeader(shard protocol.ShardID) bool { return false }

// GetLeader returns the store that probably leads shard, or "" if none is known.
func (n *Node) GetLeader(shard protocol.ShardID) protocol.NodeID { return "" }

// GetStatus describes each replica on this node, in shard order.
func (n *Node) GetStatus() []protocol.ReplicaStatus { return nil }

// RequestCheckpoint starts a checkpoint soon, for a state machine that needs to free memory.
func (n *Node) RequestCheckpoint() {}

// ReportCorruption stops the replica of shard, whose stored state is damaged. Nothing
// more is applied to it or checkpointed until a peer's snapshot has replaced it.
func (n *Node) ReportCorruption(shard protocol.ShardID, cause error) {}

// HandOverLeaderships transfers every leadership and stops seeking new ones. It
// calls done when the node leads no shard that another can lead, or after a timeout.
func (n *Node) HandOverLeaderships(done func()) {}

// ForceRecover makes this node's replica the only voter of shard, with whatever
// data it has. It can lose acknowledged writes, so only an operator may ask for it.
func (n *Node) ForceRecover(shard protocol.ShardID) error { return nil }

// Close releases the node's files and timers at once. It calls no callback.
func (n *Node) Close() {}
