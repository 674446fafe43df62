package quickjs

import (
	"errors"
	"fmt"
	"time"

	"modernc.org/libc"
	lib "modernc.org/libquickjs"
)

var (
	// ErrTimeout ends a call that has reached [Limits.Timeout], or that [VM.Interrupt] has stopped.
	ErrTimeout = errors.New("the script has exceeded its time limit")
	// ErrOutOfMemory ends a call that has reached [Limits.MaxGrowth].
	ErrOutOfMemory = errors.New("the script has exceeded its memory limit")
)

// Limits apply to the sum of all calls, with their promise jobs and Go functions, since they were last renewed.
type Limits struct {
	// Timeout is CPU time.
	Timeout time.Duration
	// MaxGrowth is how many bytes the heap may grow.
	MaxGrowth int
}

// RenewTimeLimit must be called between calls.
func (vm *VM) RenewTimeLimit() { vm.clock = computeClock{maxElapsedCharge: vm.limits.Timeout / 8} }

// RenewLimits must be called between calls.
func (vm *VM) RenewLimits() {
	vm.RenewTimeLimit()
	vm.heapLimit = vm.GetHeapSize() + vm.limits.MaxGrowth
	lib.XJS_SetMemoryLimit(vm.tls, vm.runtime, lib.Tsize_t(vm.heapLimit))
}

// SetSemaphore makes each call that computes for longer than checkInterval hold an element of semaphore, unless that is nil.
func (vm *VM) SetSemaphore(semaphore chan struct{}) { vm.semaphore = semaphore }

// SetSuspended brackets a wait of a [Function], which then holds no thread. It has no effect between calls.
func (vm *VM) SetSuspended(isSuspended bool) {
	switch {
	case vm.depth == 0:
	case isSuspended:
		vm.stopClock()
	default:
		vm.startClock()
	}
}

// HasFailed reports that a call has exceeded a limit. The VM can then only be closed.
func (vm *VM) HasFailed() bool { return vm.failure != nil }

// Interrupt makes the running or the next call fail. It must be called at most once.
func (vm *VM) Interrupt() { close(vm.interruption) }

func (vm *VM) startClock() {
	vm.continueClock()
	vm.ticker.setRunning(true)
}

func (vm *VM) stopClock() {
	vm.ticker.setRunning(false)
	vm.clock.endInterval()
	if vm.holdsSemaphore {
		vm.holdsSemaphore = false
		<-vm.semaphore
	}
}

// continueClock checks the time limit, and begins the clock's next interval.
func (vm *VM) continueClock() {
	if vm.semaphore != nil && !vm.holdsSemaphore && vm.clock.usedTime >= checkInterval {
		select {
		case vm.semaphore <- struct{}{}:
			vm.holdsSemaphore = true
		case <-vm.interruption:
		}
	}
	isOverdue := vm.clock.usedTime > vm.limits.Timeout
	select {
	case <-vm.interruption:
		isOverdue = true
	default:
	}
	if isOverdue && vm.failure == nil {
		vm.failure = fmt.Errorf("%w of %s", ErrTimeout, vm.limits.Timeout)
	}
	vm.clock.startInterval()
}

func checkInterrupt(_ *libc.TLS, runtime, _ uintptr) int32 {
	vm := findVM(runtime)
	if vm.depth > 0 && vm.ticker.isCheckDue.Swap(false) {
		vm.clock.endInterval()
		vm.continueClock()
	}
	return libc.BoolInt32(vm.failure != nil)
}

// GetHeapSize returns the bytes that the VM has allocated, including cycles that nothing reaches.
func (vm *VM) GetHeapSize() int {
	return int(view[lib.TJSRuntime](vm.runtime).Fmalloc_ctx.Fmalloc_state.Fmalloc_size)
}

// GetCollectionThreshold returns the heap size at which the engine frees cycles. It then sets that to 1.5 times what remains.
func (vm *VM) GetCollectionThreshold() int {
	return int(view[lib.TJSRuntime](vm.runtime).Fmalloc_gc_threshold)
}

// SetCollectionThreshold replaces the result of [VM.GetCollectionThreshold].
func (vm *VM) SetCollectionThreshold(size int) {
	lib.XJS_SetGCThreshold(vm.tls, vm.runtime, lib.Tsize_t(size))
}

// CollectCycles must be called between calls.
func (vm *VM) CollectCycles() { lib.XJS_RunGC(vm.tls, vm.runtime) }
