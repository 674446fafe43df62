// Package quickjs runs JavaScript in the Go translation of QuickJS.
//
// It calls the engine's C interface, because modernc.org/quickjs cannot pass byte arrays. Values cross as copies:
// nil, bool, float64, string, []byte (a Uint8Array) and []any. No JavaScript value is visible to other packages.
package quickjs

import (
	"cmp"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"modernc.org/libc"
	lib "modernc.org/libquickjs"
)

// GlobalName is the global object that has the Go functions, and to which a program adds those that [VM.Call] calls.
const GlobalName = "__roomd"

const (
	// minExcusedWait keeps the short calls of an endless loop from extending its time limit.
	minExcusedWait = 200 * time.Microsecond
	// maxChargedInterval is the most that counts between two checks of the limit, so a stopped process fails no call.
	maxChargedInterval = 250 * time.Millisecond
)

var (
	// ErrTimeout ends a call that has computed for [Limits.Timeout], or that [VM.Interrupt] has stopped.
	ErrTimeout = errors.New("the script has exceeded its time limit")
	// ErrOutOfMemory ends a call that has reached [Limits.MaxGrowth].
	ErrOutOfMemory = errors.New("the script has exceeded its memory limit")
	// ErrPendingPromise is the result of a call whose promise no job settles.
	ErrPendingPromise = errors.New("the promise has not settled")
)

// Function is a Go function that JavaScript can call. Its error is thrown.
type Function func(args Args) (any, error)

// Limits apply to each outermost [VM.Call] or [VM.Run], with its promise jobs.
type Limits struct {
	// Timeout omits the time in Go functions that wait.
	Timeout time.Duration
	// MaxGrowth is how many bytes the heap may grow.
	MaxGrowth int
}

// VM is one heap with one global object. Calls may nest, but only Interrupt and GetWaitStartTime may be concurrent with others.
type VM struct {
	tls              *libc.TLS
	runtime, context uintptr
	limits           *Limits
	namespace        value
	functions        []Function
	exports          map[string]value
	largeTexts       []uintptr

	depth int
	// computeTime is what counts towards the timeout, up to checkTime.
	computeTime, checkTime time.Duration
	heapLimit              int
	// isHeapLimitShared keeps a call from renewing heapLimit.
	isHeapLimitShared bool
	// failure, once set, ends every call. JavaScript cannot catch it, and may have left its state half changed.
	failure error
	// thrownErrors has the errors of Go functions in the outermost call. An exception names its element.
	thrownErrors []error
	// rejections has the rejected promises without a handler, in order.
	rejections []value

	isInterrupted atomic.Bool
	waitStartTime atomic.Int64
}

// vms has each open *VM under its runtime's address, for the engine's callbacks.
var vms sync.Map

func findVM(runtime uintptr) *VM {
	vm, _ := vms.Load(runtime)
	return vm.(*VM)
}

var clockOrigin = time.Now()

// ReadClock returns a positive monotonic time.
func ReadClock() time.Duration { return time.Since(clockOrigin) + 1 }

// getFunctionPointer returns what the translated engine expects for a C function pointer.
func getFunctionPointer(function any) uintptr { return (*[2]uintptr)(unsafe.Pointer(&function))[1] }

// New returns a VM whose global object [GlobalName] has functions.
func New(limits *Limits, functions map[string]Function) *VM {
	vm := &VM{tls: libc.NewTLS(), limits: limits, exports: map[string]value{}}
	vm.runtime = lib.XJS_NewRuntime(vm.tls)
	vms.Store(vm.runtime, vm)
	vm.context = lib.XJS_NewContext(vm.tls, vm.runtime)
	lib.XJS_SetContextOpaque(vm.tls, vm.context, vm.runtime)
	lib.XJS_SetInterruptHandler(vm.tls, vm.runtime, getFunctionPointer(checkInterrupt), 0)
	lib.XJS_SetHostPromiseRejectionTracker(vm.tls, vm.runtime, getFunctionPointer(trackRejection), vm.runtime)
	vm.namespace = lib.XJS_NewObject(vm.tls, vm.context)
	for name, function := range functions {
		index := int32(len(vm.functions))
		vm.functions = append(vm.functions, function)
		vm.setProperty(vm.namespace, name,
			lib.XJS_NewCFunction2(vm.tls, vm.context, getFunctionPointer(callFunction), 0, 0, lib.EJS_CFUNC_generic_magic, index))
	}
	global := lib.XJS_GetGlobalObject(vm.tls, vm.context)
	vm.setProperty(global, GlobalName, lib.XDupValue(vm.tls, vm.context, vm.namespace))
	vm.freeValue(global)
	return vm
}

