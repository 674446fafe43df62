package evidence

import (
	"context"
	"fmt"
	"maps"
	"runtime/pprof"
	"strconv"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
)

const (
	taskLabel          = "roomd_task"
	taskSampleInterval = time.Second
)

type runningTask struct {
	room   *recordedRoom
	cancel context.CancelFunc
	// sampleCount counts the sample intervals that ended since the task started or was seen blocked.
	sampleCount int
}

// taskRegistry holds the running tasks.
type taskRegistry struct {
	mutex      sync.Mutex
	byLabel    map[string]*runningTask
	startCount int
}

func (t *taskRegistry) runTask(ctx context.Context, room *recordedRoom, task app.Task) (result any) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	t.mutex.Lock()
	t.startCount++
	label := strconv.Itoa(t.startCount)
	t.byLabel[label] = &runningTask{room: room, cancel: cancel}
	room.enterBackground()
	t.mutex.Unlock()
	if room.isClosed.Load() { // while the task waited for its commit
		cancel()
	}
	defer func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		room.leaveBackground()
		delete(t.byLabel, label)
	}()
	pprof.Do(ctx, pprof.Labels(roomLabel, string(room.id), taskLabel, label), func(ctx context.Context) { result = task(ctx) })
	return result
}

func (t *taskRegistry) cancelTasks(room *recordedRoom) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, task := range t.byLabel {
		if task.room == room {
			task.cancel()
		}
	}
}

// updateTasks calls update for each task, and then returns the rooms whose tasks
// may together have computed for at least minTime, with that time.
func (t *taskRegistry) updateTasks(minTime time.Duration, update func(label string, task *runningTask)) map[*recordedRoom]time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	times := map[*recordedRoom]time.Duration{}
	for label, task := range t.byLabel {
		update(label, task)
		times[task.room] += time.Duration(max(task.sampleCount-1, 0)) * taskSampleInterval // the first interval is partial
	}
	maps.DeleteFunc(times, func(_ *recordedRoom, computeTime time.Duration) bool { return computeTime < minTime })
	return times
}

// WatchTasks cancels and reports the tasks of a room once they have together computed for timeout
// without blocking. After twice that time, the fault needs a restart. It never returns.
func (r *Recorder) WatchTasks(timeout time.Duration, report func(app.Fault)) {
	var sampledCPUTime time.Duration
	for dueTime := range time.Tick(taskSampleInterval) {
		// A task that waits for a CPU looks like one that computes, so a paused or starved process takes no sample.
		cpuTime := measureCPUTime()
		if time.Since(dueTime) < taskSampleInterval/2 && cpuTime-sampledCPUTime >= taskSampleInterval/2 {
			sampledCPUTime = cpuTime
			r.tasks.checkTasks(timeout, report)
		}
	}
}

func (t *taskRegistry) checkTasks(timeout time.Duration, report func(app.Fault)) {
	// A goroutine profile briefly stops the world, so short tasks must not cause one.
	if len(t.updateTasks(timeout/2, func(_ string, task *runningTask) { task.sampleCount++ })) == 0 {
		return
	}
	isComputing := findComputingTasks()
	for room, computeTime := range t.updateTasks(timeout, func(label string, task *runningTask) {
		if !isComputing[label] {
			task.sampleCount = 0
		}
	}) {
		t.cancelTasks(room)
		report(app.Fault{
			Room: room.id, Cause: fmt.Sprintf("its tasks exceeded the compute timeout of %v", timeout), NeedsRestart: computeTime >= 2*timeout,
		})
	}
}
