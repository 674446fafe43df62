package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// processUse orders processes by what replacing one would interrupt.
type processUse uint8

const (
	useNone processUse = iota
	useTasks
	useTurn
)

// sharedGroup selects a shared process. Only [Config.HasSlowStart] makes a pool use more than groupDefault.
type sharedGroup uint8

const (
	groupDefault sharedGroup = iota
	// groupRecentSuspects has the rooms that only ran shortly before a host failed. A room that was running then
	// is likely to end its process at once, and these many rooms would have to wait for the start of the next.
	groupRecentSuspects
)

// maxRecentInstances is the number of idle rooms that leave the shared process after an end that names no room.
const maxRecentInstances = 4

// prestartRetryDelay is the time until a shared process that has run no room is replaced.
const prestartRetryDelay = 5 * time.Second

const (
	// While no process fits, the pool starts one at doubling intervals, because its estimate of the main function may be too high.
	minProbeInterval = time.Second
	maxProbeInterval = time.Minute
	// reservationDuration is how long the host reserves memory after a room has found none. It spans the room's next attempt.
	reservationDuration = 4 * startRetryDelay
)

var errNoMemory = errors.New("the host lacks memory for another process")

// pool bounds the number and the memory of the child processes.
type pool struct {
	config Config
	// faultCount counts the calls of config.ReportFault.
	faultCount atomic.Uint64

	mutex            sync.Mutex
	processes        []*process
	lastNumber       uint64 // numbers instances and uses
	isWatchingMemory bool
	// hasMergedGroups says that two shared processes exceeded the memory limit, so one serves every [sharedGroup].
	hasMergedGroups bool
	// mainMemoryBytes estimates the memory that a new process needs before it runs any room.
	mainMemoryBytes int
	// probeInterval is zero unless the latest request found no process and no memory for one.
	probeInterval                     time.Duration
	nextProbeTime, reservationEndTime time.Time
}

// instanceRequest describes the process that a room needs.
type instanceRequest struct {
	room        protocol.RoomID
	group       sharedGroup
	isConfirmed bool
	// prefersShared chooses the shared process even if there is capacity for another.
	prefersShared bool
	// mayReplace reports whether the room may take the process of owner.
	mayReplace func(owner protocol.RoomID) bool
	// mayReplaceShared lets the room take the memory of the shared process, if no other fits beside that.
	mayReplaceShared bool
	// mayInterruptTurn lets the room replace a process in a turn other than its first.
	mayInterruptTurn bool
}

// addInstance gives a room a process of its own if there is capacity, and else a shared one.
// It returns errNoMemory if a process must first finish its turn or end.
func (p *pool) addInstance(request instanceRequest) (_ *remoteInstance, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.admitRequest() {
		return nil, errNoMemory
	}
	var chosen *process
	if !request.prefersShared && p.makeDedicatedCapacity(request) {
		chosen, err = p.addProcess(request.room, groupDefault, request.isConfirmed)
	} else {
		chosen, err = p.findOrAddSharedProcess(request.group)
	}
	if err != nil {
		return nil, err
	}
	p.lastNumber++
	chosen.instanceCount++
	chosen.use = useTurn
	return &remoteInstance{pool: p, process: chosen, id: p.lastNumber}, nil
}

// admitRequest reports whether a process runs, fits, or is due as a probe. Otherwise it makes the host free memory. It needs the mutex.
func (p *pool) admitRequest() bool {
	if len(p.processes) > 0 {
		return true
	}
	if p.hasMemoryFor(1) {
		p.probeInterval = 0
		return true
	}
	now := time.Now()
	p.reservationEndTime = now.Add(reservationDuration)
	p.startMemoryWatch()
	isFirstRefusal := p.probeInterval == 0
	if !isFirstRefusal && now.Before(p.nextProbeTime) {
		return false
	}
	p.probeInterval = min(max(2*p.probeInterval, minProbeInterval), maxProbeInterval)
	p.nextProbeTime = now.Add(p.probeInterval)
	return !isFirstRefusal
}

