package main

import (
	"context"
	"fmt"
	"math"
	"time"
)

// shape is a population of rooms. A peer is tuned for each shape; roomd is not.
type shape struct{ roomCount, socketsPerRoom int }

var (
	smallRooms = shape{roomCount: 2000, socketsPerRoom: 5}
	hotRoom    = shape{roomCount: 1, socketsPerRoom: 5000}
	idleRooms  = shape{roomCount: 3000, socketsPerRoom: 5}
)

const (
	lightRate = 200
	// idleDuration is twice the time after which roomd and workerd hibernate a room.
	idleDuration = 20 * time.Second

	// A search changes the rate by searchRatio, and by its square from the third step
	// on, until the limit is bracketed. It then bisects down to searchPrecision.
	searchRatio     = 1.2
	searchPrecision = 1.1
	minSearchRate   = 2
)

// measurement produces one figure of a system.
type measurement struct {
	name, title, format string
	measure             func(context.Context, *system) (float64, error)
}

func (m measurement) String() string { return m.name }

var allMeasurements = []measurement{
	{"light", "p50 in ms of 2,000 rooms of 5 sockets at 200 edits/s", "%.2f", measureLightLatency},
	{"small", "Highest edits/s of 2,000 rooms of 5 sockets at p99 <= 50 ms", "%.0f", newRateSearch(smallRooms, 50*time.Millisecond)},
	{"hot", "Highest edits/s of one room of 5,000 sockets at p99 <= 100 ms", "%.0f", newRateSearch(hotRoom, 100*time.Millisecond)},
	{"idle", "KiB of RSS per idle socket in 3,000 rooms of 5 sockets", "%.1f", measureIdleMemory},
}

func measureLightLatency(ctx context.Context, s *system) (milliseconds float64, err error) {
	result, err := runValidStep(ctx, step{s, smallRooms, lightRate, *stepDuration})
	return result.p50.Seconds() * 1000, err
}

func measureIdleMemory(ctx context.Context, s *system) (kibibytes float64, err error) {
	result, err := runValidStep(ctx, step{s, idleRooms, 0, idleDuration})
	return result.rssGrowth / 1024 / float64(idleRooms.roomCount*idleRooms.socketsPerRoom), err
}

func runValidStep(ctx context.Context, s step) (stepResult, error) {
	result, err := s.run(ctx)
	if err == nil && result.failure != nil {
		err = fmt.Errorf("the step at %g edits/s failed: %w", s.rate, result.failure)
	}
	return result, err
}

func newRateSearch(rooms shape, maxP99 time.Duration) func(context.Context, *system) (float64, error) {
	return func(ctx context.Context, s *system) (float64, error) {
		tryRate := func(rate float64) (bool, error) {
			result, err := step{s, rooms, rate, *stepDuration}.run(ctx)
			return result.failure == nil && result.p99 <= maxP99, err
		}
		if *fixedRate == 0 {
			return findHighestRate(s.firstRates[rooms], tryRate)
		}
		if hasPassed, err := tryRate(*fixedRate); !hasPassed || err != nil {
			return 0, err
		}
		return *fixedRate, nil
	}
}

// findHighestRate returns the highest rate that passed, or zero if none from minSearchRate up did.
func findHighestRate(rate float64, tryRate func(float64) (hasPassed bool, err error)) (float64, error) {
	highestPass, lowestFailure := 0.0, math.Inf(1)
	for stepCount := 1; rate >= minSearchRate && lowestFailure > highestPass*searchPrecision; stepCount++ {
		hasPassed, err := tryRate(rate)
		if err != nil {
			return 0, err
		}
		ratio := math.Pow(searchRatio, float64(min(stepCount, 2)))
		if hasPassed {
			highestPass, rate = rate, rate*ratio
		} else {
			lowestFailure, rate = rate, rate/ratio
		}
		if highestPass > 0 && !math.IsInf(lowestFailure, 1) {
			rate = math.Sqrt(highestPass * lowestFailure)
		}
	}
	return highestPass, nil
}
