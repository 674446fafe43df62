package overload

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestCPUShortageHoldsALevelWithoutAQueue(t *testing.T) {
	f, shortage := new(fixture), 0.0
	f.beforeUpdate = func() { f.RecordCPUShortage(f.now, shortage) }
	for _, step := range []struct {
		shortage float64
		expected Level
	}{{0, LevelNormal}, {0.3, LevelSlowSpectators}, {1, LevelTransferSessions}, {0.6, LevelLimitOutput}, {0, LevelNormal}} {
		shortage = step.shortage
		f.runFor(4 * levelHoldTime)
		assert.Equal(t, step.expected, f.GetLevel(), step.shortage)
		assert.False(t, f.RefusesJoins(), "the gateway is no outlier")
		assert.Zero(t, f.CountAllowedTransfers(0))
		assert.False(t, f.IsMachineCongested(f.now))
	}
}
