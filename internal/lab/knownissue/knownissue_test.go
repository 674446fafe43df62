package knownissue

import (
	"errors"
	"testing"
)

func TestFailureWithTheStatedReasonIsExpected(t *testing.T) {
	t.Run("name with (special) characters", func(t *testing.T) {
		if ExpectFailure(t, `lost \d+ writes`) {
			return
		}
		t.Fatal("lost 3 writes")
	})
}

func TestIntermittentFailureMayPass(t *testing.T) {
	ExpectIntermittentFailure(t, "lost")
}

func TestOtherOutcomesAreErrors(t *testing.T) {
	if err := checkFailure(t, "TestIntermittentFailureMayPass", "lost"); !errors.Is(err, errPassed) {
		t.Errorf("a passing test gave %v, expected %v", err, errPassed)
	}
	if err := checkFailure(t, "TestFailureWithTheStatedReasonIsExpected", "timeout"); err == nil || errors.Is(err, errPassed) {
		t.Errorf("a failure for another reason gave %v, expected a mismatch", err)
	}
}
