package cli

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/prometheus/common/model"
	"github.com/spf13/pflag"
)

var errNegative = errors.New("expected a value that is not negative")

// quantityValue is a flag value that cannot be negative.
type quantityValue[T ~int | ~int64] struct {
	target   *T
	typeName string
	parse    func(string) (T, error)
	format   func(T) string
}

func (v quantityValue[T]) Type() string { return v.typeName }

func (v quantityValue[T]) String() string {
	if *v.target == 0 {
		return "0" // pflag omits this default from the help.
	}
	return v.format(*v.target)
}

func (v quantityValue[T]) Set(text string) error {
	text = strings.TrimSpace(text)
	if strings.HasPrefix(text, "-") {
		return errNegative
	}
	value, err := v.parse(text)
	if err == nil {
		*v.target = value
	}
	return err
}

func newCountValue(target *int) pflag.Value {
	return quantityValue[int]{target, "int", strconv.Atoi, strconv.Itoa}
}

func newDurationValue(target *time.Duration) pflag.Value {
	return quantityValue[time.Duration]{target, "duration", parseDuration, time.Duration.String}
}

func newSizeValue[T int | int64](target *T) pflag.Value {
	return quantityValue[T]{target, "size", parseSize[T], formatSize[T]}
}

// choiceValue is a flag value that is one of a few lowercase words.
type choiceValue[T ~string] struct {
	target  *T
	choices []T
}

func newChoiceValue[T ~string](target *T, choices ...T) pflag.Value {
	return choiceValue[T]{target, choices}
}

func (choiceValue[T]) Type() string { return "choice" }

func (v choiceValue[T]) String() string { return string(*v.target) }

func (v choiceValue[T]) Set(text string) error {
	choice := T(strings.ToLower(text))
	if !slices.Contains(v.choices, choice) {
		return fmt.Errorf("expected one of %q", v.choices)
	}
	*v.target = choice
	return nil
}

// parseDuration accepts Go's syntax, spaces, and the units d, w and y.
func parseDuration(text string) (time.Duration, error) {
	text = strings.ReplaceAll(text, " ", "")
	if strings.ContainsAny(text, "dwy") {
		duration, err := model.ParseDuration(text)
		return time.Duration(duration), err
	}
	return time.ParseDuration(text)
}

func parseSize[T int | int64](text string) (T, error) {
	size, err := humanize.ParseBytes(text)
	// ParseBytes ignores commas, so it would read "1,5MiB" as 15 MiB.
	if err != nil || size > math.MaxInt || strings.Contains(text, ",") {
		return 0, errors.New("expected a size such as 4096, 64KiB, 1.5MB or 2GiB")
	}
	return T(size), nil
}

// formatSize uses the largest unit in which size is exact, so the text parses to the same value.
func formatSize[T int | int64](size T) string {
	units := []string{"B", "KiB", "MiB", "GiB"}
	for size%1024 == 0 && len(units) > 1 {
		size, units = size/1024, units[1:]
	}
	return strconv.FormatInt(int64(size), 10) + units[0]
}