// makeDedicatedCapacity reports whether the room of request may start a process of its own. If necessary, it
// ends the least recently used process that the room may replace. It needs the mutex.
func (p *pool) makeDedicatedCapacity(request instanceRequest) bool {
	dedicatedCount := slicesx.Count(p.processes, func(other *process) bool { return other.owner != "" && !other.isClosing })
	shared := p.listSharedProcesses()
	neededCount := 1
	if len(shared) == 0 && !request.mayReplaceShared {
		neededCount++ // Further rooms would otherwise have no memory for a shared process.
	}
	if dedicatedCount < p.config.MaxProcesses && p.hasMemoryFor(neededCount) || p.endLeastUsed(p.listReplaceable(request.mayReplace, request.mayInterruptTurn)) {
		return true
	}
	// A second shared process only saves waits for the main function, so isolating a fault takes precedence.
	if len(shared) > 1 && dedicatedCount < p.config.MaxProcesses {
		slices.Reverse(shared) // Of two with equally many instances, the newer one may still be starting.
		p.removeProcess(slices.MinFunc(shared, compareInstanceCounts), evidence.Crash{})
		return true
	}
	if !request.mayReplaceShared || dedicatedCount > 0 {
		return false
	}
	p.endLeastUsed(shared)
	return true
}

// findOrAddSharedProcess needs the mutex.
func (p *pool) findOrAddSharedProcess(group sharedGroup) (*process, error) {
	if group == groupRecentSuspects {
		p.reassignIdleSharedProcess()
	}
	if found := p.findSharedProcess(group); found != nil {
		return found, nil
	}
	if len(p.processes) > 0 && !p.hasMemoryFor(1) {
		if shared := p.listSharedProcesses(); len(shared) > 0 {
			return shared[0], nil
		}
		if !p.endLeastUsed(p.listReplaceable(func(protocol.RoomID) bool { return true }, false)) {
			for _, busy := range p.processes {
				busy.isAwaited = true
			}
			return nil, errNoMemory
		}
	}
	return p.addProcess("", group, false)
}

// reassignIdleSharedProcess gives groupRecentSuspects the process of groupDefault, if neither has instances and
// that one is older. The rooms then do not wait for the main function after their process has ended. It needs the mutex.
func (p *pool) reassignIdleSharedProcess() {
	idle, starting := p.findSharedProcess(groupDefault), p.findSharedProcess(groupRecentSuspects)
	if idle != nil && starting != nil && idle.instanceCount+starting.instanceCount == 0 && !starting.hasStarted.Load() &&
		slices.Index(p.processes, idle) < slices.Index(p.processes, starting) {
		idle.group, starting.group = starting.group, idle.group
	}
}

// findSharedProcess returns nil if group has none. It needs the mutex.
func (p *pool) findSharedProcess(group sharedGroup) *process {
	for _, shared := range p.listSharedProcesses() {
		if shared.group == group || p.hasMergedGroups {
			return shared
		}
	}
	return nil
}

// listSharedProcesses needs the mutex.
func (p *pool) listSharedProcesses() []*process {
	return slicesx.Filter(p.processes, func(other *process) bool { return other.owner == "" && !other.isClosing })
}

// listReplaceable returns the processes whose owner satisfies mayReplace, and that run no turn.
// mayInterruptTurn adds those that run a turn other than their first. It needs the mutex.
func (p *pool) listReplaceable(mayReplace func(owner protocol.RoomID) bool, mayInterruptTurn bool) []*process {
	return slicesx.Filter(p.processes, func(other *process) bool {
		isProtected := other.use == useTurn && (!mayInterruptTurn || !other.hasFinishedTurn)
		return other.owner != "" && !other.isClosing && !isProtected && mayReplace(other.owner)
	})
}

