package quickjs

import (
	"errors"
	"fmt"
	"math"
	"unsafe"

	"modernc.org/libc"
	lib "modernc.org/libquickjs"
)

type value = lib.TJSValue

const (
	wordSize  = 8
	valueSize = int(unsafe.Sizeof(value{}))
	// maxArrayDepth and maxArrayLength end the conversion of a cyclic or a huge sparse array.
	maxArrayDepth  = 4
	maxArrayLength = 1 << 16
	// Larger data is copied through the heap, because the stack of a libc.TLS never shrinks.
	maxStackDataSize = 32 << 10
)

var undefined = value{Ftag: lib.EJS_TAG_UNDEFINED}

// view returns the memory at an address of the engine, which Go's collector does not manage.
func view[T any](address uintptr) *T { return (*T)(unsafe.Pointer(&libc.GoBytes(address, 1)[0])) }

func copyBytes(address uintptr, size int) []byte {
	return append(make([]byte, 0, size), libc.GoBytes(address, size)...)
}

// pushText returns a C string, which popText frees. Calls nest.
func (vm *VM) pushText(text string) uintptr {
	var address uintptr
	if len(text) <= maxStackDataSize {
		address = vm.tls.Alloc(len(text) + 1)
	} else {
		address = libc.Xmalloc(vm.tls, lib.Tsize_t(len(text)+1))
		vm.largeTexts = append(vm.largeTexts, address)
	}
	buffer := libc.GoBytes(address, len(text)+1)
	buffer[copy(buffer, text)] = 0
	return address
}

func (vm *VM) popText(text string) {
	if len(text) <= maxStackDataSize {
		vm.tls.Free(len(text) + 1)
		return
	}
	last := len(vm.largeTexts) - 1
	libc.Xfree(vm.tls, vm.largeTexts[last])
	vm.largeTexts = vm.largeTexts[:last]
}

func (vm *VM) freeValue(v value) { lib.XFreeValue(vm.tls, vm.context, v) }

func (vm *VM) hasClass(v value, class lib.TJSClassID) bool {
	return v.Ftag == lib.EJS_TAG_OBJECT && lib.XJS_GetClassID(vm.tls, v) == class
}

func (vm *VM) getProperty(object value, name string) value {
	address := vm.pushText(name)
	defer vm.popText(name)
	return lib.XJS_GetPropertyStr(vm.tls, vm.context, object, address)
}

// setProperty takes ownership of v.
func (vm *VM) setProperty(object value, name string, v value) {
	address := vm.pushText(name)
	defer vm.popText(name)
	lib.XJS_SetPropertyStr(vm.tls, vm.context, object, address, v)
}

// Text is a string whose bytes [VM.Call] or a [Function] passes without a copy in Go.
type Text []byte

// convertToJS also accepts int, []int and [Text]. A nil []byte or Text is empty. The result can be an exception.
func (vm *VM) convertToJS(input any) value {
	switch input := input.(type) {
	case nil:
		return undefined
	case bool:
		return newValue(lib.EJS_TAG_BOOL, uint64(libc.BoolUint32(input)))
	case int:
		if input == int(int32(input)) {
			return lib.XNewInt32(vm.tls, vm.context, int32(input))
		}
		return vm.convertToJS(float64(input))
	case float64:
		return newValue(lib.EJS_TAG_FLOAT64, math.Float64bits(input))
	case string:
		return vm.newString(input)
	case Text:
		return vm.newString(unsafe.String(unsafe.SliceData(input), len(input)))
	case []byte:
		return vm.newUint8Array(unsafe.String(unsafe.SliceData(input), len(input)))
	case []int:
		elements := make([]any, len(input))
		for index, element := range input {
			elements[index] = element
		}
		return vm.convertToJS(elements)
	case []any:
		array := lib.XJS_NewArray(vm.tls, vm.context)
		for index := 0; index < len(input) && array.Ftag != lib.EJS_TAG_EXCEPTION; index++ {
			element := vm.convertToJS(input[index])
			if element.Ftag == lib.EJS_TAG_EXCEPTION || lib.XJS_SetPropertyUint32(vm.tls, vm.context, array, uint32(index), element) < 0 {
				vm.freeValue(array)
				return value{Ftag: lib.EJS_TAG_EXCEPTION}
			}
		}
		return array
	default:
		panic(fmt.Sprintf("quickjs: cannot convert a %T", input))
	}
}

func newValue(tag int64, payload uint64) value {
	v := value{Ftag: tag}
	*(*uint64)(unsafe.Pointer(&v)) = payload
	return v
}

func getPayload(v value) uint64 { return *(*uint64)(unsafe.Pointer(&v)) }

func (vm *VM) newString(text string) value {
	address := vm.pushText(text)
	defer vm.popText(text)
	return lib.XJS_NewStringLen(vm.tls, vm.context, address, lib.Tsize_t(len(text)))
}

