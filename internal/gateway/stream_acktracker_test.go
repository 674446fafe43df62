package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestAckIsDueAtEarliestDeadlineAndUrgentAfterMuchOutput(t *testing.T) {
	var acks ackTracker
	for _, step := range []struct {
		name                           string
		apply                          func()
		needsDeadline, isDue, isUrgent bool
	}{
		{"small output", func() { acks.recordOutput(&protocol.Output{Seq: 1}) }, true, false, false},
		{"deadline", func() { acks.lowerDeadline(20) }, false, false, false},
		{"earlier deadline", func() { acks.lowerDeadline(10) }, false, true, false},
		{"later deadline", func() { acks.lowerDeadline(30) }, false, true, false},
		{"large output", func() { acks.recordOutput(&protocol.Output{Seq: 2, Payload: make([]byte, outputAckBytes)}) }, false, true, true},
		{"sent", acks.recordEventsSent, false, false, false},
	} {
		step.apply()
		assert.Equal(t, []bool{step.needsDeadline, step.isDue, step.isUrgent}, []bool{acks.needsDeadline(), acks.isDue(10), acks.isUrgent()}, step.name)
	}
}
