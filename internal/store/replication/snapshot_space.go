package replication

import (
	"errors"
	"slices"
	"syscall"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// replicaShortageTimeout is how long a store asks for no replicas after one did not fit, which is 10 minutes.
const replicaShortageTimeout = 10 * snapshotTimeout

// SpaceMargins says how much can be written before a disk reaches each [SpaceLevel].
type SpaceMargins struct {
	BytesUntilLow, BytesUntilExhausted uint64
}

// snapshotBudget charges all incoming snapshots to the margins, because they can fill a disk between two measurements.
type snapshotBudget struct {
	isMeasured bool
	// unmeasuredBytes is the size of the chunks that the margins may not include. writingBytes of them are still being written.
	unmeasuredBytes, writingBytes uint64
}

// SetSpaceMargins sets the margins of this node's disk. It must be called after each measurement.
func (n *Node) SetSpaceMargins(margins SpaceMargins) {
	n.disk.margins = margins
	budget := &n.disk.snapshotBudget
	budget.isMeasured = true
	budget.unmeasuredBytes = budget.writingBytes
	n.resumeReceivers()
}

// replicaShortage remembers that new replicas filled the disk. Discarding their snapshots frees
// the space again, so the level of the disk alone would invite the same replicas forever.
type replicaShortage struct {
	expiresAt tick
	// requiredBytes is the margin at which another attempt would get clearly further.
	requiredBytes uint64
	// shard is that of the last replica that did not fit. Its installation ends the shortage.
	shard protocol.ShardID
}

// LacksReplicaSpace reports whether a new replica recently did not fit, and the disk has not gained much space since.
func (n *Node) LacksReplicaSpace() bool {
	return n.now < n.disk.shortage.expiresAt && n.disk.margins.BytesUntilLow < n.disk.shortage.requiredBytes
}

// canBeginSnapshot reports whether the disk allows a snapshot of shard to begin.
// A low disk takes one snapshot at a time, and only in place of stored state, because that may free space.
func (n *Node) canBeginSnapshot(shard protocol.ShardID) bool {
	return n.disk.spaceLevel == SpaceSufficient || n.HasStoredState(shard) && len(n.receivers) == 0 && n.disk.margins.BytesUntilExhausted > 0
}

// hasSpaceForChunk reports whether pendingChunk fits. Only a snapshot that replaces stored state may use the upper half of the reserve.
func (r *snapshotReceiver) hasSpaceForChunk() bool {
	d := &r.node.disk
	margin := d.margins.BytesUntilLow
	if r.node.HasStoredState(r.shard) {
		margin = d.margins.BytesUntilExhausted
	}
	return !d.snapshotBudget.isMeasured || d.snapshotBudget.unmeasuredBytes+uint64(len(r.pendingChunk.Data)) <= margin
}

// resumeReceivers writes the pending chunks that fit. If none does and no write is in progress, it ends the newest
// transfer that waits. The others wait for the next measurement, which includes the space that this frees.
func (n *Node) resumeReceivers() {
	var blocked *snapshotReceiver
	for _, r := range slices.Clone(n.receivers) {
		if r.pendingChunk != nil && r.hasSpaceForChunk() {
			r.writePendingChunk()
		} else if r.pendingChunk != nil {
			blocked = r
		}
	}
	if blocked != nil && n.disk.snapshotBudget.unmeasuredBytes == 0 {
		n.logger.Warn("a snapshot would use the disk's reserve; add space", "shard", blocked.shard, "received_bytes", blocked.receivedBytes)
		blocked.writeError = syscall.ENOSPC
		blocked.finishTransfer()
	}
}

// recordShortage runs before r discards its snapshot.
func (r *snapshotReceiver) recordShortage() {
	n := r.node
	isDiskFull := n.disk.spaceLevel >= SpaceLow || errors.Is(r.writeError, syscall.ENOSPC)
	if !isDiskFull || n.HasStoredState(r.shard) {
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
	shortage.shard = r.shard
	shortage.expiresAt = n.now + replicaShortageTimeout
}