func (vm *VM) newUint8Array(data string) value {
	buffer := lib.XJS_NewArrayBufferCopy(vm.tls, vm.context, vm.pushText(data), lib.Tsize_t(len(data)))
	vm.popText(data)
	if buffer.Ftag == lib.EJS_TAG_EXCEPTION {
		return buffer
	}
	defer vm.freeValue(buffer)
	args := vm.tls.Alloc(3 * valueSize)
	defer vm.tls.Free(3 * valueSize)
	*view[[3]value](args) = [3]value{buffer, undefined, undefined}
	return lib.XJS_NewTypedArray(vm.tls, vm.context, 3, args, lib.EJS_TYPED_ARRAY_UINT8)
}

var errUnsupportedValue = errors.New("expected a string, a number, a boolean, a Uint8Array or an ArrayBuffer")

// convertToGo keeps a string's lone surrogates, as the three bytes of their code points.
func (vm *VM) convertToGo(v value, depth int) (any, error) {
	switch v.Ftag {
	case lib.EJS_TAG_UNDEFINED, lib.EJS_TAG_NULL:
		return nil, nil //nolint:nilnil // nil is the converted value.
	case lib.EJS_TAG_BOOL:
		return uint32(getPayload(v)) != 0, nil
	case lib.EJS_TAG_INT:
		return float64(int32(getPayload(v))), nil
	case lib.EJS_TAG_FLOAT64:
		return math.Float64frombits(getPayload(v)), nil
	case lib.EJS_TAG_STRING, lib.EJS_TAG_STRING_ROPE:
		if text, isConverted := vm.convertToString(v); isConverted {
			return text, nil
		}
		return nil, vm.takeException()
	}
	switch {
	case vm.hasClass(v, lib.EJS_CLASS_UINT8_ARRAY), vm.hasClass(v, lib.EJS_CLASS_ARRAY_BUFFER):
		return vm.readBytes(v)
	case vm.hasClass(v, lib.EJS_CLASS_ARRAY) && depth < maxArrayDepth:
		return vm.convertArray(v, depth)
	default:
		return nil, errUnsupportedValue
	}
}

// convertToString leaves an exception if it fails.
func (vm *VM) convertToString(v value) (text string, isConverted bool) {
	size := vm.tls.Alloc(wordSize)
	defer vm.tls.Free(wordSize)
	address := lib.XJS_ToCStringLen2(vm.tls, vm.context, size, v, 0)
	if address == 0 {
		return "", false
	}
	defer lib.XJS_FreeCString(vm.tls, vm.context, address)
	return string(libc.GoBytes(address, *view[int](size))), true
}

// typedArrayFields is the member "array" of an object's union.
type typedArrayFields struct {
	_, _  uintptr
	count uint32
}

func (vm *VM) readBytes(v value) ([]byte, error) {
	// JS_GetTypedArrayBuffer reports the initial length of a view, also if that follows a resizable buffer.
	length := math.MaxInt
	if vm.hasClass(v, lib.EJS_CLASS_UINT8_ARRAY) {
		length = int((*typedArrayFields)(unsafe.Pointer(&view[lib.TJSObject](uintptr(getPayload(v))).Fu)).count)
	}
	results := vm.tls.Alloc(2 * wordSize)
	defer vm.tls.Free(2 * wordSize)
	sizeAddress, offsetAddress := results, results+wordSize
	if *view[int](offsetAddress) = 0; !vm.hasClass(v, lib.EJS_CLASS_ARRAY_BUFFER) {
		if v = lib.XJS_GetTypedArrayBuffer(vm.tls, vm.context, v, offsetAddress, 0, 0); v.Ftag == lib.EJS_TAG_EXCEPTION {
			return nil, vm.takeException()
		}
		defer vm.freeValue(v)
	}
	address := lib.XJS_GetArrayBuffer(vm.tls, vm.context, sizeAddress, v)
	if address == 0 {
		return nil, vm.takeException()
	}
	offset := min(*view[int](offsetAddress), *view[int](sizeAddress))
	return copyBytes(address+uintptr(offset), min(length, *view[int](sizeAddress)-offset)), nil
}

func (vm *VM) convertArray(array value, depth int) ([]any, error) {
	length := vm.getProperty(array, "length")
	if length.Ftag != lib.EJS_TAG_INT || int32(getPayload(length)) > maxArrayLength {
		return nil, fmt.Errorf("the array has over %d elements", maxArrayLength)
	}
	elements := make([]any, int32(getPayload(length)))
	for index := range elements {
		element := lib.XJS_GetPropertyUint32(vm.tls, vm.context, array, uint32(index))
		if element.Ftag == lib.EJS_TAG_EXCEPTION {
			return nil, vm.takeException()
		}
		var err error
		elements[index], err = vm.convertToGo(element, depth+1)
		if vm.freeValue(element); err != nil {
			return nil, err
		}
	}
	return elements, nil
}