// Close frees the heap.
func (vm *VM) Close() {
	for _, export := range vm.exports {
		vm.freeValue(export)
	}
	vm.freeValue(vm.namespace)
	lib.XJS_FreeContext(vm.tls, vm.context)
	vms.Delete(vm.runtime) // Another VM can get this address as soon as it is free.
	lib.XJS_FreeRuntime(vm.tls, vm.runtime)
	vm.tls.Close()
}

// HasFailed reports that a call has exceeded a limit. The VM can then only be closed.
func (vm *VM) HasFailed() bool { return vm.failure != nil }

// Interrupt makes the running or the next call fail.
func (vm *VM) Interrupt() { vm.isInterrupted.Store(true) }

// GetHeapSize returns the bytes that the VM has allocated.
func (vm *VM) GetHeapSize() int {
	return int(view[lib.TJSRuntime](vm.runtime).Fmalloc_ctx.Fmalloc_state.Fmalloc_size)
}

// Wait runs work, which a Go function needs and which may block. If it takes long, it does not count towards the time limit.
func (vm *VM) Wait(work func()) {
	startTime := ReadClock()
	vm.chargeTime(startTime)
	vm.waitStartTime.Store(int64(startTime))
	work()
	vm.waitStartTime.Store(0)
	if now := ReadClock(); now-startTime >= minExcusedWait {
		vm.checkTime = now
	}
}

func (vm *VM) chargeTime(now time.Duration) {
	vm.computeTime, vm.checkTime = vm.computeTime+min(now-vm.checkTime, maxChargedInterval), now
	if vm.failure == nil && (vm.isInterrupted.Load() || vm.computeTime > vm.limits.Timeout) {
		vm.failure = fmt.Errorf("%w of %s", ErrTimeout, vm.limits.Timeout)
	}
}

// GetWaitStartTime returns when the running [VM.Wait] began, or zero.
func (vm *VM) GetWaitStartTime() time.Duration { return time.Duration(vm.waitStartTime.Load()) }

// Compile returns the bytecode of a script, which any VM can run. name appears in stack traces.
func (vm *VM) Compile(name, source string) ([]byte, error) {
	nameAddress, sourceAddress := vm.pushText(name), vm.pushText(source)
	compiled := lib.XJS_Eval(vm.tls, vm.context, sourceAddress, lib.Tsize_t(len(source)), nameAddress, lib.MJS_EVAL_FLAG_COMPILE_ONLY)
	vm.popText(source)
	vm.popText(name)
	if compiled.Ftag == lib.EJS_TAG_EXCEPTION {
		return nil, vm.takeException()
	}
	defer vm.freeValue(compiled)
	size := vm.tls.Alloc(wordSize)
	defer vm.tls.Free(wordSize)
	bytecode := lib.XJS_WriteObject(vm.tls, vm.context, size, compiled, lib.MJS_WRITE_OBJ_BYTECODE)
	if bytecode == 0 {
		return nil, vm.takeException()
	}
	defer lib.Xjs_free(vm.tls, vm.context, bytecode)
	return copyBytes(bytecode, *view[int](size)), nil
}

// Run executes the result of [VM.Compile].
func (vm *VM) Run(bytecode []byte) error {
	_, err := vm.evaluate(func() value {
		address := libc.Xmalloc(vm.tls, lib.Tsize_t(len(bytecode)))
		defer libc.Xfree(vm.tls, address)
		copy(libc.GoBytes(address, len(bytecode)), bytecode)
		function := lib.XJS_ReadObject(vm.tls, vm.context, address, lib.Tsize_t(len(bytecode)), lib.MJS_READ_OBJ_BYTECODE)
		if function.Ftag == lib.EJS_TAG_EXCEPTION {
			return function
		}
		result := lib.XJS_EvalFunction(vm.tls, vm.context, function)
		if result.Ftag == lib.EJS_TAG_EXCEPTION {
			return result
		}
		vm.freeValue(result)
		return undefined
	})
	return err
}

// Call calls a function of [GlobalName]. The outermost call then runs all promise jobs, even after an exception,
// and fails if one leaves a rejection unhandled. If the result is a promise, Call returns its outcome.
func (vm *VM) Call(name string, args ...any) (any, error) {
	return vm.evaluate(func() value {
		function, isCached := vm.exports[name]
		if !isCached {
			function = vm.getProperty(vm.namespace, name)
			vm.exports[name] = function
		}
		size := (len(args) + 1) * valueSize
		address := vm.tls.Alloc(size)
		defer vm.tls.Free(size)
		for index, arg := range args {
			converted := vm.convertToJS(arg)
			if converted.Ftag == lib.EJS_TAG_EXCEPTION {
				return converted
			}
			defer vm.freeValue(converted)
			*view[value](address + uintptr(index*valueSize)) = converted
		}
		return lib.XJS_Call(vm.tls, vm.context, function, undefined, int32(len(args)), address)
	})
}

