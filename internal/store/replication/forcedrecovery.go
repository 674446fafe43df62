package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// RecoveryLease is how long a store waits for the next order of a forced recovery, on its own clock.
	RecoveryLease = 3 * time.Second
	// recoveryOrderTimeout bounds the wait within one order, so that the next arrives before the lease expires.
	recoveryOrderTimeout = tick(2 * time.Second / tickInterval)
)

var errLeaseExpired = fmt.Errorf("the store had no order from the command for %v", RecoveryLease)

// recoveryAttempt makes a store's replica the only voter of its shard, with whatever data it has. That can lose
// acknowledged writes, so every step needs an order from the operator's command:
//
//	staging -> prepared -> decided -> queued -> committing -> complete
//
// Invariant: the store never takes a step by itself, and the new replica exists only after every controller has recorded
// the exclusion of the others. If an order is late by [RecoveryLease], the recovery is canceled.
//
// Suppose that the store is paused while it stages. The command times out, and the operator starts the other stores
// instead. When the store resumes, it finishes staging, gets no further order, and deletes the staged files.
type recoveryAttempt struct {
	protocol.ForcedRecovery
	state attemptState
	// source is the replica that is replaced. It stays in phaseStaged until the recovery has ended.
	source *group
	// position is the first one of the new replica.
	position position
	staged   StagedRecovery
	leaseEnd env.Instant
	// failure is the cause of attemptCanceled or attemptUndetermined.
	failure error
}

type attemptState uint8

const (
	attemptStaging    attemptState = iota
	attemptPrepared                // no other node knows of the recovery
	attemptDecided                 // it excludes every replica of the shard, also the source
	attemptQueued                  // its commit waits for other changes of the durable state
	attemptCommitting              // it can no longer be canceled
	attemptComplete
	attemptCanceled
	// attemptUndetermined follows a commit that failed and may be durable. Only a restart shows which replica is on disk.
	attemptUndetermined
)

func (f *recoveryAttempt) isCancelable() bool {
	return f.state == attemptPrepared || f.state == attemptDecided || f.state == attemptQueued
}

func (f *recoveryAttempt) explainWait() string {
	if f.state == attemptUndetermined {
		return f.failure.Error()
	}
	return fmt.Sprintf("the forced recovery of shard %d is pending, and is canceled unless its command continues", f.Shard)
}

// PrepareRecovery stages a forced recovery of shard from this node's replica. It changes nothing durable, tells no
// other node, and cancels an earlier recovery of shard that is not committing yet.
func (n *Node) PrepareRecovery(shard protocol.ShardID, done func(protocol.PreparedRecovery, error)) {
	if earlier := n.forcedRecoveries[shard]; earlier != nil && earlier.isCancelable() {
		n.cancelRecovery(earlier, errors.New("another command has prepared one"))
	}
	n.operations.enqueueOperation(func(finish func()) {
		n.stageRecovery(shard, func(prepared protocol.PreparedRecovery, err error) {
			finish()
			done(prepared, err)
		})
	})
}

func (n *Node) stageRecovery(shard protocol.ShardID, done func(protocol.PreparedRecovery, error)) {
	if err := n.checkForcible(shard); err != nil {
		done(protocol.PreparedRecovery{}, err)
		return
	}
	g := n.groups[shard]
	position, fence := n.planSoleVoter(g, n.chooseNextGeneration(shard))
	f := &recoveryAttempt{ForcedRecovery: position.history.GetLatest(shard), source: g, position: position}
	n.forcedRecoveries[shard] = f
	g.stopRaft(phaseStaged)
	g.processReady()
	if err := g.applyWholeLog(); err != nil {
		n.cancelRecovery(f, err)
		done(protocol.PreparedRecovery{}, err)
		return
	}
	n.machine.StageRecovery(position.encode(shard), fence, func(staged StagedRecovery, err error) {
		switch {
		case n.isClosed:
		case err != nil:
			n.cancelRecovery(f, err)
			done(protocol.PreparedRecovery{}, f.failure)
		default:
			f.state, f.staged, f.leaseEnd = attemptPrepared, staged, n.loop.Now().Add(RecoveryLease)
			done(protocol.PreparedRecovery{Recovery: f.ForcedRecovery, LastEntry: g.log.getEnd()}, nil)
		}
	})
}

