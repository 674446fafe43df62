// Under the race detector, this scenario takes two minutes, which is too close to the timeout of the marker's child process.

//go:build !race

package store_test

import (
	"testing"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

// See journal/bugs/corrupt-store-over-half-full-never-repairs.md.
func TestRepairOfADiskThatIsOverHalfFullNeedsNoOperator(t *testing.T) {
	if knownissue.ExpectFailure(t, `the repair does not complete`) {
		return
	}
	checkRepairWithoutSpace(t, false)
}
