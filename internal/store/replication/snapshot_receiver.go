package replication

import (
	"errors"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// snapshotReceiver handles one bulk link. Its snapshot either advances a replica that
// lags, or creates a replica, in place of any that is damaged or removed.
type snapshotReceiver struct {
	node     *Node
	link     *link.Link
	shard    protocol.ShardID
	position position
	// writer is nil before the offer is accepted and after the transfer ends.
	writer    SnapshotWriter
	isWriting bool
	// writeError is the result of the last write.
	writeError error
	// pendingChunk waits for the next measurement of the disk. receivedBytes includes it.
	pendingChunk  *protocol.SnapshotChunk
	receivedBytes uint64
}

// offerVerdict is what a node can do with a snapshot at one moment.
type offerVerdict uint8

const (
	offerAcceptable offerVerdict = iota
	offerPremature               // the sender should try again later
	offerRedundant               // the replica has applied at least as much
	offerForLostReplica
)

func (n *Node) isReceiving(shard protocol.ShardID) bool {
	return slices.ContainsFunc(n.receivers, func(r *snapshotReceiver) bool { return r.shard == shard })
}

func (r *snapshotReceiver) evaluateOffer() offerVerdict {
	n, g, offered := r.node, r.node.groups[r.shard], r.position
	recipient := offered.configuration.getReplica(offered.id)
	switch {
	case recipient.Node != n.id, g != nil && (g.phase == phaseStaged || g.mustKeepData(offered.configuration)):
		return offerPremature
	case g == nil || g.id < offered.id:
		if recipient.Session != n.session || offered.id <= n.lastCreated[r.shard] {
			return offerForLostReplica
		}
		if g != nil && (g.phase == phaseDropping || g.phase != phaseDamaged && !offered.configuration.hasRemoved(g.id)) {
			return offerPremature
		}
	case g.id > offered.id || g.phase == phaseDamaged:
		return offerForLostReplica
	case g.phase != phaseRunning:
		return offerPremature
	case g.applied.Index >= offered.applied.Index:
		return offerRedundant
	}
	return offerAcceptable
}

// checkOffer reports whether the snapshot is acceptable, and otherwise ends the transfer.
func (r *snapshotReceiver) checkOffer() bool {
	verdict := offerPremature
	if r.node.disk.isLogAvailable() {
		verdict = r.evaluateOffer()
	}
	switch verdict {
	case offerPremature:
		r.finishTransfer()
	case offerRedundant:
		r.node.disk.wal.AfterSync(func() { r.finishWithResult(protocol.SnapshotInstalled) })
	case offerForLostReplica:
		r.finishWithResult(protocol.SnapshotReplicaLost)
	}
	return verdict == offerAcceptable
}

func (r *snapshotReceiver) OnMessage(_ *link.Link, message protocol.Message) {
	if r.node.isClosed {
		return
	}
	if offer, ok := message.(*protocol.SnapshotOffer); ok && r.position.id == 0 {
		r.onOffer(offer)
	} else if chunk, ok := message.(*protocol.SnapshotChunk); ok && r.writer != nil && !r.isWriting && r.pendingChunk == nil {
		r.onChunk(chunk)
	} else {
		r.finishTransfer()
	}
}

func (r *snapshotReceiver) OnClose(*link.Link, error) { r.finishTransfer() }

func (r *snapshotReceiver) onOffer(offer *protocol.SnapshotOffer) {
	n := r.node
	r.shard = offer.Shard
	r.position = position{id: offer.To, applied: offer.Applied, configuration: configuration{offer.Configuration}, history: offer.History}
	if g := n.groups[r.shard]; g != nil {
		g.observeHistory(offer.To, offer.History)
	}
	if g := n.groups[r.shard]; g != nil && g.isOtherHistory(committedPrefix{r.position.applied, r.position.configuration}) {
		g.markDamaged(errDiverged)
	}
	if n.isReceiving(r.shard) || len(n.receivers) >= maxSnapshotCount || n.disk.areAppendsPaused || !n.canBeginSnapshot(r.shard) {
		r.finishTransfer()
	} else if r.checkOffer() {
		n.receivers = append(n.receivers, r)
		r.writer = n.machine.BeginRestore(r.shard)
		n.disk.wal.AfterSync(r.requestChunk) // the startup record precedes the first position
	}
}

func (r *snapshotReceiver) requestChunk() {
	r.link.Send(&protocol.SnapshotReply{Result: protocol.SnapshotContinue})
}

func (r *snapshotReceiver) onChunk(chunk *protocol.SnapshotChunk) {
	r.receivedBytes += uint64(len(chunk.Data))
	r.pendingChunk = chunk
	if r.hasSpaceForChunk() {
		r.writePendingChunk()
	}
}

func (r *snapshotReceiver) writePendingChunk() {
	n, chunk := r.node, r.pendingChunk
	budget, size := &n.disk.snapshotBudget, uint64(len(chunk.Data))
	budget.unmeasuredBytes += size
	budget.writingBytes += size
	r.pendingChunk = nil
	r.isWriting = true
	r.writer.Write(chunk.Data, n.guardCallback(func(err error) {
		budget.writingBytes -= size
		r.writeError = err
		if err == nil && chunk.IsLast {
			n.operations.enqueueOperation(r.installSnapshot)
			return
		}
		r.isWriting = false
		if err != nil {
			n.logger.Warn("cannot store a snapshot", "shard", r.shard, "error", err)
		}
		if err != nil || r.link.IsClosed() {
			r.finishTransfer()
		} else {
			r.requestChunk()
		}
	}))
}

func (r *snapshotReceiver) installSnapshot(finishOperation func()) {
	n, g := r.node, r.node.groups[r.shard]
	r.isWriting = false
	if !r.checkOffer() {
		finishOperation()
		return
	}
	if g != nil && g.phase != phaseDamaged {
		g.stopRaft(phaseInstalling)
		g.processReady()
	}
	r.isWriting, n.lastCreated[r.shard] = true, r.position.id
	r.writer.Commit(r.position.encode(r.shard), n.guardCallback(func(err error) {
		defer finishOperation()
		r.isWriting, r.writer = false, nil
		if err != nil {
			n.logger.Warn("cannot install a snapshot", "shard", r.shard, "error", err)
			if errors.Is(err, ErrStateUnchanged) && g != nil && g.id == r.position.id && g.phase == phaseInstalling {
				g.logEndAtFailedInstallation = g.log.getEnd()
				g.startRaft()
			} else {
				n.ReportCorruption(r.shard, fmt.Errorf("installing a snapshot failed: %w", err))
			}
			r.finishTransfer()
			return
		}
		if g != nil && g.id == r.position.id {
			g.damage, g.isAppliedStateLost = nil, false // corruption reported meanwhile concerned the replaced state
			g.isStoredStateDiscarded = false
			g.setDurablePosition(r.position)
		} else {
			g = n.addGroup(r.shard, r.position)
			g.skipRecovery()
		}
		g.startRaft()
		n.disk.countLogBytes(g.appendRecord(g.applied.Index))
		if n.disk.shortage.shard == r.shard {
			n.disk.shortage = replicaShortage{}
		}
		n.metrics.installedSnapshots.Inc()
		r.finishWithResult(protocol.SnapshotInstalled)
	}))
}

func (r *snapshotReceiver) finishWithResult(result protocol.SnapshotResult) {
	r.link.Send(&protocol.SnapshotReply{Result: result})
	r.finishTransfer()
}

// finishTransfer ends the transfer. If a write is in progress, its completion calls it again.
func (r *snapshotReceiver) finishTransfer() {
	r.link.Close()
	if r.isWriting || r.node.isClosed {
		return
	}
	if r.writer != nil {
		r.recordShortage()
		r.writer.Abort()
		r.writer = nil
	}
	r.node.receivers = cloneWithout(r.node.receivers, r)
}