func (n *Node) checkForcible(shard protocol.ShardID) error {
	switch g := n.groups[shard]; {
	case int(shard) >= len(n.view.Shards):
		return fmt.Errorf("replication: shard %d is not among the %d shards of this store's view", shard, len(n.view.Shards))
	case n.continuity.HasUnlistedWitness():
		return fmt.Errorf("replication: restart the store with all controllers in --controllers, "+
			"because each must record the recovery of shard %d", shard)
	case g == nil || g.phase == phaseCreating || g.phase == phaseDropping:
		return fmt.Errorf("replication: the store has no replica of shard %d", shard)
	case g.isAppliedStateLost:
		return fmt.Errorf("replication: restart the store first, so that it reloads shard %d: %w", shard, g.damage)
	case g.phase == phaseStaged:
		return errors.New(n.forcedRecoveries[shard].explainWait())
	}
	return n.disk.checkWritable()
}

// DecideRecovery excludes every replica of the shard of recovery, which this node must have prepared.
// Unless it fails, the caller must send recovery to every witness, and then call [Node.AwaitWitnesses].
func (n *Node) DecideRecovery(recovery protocol.ForcedRecovery) error {
	f, err := n.renewLease(recovery)
	if err == nil && f.state == attemptPrepared {
		n.logger.Warn("excluding the replicas of a shard for a forced recovery", "shard", f.Shard)
		f.state = attemptDecided
		n.AddForcedRecoveries(protocol.ForcedRecoveries{recovery})
	}
	return err
}

// AwaitWitnesses calls done once every witness has recorded recovery. One that had not could let an excluded replica
// restart and serve beside another. stoppedWitnesses are exempt on the operator's word.
func (n *Node) AwaitWitnesses(recovery protocol.ForcedRecovery, stoppedWitnesses []string, done func(error)) {
	listMissing := func() []string {
		missing := n.continuity.ListWitnessesWithoutGeneration(recovery.Shard, recovery.Generation)
		return slices.DeleteFunc(missing, func(address string) bool { return slices.Contains(stoppedWitnesses, address) })
	}
	n.waitUntil(recoveryOrderTimeout, func() bool { return n.isClosed || len(listMissing()) == 0 }, func() {
		switch missing := listMissing(); {
		case n.isClosed:
		case len(missing) > 0:
			done(fmt.Errorf("the controllers at %v have not recorded the recovery of shard %d", missing, recovery.Shard))
		default:
			_, err := n.renewLease(recovery)
			done(err)
		}
	})
}

// CommitRecovery stores the new replica of recovery, which must be decided. If that takes long, done reports that it
// is incomplete, and the call must be repeated. After an error, this process does not complete the recovery.
func (n *Node) CommitRecovery(recovery protocol.ForcedRecovery, done func(protocol.RecoveryProgress, error)) {
	if g := n.groups[recovery.Shard]; g != nil && g.getOwnGeneration() == recovery.Generation {
		n.deferCallback(func() { done(protocol.RecoveryProgress{IsComplete: true}, nil) })
		return
	}
	f, err := n.renewLease(recovery)
	if err == nil && f.state == attemptPrepared {
		err = fmt.Errorf("replication: the recovery of shard %d has not been decided", f.Shard)
	}
	if err != nil {
		n.deferCallback(func() { done(protocol.RecoveryProgress{}, err) })
		return
	}
	if f.state == attemptDecided {
		f.state = attemptQueued
		n.operations.enqueueOperation(func(finish func()) { n.runCommit(f, finish) })
	}
	hasEnded := func() bool { return n.isClosed || f.state == attemptComplete || f.failure != nil }
	n.waitUntil(recoveryOrderTimeout, hasEnded, func() {
		if !n.isClosed {
			done(protocol.RecoveryProgress{IsComplete: f.state == attemptComplete}, f.failure)
		}
	})
}

