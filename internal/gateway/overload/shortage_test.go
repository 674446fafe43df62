package overload

import (
	"testing"
	"time"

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

func TestCPUShortageTransfersSessionsOnlyAfterAShortQueue(t *testing.T) {
	f := &fixture{isOutlier: true, linkDelay: 30 * time.Millisecond}
	f.beforeUpdate = func() { f.RecordCPUShortage(f.now, 1) }
	f.runFor(time.Minute)
	assert.True(t, f.RefusesJoins())
	assert.Zero(t, f.CountAllowedTransfers(0))

	f.linkDelay = 60 * time.Millisecond
	f.runFor(time.Second)
	assert.NotZero(t, f.CountAllowedTransfers(0))
	f.linkDelay = 0
	f.runFor(transferHoldTime / 2)
	assert.NotZero(t, f.CountAllowedTransfers(0))
	f.runFor(transferHoldTime)
	assert.Zero(t, f.CountAllowedTransfers(0))
}