// hasMemoryFor reports whether processCount more processes can finish the main function. It needs the mutex.
func (p *pool) hasMemoryFor(processCount int) bool {
	return processCount*p.mainMemoryBytes+p.sumNeededBytes() <= p.config.GetMemoryLimit()
}

// sumNeededBytes returns the memory of the processes once all have finished the main function. It needs the mutex.
func (p *pool) sumNeededBytes() (neededBytes int) {
	for _, running := range p.processes {
		if running.hasStarted.Load() {
			neededBytes += running.memoryBytes
		} else {
			neededBytes += p.mainMemoryBytes
		}
	}
	return neededBytes
}

// recordStart notes that started has finished the main function. It must precede the first turn in that process.
func (p *pool) recordStart(started *process) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if started.hasStarted.Load() {
		return
	}
	if memoryBytes := evidence.MeasureMemory(started.command.Process.Pid); memoryBytes > 0 {
		started.memoryBytes, started.mainMemoryBytes, p.mainMemoryBytes = memoryBytes, memoryBytes, memoryBytes
	}
	started.hasStarted.Store(true)
}

// recordMemory returns the part of memoryBytes that measured has added since its main function.
// hasStarted must be read before memoryBytes is measured.
func (p *pool) recordMemory(measured *process, hasStarted bool, memoryBytes int) (growthBytes int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !hasStarted {
		p.mainMemoryBytes = max(p.mainMemoryBytes, memoryBytes)
		return 0
	}
	measured.memoryBytes = memoryBytes
	return max(memoryBytes-measured.mainMemoryBytes, 0)
}

// endLeastUsed frees capacity for a process that the caller adds. It needs the mutex.
func (p *pool) endLeastUsed(candidates []*process) (isEnded bool) {
	if len(candidates) == 0 {
		return false
	}
	leastUsed := slices.MinFunc(candidates, func(a, b *process) int {
		return cmp.Or(cmp.Compare(a.use, b.use), cmp.Compare(a.lastUseNumber, b.lastUseNumber))
	})
	p.removeProcess(leastUsed, evidence.Crash{})
	return true
}

// addProcess needs the mutex.
func (p *pool) addProcess(owner protocol.RoomID, group sharedGroup, hasConfirmedOwner bool) (*process, error) {
	command, memoryLimit := p.config.NewCommand(), p.config.GetMemoryLimit()
	// Garbage must not take a process to a limit. The host's own garbage needs a part of the free memory too.
	collectorLimit := p.mainMemoryBytes + max(memoryLimit-p.mainMemoryBytes, 0)/2
	if hasConfirmedOwner {
		collectorLimit = min(collectorLimit, p.mainMemoryBytes+p.config.MaxConfirmedMemoryBytes/4*3)
	}
	command.Env = append(command.Environ(), fmt.Sprint("GOMEMLIMIT=", collectorLimit))
	if owner != "" {
		command.Env = append(command.Env, "GOMAXPROCS=1")
	}
	added, err := startProcess(command, owner, p.failProcess)
	if err != nil {
		return nil, err
	}
	added.group = group
	added.initialMemoryLimit = memoryLimit
	added.hasConfirmedOwner = hasConfirmedOwner
	p.processes = append(p.processes, added)
	p.startMemoryWatch()
	return added, nil
}

// startMemoryWatch needs the mutex.
func (p *pool) startMemoryWatch() {
	if !p.isWatchingMemory {
		p.isWatchingMemory = true
		go p.watchMemory()
	}
}

// endProcess also replaces the shared processes that are missing. It needs the mutex.
func (p *pool) endProcess(ended *process, crash evidence.Crash) {
	wasRunning := !ended.hasEnded()
	p.removeProcess(ended, crash)
	switch {
	case !wasRunning || !p.config.HasSlowStart:
	case ended.hasStarted.Load():
		p.restartSharedProcesses()
	default: // Its main function may fail each time.
		time.AfterFunc(prestartRetryDelay, func() {
			p.mutex.Lock()
			defer p.mutex.Unlock()
			p.restartSharedProcesses()
		})
	}
}

