package sim_test

import (
	"context"
	"io"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/lab/sim"
)

// seedSemaphore bounds the concurrent seeds of all tests, and with them their memory.
var seedSemaphore = make(chan struct{}, runtime.GOMAXPROCS(0))

// forEachSeed calls check in parallel for count seeds.
func forEachSeed(first, count uint64, check func(seed uint64)) {
	var group sync.WaitGroup
	for offset := range count {
		seedSemaphore <- struct{}{}
		group.Go(func() {
			defer func() { <-seedSemaphore }()
			check(first + offset)
		})
	}
	group.Wait()
}

func checkSeed(t *testing.T, seed uint64) sim.Result { return checkRun(t, sim.Run, seed) }

func checkRun(t *testing.T, run func(context.Context, uint64, io.Writer) sim.Result, seed uint64) sim.Result {
	result := run(t.Context(), seed, sim.GetTraceOutput(t))
	if result.Err != nil {
		t.Errorf("seed %d (%s): %v", seed, result.Profile, result.Err)
	}
	return result
}

func TestSeeds(t *testing.T) {
	t.Parallel()
	var editCount, faultCount atomic.Int64
	forEachSeed(*sim.FirstSeed, *sim.SeedCount, func(seed uint64) {
		result := checkSeed(t, seed)
		editCount.Add(result.EditCount)
		faultCount.Add(int64(result.FaultCount))
	})
	t.Logf("%d seeds, %d edits, %d faults", *sim.SeedCount, editCount.Load(), faultCount.Load())
	assert.Positive(t, editCount.Load())
}

func TestRoomsServeDuringLastingFaults(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	var faultCount atomic.Int64
	count := (*sim.SeedCount + 3) / 4
	forEachSeed(*sim.FirstSeed, count, func(seed uint64) { faultCount.Add(int64(checkRun(t, sim.RunLastingFault, seed).FaultCount)) })
	assert.InEpsilon(t, count, faultCount.Load(), 0.1)
}

func TestSocketsMoveBetweenGatewaysDuringFaults(t *testing.T) {
	t.Parallel()
	var transferCount atomic.Int64
	count := (*sim.SeedCount + 3) / 4
	forEachSeed(*sim.FirstSeed, count, func(seed uint64) { transferCount.Add(int64(checkRun(t, sim.RunTransfers, seed).TransferCount)) })
	t.Logf("%d seeds, %d transfers", count, transferCount.Load())
	assert.Greater(t, transferCount.Load(), int64(count))
}

func TestSocketsOutliveTheirConnectionsDuringFaults(t *testing.T) {
	t.Parallel()
	var resumeCount atomic.Int64
	count := (*sim.SeedCount + 3) / 4
	forEachSeed(*sim.FirstSeed, count, func(seed uint64) { resumeCount.Add(int64(checkRun(t, sim.RunReplays, seed).ResumeCount)) })
	t.Logf("%d seeds, %d replays", count, resumeCount.Load())
	assert.Greater(t, resumeCount.Load(), int64(count))
}

func TestHostsReadSpilledOutputDuringFaults(t *testing.T) {
	t.Parallel()
	var readCount atomic.Int64
	count := (*sim.SeedCount + 3) / 4
	forEachSeed(*sim.FirstSeed, count, func(seed uint64) { readCount.Add(int64(checkRun(t, sim.RunSpills, seed).SpillReadCount)) })
	t.Logf("%d seeds, %d reads of a spill", count, readCount.Load())
	if count >= 8 { // Some seeds have too little output.
		assert.Positive(t, readCount.Load())
	}
}

// TestSeedsThatFoundBugs keeps those seeds' configurations and workloads in the suite.
// Any change to the roles alters a seed's execution, so each bug also has a direct test.
func TestSeedsThatFoundBugs(t *testing.T) {
	t.Parallel()
	seeds := []uint64{
		30614, 71153, // an attach without progress restarted the handoff deadline
		130745, 140223, // an echoed cursor counted as progress while an edit waited
		215839, 247759, // a step of the wall clock could delay an alarm by up to an hour
		284607,       // overlapping stalls of an attached owner
		70686,        // a controller kept a refusal for a node that another had admitted
		68452, 90218, // an alarm that was deleted late, and one that fired while a clock was ahead
		5675,    // an alarm fired while a clock was ahead by as much as the probe then waited
		7042802, // a late command deleted the object of an alarm
		600929,  // an answer from a data shard confirmed an evicted host
		2046641, // Raft asked for a snapshot before the new leader had its followers
		110429,  // a closing socket got broadcasts from after its close event
		9032149, // a host confirmed its ownership while a partition hid the reply to a transfer
	}
	forEachSeed(0, uint64(len(seeds)), func(index uint64) { checkSeed(t, seeds[index]) })
}

// In both, 5% packet loss delayed the redirects of a series of moves. delayedredirect_test.go has the direct tests.
func TestLastingFaultSeedsThatFoundBugs(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{9018561, 9063969} {
		checkRun(t, sim.RunLastingFault, seed)
	}
}

func TestSeedReproducesRun(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	forEachSeed(*sim.FirstSeed, *sim.SeedCount/5, func(seed uint64) {
		assert.Equal(t, sim.Run(t.Context(), seed, nil).Digest, sim.Run(t.Context(), seed, nil).Digest, "seed %d", seed)
	})
}