func (n *Node) runCommit(f *recoveryAttempt, finish func()) {
	if n.cancelIfInvalid(f); f.state != attemptQueued {
		finish()
		return
	}
	f.state = attemptCommitting
	f.staged.Commit(n.guardCallback(func(err error) {
		defer finish()
		f.staged = nil
		switch {
		case err == nil:
			n.logger.Warn("completed the forced recovery of a shard", "shard", f.Shard)
			f.state = attemptComplete
			n.lastCreated[f.Shard] = f.position.id
			n.addGroup(f.Shard, f.position).startRecovery()
		case errors.Is(err, ErrStateUnchanged):
			n.cancelRecovery(f, err)
		default:
			f.state = attemptUndetermined
			f.failure = fmt.Errorf("restart store %q, which cannot tell whether it has stored the recovery of shard %d: %w", n.id, f.Shard, err)
		}
	}))
}

// renewLease returns the state of recovery, or the reason why it has ended.
func (n *Node) renewLease(recovery protocol.ForcedRecovery) (*recoveryAttempt, error) {
	f := n.forcedRecoveries[recovery.Shard]
	if f == nil || f.ForcedRecovery != recovery {
		return nil, fmt.Errorf("the recovery of shard %d has been canceled: the store has restarted, or prepared another", recovery.Shard)
	}
	n.cancelIfInvalid(f)
	f.leaseEnd = n.loop.Now().Add(RecoveryLease)
	return f, f.failure
}

func (n *Node) cancelExpiredRecoveries() {
	if len(n.forcedRecoveries) == 0 {
		return
	}
	for _, g := range n.sortedGroups {
		if f := n.forcedRecoveries[g.shard]; f != nil {
			n.cancelIfInvalid(f)
		}
	}
}

// cancelIfInvalid precedes every step, because a paused process may read a late order before its next tick.
func (n *Node) cancelIfInvalid(f *recoveryAttempt) {
	isUnknown := func(other protocol.ForcedRecovery) bool {
		return !f.position.history.Contains(f.Shard, other.Generation)
	}
	switch {
	case !f.isCancelable():
	case n.loop.Now() > f.leaseEnd:
		n.cancelRecovery(f, errLeaseExpired)
	case f.source.isAppliedStateLost:
		n.cancelRecovery(f, fmt.Errorf("its replica has been damaged: %w", f.source.damage))
	case slices.ContainsFunc(n.knownRecoveries.SelectShard(f.Shard), isUnknown):
		n.cancelRecovery(f, errors.New("the store has learned of another forced recovery"))
	}
}

// cancelRecovery returns the source to its checkpoint, because uncommitted entries were applied to it.
// It has forgotten no vote or entry, so it then continues where it stopped.
func (n *Node) cancelRecovery(f *recoveryAttempt, cause error) {
	n.logger.Warn("canceling the forced recovery of a shard", "shard", f.Shard, "cause", cause)
	f.state = attemptCanceled
	f.failure = fmt.Errorf("the recovery of shard %d has been canceled: %w", f.Shard, cause)
	if f.staged != nil {
		f.staged.Abort()
		f.staged = nil
	}
	n.operations.enqueueOperation(func(finish func()) {
		defer finish()
		g := f.source
		g.applied = g.durable.applied
		g.setConfiguration(g.durable.configuration)
		if g.damage != nil {
			g.stopRaft(phaseDamaged)
		} else {
			g.stopRaft(phaseRecovering)
		}
		if g.recovery.isComplete {
			g.startRaftAfterSecondBatch()
		}
		n.machine.RevertShard(g.shard)
	})
}
