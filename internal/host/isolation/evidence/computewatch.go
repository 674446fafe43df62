package evidence

import (
	"fmt"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	taskSampleInterval = time.Second
	// idleSampleInterval applies while a process has no task, and no other goroutine of a room was computing.
	idleSampleInterval = 5 * time.Second
)

// computeSource is a task, or, if task is empty, all other goroutines that a room's code has started.
type computeSource struct {
	room protocol.RoomID
	task string
}

// computeSample describes a process at the end of an interval.
type computeSample struct {
	interval, cpuTime time.Duration
	groups            []goroutineGroup
	// isInTurn has the rooms that ran a turn around that time. The turn timeout covers their goroutines.
	isInTurn map[protocol.RoomID]bool
}

// computeWatch enforces the compute timeout on code that runs outside turns.
//
// Go has no CPU clock per goroutine, and one that waits for a CPU looks like one that computes. The CPU time of the
// process is therefore divided among all that compute. For example, 64 tasks on four cores are together charged 4 s per second.
type computeWatch struct {
	tasks   *taskRegistry
	timeout time.Duration
	report  func(app.Fault)

	// computeTimes has the sources that computed in the last sample, with their charges since they were first seen to.
	computeTimes map[computeSource]time.Duration
	// computingCount is the number of goroutines that computed in that sample.
	computingCount int
}

// WatchTasks cancels and reports the tasks of a room once they have together computed for timeout without blocking.
// If they then compute that long again, the fault needs a restart. It also reports a room whose other goroutines
// compute for timeout between its turns. It never returns.
func (r *Recorder) WatchTasks(timeout time.Duration, report func(app.Fault)) {
	watch := computeWatch{tasks: &r.tasks, timeout: timeout, report: report}
	sampleTime, sampledCPUTime := time.Now(), measureCPUTime()
	for range time.Tick(taskSampleInterval) {
		sample := computeSample{interval: time.Since(sampleTime), cpuTime: measureCPUTime() - sampledCPUTime}
		if sample.cpuTime < taskSampleInterval/2 || sample.interval < watch.computeMinInterval() {
			continue
		}
		sampleTime = sampleTime.Add(sample.interval)
		sampledCPUTime += sample.cpuTime
		sample.isInTurn = r.table.findTurnsDuring(func() { sample.groups = listGoroutines() })
		watch.addSample(sample)
	}
}

func (w *computeWatch) computeMinInterval() time.Duration {
	w.tasks.mutex.Lock()
	defer w.tasks.mutex.Unlock()
	if len(w.tasks.byLabel)+len(w.computeTimes) == 0 {
		return computeProfileInterval(idleSampleInterval)
	}
	return computeProfileInterval(0)
}

func (w *computeWatch) addSample(sample computeSample) {
	goroutineCounts := map[computeSource]int{}
	for _, group := range sample.groups {
		if group.room != "" && group.state == stateComputing {
			goroutineCounts[computeSource{group.room, group.task}] += group.count
		}
	}
	computingCount := countComputing(sample.groups)
	share := sample.cpuTime / time.Duration(max(computingCount, w.computingCount, 1))
	computeTimes := map[computeSource]time.Duration{}
	for source, goroutineCount := range goroutineCounts {
		previous, wasComputing := w.computeTimes[source]
		isAmbiguous := source.task == "" && sample.isInTurn[source.room]
		switch {
		case isAmbiguous && !wasComputing:
		case isAmbiguous || !wasComputing:
			computeTimes[source] = previous
		default:
			computeTimes[source] = previous + min(share*time.Duration(goroutineCount), sample.interval)
		}
		// This needs no restart: a pool of workers that serves all rooms has the label of the one that first used it.
		if source.task == "" && previous < w.timeout && computeTimes[source] >= w.timeout {
			w.report(app.Fault{Room: source.room, Cause: fmt.Sprintf("goroutines that it started exceeded the compute timeout of %v", w.timeout)})
		}
	}
	w.computeTimes, w.computingCount = computeTimes, computingCount
	for _, fault := range w.cancelOverdueTasks() {
		w.report(fault)
	}
}

func (w *computeWatch) cancelOverdueTasks() (faults []app.Fault) {
	// The tasks that have timed out are summed apart from later ones.
	type taskGroup struct {
		room        *recordedRoom
		hasTimedOut bool
	}
	w.tasks.mutex.Lock()
	defer w.tasks.mutex.Unlock()
	totals := map[taskGroup]time.Duration{}
	for label, task := range w.tasks.byLabel {
		totals[taskGroup{task.room, task.hasTimedOut}] += w.computeTimes[computeSource{task.room.id, label}]
	}
	for label, task := range w.tasks.byLabel {
		if source := (computeSource{task.room.id, label}); !task.hasTimedOut && totals[taskGroup{room: task.room}] >= w.timeout {
			task.cancel()
			task.hasTimedOut = true
			if w.computeTimes[source] > 0 {
				w.computeTimes[source] = 0
			}
		}
	}
	cause := fmt.Sprintf("its tasks exceeded the compute timeout of %v", w.timeout)
	for group, total := range totals {
		if total >= w.timeout {
			faults = append(faults, app.Fault{Room: group.room.id, Cause: cause, NeedsRestart: group.hasTimedOut})
		}
	}
	return faults
}
