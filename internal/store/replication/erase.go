package replication

import (
	"cmp"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// EraseLog calls done once no file of the log has an entry that was applied before this call.
// It also discards those entries of shard from memory, because a leader would send them to a store that returns with an old disk.
// A leader keeps those that a follower lacks. An erasure asks it again after every store has applied the room's commits.
func (n *Node) EraseLog(shard protocol.ShardID, done func(error)) {
	var appliedIndex uint64
	if g := n.groups[shard]; g != nil {
		appliedIndex = g.applied.Index
	}
	n.disk.wal.BeginErasure(func() {
		n.requestCheckpoint(func(checkpointError error) {
			if !n.disk.isLogAvailable() { // the checkpoint has released no segment
				checkpointError = ErrBusy
			}
			if g := n.groups[shard]; g != nil {
				if g.leader != nil {
					appliedIndex = min(appliedIndex, g.estimateReplicatedIndex())
				}
				g.log.compactEntries(min(appliedIndex, g.durable.applied.Index))
			}
			n.disk.wal.AfterSync(func() {
				n.disk.wal.EndErasure(func(err error) { done(cmp.Or(checkpointError, err)) })
			})
		})
	})
}

// CountReplicas includes the removed replicas whose state is still on the disk.
func (n *Node) CountReplicas() int { return len(n.groups) }
