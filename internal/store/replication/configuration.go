package replication

import (
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// configuration adds quorum arithmetic to a [protocol.ShardConfiguration].
type configuration struct{ protocol.ShardConfiguration }

type replicaPredicate = func(protocol.Replica) bool

func isIncomingVoter(r protocol.Replica) bool { return r.IsVoter }
func isOutgoingVoter(r protocol.Replica) bool { return r.IsOutgoingVoter }
func isVoter(r protocol.Replica) bool         { return r.IsVoter || r.IsOutgoingVoter }
func isLearner(r protocol.Replica) bool       { return !isVoter(r) }

func newConfiguration(version uint64, replicas []protocol.Replica) configuration {
	return configuration{protocol.ShardConfiguration{Version: version, Replicas: replicas}}
}

// getReplica returns the member that has id, or the zero value.
func (c configuration) getReplica(id protocol.ReplicaID) protocol.Replica {
	for _, r := range c.Replicas {
		if r.ID == id {
			return r
		}
	}
	return protocol.Replica{}
}

func (c configuration) hasReplica(id protocol.ReplicaID) bool { return c.getReplica(id).ID != 0 }

// hasRemoved reports whether id was added by c or earlier and is no longer a member.
func (c configuration) hasRemoved(id protocol.ReplicaID) bool {
	return id <= c.Version && !c.hasReplica(id)
}

func (c configuration) isJoint() bool { return slices.ContainsFunc(c.Replicas, isOutgoingVoter) }

// hasSameVoters reports whether c and other have the same quorums.
func (c configuration) hasSameVoters(other configuration) bool {
	return slices.Equal(c.listIDs(isIncomingVoter), other.listIDs(isIncomingVoter)) && slices.Equal(c.listIDs(isOutgoingVoter), other.listIDs(isOutgoingVoter))
}

func (c configuration) isSoleVoter(id protocol.ReplicaID) bool {
	return c.hasAllVoters(func(r protocol.Replica) bool { return r.ID == id })
}

// hasAllVoters reports whether there are voters and all of them match.
func (c configuration) hasAllVoters(matches replicaPredicate) bool {
	return c.meetsThreshold(matches, func(voterCount int) int { return voterCount })
}

// hasQuorum reports whether the voters that match form a quorum.
func (c configuration) hasQuorum(matches replicaPredicate) bool {
	return c.meetsThreshold(matches, func(voterCount int) int { return voterCount/2 + 1 })
}

// intersectsEveryQuorum reports whether every majority, of either half, has a voter that matches.
func (c configuration) intersectsEveryQuorum(matches replicaPredicate) bool {
	return c.meetsThreshold(matches, func(voterCount int) int { return voterCount - voterCount/2 })
}

func (c configuration) meetsThreshold(matches replicaPredicate, getThreshold func(voterCount int) int) bool {
	for _, isInHalf := range [...]replicaPredicate{isIncomingVoter, isOutgoingVoter} {
		var voterCount, matchCount int
		for _, r := range c.Replicas {
			if isInHalf(r) {
				voterCount++
				if matches(r) {
					matchCount++
				}
			}
		}
		if voterCount > 0 && matchCount < getThreshold(voterCount) {
			return false
		}
	}
	return len(c.Replicas) > 0
}

func (c configuration) listNodes(matches replicaPredicate) (nodes []protocol.NodeID) {
	for _, r := range c.Replicas {
		if matches(r) && !slices.Contains(nodes, r.Node) {
			nodes = append(nodes, r.Node)
		}
	}
	return nodes
}

func (c configuration) listIDs(matches replicaPredicate) (ids []protocol.ReplicaID) {
	for _, r := range c.Replicas {
		if matches(r) {
			ids = append(ids, r.ID)
		}
	}
	return ids
}

func (c configuration) addLearner(node protocol.NodeID, session uint64) configuration {
	learner := protocol.Replica{ID: c.Version + 1, Node: node, Session: session}
	return newConfiguration(c.Version+1, append(slices.Clip(c.Replicas), learner))
}

func (c configuration) removeLearner(learner protocol.Replica) configuration {
	return newConfiguration(c.Version+1, cloneWithout(c.Replicas, learner))
}

// enterJoint returns the joint configuration from the voters of c to voters.
func (c configuration) enterJoint(voters []protocol.Replica) configuration {
	replicas := slices.Clone(c.Replicas)
	for index, r := range replicas {
		replicas[index].IsOutgoingVoter, replicas[index].IsVoter = r.IsVoter, slices.Contains(voters, r)
	}
	return newConfiguration(c.Version+1, replicas)
}

func (c configuration) leaveJoint() configuration {
	var replicas []protocol.Replica
	for _, r := range c.Replicas {
		if r.IsVoter || isLearner(r) {
			r.IsOutgoingVoter = false
			replicas = append(replicas, r)
		}
	}
	return newConfiguration(c.Version+1, replicas)
}

func (c configuration) toConfState() *raftpb.ConfState {
	return &raftpb.ConfState{
		Voters:         c.listIDs(isIncomingVoter),
		VotersOutgoing: c.listIDs(isOutgoingVoter),
		Learners:       c.listIDs(isLearner),
		AutoLeave:      new(false),
	}
}

// encodeChange returns the Raft change from c to next. Its context is all of next.
func (c configuration) encodeChange(next configuration) *raftpb.ConfChangeV2 {
	change := &raftpb.ConfChangeV2{Context: wire.Append(nil, &next)}
	if c.isJoint() {
		return change
	}
	if next.isJoint() {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	addStep := func(kind raftpb.ConfChangeType, id protocol.ReplicaID) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: &id})
	}
	for _, before := range c.Replicas {
		if after := next.getReplica(before.ID); after.ID == 0 || before.IsVoter && !after.IsVoter {
			addStep(raftpb.ConfChangeRemoveNode, before.ID)
		} else if after.IsVoter && !before.IsVoter {
			addStep(raftpb.ConfChangeAddNode, before.ID)
		}
	}
	if next.hasReplica(next.Version) {
		addStep(raftpb.ConfChangeAddLearnerNode, next.Version)
	}
	return change
}

// decodeChange is the inverse of encodeChange, for a committed entry.
func decodeChange(entry *raftpb.Entry) (change *raftpb.ConfChangeV2, next configuration) {
	change = &raftpb.ConfChangeV2{}
	err := proto.Unmarshal(entry.Data, change)
	if err == nil {
		err = wire.Decode(change.Context, &next)
	}
	if err != nil {
		panic(fmt.Sprintf("replication: the configuration at index %d is malformed: %v", entry.GetIndex(), err))
	}
	return change, next
}
