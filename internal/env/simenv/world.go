// Package simenv implements [env.Loop] deterministically, in virtual time.
//
// A [World] runs the loops of many processes on the calling goroutine, in an
// order that its seed alone determines. Unit tests and the cluster simulator use
// it to pause, kill and partition production code. It is not safe for concurrent use.
package simenv

import (
	"math/rand/v2"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
)

const startInstant = env.Instant(time.Hour)

var startWallTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// World is a set of processes, the network between them, and their clock.
type World struct {
	// Network connects the processes.
	Network *Network

	random    *rand.Rand
	now       env.Instant
	queue     stepQueue
	stepCount uint64
}

// NewWorld returns an empty world.
func NewWorld(seed uint64) *World {
	w := &World{random: rand.New(rand.NewPCG(seed, 0)), now: startInstant}
	w.Network = newNetwork(w)
	return w
}

// Now returns the virtual time, which all loops share.
func (w *World) Now() env.Instant { return w.now }

// Elapsed returns the virtual time since NewWorld.
func (w *World) Elapsed() time.Duration { return w.now.Sub(startInstant) }

// Rand returns the world's random source.
func (w *World) Rand() *rand.Rand { return w.random }

// StepCount returns the number of steps that have run.
func (w *World) StepCount() uint64 { return w.stepCount }

// AfterFunc runs callback after delay, outside any process.
func (w *World) AfterFunc(delay time.Duration, callback func()) {
	w.scheduleEvent(nil, delay, callback)
}

// RunFor advances the virtual time by duration.
func (w *World) RunFor(duration time.Duration) { w.RunUntil(duration, func() bool { return false }) }

// RunUntil runs until condition holds or timeout has passed, and reports whether it holds.
func (w *World) RunUntil(timeout time.Duration, condition func() bool) bool {
	deadline := w.now.Add(timeout)
	for !condition() {
		if !w.queue.hasStepBy(deadline) {
			w.now = deadline
			return false
		}
		var next step
		w.now, next = w.queue.popStep()
		w.stepCount++
		if next.process == nil {
			next.callback()
		} else {
			next.process.runStep(next.callback)
		}
	}
	return true
}

// Latency is a uniform distribution of delays.
type Latency struct {
	Min, Max time.Duration
}

func (w *World) drawDelay(latency Latency) time.Duration {
	if latency.Max <= latency.Min {
		return latency.Min
	}
	return latency.Min + time.Duration(w.random.Int64N(int64(latency.Max-latency.Min)))
}

func (w *World) scheduleEvent(process *Process, delay time.Duration, callback func()) {
	w.queue.pushStep(w.now.Add(max(delay, 0)), step{process, callback})
}
