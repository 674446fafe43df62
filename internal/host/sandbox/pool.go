package sandbox

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/evidence"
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

// pool bounds the number and the memory of the child processes.
type pool struct {
	config Config

	mutex            sync.Mutex
	processes        []*process
	lastNumber       uint64 // numbers instances and uses
	isWatchingMemory bool
	// hasMergedGroups says that two shared processes exceeded the memory limit, so one serves every [sharedGroup].
	hasMergedGroups bool
}

// addInstance gives room a process of its own if there is capacity, and else the shared one of group.
// It makes capacity by ending the least recently used process that runs no turn and whose owner satisfies mayReplace.
// prefersShared chooses the shared one regardless.
func (p *pool) addInstance(
	room protocol.RoomID, group sharedGroup, isConfirmed, prefersShared bool, mayReplace func(owner protocol.RoomID) bool,
) (_ *remoteInstance, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var chosen *process
	var replaceable []*process
	dedicatedCount := 0
	for _, candidate := range p.processes {
		if candidate.isClosing {
			continue
		}
		if candidate.owner == "" {
			if candidate.group == group || p.hasMergedGroups {
				chosen = candidate
			}
			continue
		}
		dedicatedCount++
		if candidate.use != useTurn && mayReplace(candidate.owner) {
			replaceable = append(replaceable, candidate)
		}
	}
	if !prefersShared && (dedicatedCount < p.config.MaxProcesses || p.endLeastUsed(replaceable)) {
		chosen, err = p.addProcess(room, groupDefault, isConfirmed)
	} else if chosen == nil {
		chosen, err = p.addProcess("", group, false)
	}
	if err != nil {
		return nil, err
	}
	p.lastNumber++
	chosen.instanceCount++
	chosen.use = useTurn
	return &remoteInstance{pool: p, process: chosen, id: p.lastNumber}, nil
}

// endLeastUsed needs the mutex.
func (p *pool) endLeastUsed(candidates []*process) (isEnded bool) {
	if len(candidates) == 0 {
		return false
	}
	leastUsed := slices.MinFunc(candidates, func(a, b *process) int {
		return cmp.Or(cmp.Compare(a.use, b.use), cmp.Compare(a.lastUseNumber, b.lastUseNumber))
	})
	p.endProcess(leastUsed, evidence.Crash{})
	return true
}

// addProcess needs the mutex.
func (p *pool) addProcess(owner protocol.RoomID, group sharedGroup, hasConfirmedOwner bool) (*process, error) {
	command, memoryLimit := p.config.NewCommand(), p.config.GetMemoryLimit()
	if hasConfirmedOwner {
		memoryLimit = min(memoryLimit, p.config.MaxConfirmedMemoryBytes)
	}
	// Garbage must not take a process to the limit.
	command.Env = append(command.Environ(), fmt.Sprint("GOMEMLIMIT=", memoryLimit/4*3))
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
	if !p.isWatchingMemory {
		p.isWatchingMemory = true
		go p.watchMemory()
	}
	return added, nil
}

// endProcess needs the mutex.
func (p *pool) endProcess(ended *process, crash evidence.Crash) {
	wasRunning := !ended.hasEnded()
	ended.endProcess(crash)
	p.processes = slices.DeleteFunc(p.processes, func(other *process) bool { return other == ended })
	if wasRunning && ended.owner == "" && ended.hasStarted.Load() {
		p.prestartSharedProcess(ended.group)
	}
}

// prestartSharedProcess needs the mutex.
func (p *pool) prestartSharedProcess(group sharedGroup) {
	isShared := func(other *process) bool { return other.owner == "" }
	if p.config.HasSlowStart && (!p.hasMergedGroups || !slices.ContainsFunc(p.processes, isShared)) {
		_, _ = p.addProcess("", group, false) // The first room that needs it tries again, and logs the error.
	}
}

func (p *pool) recordUse(instance *remoteInstance, use processUse) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastNumber++
	used := instance.process
	used.use, used.lastUseNumber = use, p.lastNumber
	if !used.hasEnded() {
		others := slices.DeleteFunc(used.recentInstances, func(id uint64) bool { return id == instance.id })
		used.recentInstances = slices.Insert(others[:min(len(others), maxRecentInstances-1)], 0, instance.id)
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
		p.config.ReportFault(app.Fault{Room: room, Cause: crash.Cause})
	}
	p.endProcess(failed, crash)
}

// watchMemory enforces the memory limits for as long as there are processes.
func (p *pool) watchMemory() {
	for {
		p.mutex.Lock()
		processes := slices.Clone(p.processes)
		p.isWatchingMemory = len(processes) > 0
		p.mutex.Unlock()
		if len(processes) == 0 {
			return
		}
		var all, confirmed memoryUsage
		bytesBySharedProcess := map[*process]int{}
		for _, measured := range processes {
			memoryBytes := evidence.MeasureMemory(measured.command.Process.Pid)
			all.addProcess(measured, memoryBytes)
			if measured.owner == "" {
				bytesBySharedProcess[measured] = memoryBytes
			}
			if measured.hasConfirmedOwner {
				confirmed.addProcess(measured, memoryBytes)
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
	p.endProcess(slices.MinFunc(candidates, func(a, b *process) int { return cmp.Compare(a.instanceCount, b.instanceCount) }), evidence.Crash{})
	return true
}

// enforceMemoryLimit kills the largest process of usage if the result is negative.
func (p *pool) enforceMemoryLimit(usage memoryUsage, limit int) (freeBytes int) {
	switch {
	case usage.totalBytes <= limit:
	case p.isBlamelessSuspect(usage.largest, usage.largestBytes):
		p.config.Logger.Warn("killing the process of a suspect, because the host lacks memory",
			"room", usage.largest.owner, "memory_bytes", usage.largestBytes, "limit_bytes", limit)
		usage.largest.isMemoryReclaimed.Store(true)
		p.closeProcess(usage.largest)
	default:
		p.failProcess(usage.largest, evidence.Crash{Cause: "it exceeded the memory limit of " + humanize.IBytes(uint64(limit)) + " for isolated rooms"})
	}
	return limit - usage.totalBytes
}

// isBlamelessSuspect reports whether killed belongs to one suspect, and its memoryBytes are no evidence against that room.
// The limit falls as the host grows, so evidence needs most of the memory that was free when the process started.
// Little may have been free, so it also needs most of what confirmed rooms may use together.
func (p *pool) isBlamelessSuspect(killed *process, memoryBytes int) bool {
	hasEvidence := memoryBytes > max(killed.initialMemoryLimit, p.config.MaxConfirmedMemoryBytes)/2
	return killed.owner != "" && !killed.hasConfirmedOwner && !hasEvidence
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
