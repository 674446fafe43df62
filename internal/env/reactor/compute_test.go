package reactor

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/scheduler"
)

func TestSlowJobsUseEveryCoreAndDelayNoFlush(t *testing.T) {
	loop, err := Start()
	require.NoError(t, err)
	defer loop.Stop()
	started, flushed, unblock := make(chan struct{}, 900), make(chan struct{}), make(chan struct{})
	var jobs sync.WaitGroup
	jobs.Add(cap(started))
	loop.Call(func() {
		for range cap(started) {
			loop.Compute(&scheduler.Job{Done: jobs.Done, Work: func() {
				started <- struct{}{}
				<-unblock
			}})
		}
		closeOnce := sync.OnceFunc(func() { close(flushed) })
		env.Repeat(loop, time.Millisecond, func() {
			if len(started) >= loop.GetCoreCount() {
				loop.Defer(closeOnce)
			}
		})
	})
	<-flushed
	require.LessOrEqual(t, len(started), loop.GetCoreCount()+1)
	close(unblock)
	jobs.Wait()
}

func TestBriefJobThatHangsBlocksNoOtherJob(t *testing.T) {
	loop, err := Start()
	require.NoError(t, err)
	defer loop.Stop()
	for _, series := range []struct{ jobCount, hungIndex int }{{2, 0}, {2, 1}, {5, 2}} {
		var others, hung sync.WaitGroup
		others.Add(series.jobCount - 1)
		hung.Add(1)
		loop.Call(func() {
			for index := range series.jobCount {
				if index == series.hungIndex {
					loop.Compute(&scheduler.Job{IsBrief: true, Work: others.Wait, Done: hung.Done})
				} else {
					loop.Compute(&scheduler.Job{IsBrief: true, Work: func() {}, Done: others.Done})
				}
			}
		})
		hung.Wait()
	}
}

func TestTimersRunWhileBriefJobsHang(t *testing.T) {
	loop, err := Start()
	require.NoError(t, err)
	defer loop.Stop()
	const jobCount = 20
	var timers, jobs sync.WaitGroup
	timers.Add(jobCount)
	jobs.Add(jobCount)
	loop.Call(func() {
		for index := range time.Duration(jobCount) {
			loop.AfterFunc(index*2*inlineTimeout, func() {
				loop.Compute(&scheduler.Job{IsBrief: true, Work: timers.Wait, Done: jobs.Done})
				timers.Done()
			})
		}
	})
	jobs.Wait()
}

// The jobs end at about the time at which the watchdog expires. The race detector checks the access to doneCount.
func TestLoopHasOneOwnerWhenAJobRacesWithTheWatchdog(t *testing.T) {
	loop, err := Start()
	require.NoError(t, err)
	defer loop.Stop()
	const jobCount = 100
	var inCallback sync.Mutex
	doneCount := 0
	for index := range time.Duration(jobCount) {
		var callbacks sync.WaitGroup
		callbacks.Add(2)
		countCallback := func() {
			defer callbacks.Done()
			if assert.True(t, inCallback.TryLock(), "two callbacks run at once") {
				doneCount++
				runtime.Gosched()
				inCallback.Unlock()
			}
		}
		job := &scheduler.Job{IsBrief: true, Done: countCallback, Work: func() {
			loop.Post(countCallback)
			time.Sleep(2 * inlineTimeout * index / jobCount)
		}}
		loop.Post(func() { loop.Compute(job) })
		callbacks.Wait()
	}
	require.Equal(t, 2*jobCount, doneCount)
}

func TestStalledBlockingWorkDelaysNoOtherWork(t *testing.T) {
	loop, err := Start()
	require.NoError(t, err)
	unblock, finished := make(chan struct{}), make(chan struct{})
	defer close(unblock)
	defer loop.Stop() // It must not wait for the stalled work either.
	loop.Call(func() {
		loop.Go(func() { <-unblock }, func() { t.Error("the stalled work finished") })
		loop.Go(func() {}, func() { close(finished) })
	})
	<-finished
}
