//go:build !race

package apitest_test

import "testing"

// This test is too slow for the race detector, and starts no goroutine that the test of the outer parts does not.
func TestTargetIsUnchangedAfterEachInnerPart(t *testing.T) {
	for _, isRestore := range []bool{false, true} {
		lastIndex := len(newCopyTarget(t, isRestore).parts) - 1
		for partCount := 2; partCount < lastIndex; partCount++ {
			checkInterruptedCopy(t, isRestore, partCount)
		}
	}
}
