package replication

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/store/wal"
)

// disk is the log that all groups share, with the conditions under which it accepts entries.
type disk struct {
	wal         *wal.Log
	monitor     diskMonitor
	checkpoints checkpointState
	// onCheckpointDue is called while checkpointBytes or more have been logged since the last checkpoint began.
	checkpointBytes int
	onCheckpointDue func()

	spaceLevel       SpaceLevel
	margins          SpaceMargins
	snapshotBudget   snapshotBudget
	shortage         replicaShortage
	areAppendsPaused bool
}

// isLogAvailable reports whether a record would probably become durable soon.
func (d *disk) isLogAvailable() bool { return d.wal.Err() == nil && !d.monitor.isStalled() }

func (d *disk) isCheckpointOverdue() bool {
	return d.checkpoints.logBytes+d.checkpoints.coveredBytes >= d.checkpointBytes+maxCheckpointBacklog
}

func (d *disk) isRefusingWrites() bool {
	return d.wal.Err() != nil || d.checkpoints.err != nil || d.areAppendsPaused || d.spaceLevel == SpaceExhausted
}

// checkWritable returns nil if the store accepts further entries.
func (d *disk) checkWritable() error {
	switch {
	case d.isRefusingWrites():
		return ErrDiskFull
	case d.wal.GetPendingBytes() >= maxUnsyncedBytes || d.isCheckpointOverdue():
		return ErrBusy
	}
	return nil
}

func (d *disk) countLogBytes(size int) {
	d.checkpoints.logBytes += size
	if d.checkpoints.logBytes >= d.checkpointBytes {
		d.onCheckpointDue()
	}
}

// GetSyncTime returns how long a write of the log takes at present.
func (n *Node) GetSyncTime() time.Duration { return n.disk.monitor.getSyncTime() }

// SetAppendsPaused makes the node refuse or accept new entries, for a state machine that
// is short of memory. While paused, it hands over the leaderships that
// others can take, and still votes, serves reads and checkpoints.
func (n *Node) SetAppendsPaused(isPaused bool) { n.disk.areAppendsPaused = isPaused }

func (n *Node) monitorDisk() {
	wasAvailable := n.disk.isLogAvailable()
	if n.disk.monitor.recordTick(n.disk.wal.GetPendingBytes() > 0) && n.now%peerTimeout == 0 {
		n.disk.countLogBytes(n.appendStartupRecord())
	}
	if wasAvailable && n.disk.monitor.isStalled() {
		n.logger.Warn("the disk is stalled, so the store gives up its leaderships")
	}
	switch {
	case n.disk.monitor.writeAge >= progressTimeout || n.disk.isRefusingWrites() || n.disk.isCheckpointOverdue():
		n.disk.monitor.recordUnavailability(n.now)
	case n.disk.monitor.isStalled():
		n.disk.monitor.recordFailure(n.now)
	}
	if n.disk.spaceLevel >= SpaceLow {
		n.disk.monitor.recordLowSpace(n.now)
	}
}

func (n *Node) onLogWrite(result wal.WriteResult) {
	if result.Err != nil {
		n.metrics.logErrors.Inc()
		if n.disk.wal.Err() == nil {
			n.logger.Error("a log write failed, so the store refuses writes", "error", result.Err)
		}
		return
	}
	n.continuity.RecordSync(result.Sequence)
	n.disk.monitor.recordSync(result.Duration)
	n.metrics.logBytes.Add(float64(result.Size))
	n.metrics.syncDuration.Observe(result.Duration.Seconds())
}
