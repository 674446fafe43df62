package quickjs

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"unicode/utf8"
	"unsafe"
)

// Args are the arguments of a [Function], or the elements of an array. If one has another type than its
// getter expects, that getter panics, and the VM throws an error instead of continuing the function.
type Args []any

type argumentError string

func (e argumentError) Error() string { return string(e) }

// IsArgumentError reports whether err is the panic of a getter.
func IsArgumentError(err error) bool {
	_, isArgument := errors.AsType[argumentError](err)
	return isArgument
}

// Get returns nil for null, undefined and a missing argument.
func (a Args) Get(index int) any {
	if index < len(a) {
		return a[index]
	}
	return nil
}

func getTyped[T any](a Args, index int, expected string) T {
	result, hasType := a.Get(index).(T)
	if !hasType {
		panic(argumentError(fmt.Sprintf("expected %s, not %s", expected, describeType(a.Get(index)))))
	}
	return result
}

func describeType(v any) string {
	switch v.(type) {
	case nil:
		return "null or undefined"
	case bool:
		return "a boolean"
	case float64:
		return "a number"
	case string:
		return "a string"
	case []byte:
		return "bytes"
	default:
		return "an array"
	}
}

// GetBool returns false for a missing argument.
func (a Args) GetBool(index int) bool {
	return a.Get(index) != nil && getTyped[bool](a, index, "a boolean")
}

// GetNumber accepts only the range in which every integer is exact.
func (a Args) GetNumber(index int) float64 {
	number := getTyped[float64](a, index, "a number")
	if math.IsNaN(number) || math.Abs(number) > 1<<53 {
		panic(argumentError(fmt.Sprintf("expected a number between -2^53 and 2^53, not %v", number)))
	}
	return number
}

// GetInt rounds up.
func (a Args) GetInt(index int) int { return int(math.Ceil(a.GetNumber(index))) }

// GetString keeps lone surrogates, so that distinct strings stay distinct.
func (a Args) GetString(index int) string { return getTyped[string](a, index, "a string") }

// GetBytes also accepts a string, and returns it as valid UTF-8. The result must not be modified.
func (a Args) GetBytes(index int) []byte {
	text, isString := a.Get(index).(string)
	if !isString {
		return getTyped[[]byte](a, index, "a string or a Uint8Array")
	}
	if !utf8.ValidString(text) {
		text = replaceSurrogates(text)
	}
	return unsafe.Slice(unsafe.StringData(text), len(text))
}

// replaceSurrogates gives each lone surrogate one U+FFFD, as TextEncoder does.
func replaceSurrogates(text string) string {
	const surrogateSize = 3
	var result strings.Builder
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		if character == utf8.RuneError && size == 1 {
			size = min(surrogateSize, len(text))
		}
		result.WriteRune(character)
		text = text[size:]
	}
	return result.String()
}

// GetArray returns nil for a missing argument.
func (a Args) GetArray(index int) Args {
	if a.Get(index) == nil {
		return nil
	}
	return getTyped[[]any](a, index, "an array")
}

// GetStrings returns nil for a missing argument.
func (a Args) GetStrings(index int) (texts []string) {
	array := a.GetArray(index)
	for position := range array {
		texts = append(texts, array.GetString(position))
	}
	return texts
}

// ReadResult passes the result of a call to read, as the only argument, and returns the failure of a getter.
func ReadResult(result any, read func(Args)) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case argumentError:
			err = fmt.Errorf("invalid result: %w", cause)
		default:
			panic(cause)
		}
	}()
	read(Args{result})
	return nil
}
