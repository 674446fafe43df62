package roomd

import "github.com/mabrook-studio/roomd/internal/engine"

// Step is one call of [Type.MigrateStep] or [Type.RevertStep].
type Step struct {
	// FromSchema is the schema of the data that is left to convert, and ToSchema the one that it must get.
	// A conversion keeps both until it has finished, even if a build with another Schema continues it.
	FromSchema, ToSchema uint32
	// Cursor is the result of the previous step, and empty in the first.
	Cursor string
	// End is empty unless RevertStep undoes a migration that has not finished. It is then the last cursor
	// that MigrateStep committed. The data from there on already has ToSchema, and must not be converted.
	End string
}

const (
	// stepSize is the size of the entries after which ConvertValues ends a step.
	stepSize = 2 << 20
	// stepEntryOverhead limits a step with small entries to 8,192.
	stepEntryOverhead = 256
)

// ConvertValues is a whole step for a conversion that keeps the keys. It replaces the values of the next
// keys that start with prefix, about 2 MiB in all, by the results of convert. It returns the step's result.
func (s Step) ConvertValues(storage Storage, prefix string, convert func(Entry) ([]byte, error)) (nextCursor string, err error) {
	size := 0
	for entry, err := range storage.List(Range{Prefix: prefix, Start: s.Cursor, End: s.End}) {
		if err != nil {
			return "", err
		}
		if size >= stepSize {
			return entry.Key, nil
		}
		value, err := convert(entry)
		if err == nil {
			err = storage.Put(entry.Key, value)
		}
		if err != nil {
			return "", err
		}
		size += stepEntryOverhead + len(entry.Key) + max(len(entry.Value), len(value))
	}
	return "", nil
}

func convertStepFunc(run func(Object, Step) (string, error)) engine.StepFunc {
	if run == nil {
		return nil
	}
	return func(object engine.Object, step engine.Step) (string, error) { return run(Object(object), Step(step)) }
}
