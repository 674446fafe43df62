package replication

import (
	"cmp"
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The reasons why a proposal or a read barrier is refused or fails.
var (
	ErrNotLeader = errors.New("replication: this node does not lead the shard")
	ErrBusy      = errors.New("replication: the shard has too many outstanding requests")
	ErrDiskFull  = errors.New("replication: the disk accepts no writes")
)

// Node hosts this store's replicas. It must be used only on the endpoint's loop.
// No method calls the state machine or a callback before it returns, and every
// method may be called from them.
type Node struct {
	environment
	config Config
	ticker env.Timer
	// lastTickTime is the clock's time at the last tick.
	lastTickTime env.Instant

	groups map[protocol.ShardID]*group
	// sortedGroups is replaced on every change, so a loop over it may add and remove groups.
	sortedGroups []*group
	// lastCreated is the highest replica ID that this session has created in each shard.
	lastCreated map[protocol.ShardID]protocol.ReplicaID
	// forcedRecoveries has the latest forced recovery of each shard that this process has prepared.
	forcedRecoveries map[protocol.ShardID]*recoveryAttempt
	// growthCommits is the last argument of [Config.OnGrowth], or else [Config.KnownCommits].
	growthCommits protocol.CommitPositions

	checkpointRequests checkpointRequests
	// operations orders the changes of the state machine's durable state.
	operations operationQueue
	senders    []*snapshotSender
	receivers  []*snapshotReceiver

	// receivedMessage is reused for decoding.
	receivedMessage protocol.RaftMessage

	stopState node.StopState
}

// Open reads the log. The node contacts its peers once it has been given a view.
func Open(config Config) (*Node, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	loop := config.Endpoint.Loop()
	n := &Node{
		environment: environment{
			loop:    loop,
			id:      config.Endpoint.Identity().Node,
			machine: config.StateMachine,
			logger:  config.Logger,
			metrics: newMetrics(config.Metrics),
			session: loop.Rand().Uint64() | 1,
			now:     firstTick,
			view:    &protocol.View{},
			peers:   peerTable{byID: map[protocol.NodeID]*peer{}},
			ready:   readyQueue{deferCallback: loop.Defer},
		},
		config:           config,
		groups:           map[protocol.ShardID]*group{},
		lastCreated:      map[protocol.ShardID]protocol.ReplicaID{},
		forcedRecoveries: map[protocol.ShardID]*recoveryAttempt{},
	}
	n.rank, n.queryNonce = n.chooseInitialRank(), n.session
	n.disk = disk{checkpointBytes: config.CheckpointBytes, onCheckpointDue: n.RequestCheckpoint}
	n.ready.processCallback = n.ready.processGroups
	n.operations.deferCallback = n.deferCallback
	if err := n.loadGroups(); err != nil {
		return nil, err
	}
	n.ticker = env.Repeat(loop, tickInterval, n.onTick)
	return n, nil
}

// SetView supplies the stores' addresses and the desired placement. The caller
// persists the last view and passes it again after Open. Older versions are ignored.
func (n *Node) SetView(view *protocol.View) {
	if view.Version < n.view.Version || n.isClosed {
		return
	}
	n.view, n.degradedStores = view, nil
	for _, member := range view.Members {
		if member.Role == protocol.RoleStore && member.State == protocol.MemberDegraded {
			n.degradedStores = append(n.degradedStores, member.ID)
		}
	}
	n.updatePeers()
}

// SetFaultyStores names the stores that should not lead where others can. Like
// heartbeats, the list decides only when elections happen, so it may be wrong or differ between nodes.
func (n *Node) SetFaultyStores(stores []protocol.NodeID) { n.faultyStores = stores }

// Close releases the node's files and timers at once. It calls no callback. The
// caller closes the endpoint, and with it the node's links.
func (n *Node) Close() {
	n.isClosed = true
	n.ticker.Stop()
	n.disk.wal.Close()
	for _, g := range n.sortedGroups {
		g.stopRaft(phaseDropping)
	}
}

func (n *Node) onTick() {
	n.now++
	n.monitorDisk()
	n.stopExcludedReplicas()
	n.cancelExpiredRecoveries()
	for _, g := range n.sortedGroups {
		if g.leader != nil && g.raft != nil {
			g.tickLeader()
		} else {
			g.tickElection()
		}
		g.tickQueries()
		n.announceDivergence(g)
		n.reportGrowth(g)
	}
	n.sendDeferredAppends()
	n.releaseGrowthCommits()
	n.pollRedundancy()
	n.recordVerifiedReplicas()
	n.tickSnapshots()
	n.tickCheckpoints()
	n.tickLinks()
	n.sendHeartbeats()
	n.updateGauges()
}

// addGroup registers a group for shard, in place of any other.
func (n *Node) addGroup(shard protocol.ShardID, initial position) *group {
	if previous := n.groups[shard]; previous != nil {
		n.removeGroup(previous)
	}
	g := newGroup(&n.environment, shard, initial)
	n.insertGroup(g)
	return g
}

// insertGroup adds g, whose shard must have no group.
func (n *Node) insertGroup(g *group) {
	index, _ := slices.BinarySearchFunc(n.sortedGroups, g.shard, func(g *group, shard protocol.ShardID) int {
		return cmp.Compare(g.shard, shard)
	})
	n.groups[g.shard], n.sortedGroups = g, slices.Insert(slices.Clip(n.sortedGroups), index, g)
}

func (n *Node) removeGroup(g *group) {
	g.stopRaft(phaseDropping)
	delete(n.groups, g.shard)
	n.sortedGroups = cloneWithout(n.sortedGroups, g)
}

// cloneWithout returns a copy of list that lacks element.
func cloneWithout[T comparable](list []T, element T) []T {
	return slices.DeleteFunc(slices.Clone(list), func(other T) bool { return other == element })
}
