package replication

import (
	"errors"
	"math"
	"syscall"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// replicaShortageTimeout is how long a store asks for no replicas after one did not fit, which is 10 minutes.
const replicaShortageTimeout = 10 * snapshotTimeout

// SpaceMargins says how much can be written before a disk reaches each [SpaceLevel].
type SpaceMargins struct {
	BytesUntilLow, BytesUntilExhausted uint64
}

// SetSpaceMargins sets the margins of this node's disk.
func (n *Node) SetSpaceMargins(margins SpaceMargins) { n.disk.margins = margins }

// replicaShortage remembers that new replicas filled the disk. Discarding their snapshots frees
// the space again, so the level of the disk alone would invite the same replicas forever.
type replicaShortage struct {
	expiresAt tick
	// requiredBytes is the margin at which another attempt would get clearly further.
	requiredBytes uint64
}

// LacksReplicaSpace reports whether a new replica recently did not fit, and the disk has not gained much space since.
func (n *Node) LacksReplicaSpace() bool {
	return n.now < n.disk.shortage.expiresAt && n.disk.margins.BytesUntilLow < n.disk.shortage.requiredBytes
}

// computeSnapshotLimit returns the largest snapshot of shard, in bytes, that the node accepts now.
// A low disk takes one snapshot at a time, and only in place of a replica, because that may free space.
func (n *Node) computeSnapshotLimit(shard protocol.ShardID) uint64 {
	switch {
	case n.disk.spaceLevel == SpaceSufficient:
		return math.MaxUint64
	case n.groups[shard] == nil || len(n.receivers) > 0:
		return 0
	}
	return n.disk.margins.BytesUntilExhausted
}

// recordShortage runs before r discards its snapshot.
func (r *snapshotReceiver) recordShortage() {
	n := r.node
	isDiskFull := n.disk.spaceLevel >= SpaceLow || errors.Is(r.writeError, syscall.ENOSPC)
	if !isDiskFull || n.groups[r.shard] != nil {
		return
	}
	shortage := &n.disk.shortage
	if n.now >= shortage.expiresAt {
		shortage.requiredBytes = 0
	}
	var stagedBytes uint64
	for _, receiver := range n.receivers {
		stagedBytes += receiver.receivedBytes
	}
	shortage.requiredBytes = max(shortage.requiredBytes, 2*stagedBytes)
	shortage.expiresAt = n.now + replicaShortageTimeout
}
