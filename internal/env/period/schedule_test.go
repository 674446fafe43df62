package period

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
)

// recordInputAt returns the pause after input at offset from a poll time.
func (s *Schedule) recordInputAt(input Input, offset time.Duration) time.Duration {
	now := env.Instant(time.Hour + offset)
	s.RecordInput(input, now, time.Unix(0, 0).Add(offset), Ordinary)
	return s.GetPause(now)
}

func TestOnlyOrdinaryInputBeginsAPause(t *testing.T) {
	var s Schedule
	assert.Zero(t, s.recordInputAt(InputNone, 0))
	assert.Zero(t, s.recordInputAt(InputPrompt, time.Millisecond))
	assert.Equal(t, Ordinary-2*time.Millisecond, s.recordInputAt(InputOrdinary, 2*time.Millisecond))
	assert.True(t, s.AllowsPromptRead())
	assert.Zero(t, s.recordInputAt(InputNone, Ordinary), "in the next period")
}

func TestPromptReadsAreLimitedPerPeriod(t *testing.T) {
	var s Schedule
	for range MaxPromptReads {
		assert.True(t, s.AllowsPromptRead())
		s.recordInputAt(InputPrompt, time.Millisecond)
	}
	assert.False(t, s.AllowsPromptRead())
	assert.Equal(t, Ordinary-time.Millisecond, s.recordInputAt(InputNone, time.Millisecond))
	assert.Zero(t, s.recordInputAt(InputPrompt, Ordinary))
	assert.True(t, s.AllowsPromptRead())
}
