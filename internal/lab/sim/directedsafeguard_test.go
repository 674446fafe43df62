//go:build roomd_unsafe

package sim

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestRemovedSafeguardFailsItsDirectedFault runs the scenarios of [TestSafeguardsWithstandTheirDirectedFaults] without their safeguards.
func TestRemovedSafeguardFailsItsDirectedFault(t *testing.T) {
	for name, fault := range directedFaults {
		t.Run(string(name), func(t *testing.T) {
			t.Setenv("ROOMD_REMOVE_SAFEGUARD", string(name))
			report := runDirectedScenario(t, fault.inject)
			require.NotNil(t, report.GetVerdict(fault.promise).Counterexample, "the history does not violate %v:\n%v%v", fault.promise, report, report.Err())
		})
	}
}
