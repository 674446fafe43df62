package evidence

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	minInspectionInterval = 150 * time.Millisecond
	// inspectionLifetimeIntervals lets a result outlast later inspections that are slow or inconclusive.
	inspectionLifetimeIntervals = 6
)

// Inspection says which rooms of a process need no CPU, apart from their tasks.
type Inspection struct {
	// IsConclusive is false if a goroutine that looks blocked may be waiting for a CPU.
	IsConclusive bool
	IsBlocked    map[protocol.RoomID]bool
}

// InspectRooms inspects this process.
func InspectRooms() Inspection {
	runnableCount := countRunnableGoroutines()
	if runnableCount >= runtime.GOMAXPROCS(0) {
		// Without an idle processor, Go notices due timers and ready sockets late, so a brief wait looks like a long one.
		return Inspection{}
	}
	groups := listGoroutines()
	return inspectGroups(groups, min(runnableCount, countRunnableGoroutines()))
}

func inspectGroups(groups []goroutineGroup, runnableCount int) Inspection {
	// A goroutine that has been woken keeps the stack of a blocked one until it runs.
	if runnableCount > countComputing(groups) {
		return Inspection{}
	}
	isBlocked := map[protocol.RoomID]bool{}
	for _, group := range groups {
		if group.room != "" && group.task == "" {
			areOthersBlocked, hasOthers := isBlocked[group.room]
			mayWaitForCPU := group.isSynchronizing && runnableCount > 0 // The goroutine that it waits for may be starved.
			isBlocked[group.room] = group.state == stateParked && !mayWaitForCPU && (areOthersBlocked || !hasOthers)
		}
	}
	return Inspection{IsConclusive: true, IsBlocked: isBlocked}
}

// countRunnableGoroutines counts those that are running or wait for a processor, apart from the caller.
func countRunnableGoroutines() int {
	counts := []metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(counts)
	return int(counts[0].Value.Uint64()+counts[1].Value.Uint64()) - 1
}

// Inspector holds the latest [Inspection] of one process, and renews it on demand. It is safe for concurrent use.
type Inspector struct {
	mutex        sync.Mutex
	latest       Inspection
	latestTime   time.Time
	isInspecting bool
	// attemptTime is when the last inspection began, whether or not it was conclusive.
	attemptTime time.Time
}

// IsTurnBlocked implements [app.CPUSampler]. It may call inspect on another goroutine.
func (i *Inspector) IsTurnBlocked(room protocol.RoomID, turnAge time.Duration, inspect func() Inspection) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	age, interval := time.Since(i.latestTime), computeProfileInterval(minInspectionInterval)
	if time.Since(i.attemptTime) >= interval && !i.isInspecting {
		i.isInspecting, i.attemptTime = true, time.Now()
		go i.renewInspection(inspect)
	}
	return age <= min(turnAge, inspectionLifetimeIntervals*interval) && i.latest.IsBlocked[room]
}

func (i *Inspector) renewInspection(inspect func() Inspection) {
	inspection := inspect()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isInspecting = false
	if inspection.IsConclusive {
		i.latest, i.latestTime = inspection, time.Now()
	}
}
