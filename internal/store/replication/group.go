package replication

import (
	"fmt"
	"io"
	"log"
	"maps"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// phase is the stage of a replica's life. Only a running replica handles Raft messages.
type phase uint8

const (
	phaseCreating   phase = iota // its first position is not durable yet
	phaseRecovering              // it waits for its peers' reports
	phaseRunning
	phaseInstalling // a snapshot is replacing its state
	phaseStaged     // a forced recovery has applied its whole log, and may replace it
	phaseDamaged    // it keeps its data until it is replaced or removed
	phaseDropping   // it has ended
)

// group is this node's replica of one shard.
type group struct {
	env   *environment
	shard protocol.ShardID
	phase phase
	// damage is the reason for phaseDamaged.
	damage error
	// isAppliedStateLost says that the state machine may no longer reflect position.
	isAppliedStateLost bool
	// isStoredStateDiscarded says that the state machine no longer stores the state at durable.
	isStoredStateDiscarded bool
	// logEndAtFailedInstallation is where the log ended when an installation of a snapshot last failed and left the state unchanged, or zero.
	logEndAtFailedInstallation protocol.EntryID

	// position is what the state machine has applied, and durable is its last checkpoint.
	position
	durable position
	hardState
	log entryLog
	// syncedVersion is the last configuration whose commitment is recorded on disk.
	syncedVersion uint64

	// raft is nil except in phaseRunning.
	raft        *raft.RawNode
	isScheduled bool // the group is in env.ready
	// routes locates the other members, and senders that the configuration does not list yet.
	routes map[protocol.ReplicaID]*peer

	election   electionTimer
	transfers  transferBackoff
	recovery   recoveryState
	redundancy redundancyState
	// commitLag compares the commit index with the one in the leader's heartbeats.
	commitLag lagMeter
	// leader is nil unless the replica led when its last Ready was processed.
	leader *leaderState

	// excludingHistory is that of the peer with the highest generation above the replica's own.
	excludingHistory protocol.ForcedRecoveries
	// ruledOutGeneration is zero unless the replica has resumed on an operator's word that no forced recovery up to that generation exists.
	ruledOutGeneration uint64
}

// raftLogger discards the library's log, which narrates every election. Its panics remain.
var raftLogger = &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}

func newGroup(shared *environment, shard protocol.ShardID, initial position) *group {
	g := &group{env: shared, shard: shard, routes: map[protocol.ReplicaID]*peer{}, recovery: newRecoveryState()}
	g.redundancy.samples = map[protocol.NodeID]replicaSample{}
	g.setDurablePosition(initial)
	return g
}

// setDurablePosition moves a group that is not running to a state that the state machine has stored.
func (g *group) setDurablePosition(p position) {
	g.position, g.durable, g.syncedVersion = p, p, p.configuration.Version
	g.log.setBase(p.applied)
	g.commit = max(g.commit, p.applied.Index)
	g.raiseTerm(p.applied.Term)
	g.setConfiguration(p.configuration)
}

func (g *group) setConfiguration(c configuration) {
	g.configuration = c
	g.recovery.observeConfiguration(c)
	maps.DeleteFunc(g.routes, func(id protocol.ReplicaID, _ *peer) bool { return c.hasRemoved(id) })
	for _, r := range c.Replicas {
		if r.Node != g.env.id {
			g.routes[r.ID] = g.env.peers.findOrAdd(r.Node)
		}
	}
}

// startRaft starts a new Raft follower from the group's state, unless a forced recovery has excluded the replica,
// or it must repeat its recovery.
func (g *group) startRaft() {
	if g.isExcluded() || g.recovery.isFromDisk && !g.recovery.isComplete {
		g.stopRaft(phaseRecovering)
		return
	}
	rawNode, err := raft.NewRawNode(&raft.Config{
		ID:      g.id,
		Storage: raftStorage{g},
		Applied: g.applied.Index,
		Logger:  raftLogger,
		// Without ticks, CheckQuorum makes a follower ignore candidates until ForgetLeader.
		HeartbeatTick:             1,
		ElectionTick:              2,
		CheckQuorum:               true,
		PreVote:                   true,
		AsyncStorageWrites:        true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		MaxSizePerMsg:             maxAppendSize,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		MaxUncommittedEntriesSize: maxUncommittedBytes,
	})
	if err != nil {
		panic(fmt.Sprintf("replication: start shard %d: %v", g.shard, err))
	}
	g.phase, g.raft = phaseRunning, rawNode
	g.election = electionTimer{term: g.term, leaderLostAt: g.env.now, campaignAt: g.env.now + resendInterval}
	if g.getPlacement().PreferredLeader == g.env.id {
		g.election.campaignAt = g.env.now
	}
	g.scheduleReady()
}

// stopRaft discards the Raft instance. What it had not yet handed over in a Ready was
// neither sent nor acknowledged, so this is as safe as a crash.
func (g *group) stopRaft(next phase) {
	g.phase, g.raft, g.election = next, nil, electionTimer{}
	g.scheduleReady()
}

// scheduleReady arranges for processReady to run after the current batch of events.
func (g *group) scheduleReady() { g.env.ready.addGroup(g) }

func (g *group) stepRaft(message *raftpb.Message) {
	_ = g.raft.Step(message) // it refuses only responses from replicas that are no members
	g.scheduleReady()
}

// stepLocal injects a message that Raft would otherwise generate on a tick. RawNode
// accepts those only from its storage threads.
func (g *group) stepLocal(kind raftpb.MessageType, term uint64) {
	g.stepRaft(&raftpb.Message{Type: &kind, From: new(raft.LocalAppendThread), Term: &term})
}

// raiseTerm makes the replica a follower in term, unless it has reached that term.
func (g *group) raiseTerm(term uint64) {
	switch {
	case term <= g.term:
	case g.raft == nil:
		g.term, g.vote = term, 0
	default:
		g.stepLocal(raftpb.MsgStorageAppendResp, term) // without an index, only its term has an effect
		g.processReady()
	}
}

func (g *group) getPlacement() protocol.ShardPlacement { return g.env.getPlacement(g.shard) }
