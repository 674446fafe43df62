package knownissue

import "testing"

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestRangeAcceptsOnlyItsValues(t *testing.T) {
	for actual, expectedFailure := range []bool{true, false, false, true} {
		recorder := &failureRecorder{TB: t}
		Range[int]{Min: 1, Max: 2}.CheckValue(recorder, "closes", actual)
		if recorder.hasFailed != expectedFailure {
			t.Errorf("for %d, hasFailed is %t", actual, recorder.hasFailed)
		}
	}
}
