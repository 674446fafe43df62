package sim

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// countRange marks a count as an expected failure. Its Max leaves a margin above the counts of three seeds, so that another schedule passes too.
type countRange = knownissue.Range[int]

// knownCloses is what an open bug may do to the sockets of a scenario. The zero value allows nothing.
type knownCloses struct {
	count countRange
	// reasons has the prefixes of the closes' reasons. Their code must be 1013.
	reasons []string
	// lateRoomCount counts the rooms that violate P5. No other promise may be violated.
	lateRoomCount countRange
}

func (k knownCloses) checkReport(t *testing.T, report history.Report) {
	t.Helper()
	if pauses := report.GetVerdict(history.BoundedPause); k.lateRoomCount.Max > 0 {
		k.lateRoomCount.CheckValue(t, "rooms that violate P5", pauses.ViolatedRoomCount)
		pauses.Counterexample = nil
	}
	assert.NoError(t, report.Err())
}

func (k knownCloses) checkResult(t *testing.T, result *loadgen.Result) {
	t.Helper()
	k.checkReport(t, result.Report)
	for code, closes := range result.Closes {
		assert.EqualValues(t, protocol.CloseTryAgainLater, code, "%+v", closes)
	}
	for reason, count := range result.CloseReasons {
		isKnown := slices.ContainsFunc(k.reasons, func(prefix string) bool { return strings.HasPrefix(reason, prefix) })
		assert.True(t, isKnown, "%d closes with the reason %q", count, reason)
	}
	k.count.CheckValue(t, "closes", result.Closes[protocol.CloseTryAgainLater].Count)
}
