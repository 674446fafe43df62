package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"
)

const floorSampleCount = 100_000

// computeFloor returns the latencies of edits that cost no CPU time: sums of one random measurement
// for each step of the path. It returns nil if a step has no measurement from startTime to endTime.
// It omits the measurements that involve excludedMachines.
func computeFloor(measurements []measurement, startTime, endTime time.Time, excludedMachines ...int) distribution {
	steps := map[string][]float64{}
	for _, m := range measurements {
		isExcluded := slices.Contains(excludedMachines, m.Machine) || slices.Contains(excludedMachines, m.Peer)
		if !isExcluded && !m.Time.Before(startTime) && m.Time.Before(endTime) {
			steps[m.Step] = append(steps[m.Step], m.Seconds)
		}
	}
	if len(steps) <= len(nextRoles) {
		return nil
	}
	random := rand.New(rand.NewPCG(0, 0))
	drawStep := func(step string) float64 { return steps[step][random.IntN(len(steps[step]))] }
	floor := make(distribution, floorSampleCount)
	for index := range floor {
		// The leader and two followers sync in parallel. The second to finish completes the quorum.
		replicas := []float64{drawStep(stepSync), drawStep(roleStore) + drawStep(stepSync), drawStep(roleStore) + drawStep(stepSync)}
		slices.Sort(replicas)
		floor[index] = drawStep(roleGenerator) + drawStep(roleGateway) + drawStep(roleHost) + replicas[1]
	}
	slices.Sort(floor)
	return floor
}

func findEarliestTime(samples map[string]sample) (earliest time.Time) {
	for _, s := range samples {
		if earliest.IsZero() || s.Time.Before(earliest) {
			earliest = s.Time
		}
	}
	return earliest
}

func writeFloor(w io.Writer, floor distribution) {
	if floor != nil {
		fmt.Fprintf(w, "\nnetwork floor\tp50 %.1f ms, p99 %.1f ms\n", 1000*floor.getQuantile(0.5), 1000*floor.getQuantile(0.99))
	}
}
