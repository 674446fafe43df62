package main

import (
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

const (
	warmup = time.Second
	// settleTimeout ends an overloaded step early. A frame that is this late fails the step.
	settleTimeout = time.Second
)

// step is one run of the load generator against new servers.
type step struct {
	system   *system
	shape    shape
	rate     float64
	duration time.Duration
}

type stepResult struct {
	// p50 and p99 run from an edit's scheduled time to its receipt by each other socket.
	p50, p99, generatorLatenessP99 time.Duration
	// cores and rssGrowth, in bytes since before the first dial, count every server process.
	cores, rssGrowth float64
	// failure is nil if every edit was confirmed, and reached every socket once and in one order.
	failure error
}

// run keeps the servers' logs and data if it returns an error.
func (s step) run(ctx context.Context) (stepResult, error) {
	directory, err := os.MkdirTemp("", "roomd-peers-")
	if err != nil {
		return stepResult{}, err
	}
	result, err := s.runInDirectory(ctx, directory)
	if err != nil {
		return result, fmt.Errorf("%w; the logs are in %s", err, directory)
	}
	line := fmt.Sprintf("%s %dx%d at %.0f/s: p50 %s, p99 %s, generator lateness p99 %s, %.1f cores", s.system, s.shape.roomCount,
		s.shape.socketsPerRoom, s.rate, formatLatency(result.p50), formatLatency(result.p99), formatLatency(result.generatorLatenessP99), result.cores)
	if result.failure != nil {
		line += "; " + result.failure.Error()
	}
	log.Print(line)
	return result, os.RemoveAll(directory)
}

func formatLatency(latency time.Duration) string {
	if latency == loadgen.Infinite {
		return "inf"
	}
	return latency.Round(100 * time.Microsecond).String()
}

func (s step) runInDirectory(ctx context.Context, directory string) (stepResult, error) {
	load, err := s.buildWorkload()
	if err != nil {
		return stepResult{}, err
	}
	d, err := newDeployment(directory, s.shape)
	if err != nil {
		return stepResult{}, err
	}
	defer d.stop()
	config, err := s.system.start(ctx, d)
	if err != nil {
		return stepResult{}, err
	}
	config.Workload, config.SettleTimeout = load, settleTimeout
	return s.generateLoad(ctx, d, config)
}

func (s step) buildWorkload() (*workload.Workload, error) {
	load, err := workload.Load("small-rooms")
	if err != nil {
		return nil, err
	}
	load.Seed, load.Warmup, load.Duration = rand.Uint64(), warmup, s.duration
	class, socketCount := &load.Classes[0], workload.Quantity(s.shape.socketsPerRoom)
	class.RoomCount, class.EditRate = s.shape.roomCount, s.rate
	class.Sockets = workload.Distribution{Min: socketCount, Max: socketCount}
	return load, load.Validate()
}

func (s step) generateLoad(ctx context.Context, d *deployment, config loadgen.Config) (result stepResult, err error) {
	var loops []env.Loop
	for range max(runtime.GOMAXPROCS(0)*3/4, 1) {
		loop, err := reactor.Start()
		if err != nil {
			return result, err
		}
		defer loop.Stop()
		loops = append(loops, loop)
	}
	initial, err := d.measureUsageAfter(ctx, 0)
	if err != nil {
		return result, err
	}
	generator, err := loadgen.Start(loops, config)
	if err != nil {
		return result, err
	}
	if err := waitUntil(ctx, "every socket has joined", generator.IsReady); err != nil {
		return result, fmt.Errorf("%w: %+v", err, generator.GetProgress())
	}
	runtime.GC()
	if *stealShare > 0 {
		defer d.startCPUSteal(ctx, config.Workload.Seed)()
	}
	generator.BeginLoad(0)
	first, err := d.measureUsageAfter(ctx, warmup)
	if err != nil {
		return result, err
	}
	last, err := d.measureUsageAfter(ctx, s.duration)
	if err != nil {
		return result, err
	}
	if err := waitUntil(ctx, "every room has settled", generator.IsDone); err != nil {
		return result, err
	}
	load := generator.GetResult()
	deliveries := load.SumIntervals(0, s.duration).Deliveries
	return stepResult{
		p50:                  deliveries.GetQuantile(0.5),
		p99:                  deliveries.GetQuantile(0.99),
		generatorLatenessP99: load.GeneratorLateness.GetQuantile(0.99),
		cores:                (last.cpuSeconds - first.cpuSeconds) / s.duration.Seconds(),
		rssGrowth:            last.rssBytes - initial.rssBytes,
		failure:              checkDeliveries(load, deliveries.InfiniteCount),
	}, nil
}

func checkDeliveries(load *loadgen.Result, missingCount int64) error {
	switch {
	case len(load.Closes) > 0:
		return fmt.Errorf("sockets closed: %v", load.Closes)
	case load.Report.Err() != nil:
		return load.Report.Err()
	case missingCount > 0 || load.Report.IncompleteRoomCount > 0 || load.UnauditedRoomCount > 0:
		return fmt.Errorf("%d deliveries missing, %d rooms unconfirmed", missingCount, load.UnauditedRoomCount)
	}
	return nil
}
