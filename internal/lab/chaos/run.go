// Package chaos is the command "roomd chaos": it injects faults into a local cluster
// of real processes under load, and checks what the clients saw against each promise.
//
// A run is a sequence of rounds. A round injects overlapping faults, repairs them, and
// waits until the cluster is healthy. The seed determines the rounds but not the
// timing of the processes; for exact replay there is the simulator.
//
// No fault needs root. Processes get signals, links pass through proxies in this
// process, and package faultfile reaches disks and clocks.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// No round starts during the warmupDuration at the start of the load, or the cooldownDuration at its end.
	warmupDuration   = time.Second
	cooldownDuration = 3 * time.Second
	// stepTimeout is how long a fault waits for its handoff step, which another fault may prevent.
	stepTimeout = time.Second
)

// run is one invocation of the command.
type run struct {
	seed          uint64
	duration      time.Duration
	profile       *profile
	progress      io.Writer
	historyWriter *history.Writer

	// loop runs the clients, the checker and the operator.
	loop      env.Loop
	cluster   *cluster
	workload  *workload.Workload
	generator *loadgen.Generator
	checker   *history.Checker
	probe     *probe.Client
	messages  *probe.MessageClient
	copies    *probe.CopyClient
	startTime time.Time
	result    result
}

// executeRounds fills in r.result. It returns an error only if the run could not start or was interrupted.
func (r *run) executeRounds(ctx context.Context, binary, directory string) error {
	loop, err := reactor.Start()
	if err != nil {
		return err
	}
	defer loop.Stop()
	r.loop, r.cluster = loop, &cluster{directory: directory, network: newNetwork(), proxies: map[string]*proxy{}}
	defer r.cluster.runCleanups()
	if err := r.setUp(ctx, binary); err != nil {
		return err
	}
	r.startProbe()
	r.generator.BeginLoad(0)
	r.startTime = time.Now()
	if err = r.runRounds(ctx); err == nil {
		r.callOnLoop(r.probe.Finish)
		r.callOnLoop(r.messages.Finish)
		r.callOnLoop(r.copies.Finish)
		sleepFor(ctx, r.duration-time.Since(r.startTime))
		err = errors.Join(waitUntil(ctx, r.checkClientsDone), waitUntil(ctx, r.checkProbeDone))
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	r.result.addFailure(err)
	r.result.addFailure(r.cluster.checkLogs())
	r.callOnLoop(r.collectVerdicts)
	return nil
}

func (r *run) callOnLoop(callback func()) {
	done := make(chan struct{})
	r.loop.Post(func() {
		defer close(done)
		callback()
	})
	<-done
}

func (r *run) setUp(ctx context.Context, binary string) error {
	if err := r.cluster.startProcesses(ctx, binary, r.loop); err != nil {
		return err
	}
	if _, err := r.cluster.waitUntilHealthy(ctx); err != nil {
		return fmt.Errorf("the new cluster is not healthy: %w", err)
	}
	if err := r.checkProbeType(ctx); err != nil {
		return err
	}
	if err := r.startLoad(); err != nil {
		return err
	}
	return waitUntil(ctx, r.checkClientsReady)
}

func (r *run) getRemainingFaultTime() time.Duration {
	return r.duration - cooldownDuration - time.Since(r.startTime)
}

// runRounds stops at the first round from which the cluster does not recover.
func (r *run) runRounds(ctx context.Context) error {
	var mover sync.WaitGroup
	defer mover.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	mover.Go(func() { r.moveRooms(ctx) })
	rounds := newSchedule(r.seed, r.profile, r.cluster.nodes)
	for sleepFor(ctx, warmupDuration); ctx.Err() == nil && r.getRemainingFaultTime() > 0; {
		round, err := r.runRound(ctx, rounds.planRound())
		r.result.Rounds = append(r.result.Rounds, round)
		if err != nil {
			return fmt.Errorf("the cluster did not recover from round %d: %w", len(r.result.Rounds), err)
		}
		progress := r.generator.GetProgress()
		fmt.Fprintf(r.progress, "%v of %v: %d rounds, %d edits, %d closes, %d violations\n", time.Since(r.startTime).Round(time.Second),
			r.duration, len(r.result.Rounds), progress.EditCount, progress.CloseCount, progress.ViolatedRoomCount)
	}
	return nil
}

func (r *run) runRound(ctx context.Context, plan []plannedFault) (roundResult, error) {
	round := roundResult{Start: time.Since(r.startTime), Faults: make([]faultResult, len(plan))}
	faultContext, cancel := context.WithTimeout(ctx, maxFaultDuration+recoveryTimeout)
	defer cancel()
	failures := make([]error, len(plan))
	var faults sync.WaitGroup
	for index, planned := range plan {
		faults.Go(func() { round.Faults[index], failures[index] = r.runFault(faultContext, planned) })
	}
	faults.Wait()
	err := errors.Join(failures...)
	if err == nil {
		repairTime := time.Now()
		var healthySince time.Time
		healthySince, err = r.cluster.waitUntilHealthy(ctx)
		round.Recovery = healthySince.Sub(repairTime)
	}
	round.End = time.Since(r.startTime)
	return round, err
}

func (r *run) runFault(ctx context.Context, planned plannedFault) (faultResult, error) {
	outcome := faultResult{Kind: planned.kind.name}
	sleepFor(ctx, planned.startDelay)
	if planned.step != nil && r.waitForStep(ctx, planned) {
		outcome.HandoffStep = planned.step.name
	}
	planned.duration = min(planned.duration, max(r.getRemainingFaultTime(), minFaultDuration))
	f := &fault{plannedFault: planned, cluster: r.cluster, recordSuspension: r.recordSuspension, random: rand.New(rand.NewPCG(planned.seed, 0))}
	outcome.Start = time.Since(r.startTime)
	err := planned.kind.run(f, ctx)
	outcome.End = time.Since(r.startTime)
	outcome.Node = f.target.ID // a fault may replace its target
	outcome.Detail = f.detail
	outcome.IsIncomplete = f.isIncomplete
	if planned.kind.isStaleDisk {
		record := &history.Record{Time: outcome.End, Kind: history.KindStaleDisk, Detail: outcome.Node}
		r.loop.Post(func() { r.observeRecord(record) })
	}
	return outcome, err
}

// waitForStep reports whether the step occurred. A host must take part in it.
func (r *run) waitForStep(ctx context.Context, planned plannedFault) bool {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	participant := ""
	if planned.target.Role == protocol.RoleHost {
		participant = planned.target.ID
	}
	return r.cluster.network.waitForMessage(ctx, planned.step.messageType, participant)
}

// collectVerdicts runs on the loop and ends the history. If the clients are not done, only safety is checked.
func (r *run) collectVerdicts() {
	r.result.StartTime, r.result.Report, r.checker = r.startTime, r.checker.Finish(), nil
	r.result.addFailure(r.result.Report.Err())
	violations := r.probe.Verify()
	r.result.ObjectModel = objectModelResult{IsViolated: violations != nil, EventCounts: maps.Clone(r.probe.GetEventCounts())}
	r.result.addFailure(violations)
	violations = r.messages.Verify()
	r.result.Messages = messageResult{IsViolated: violations != nil, Count: r.messages.CountMessages()}
	r.result.addFailure(violations)
	violations = r.copies.Verify()
	r.result.Copies = copyResult{IsViolated: violations != nil, Count: r.copies.CountCopies()}
	r.result.addFailure(violations)
	if r.generator.IsDone() {
		r.result.addLoad(r.generator.GetResult(), r.profile)
	}
}
