// Package cpusteal withholds CPU time from processes in random bursts, as a hypervisor does from a machine.
//
// All the processes stop together. If they took turns, each would get the CPU time that the others lose.
// The schedule is fixed in advance, so a late timer shortens the next interval instead of changing the share.
package cpusteal

import (
	"context"
	"math/rand/v2"
	"time"
)

// DefaultBurst is the default of [Config.Burst].
const DefaultBurst = 20 * time.Millisecond

// Config describes the bursts.
type Config struct {
	// Share is the fraction of the time that is withheld, above 0 and below 1.
	Share float64
	// Burst is the mean duration of a stop. Stops and the intervals between them are uniform between zero and twice their mean.
	Burst time.Duration
	Seed  uint64
	// StopProcesses stops the processes, and returns the function that resumes them.
	StopProcesses func() (resumeProcesses func())
}

// WithholdCPU stops and resumes the processes until ctx ends. It leaves them running.
func WithholdCPU(ctx context.Context, config Config) {
	random := rand.New(rand.NewPCG(config.Seed, 0))
	deadline := time.Now()
	sleepAround := func(mean float64) {
		deadline = deadline.Add(time.Duration(2 * mean * random.Float64()))
		select {
		case <-time.After(time.Until(deadline)):
		case <-ctx.Done():
		}
	}
	for ctx.Err() == nil {
		resumeProcesses := config.StopProcesses()
		sleepAround(float64(config.Burst))
		resumeProcesses()
		sleepAround(float64(config.Burst) * (1 - config.Share) / config.Share)
	}
}
