package app

var buildApplication func(types any) (Application, error)

// RegisterBuilder is called by package roomd when it is initialized. The
// indirection keeps this package's types out of the public API.
func RegisterBuilder[T any](build func(types []T) (Application, error)) {
	buildApplication = func(types any) (Application, error) { return build(types.([]T)) }
}

// New validates the root types and returns their application. T must be *roomd.Type.
func New[T any](types ...T) (Application, error) { return buildApplication(types) }
