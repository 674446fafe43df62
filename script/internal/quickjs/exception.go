package quickjs

import (
	"errors"
	"fmt"

	lib "modernc.org/libquickjs"
)

// An Error of a Go function has its index in VM.thrownErrors, so it keeps its identity if the script lets it through.
const errorIndexProperty = "__errorIndex"

// CodedError is an error of a [Function] whose JavaScript form has the property "code".
type CodedError struct {
	error
	Code string
}

// AddCode returns a [CodedError].
func AddCode(err error, code string) error { return CodedError{err, code} }

func (e CodedError) Unwrap() error { return e.error }

// Exception is a value that JavaScript has thrown.
type Exception struct {
	Text, Stack string
	// Details is the value's property "__details", if that is an array.
	Details Args
	// cause is the error of a Go function, or the limit that ended the call.
	cause error
}

func (e *Exception) Error() string {
	if e.Stack == "" {
		return e.Text
	}
	return e.Text + "\n" + e.Stack
}

func (e *Exception) Unwrap() error { return e.cause }

func (vm *VM) throwError(err error) value {
	if IsArgumentError(err) {
		lib.XJS_ThrowTypeError(vm.tls, vm.context, vm.pushText(""), 0)
		vm.popText("")
	} else if plain := lib.XJS_NewError(vm.tls, vm.context); plain.Ftag == lib.EJS_TAG_OBJECT {
		lib.XJS_Throw(vm.tls, vm.context, plain)
	}
	thrown := lib.XJS_GetException(vm.tls, vm.context)
	if thrown.Ftag == lib.EJS_TAG_OBJECT { // It is null if the heap is full.
		vm.setProperty(thrown, "message", vm.newString(err.Error()))
		vm.setProperty(thrown, errorIndexProperty, vm.convertToJS(len(vm.thrownErrors)))
		if coded, hasCode := errors.AsType[CodedError](err); hasCode {
			vm.setProperty(thrown, "code", vm.newString(coded.Code))
		}
		vm.thrownErrors = append(vm.thrownErrors, err)
	}
	result := lib.XJS_Throw(vm.tls, vm.context, thrown)
	lib.XJS_SetUncatchableException(vm.tls, vm.context, checkInterrupt(vm.tls, vm.runtime, 0))
	return result
}

func (vm *VM) takeException() error {
	thrown := lib.XJS_GetException(vm.tls, vm.context)
	defer vm.freeValue(thrown)
	return vm.convertException(thrown)
}

func (vm *VM) convertException(thrown value) error {
	vm.checkHeap(false)
	lib.XJS_SetMemoryLimit(vm.tls, vm.runtime, lib.Tsize_t(max(vm.heapLimit, vm.GetHeapSize()+1<<20)))
	e := new(Exception)
	var isConverted bool
	if e.Text, isConverted = vm.convertToString(thrown); !isConverted {
		vm.discardException()
		e.Text = "an exception that cannot be converted to a string"
	}
	if thrown.Ftag == lib.EJS_TAG_OBJECT {
		e.Stack, _ = vm.readProperty(thrown, "stack").(string)
		e.Details, _ = vm.readProperty(thrown, "__details").([]any)
		if index, exists := vm.readProperty(thrown, errorIndexProperty).(float64); exists && index >= 0 && index < float64(len(vm.thrownErrors)) {
			e.cause = vm.thrownErrors[int(index)]
		}
	}
	if vm.checkHeap(e.Text == "InternalError: out of memory"); vm.failure != nil {
		e.Text, e.Details, e.cause = vm.failure.Error(), nil, vm.failure
	}
	return e
}

// checkHeap also fails a call that has filled the heap and caught the error. The engine may then have thrown only null.
func (vm *VM) checkHeap(hasAllocationFailed bool) {
	isFull := vm.heapLimit > 0 && vm.GetHeapSize() > vm.heapLimit-vm.limits.MaxGrowth/100
	if vm.failure == nil && (isFull || hasAllocationFailed) {
		vm.failure = fmt.Errorf("%w of %d MiB per turn or task", ErrOutOfMemory, vm.limits.MaxGrowth>>20)
	}
}

// readProperty returns nil if a getter throws, or the value cannot be converted.
func (vm *VM) readProperty(object value, name string) any {
	property := vm.getProperty(object, name)
	if property.Ftag == lib.EJS_TAG_EXCEPTION {
		vm.discardException()
		return nil
	}
	defer vm.freeValue(property)
	converted, _ := vm.convertToGo(property, 0)
	return converted
}

func (vm *VM) discardException() { vm.freeValue(lib.XJS_GetException(vm.tls, vm.context)) }
