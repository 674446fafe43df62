package scheduler_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/scheduler"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
)

// owner submits one job after another, with a pause in between.
type owner struct{ cpuTime, maxWait time.Duration }

func startOwner(process *simenv.Process, cost, pause time.Duration, lane scheduler.Lane) *owner {
	o, job := new(owner), &scheduler.Job{Lane: lane, Work: func() { process.UseCPU(cost) }}
	job.Done = func() {
		o.cpuTime, o.maxWait = o.cpuTime+cost, max(o.maxWait, job.Wait)
		process.AfterFunc(pause, func() { process.Compute(job) })
	}
	process.Compute(job)
	return o
}

func TestCompetingOwnersGetEqualCPUTimeOnAllCores(t *testing.T) {
	const coreCount, ownerCount, duration = 4, 12, 30 * time.Second
	world := simenv.NewWorld(1)
	process := world.NewProcess("host")
	process.SetCoreCount(coreCount)
	var owners []*owner
	for index := range ownerCount {
		owners = append(owners, startOwner(process, time.Duration(5+index)*time.Millisecond, 0, scheduler.LaneCostly))
	}
	cheap := startOwner(process, 5*time.Microsecond, time.Millisecond, scheduler.LaneCheap)
	occasional := startOwner(process, 2*time.Millisecond, time.Second, scheduler.LaneCostly)
	world.RunFor(time.Second / 2)
	occasional.maxWait = 0
	world.RunFor(duration)
	for _, o := range owners {
		require.InEpsilon(t, duration*coreCount/ownerCount, o.cpuTime, 0.1)
	}
	require.Zero(t, cheap.maxWait)
	require.Less(t, occasional.maxWait, (5+ownerCount)*time.Millisecond)
}

func TestAbandonedJobFreesItsWorkerOnce(t *testing.T) {
	s := scheduler.New(1)
	for range 4 {
		s.AddJob(new(scheduler.Job), 0)
	}
	hung := s.StartJob(0)
	require.NotNil(t, s.StartJob(0))
	require.Nil(t, s.StartJob(0))
	s.AbandonJob(hung)
	require.NotNil(t, s.StartJob(0))
	s.FinishJob(hung, time.Hour)
	require.False(t, s.CanStartJob())
}

func TestStreamOfNewOwnersStarvesNoOwner(t *testing.T) {
	world := simenv.NewWorld(1)
	process := world.NewProcess("host")
	var addNewOwner func()
	addNewOwner = func() {
		process.Compute(&scheduler.Job{Lane: scheduler.LaneCostly, Work: func() { process.UseCPU(2 * time.Millisecond) }, Done: addNewOwner})
	}
	for range 100 {
		addNewOwner()
	}
	o := startOwner(process, time.Second, 0, scheduler.LaneCostly)
	world.RunFor(20 * time.Second)
	require.Greater(t, o.cpuTime, 10*time.Second)
	require.Less(t, o.maxWait, time.Second)
}

func TestOwnersWithABacklogAndPromptOwnersShareALane(t *testing.T) {
	const backloggedCount, batchDuration, duration = 100, 4 * time.Millisecond, 10 * time.Second
	world := simenv.NewWorld(1)
	process := world.NewProcess("host")
	process.SetCoreCount(2)
	var backloggedTime time.Duration
	for range backloggedCount {
		job := &scheduler.Job{Lane: scheduler.LaneCostly, IsBacklogged: true, Work: func() { process.UseCPU(batchDuration) }}
		job.Done = func() {
			backloggedTime += batchDuration
			process.Compute(job)
		}
		process.Compute(job)
	}
	steady := startOwner(process, 200*time.Microsecond, 50*time.Millisecond, scheduler.LaneCostly)
	world.RunFor(duration)
	require.Less(t, steady.maxWait, 2*batchDuration)

	for range 10 {
		startOwner(process, time.Millisecond, 0, scheduler.LaneCostly)
	}
	backloggedTime = 0
	world.RunFor(duration)
	require.InEpsilon(t, duration, backloggedTime, 0.1, "half of two cores")
}
