package benchcli

import (
	"context"
	"crypto/rand"
	"fmt"
	"runtime"
	"runtime/debug"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
)

const (
	maxDefaultLoopCount = 12
	maxLoopCount        = 1024
	maxProcessCount     = 256

	pollInterval     = 50 * time.Millisecond
	progressInterval = 2 * time.Second
	// The setup fails after setupStallTimeout without progress, or after
	// unreachableTimeout if dials have failed and none has succeeded.
	setupStallTimeout  = 40 * time.Second
	unreachableTimeout = 5 * time.Second
)

// runLoad runs the workload and its schedule on t.
func (b *benchmark) runLoad(ctx context.Context, t *target) (*runResult, error) {
	config := b.newGeneratorConfig(t)
	if b.settings.processCount > 1 {
		return b.runWithChildren(ctx, t, config)
	}
	return b.runGenerator(ctx, t, config, func() (time.Time, error) {
		if b.settings.startUnixTime != 0 {
			return time.Unix(b.settings.startUnixTime, 0), nil
		}
		return time.Now().Add(pollInterval), nil
	})
}

// runGenerator runs this process's part of the workload. After the setup, chooseStartTime says when the load starts.
func (b *benchmark) runGenerator(ctx context.Context, t *target, config loadgen.Config, chooseStartTime func() (time.Time, error)) (*runResult, error) {
	debug.SetGCPercent(garbageCollectionPercent)
	events, err := newSchedule(t, &config)
	if err != nil {
		return nil, err
	}

	var loops []env.Loop
	for range b.settings.getLoopCount() {
		loop, err := reactor.Start()
		if err != nil {
			return nil, err
		}
		defer loop.Stop()
		loops = append(loops, loop)
	}
	meter := newUsageMeter(t.getManifest)
	generator, err := loadgen.Start(loops, config)
	if err != nil {
		return nil, err
	}
	result := &runResult{Format: resultFormat}
	if err := b.waitForSetup(ctx, generator, result); err != nil {
		return nil, err
	}
	loadStart, err := chooseStartTime()
	if err != nil {
		return nil, err
	}

	generator.BeginLoad(time.Until(loadStart))
	measurementStart := loadStart.Add(b.workload.Warmup)
	result.measurementStart = measurementStart
	eventResults := make(chan []eventResult, 1)
	go func() { eventResults <- events.runEvents(ctx, measurementStart) }()
	err = b.waitForLoad(ctx, generator, meter, measurementStart)
	result.Events = <-eventResults
	if err != nil {
		return nil, err
	}
	result.Load, result.Usage, result.hostFaultTimes = generator.GetResult(), meter.listUsage(), events.listHostFaultTimes(result.Events, measurementStart)
	return result, nil
}

func (b *benchmark) newGeneratorConfig(t *target) loadgen.Config {
	runID := strings.ToLower(rand.Text()[:8])
	if b.settings.generatorCount > 1 {
		runID = fmt.Sprint(b.settings.startUnixTime)
	}
	return loadgen.Config{
		Workload:           b.workload,
		Gateways:           t.gatewayURLs,
		UnaffectedGateways: b.settings.unaffectedGatewayURLs,
		HasRoomAffinity:    b.settings.hasRoomAffinity,
		AuthorityPEM:       t.authorityPEM,
		RoomPrefix:         "bench-" + runID + "-",
		Index:              b.settings.generatorIndex,
		Count:              b.settings.generatorCount,
		CheckOptions:       b.settings.checkOptions.ExtendPauses(sumGatewayPauses(t, b.workload.Schedule)),
		SettleTimeout:      b.settings.settleTimeout,
		OnRecord:           b.onRecord,
		KeepsEditSpans:     t.moveTracePath != "",
	}
}

// pollUntil calls isDone every pollInterval until it holds, and showProgress every progressInterval.
func pollUntil(ctx context.Context, isDone func() bool, showProgress func()) error {
	poll, progress := time.Tick(pollInterval), time.Tick(progressInterval)
	for !isDone() {
		select {
		case <-poll:
		case <-progress:
			showProgress()
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// waitForSetup returns when every socket has joined. With --start-at, it does not wait past that time.
func (b *benchmark) waitForSetup(ctx context.Context, generator *loadgen.Generator, result *runResult) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var progress loadgen.Progress
	setupStart, lastProgressTime := time.Now(), time.Now()
	startTime, hasStartTime := time.Unix(b.settings.startUnixTime, 0), b.settings.startUnixTime != 0
	err := pollUntil(ctx, func() bool {
		previous := progress
		progress = generator.GetProgress()
		if progress.ReadyCount > previous.ReadyCount || progress.EditCount > previous.EditCount {
			lastProgressTime = time.Now()
		}
		isUnreachable := progress.LastDialFailure != "" && progress.ReadyCount == 0 && progress.EditCount == 0
		if stall := time.Since(lastProgressTime); stall > setupStallTimeout || isUnreachable && stall > unreachableTimeout {
			fail(fmt.Errorf("only %d of %d sockets joined, and none for %v; last dial failure: %q",
				progress.ReadyCount, progress.SocketCount, stall.Round(time.Second), progress.LastDialFailure))
		}
		return generator.IsReady() || hasStartTime && time.Until(startTime) < 2*pollInterval
	}, func() {
		b.printProgress("setup: %d of %d sockets joined", progress.ReadyCount, progress.SocketCount)
	})
	if err != nil {
		return err
	}
	progress = generator.GetProgress()
	if progress.ReadyCount < progress.SocketCount {
		result.Warnings = append(result.Warnings, fmt.Sprintf("generator %d had joined only %d of %d sockets at --start-at",
			b.settings.generatorIndex, progress.ReadyCount, progress.SocketCount))
	}
	b.printProgress("setup: %d sockets joined in %v", progress.ReadyCount, time.Since(setupStart).Round(pollInterval))
	if !hasStartTime {
		runtime.GC() // of the setup's garbage, which would otherwise be collected during the measurement
	}
	return nil
}

func (b *benchmark) waitForLoad(ctx context.Context, generator *loadgen.Generator, meter *usageMeter, measurementStart time.Time) error {
	previous := generator.GetProgress()
	return pollUntil(ctx, func() bool {
		if elapsed := time.Since(measurementStart); elapsed >= 0 && elapsed <= b.workload.Duration {
			meter.takeSample()
		}
		return generator.IsDone()
	}, func() {
		progress, elapsed := generator.GetProgress(), time.Since(measurementStart)
		phase := fmt.Sprintf("%v of %v", elapsed.Round(time.Second), b.workload.Duration)
		switch {
		case elapsed < -b.workload.Warmup:
			phase = "waiting for --start-at"
		case elapsed < 0:
			phase = "warmup"
		case elapsed > b.workload.Duration:
			phase = "settling"
		}
		b.printProgress("%s: %.0f edits/s, %.0f deliveries/s, %d closes, %d violations", phase,
			float64(progress.EditCount-previous.EditCount)/progressInterval.Seconds(),
			float64(progress.DeliveryCount-previous.DeliveryCount)/progressInterval.Seconds(),
			progress.CloseCount, progress.ViolatedRoomCount)
		previous = progress
	})
}