// removeProcess needs the mutex.
func (p *pool) removeProcess(ended *process, crash evidence.Crash) {
	ended.endProcess(crash)
	p.processes = slices.DeleteFunc(p.processes, func(other *process) bool { return other == ended })
}

// restartSharedProcesses needs the mutex.
func (p *pool) restartSharedProcesses() {
	for _, group := range []sharedGroup{groupDefault, groupRecentSuspects} {
		if p.findSharedProcess(group) == nil && p.hasMemoryFor(1) {
			p.prestartSharedProcess(group)
		}
	}
}

// prestartSharedProcess needs the mutex.
func (p *pool) prestartSharedProcess(group sharedGroup) {
	if p.config.HasSlowStart {
		_, _ = p.addProcess("", group, false) // The first room that needs it tries again, and logs the error.
	}
}

func (p *pool) recordUse(instance *remoteInstance, use processUse) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastNumber++
	used := instance.process
	used.use, used.lastUseNumber = use, p.lastNumber
	if used.canRunTurns() {
		others := slices.DeleteFunc(used.recentInstances, func(id uint64) bool { return id == instance.id })
		used.recentInstances = slices.Insert(others[:min(len(others), maxRecentInstances-1)], 0, instance.id)
	}
}

// finishTurn ends used if other rooms wait for its memory. An owner with a backlog of events would otherwise keep it.
func (p *pool) finishTurn(used *process) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	used.hasFinishedTurn = true
	if used.isAwaited {
		p.endProcess(used, evidence.Crash{})
	}
}

// hasRunRecently reports whether instance was among the last that ran a turn in its process.
func (p *pool) hasRunRecently(instance *remoteInstance) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Contains(instance.process.recentInstances, instance.id)
}

// removeInstance reports whether used has become unneeded. The caller must then call closeProcess.
func (p *pool) removeInstance(used *process, mustEnd bool) (isClosing bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	used.instanceCount--
	used.isClosing = used.instanceCount == 0 && (used.owner != "" || !p.config.HasSlowStart)
	closingCount := slicesx.Count(p.processes, func(other *process) bool { return other.isClosing })
	if mustEnd || used.isClosing && closingCount > p.config.MaxProcesses {
		p.endProcess(used, evidence.Crash{})
	}
	return used.isClosing
}

func (p *pool) closeProcess(closed *process) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endProcess(closed, evidence.Crash{})
}

// failProcess ends a process through the fault of a room, unless the pool has already ended it.
func (p *pool) failProcess(failed *process, crash evidence.Crash) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if room := cmp.Or(failed.owner, crash.Room); room != "" && failed.hasStarted.Load() && !failed.hasEnded() {
		p.faultCount.Add(1)
		p.config.ReportFault(app.Fault{Room: room, Cause: crash.Cause})
	}
	p.endProcess(failed, crash)
}

