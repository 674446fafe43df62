package admin

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The steps of a [ForcedRecovery].
var (
	// PrepareRecovery chooses a replica and has its store stage the recovery. It has no lasting effect.
	// It first watches the shard for 3 seconds, and is refused if the shard has a leader at any time.
	PrepareRecovery = Method[ForceRecoverRequest, RecoveryPlan]{Name: "prepare-recovery", AllowsStandby: true}
	// DecideRecovery stops every replica of the shard for good. They keep their data until a recovered replica replaces them.
	DecideRecovery = Method[RecoveryPlan, struct{}]{Name: "decide-recovery", AllowsStandby: true}
	// CommitRecovery makes the staged replica the shard's only voter. Repeat it until that is complete.
	CommitRecovery = Method[RecoveryPlan, protocol.RecoveryProgress]{Name: "commit-recovery", AllowsStandby: true}
)

// ForceRecoverRequest is the request of [PrepareRecovery].
type ForceRecoverRequest struct {
	Shard protocol.ShardID `json:"shard"`
	// Store is empty for the reachable replica with the most recent log.
	Store protocol.NodeID `json:"store,omitempty"`
	// StoppedControllers are addresses at which no controller runs. All others must record the recovery first.
	StoppedControllers []string `json:"stopped_controllers,omitempty"`
	// StoppedGateways do not run. All other gateways must confirm the recovery first.
	StoppedGateways []protocol.NodeID `json:"stopped_gateways,omitempty"`
}

// RecoveryPlan identifies a recovery that Store has staged.
type RecoveryPlan struct {
	protocol.PreparedRecovery
	Request ForceRecoverRequest `json:"request"`
	Store   protocol.NodeID     `json:"store"`
}

// ForceRecoverResult identifies the replica that a [ForcedRecovery] chose.
type ForceRecoverResult struct {
	Shard     protocol.ShardID `json:"shard"`
	Store     protocol.NodeID  `json:"store"`
	LastTerm  uint64           `json:"last_term"`
	LastIndex uint64           `json:"last_index"`
}

// ForcedRecovery restarts a shard that has lost its quorum from one replica, which can lose acknowledged writes.
//
// Invariant: a recovery does not complete after it has reported an error. Only this client sends [CommitRecovery], and
// once it has, it waits without a time limit for the store's answer or exit.
type ForcedRecovery struct {
	Client  *Client
	Request ForceRecoverRequest
	// Timeout limits each request before the commit. Zero means no limit.
	Timeout time.Duration
	// OnDecision, if set, is called before the first request that has an effect.
	OnDecision func(ForceRecoverResult)
	// OnCommitDelay, if set, is called with each timeout or cancellation that the commit ignores.
	OnCommitDelay func(cause error)

	phase  recoveryPhase
	result ForceRecoverResult
	done   func(ForceRecoverResult, error)
}

type recoveryPhase uint8

const (
	recoveryPreparing recoveryPhase = iota
	recoveryDeciding
	recoveryCommitting
	recoveryFinished
)

// Start runs the recovery, and passes the outcome to done. It must be called on the client's loop.
func (r *ForcedRecovery) Start(done func(ForceRecoverResult, error)) {
	r.done = done
	Start(r.Client, PrepareRecovery, r.Request, r.Timeout, func(plan RecoveryPlan, err error) {
		if err != nil {
			r.finishRecovery(err)
		} else if r.phase == recoveryPreparing {
			r.decidePlan(plan)
		}
	})
}

// Cancel ends the recovery with cause, unless its commit has been sent. It must be called on the client's loop.
func (r *ForcedRecovery) Cancel(cause error) {
	if r.phase != recoveryCommitting {
		r.finishRecovery(cause)
	} else if r.OnCommitDelay != nil {
		r.OnCommitDelay(cause)
	}
}

func (r *ForcedRecovery) decidePlan(plan RecoveryPlan) {
	r.phase = recoveryDeciding
	r.result = ForceRecoverResult{Shard: r.Request.Shard, Store: plan.Store, LastTerm: plan.LastEntry.Term, LastIndex: plan.LastEntry.Index}
	if r.OnDecision != nil {
		r.OnDecision(r.result)
	}
	Start(r.Client, DecideRecovery, plan, r.Timeout, func(_ struct{}, err error) {
		if err != nil {
			r.finishRecovery(err)
		} else if r.phase == recoveryDeciding {
			r.phase = recoveryCommitting
			r.commitPlan(plan)
		}
	})
}

func (r *ForcedRecovery) finishRecovery(err error) {
	lastPhase := r.phase
	r.phase = recoveryFinished
	switch {
	case lastPhase == recoveryFinished:
	case err == nil:
		r.done(r.result, nil)
	case lastPhase == recoveryPreparing:
		r.done(ForceRecoverResult{}, err)
	default:
		r.done(ForceRecoverResult{}, fmt.Errorf("%w; the recovery does not continue, but it may have stopped the shard's replicas: "+
			`if "roomd status" shows the shard without a leader, repeat the command`, err))
	}
}

func (r *ForcedRecovery) commitPlan(plan RecoveryPlan) {
	Start(r.Client, CommitRecovery, plan, r.Timeout, func(progress protocol.RecoveryProgress, err error) {
		isTimeout := errors.Is(err, context.DeadlineExceeded)
		if isTimeout && r.OnCommitDelay != nil {
			r.OnCommitDelay(err)
		}
		if isTimeout || err == nil && !progress.IsComplete {
			r.commitPlan(plan)
		} else {
			r.finishRecovery(err)
		}
	})
}
