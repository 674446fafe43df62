package reactor

import (
	"maps"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// forkPollInterval is about the longest that a fork waits for reservations.
const forkPollInterval = 2 * time.Millisecond

// runOnReservedCPU keeps the process's other threads off the current CPU during work. A kernel can wake a
// thread on a busy CPU while others are idle, and it then waits for the next tick. A failure only costs
// latency. See journal/turn-scheduler.md.
func runOnReservedCPU(work func()) {
	thread := reservations.reserveCPU()
	defer reservations.releaseCPUs(func(_, owner int) bool { return owner == thread })
	work()
}

// cancelReservations is for a shortage of CPUs, in which the holders of reservations may be blocked.
func cancelReservations() { reservations.releaseCPUs(func(int, int) bool { return true }) }

var (
	reservations    = newCPUReservations()
	maxReservedCPUs = runtime.NumCPU() - spareProcessorCount
)

// cpuReservations sets the CPU affinity of the process's threads. A child process would inherit
// a reduced affinity for its whole life, so reservations hold [syscall.ForkLock] for reading.
//
// An operator or a cpuset can change the affinity at any time, even to the one that a reservation has just set.
// The allowed CPUs are therefore read from a thread that runs nothing, and that reservations never change.
type cpuReservations struct {
	referenceThread int

	mutex         sync.Mutex // guards the fields below
	threadByCPU   map[int]int
	holdsForkLock bool
	// allowedCPUs and mainCPUs are the last known affinities of referenceThread and of the main thread.
	allowedCPUs, mainCPUs unix.CPUSet
}

// newCPUReservations must run during initialization, when no other goroutine can get the main thread.
func newCPUReservations() *cpuReservations {
	threads := make(chan int)
	go func() {
		runtime.LockOSThread()
		threads <- unix.Gettid()
		select {}
	}()
	cpus := getAffinity(0)
	return &cpuReservations{referenceThread: <-threads, threadByCPU: map[int]int{}, allowedCPUs: cpus, mainCPUs: cpus}
}

func getAffinity(thread int) (cpus unix.CPUSet) {
	_ = unix.SchedGetaffinity(thread, &cpus)
	return cpus
}

// updateAllowedCPUs reports whether they have changed. The caller holds r.mutex.
func (r *cpuReservations) updateAllowedCPUs() (hasChanged bool) {
	previous := r.allowedCPUs
	mainCPUs := getAffinity(os.Getpid())
	r.allowedCPUs = getAffinity(r.referenceThread)
	if r.allowedCPUs == previous && mainCPUs != r.mainCPUs { // Without --all-tasks, taskset changes only the main thread.
		_ = unix.SchedSetaffinity(r.referenceThread, &mainCPUs)
		r.allowedCPUs = mainCPUs
	}
	r.mainCPUs = mainCPUs
	return r.allowedCPUs != previous
}

// reserveCPU reserves the current CPU if it can, and returns the current thread.
func (r *cpuReservations) reserveCPU() (thread int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	thread = unix.Gettid()
	r.updateAllowedCPUs()
	maxCount := min(maxReservedCPUs, r.allowedCPUs.Count()-spareProcessorCount)
	if cpu := getCurrentCPU(); r.threadByCPU[cpu] == 0 && len(r.threadByCPU) < maxCount && r.holdForkLock() {
		r.threadByCPU[cpu] = thread
		r.setAffinities()
	}
	return thread
}

func (r *cpuReservations) releaseCPUs(matches func(cpu, owner int) bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previousCount := len(r.threadByCPU)
	maps.DeleteFunc(r.threadByCPU, matches)
	if len(r.threadByCPU) < previousCount {
		r.setAffinities()
	}
}

// holdForkLock reports false if a fork is running or waiting. The caller holds r.mutex.
func (r *cpuReservations) holdForkLock() bool {
	if r.holdsForkLock {
		return !isForkWaiting()
	}
	r.holdsForkLock = syscall.ForkLock.TryRLock()
	if r.holdsForkLock {
		time.AfterFunc(forkPollInterval, r.pollForkLock)
	}
	return r.holdsForkLock
}

// pollForkLock releases the lock once no CPU is reserved. A fork cancels the reservations, whose holders may be waiting for it.
func (r *cpuReservations) pollForkLock() {
	if isForkWaiting() {
		cancelReservations()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.threadByCPU) > 0 {
		time.AfterFunc(forkPollInterval, r.pollForkLock)
		return
	}
	r.setAffinities() // for a thread that was being created during the last release
	r.holdsForkLock = false
	syscall.ForkLock.RUnlock()
}

func isForkWaiting() bool {
	isLocked := syscall.ForkLock.TryRLock()
	if isLocked {
		syscall.ForkLock.RUnlock()
	}
	return !isLocked
}

// setAffinities repeats its work if it may have overwritten a concurrent change of the allowed CPUs.
func (r *cpuReservations) setAffinities() {
	r.updateAllowedCPUs()
	for r.restrictThreads(); r.updateAllowedCPUs(); {
		r.restrictThreads()
	}
}

func (r *cpuReservations) restrictThreads() {
	mainThread := os.Getpid()
	for _, thread := range listThreads() {
		cpus := r.allowedCPUs
		for cpu, owner := range r.threadByCPU {
			if owner != thread {
				cpus.Clear(cpu)
			}
		}
		if unix.SchedSetaffinity(thread, &cpus) == nil && thread == mainThread {
			r.mainCPUs = cpus
		}
	}
}

// listThreads omits the reference thread.
func listThreads() (threads []int) {
	entries, _ := os.ReadDir("/proc/self/task")
	for _, entry := range entries {
		if thread, _ := strconv.Atoi(entry.Name()); thread != reservations.referenceThread {
			threads = append(threads, thread)
		}
	}
	return threads
}

func getCurrentCPU() int {
	var cpu uint32
	_, _, _ = unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&cpu)), 0, 0)
	return int(cpu)
}
