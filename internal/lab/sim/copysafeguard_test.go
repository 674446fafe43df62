//go:build roomd_unsafe

package sim

import (
	"strings"
	"testing"

	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
)

// TestRemovedSafeguardOfCopiesIsCaught shows that only its receipt keeps a copy from running again when its reply is lost.
func TestRemovedSafeguardOfCopiesIsCaught(t *testing.T) {
	t.Setenv("ROOMD_REMOVE_SAFEGUARD", string(safeguard.MessageDeduplication))
	c := startCopyCluster(t)
	for _, delay := range listCopyFaultDelays() {
		results, _ := c.runCopyWithFault(delay.String(), false, delay, killSourceHost)
		if len(results) > 0 && strings.Contains(results[0].Error, "the target of the copy exists") {
			return
		}
	}
	t.Error("no crash of the source's host repeats a copy")
}
