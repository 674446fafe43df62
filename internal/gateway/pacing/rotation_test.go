package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

func TestRotationSpreadsABurstOverItsInterval(t *testing.T) {
	const socketCount, interval = 1000, time.Second
	f := newFixture(t, simenv.NewWorld(1))
	var rotation *Rotation[env.Instant] // Each socket is the time at which it was added.
	visitCount, isRepeating := 0, true
	rotation = NewRotation(f.loop, func() time.Duration { return interval }, func(addTime env.Instant) Visit {
		assert.LessOrEqual(t, f.Now().Sub(addTime), interval+2*rotationTick)
		visitCount++
		if isRepeating {
			rotation.AddSocket(f.Now())
		}
		return Visit{}
	})
	for range socketCount {
		rotation.AddSocket(f.Now())
	}
	for step := range 30 {
		visitCount, isRepeating = 0, step < 20
		f.RunFor(interval / 10)
		assert.InDelta(t, socketCount/10, visitCount, socketCount/100+1, step)
	}
	f.RunFor(interval)
	stepCount := f.StepCount()
	f.RunFor(time.Minute)
	assert.LessOrEqual(t, f.StepCount()-stepCount, uint64(1), "the steps of an empty rotation")
}

func TestRotationKeepsItsIntervalOnALoopWithLongIterations(t *testing.T) {
	const socketCount, iteration = 10_000, 20 * time.Millisecond
	world := simenv.NewWorld(1)
	process, visitCount := world.NewProcess("gateway"), 0
	rotation := NewRotation(process, func() time.Duration { return time.Second }, func(int) Visit {
		visitCount++
		return Visit{WriteCount: 1}
	})
	for index := range socketCount {
		rotation.AddSocket(index)
	}
	for range 1 + time.Second/iteration {
		process.Pause()
		world.RunFor(iteration)
		process.Resume()
		world.RunFor(time.Microsecond)
	}
	assert.Equal(t, socketCount, visitCount)
}