// watchMemory enforces the memory limits for as long as there are processes, or rooms that wait for memory.
func (p *pool) watchMemory() {
	for {
		p.mutex.Lock()
		processes := slices.Clone(p.processes)
		if len(processes) == 0 && time.Now().After(p.reservationEndTime) {
			p.isWatchingMemory = false
			p.config.ReserveMemory(0)
			p.mutex.Unlock()
			return
		}
		neededBytes := max(p.sumNeededBytes(), p.mainMemoryBytes)
		p.mutex.Unlock()
		p.config.ReserveMemory(neededBytes)
		var all, confirmed memoryUsage
		bytesBySharedProcess := map[*process]int{}
		for _, measured := range processes {
			hasStarted := measured.hasStarted.Load()
			memoryBytes := evidence.MeasureMemory(measured.command.Process.Pid)
			growthBytes := p.recordMemory(measured, hasStarted, memoryBytes)
			all.addProcess(measured, memoryBytes)
			if measured.owner == "" {
				bytesBySharedProcess[measured] = memoryBytes
			}
			if measured.hasConfirmedOwner {
				confirmed.addProcess(measured, growthBytes)
			}
		}
		freeBytes := p.enforceMemoryLimit(confirmed, p.config.MaxConfirmedMemoryBytes)
		if freeBytes >= 0 { // Otherwise the kill may have freed enough for the other limit too.
			limit := p.config.GetMemoryLimit()
			if all.totalBytes > limit && p.mergeSharedGroups(bytesBySharedProcess, all.largestBytes) {
				continue
			}
			freeBytes = min(freeBytes, p.enforceMemoryLimit(all, limit))
		}
		time.Sleep(evidence.ComputePollInterval(freeBytes))
	}
}

// mergeSharedGroups ends the one of two shared processes that has fewer instances, and blames no room. It does nothing if
// largestBytes is over twice the memory of either: all processes run the same main function, so a room has then caused the growth.
func (p *pool) mergeSharedGroups(bytesBySharedProcess map[*process]int, largestBytes int) (isMerged bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var candidates []*process
	for shared, memoryBytes := range bytesBySharedProcess {
		if !shared.hasEnded() && largestBytes <= 2*memoryBytes {
			candidates = append(candidates, shared)
		}
	}
	if !p.config.HasSlowStart || len(candidates) < 2 {
		return false
	}
	p.config.Logger.Warn("suspects share one process from now on, because the host lacks memory for two", "memory_bytes", largestBytes)
	p.hasMergedGroups = true
	p.endProcess(slices.MinFunc(candidates, compareInstanceCounts), evidence.Crash{})
	return true
}

func compareInstanceCounts(a, b *process) int { return cmp.Compare(a.instanceCount, b.instanceCount) }

// enforceMemoryLimit kills the largest process of usage if the result is negative.
func (p *pool) enforceMemoryLimit(usage memoryUsage, limit int) (freeBytes int) {
	switch {
	case usage.totalBytes <= limit:
	case p.isBlamelessSuspect(usage.largest):
		p.config.Logger.Warn("killing the process of an isolated room, because the host lacks memory",
			"room", usage.largest.owner, "memory_bytes", usage.largestBytes, "limit_bytes", limit)
		usage.largest.isMemoryReclaimed.Store(true)
		p.closeProcess(usage.largest)
	default:
		p.failProcess(usage.largest, evidence.Crash{Cause: "it exceeded the memory limit of " + humanize.IBytes(uint64(limit)) + " for isolated rooms"})
	}
	return limit - usage.totalBytes
}

// isBlamelessSuspect reports whether the memory of killed is no evidence against its rooms. That of the main function never is.
// The limit falls as the host grows, so evidence against one suspect needs most of the memory that main left free when the
// process started. Little may have been free, so it also needs most of what confirmed rooms may use together.
func (p *pool) isBlamelessSuspect(killed *process) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case !killed.hasStarted.Load() || killed.mainMemoryBytes > p.config.GetMemoryLimit():
		return true
	case killed.owner == "" || killed.hasConfirmedOwner:
		return false
	}
	growthBytes, freeBytes := killed.memoryBytes-killed.mainMemoryBytes, killed.initialMemoryLimit-killed.mainMemoryBytes
	return growthBytes <= max(freeBytes, p.config.MaxConfirmedMemoryBytes)/2
}

// memoryUsage is the resident memory of a group of processes.
type memoryUsage struct {
	totalBytes, largestBytes int
	largest                  *process
}

func (u *memoryUsage) addProcess(added *process, memoryBytes int) {
	u.totalBytes += memoryBytes
	if memoryBytes > u.largestBytes {
		u.largest, u.largestBytes = added, memoryBytes
	}
}