// ShareHeapLimit applies [Limits.MaxGrowth] to the sum of all calls that run makes, instead of to each.
func (vm *VM) ShareHeapLimit(run func()) {
	vm.renewHeapLimit()
	vm.isHeapLimitShared = true
	run()
	vm.isHeapLimitShared = false
}

func (vm *VM) renewHeapLimit() {
	vm.heapLimit = vm.GetHeapSize() + vm.limits.MaxGrowth
	lib.XJS_SetMemoryLimit(vm.tls, vm.runtime, lib.Tsize_t(vm.heapLimit))
}

func (vm *VM) evaluate(run func() value) (output any, err error) {
	if vm.failure != nil {
		return nil, vm.failure
	}
	isOutermost := vm.depth == 0
	if isOutermost {
		vm.computeTime, vm.checkTime = 0, ReadClock()
		if !vm.isHeapLimitShared {
			vm.renewHeapLimit()
		}
	}
	vm.depth++
	result := run()
	if result.Ftag == lib.EJS_TAG_EXCEPTION {
		err = vm.takeException()
	}
	if isOutermost {
		err = errors.Join(err, vm.runJobs())
	}
	if err == nil {
		output, err = vm.convertOutcome(result)
	}
	vm.freeValue(result)
	if vm.depth--; isOutermost {
		err = vm.finishCall(err)
	}
	return output, err
}

func (vm *VM) runJobs() (err error) {
	for lib.XJS_IsJobPending(vm.tls, vm.runtime) != 0 && checkInterrupt(vm.tls, vm.runtime, 0) == 0 {
		if lib.XJS_ExecutePendingJob(vm.tls, vm.runtime, 0) < 0 {
			if exception := vm.takeException(); err == nil {
				err = exception
			}
		}
	}
	return err
}

func (vm *VM) convertOutcome(result value) (any, error) {
	if !vm.hasClass(result, lib.EJS_CLASS_PROMISE) {
		return vm.convertToGo(result, 0)
	}
	outcome := lib.XJS_PromiseResult(vm.tls, vm.context, result)
	defer vm.freeValue(outcome)
	switch lib.XJS_PromiseState(vm.tls, vm.context, result) {
	case lib.EJS_PROMISE_FULFILLED:
		return vm.convertToGo(outcome, 0)
	case lib.EJS_PROMISE_REJECTED:
		return nil, vm.convertException(outcome)
	default:
		return nil, ErrPendingPromise
	}
}

// finishCall leaves nothing of the outermost call for the next, which may belong to another room.
func (vm *VM) finishCall(err error) error {
	for len(vm.rejections) > 0 {
		promise := vm.rejections[0]
		vm.rejections = vm.rejections[1:]
		if err == nil {
			_, err = vm.convertOutcome(promise)
		}
		vm.freeValue(promise)
	}
	vm.thrownErrors = nil
	if vm.checkHeap(false); vm.failure != nil && !errors.Is(err, vm.failure) {
		return vm.failure
	}
	return err
}

func checkInterrupt(_ *libc.TLS, runtime, _ uintptr) int32 {
	vm := findVM(runtime)
	if vm.depth > 0 {
		vm.chargeTime(ReadClock())
	}
	return libc.BoolInt32(vm.failure != nil)
}

func trackRejection(tls *libc.TLS, context uintptr, promise, _ value, isHandled lib.TBOOL, runtime uintptr) {
	vm := findVM(runtime)
	if isHandled == 0 {
		vm.rejections = append(vm.rejections, lib.XDupValue(tls, context, promise))
		return
	}
	for index := len(vm.rejections) - 1; index >= 0; index-- {
		if vm.rejections[index] == promise {
			vm.rejections = append(vm.rejections[:index], vm.rejections[index+1:]...)
			vm.freeValue(promise)
			return
		}
	}
}

// callFunction lets no panic unwind the engine's frames, which would leave its reference counts wrong.
func callFunction(tls *libc.TLS, context uintptr, _ value, argCount int32, argAddress uintptr, index int32) (result value) {
	vm := findVM(lib.XJS_GetContextOpaque(tls, context))
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case argumentError:
			result = vm.throwError(cause)
		default:
			vm.failure = fmt.Errorf("panic: %v\n%s", cause, debug.Stack())
			result = vm.throwError(vm.failure)
		}
	}()
	args := make(Args, argCount)
	for position := range args {
		var err error
		if args[position], err = vm.convertToGo(*view[value](argAddress + uintptr(position*valueSize)), 0); err != nil {
			return vm.throwError(err)
		}
	}
	output, err := vm.functions[index](args)
	if err = cmp.Or(vm.failure, err); err != nil {
		return vm.throwError(err)
	}
	return vm.convertToJS(output)
}
