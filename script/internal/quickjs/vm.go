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
	"unsafe"

	"modernc.org/libc"
	lib "modernc.org/libquickjs"
)

// GlobalName is the global object that has the Go functions, and to which a program adds those that [VM.Call] calls.
const GlobalName = "__roomd"

// ErrPendingPromise is the result of a call whose promise no job settles.
var ErrPendingPromise = errors.New("the promise has not settled")

// Function is a Go function that JavaScript can call. Its error is thrown.
type Function func(args Args) (any, error)

// VM is one heap with one global object. Calls may nest, but only Interrupt may be concurrent with others.
type VM struct {
	tls              *libc.TLS
	runtime, context uintptr
	limits           *Limits
	namespace        value
	functions        []Function
	exports          map[string]value
	largeTexts       []uintptr

	depth  int
	clock  computeClock
	ticker checkTicker
	// semaphore is that of SetSemaphore.
	semaphore      chan struct{}
	holdsSemaphore bool
	heapLimit      int
	// failure, once set, ends every call. JavaScript cannot catch it, and may have left its state half changed.
	failure error
	// thrownErrors has the errors of Go functions in the outermost call. An exception names its element.
	thrownErrors []error
	// rejections has the rejected promises without a handler, in order.
	rejections []value

	// interruption is closed by Interrupt.
	interruption chan struct{}
}

// vms has each open *VM under its runtime's address, for the engine's callbacks.
var vms sync.Map

func findVM(runtime uintptr) *VM {
	vm, _ := vms.Load(runtime)
	return vm.(*VM)
}

// getFunctionPointer returns what the translated engine expects for a C function pointer.
func getFunctionPointer(function any) uintptr { return (*[2]uintptr)(unsafe.Pointer(&function))[1] }

// New returns a VM whose global object [GlobalName] has functions.
func New(limits *Limits, functions map[string]Function) *VM {
	useUTC()
	vm := &VM{tls: libc.NewTLS(), limits: limits, exports: map[string]value{}, interruption: make(chan struct{})}
	vm.runtime = lib.XJS_NewRuntime(vm.tls)
	vms.Store(vm.runtime, vm)
	vm.context = lib.XJS_NewContext(vm.tls, vm.runtime)
	vm.ticker.counter = &view[lib.TJSContext](vm.context).Finterrupt_counter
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

// Compile returns the bytecode of a module, which any VM can run. It can import the modules that this VM has compiled, by their names.
func (vm *VM) Compile(name, source string) ([]byte, error) {
	nameAddress, sourceAddress := vm.pushText(name), vm.pushText(source)
	compiled := lib.XJS_Eval(vm.tls, vm.context, sourceAddress, lib.Tsize_t(len(source)), nameAddress,
		lib.MJS_EVAL_TYPE_MODULE|lib.MJS_EVAL_FLAG_COMPILE_ONLY)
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

// Run executes a result of [VM.Compile], after those that it imports.
func (vm *VM) Run(bytecode []byte) error {
	_, err := vm.evaluate(func() value {
		address := libc.Xmalloc(vm.tls, lib.Tsize_t(len(bytecode)))
		defer libc.Xfree(vm.tls, address)
		copy(libc.GoBytes(address, len(bytecode)), bytecode)
		function := lib.XJS_ReadObject(vm.tls, vm.context, address, lib.Tsize_t(len(bytecode)), lib.MJS_READ_OBJ_BYTECODE)
		if function.Ftag == lib.EJS_TAG_EXCEPTION {
			return function
		}
		if lib.XJS_ResolveModule(vm.tls, vm.context, function) < 0 {
			return value{Ftag: lib.EJS_TAG_EXCEPTION}
		}
		return lib.XJS_EvalFunction(vm.tls, vm.context, function)
	})
	return err
}

// Call calls a function of [GlobalName], and then runs the promise jobs that it has queued, even after an exception.
// The outermost call fails if a rejection is left unhandled. If the result is a promise, Call returns its outcome.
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

func (vm *VM) evaluate(run func() value) (output any, err error) {
	if vm.failure != nil {
		return nil, vm.failure
	}
	isOutermost := vm.depth == 0
	if isOutermost {
		vm.startClock()
	} else {
		defer vm.setJobsAside()()
	}
	vm.depth++
	result := run()
	if result.Ftag == lib.EJS_TAG_EXCEPTION {
		err = vm.takeException()
	}
	if err = cmp.Or(err, vm.runJobs()); err == nil {
		output, err = vm.convertOutcome(result)
	}
	vm.freeValue(result)
	if isOutermost {
		err = vm.finishCall(err)
		vm.stopClock()
	}
	vm.depth--
	return output, err
}

// setJobsAside empties the engine's queue of promise jobs until restore is called. A nested call can then
// finish its own jobs, without running those of the function that is suspended in the middle of its body.
func (vm *VM) setJobsAside() (restore func()) {
	address := vm.runtime + unsafe.Offsetof(lib.TJSRuntime{}.Fjob_list)
	head := view[lib.Tlist_head](address)
	outer := *head
	*head = lib.Tlist_head{Fprev: address, Fnext: address}
	return func() {
		remaining := *head // It has jobs only if the VM has failed. Close frees them.
		if *head = outer; remaining.Fnext != address {
			view[lib.Tlist_head](remaining.Fnext).Fprev = head.Fprev
			view[lib.Tlist_head](head.Fprev).Fnext = remaining.Fnext
			head.Fprev = remaining.Fprev
		}
	}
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
