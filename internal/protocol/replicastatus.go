package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// ReplicaState is what a store's replica of a shard is doing.
type ReplicaState uint8

// The replica states.
const (
	ReplicaRecovering ReplicaState = iota // it has restarted, and waits for its peers' answers
	ReplicaDamaged                        // it is corrupt or rolled back, and waits to be replaced
	ReplicaLearner                        // it receives the log and does not vote
	ReplicaFollower
	ReplicaLeader
	ReplicaDiverged // the shard has two histories, and waits for a forced recovery
)

// ReplicaStatus describes one store's replica of a shard.
type ReplicaStatus struct {
	Shard ShardID
	State ReplicaState
	// Leader is the store that the replica believes to lead, if any.
	Leader NodeID
	Term   uint64
	// LastTerm and LastIndex identify the end of the replica's log.
	LastTerm, LastIndex uint64
	AppliedIndex        uint64
	// Voters and Learners are the Raft configuration that the replica has applied.
	Voters, Learners []NodeID
	// CurrentVoters lists, on a leader, the voters that are reachable and caught up, itself included.
	CurrentVoters []NodeID
	// WaitReason says why the replica has no leader or does not take part. It is empty otherwise.
	WaitReason string
}

func (s *ReplicaStatus) VisitFields(c *wire.Codec) {
	wire.Uint(c, &s.Shard)
	wire.Uint(c, &s.State)
	wire.String(c, &s.Leader)
	wire.Uint(c, &s.Term)
	wire.Uint(c, &s.LastTerm)
	wire.Uint(c, &s.LastIndex)
	wire.Uint(c, &s.AppliedIndex)
	wire.ListFunc(c, &s.Voters, wire.String)
	wire.ListFunc(c, &s.Learners, wire.String)
	wire.ListFunc(c, &s.CurrentVoters, wire.String)
	wire.String(c, &s.WaitReason)
}
