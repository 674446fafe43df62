package knownissue

import (
	"cmp"
	"testing"
)

// Range marks one figure of a test, such as its count of closed sockets, as an expected failure. Unlike [ExpectFailure],
// it leaves the test's other checks in force, and fails if the bug gets worse.
//
// Min is within the test's goal if the bug depends on timing. The zero value accepts only zero.
type Range[T cmp.Ordered] struct{ Min, Max T }

// CheckValue fails t unless actual, the value of the figure name, is from r.Min to r.Max.
func (r Range[T]) CheckValue(t testing.TB, name string, actual T) {
	t.Helper()
	switch {
	case actual > r.Max:
		t.Errorf("%s: %v, expected at most %v", name, actual, r.Max)
	case actual < r.Min:
		t.Errorf("%s: %v, expected at least %v; if the bug is fixed, remove the range and its known-issues entry", name, actual, r.Min)
	case r != Range[T]{}:
		t.Logf("known issue: %s: %v", name, actual)
	}
}
