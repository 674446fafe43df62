package replication

import (
	"cmp"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// checkpointRequests lets concurrent requests share one checkpoint.
type checkpointRequests struct {
	// isQueued says that a checkpoint which has not begun is in Node.operations. waiters wait for it.
	isQueued bool
	waiters  []func(error)
}

// checkpointState decides when the next checkpoint is due.
type checkpointState struct {
	// logBytes were appended since the last checkpoint began, and coveredBytes
	// before that, if it has not succeeded yet.
	logBytes, coveredBytes int
	finishedAt             tick
	err                    error
}

func (c *checkpointState) isDue(now tick) bool {
	elapsed := now - max(c.finishedAt, firstTick)
	return c.err != nil && elapsed >= retryInterval || c.logBytes > 0 && elapsed >= checkpointInterval
}

// guardCallback returns a callback for the state machine that does nothing once the node has closed.
func (n *Node) guardCallback(callback func(error)) func(error) {
	return func(err error) {
		if !n.isClosed {
			callback(err)
		}
	}
}

// RequestCheckpoint starts a checkpoint soon, for a state machine that needs to free memory.
func (n *Node) RequestCheckpoint() {
	if n.disk.checkpoints.err == nil { // otherwise tickCheckpoints retries at its own rate
		n.queueCheckpoint()
	}
}

// requestCheckpoint calls done with the result of a checkpoint that begins after this call.
func (n *Node) requestCheckpoint(done func(error)) {
	n.checkpointRequests.waiters = append(n.checkpointRequests.waiters, done)
	n.RequestCheckpoint()
}

func (n *Node) queueCheckpoint() {
	if !n.checkpointRequests.isQueued {
		n.checkpointRequests.isQueued = true
		n.operations.enqueueOperation(n.runCheckpoint)
	}
}

func (n *Node) tickCheckpoints() {
	if n.operations.isIdle() && n.disk.checkpoints.isDue(n.now) {
		n.queueCheckpoint()
	}
}

func (n *Node) runCheckpoint(finish func()) {
	c := &n.disk.checkpoints
	waiters := n.checkpointRequests.waiters
	n.checkpointRequests = checkpointRequests{}
	c.coveredBytes, c.logBytes = c.coveredBytes+c.logBytes, 0

	var encoded []Position
	positions := map[*group]position{}
	for _, g := range n.sortedGroups {
		// A damaged replica's applied entries are committed too, and only a checkpoint frees their memory.
		hasCommittedState := g.phase == phaseRunning || g.phase == phaseRecovering || g.phase == phaseDamaged && !g.isAppliedStateLost
		if g.phase == phaseCreating || hasCommittedState && g.applied != g.durable.applied {
			positions[g], encoded = g.position, append(encoded, g.encode(g.shard))
		}
	}
	releaseLog := n.rewriteLogTails()
	n.machine.Checkpoint(encoded, n.guardCallback(func(err error) {
		if err != nil && c.err == nil {
			n.logger.Error("a checkpoint failed, so the store refuses writes", "error", err)
		}
		c.err, c.finishedAt = err, n.now
		if err == nil {
			n.completeCheckpoint(positions)
			n.disk.wal.AfterSync(releaseLog)
		}
		finish()
		for _, done := range waiters {
			done(err)
		}
	}))
}

// rewriteLogTails logs again whatever the checkpoint that is about to begin does not
// cover, so that idle shards hold on to no segment. It returns the function that
// releases the earlier records, once the new ones and the checkpoint are durable.
func (n *Node) rewriteLogTails() (releaseLog func()) {
	if !n.disk.isLogAvailable() {
		return func() {}
	}
	sequence := n.disk.wal.GetNextSequence()
	n.appendStartupRecord()
	for _, g := range n.sortedGroups {
		if g.phase == phaseRunning {
			g.appendRecord(g.applied.Index)
		} else if g.phase != phaseCreating {
			g.appendRecord(g.durable.applied.Index)
		}
	}
	return func() { n.disk.wal.Release(sequence) }
}

func (n *Node) completeCheckpoint(positions map[*group]position) {
	n.disk.checkpoints.coveredBytes = 0
	n.metrics.checkpoints.Inc()
	for _, g := range n.sortedGroups {
		if p, ok := positions[g]; ok {
			g.durable = p
			if g.phase == phaseCreating {
				g.startRecovery()
			}
		}
	}
	n.compactEntries()
	if !slices.ContainsFunc(n.sortedGroups, func(g *group) bool { return g.damage != nil }) {
		n.disk.wal.EndQuarantine()
	}
}

// compactEntries frees the checkpointed entries that no replica is likely to need. If
// the others exceed the memory limit, the largest logs lose those too.
func (n *Node) compactEntries() {
	excess := -retainedCheckpointCount * n.config.CheckpointBytes
	for _, g := range n.sortedGroups {
		g.log.compactEntries(min(g.durable.applied.Index, g.estimateReplicatedIndex()))
		excess += g.log.size
	}
	largestFirst := slices.Clone(n.sortedGroups)
	slices.SortStableFunc(largestFirst, func(a, b *group) int { return cmp.Compare(b.log.size, a.log.size) })
	for _, g := range largestFirst {
		// The receiver of a snapshot needs the entries that follow it, or it starts over.
		isSending := slices.ContainsFunc(n.senders, func(s *snapshotSender) bool { return s.group == g })
		if excess > 0 && !isSending || excess > maxCheckpointBacklog {
			excess -= g.log.size
			g.log.compactEntries(g.durable.applied.Index)
			excess += g.log.size
		}
	}
}

// estimateReplicatedIndex returns an index that every member probably has.
func (g *group) estimateReplicatedIndex() uint64 {
	index := g.applied.Index
	if g.leader != nil {
		for _, f := range g.leader.followers {
			if !f.isLost {
				index = min(index, f.match)
			}
		}
		return index
	}
	// A follower may become the leader. Live members trail by one flow control window at most.
	isDown := func(r protocol.Replica) bool {
		return r.Node != g.env.id && !g.env.peers.findOrAdd(r.Node).isAlive(g.env.now)
	}
	if slices.ContainsFunc(g.configuration.Replicas, isDown) {
		return 0
	}
	return index - min(index, maxInflightMessages)
}
