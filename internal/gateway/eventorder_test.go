package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestOnlyEventsOfTheCurrentAttemptCanBeRecalled(t *testing.T) {
	st := new(stream)
	st.reordering.canRecall = true
	st.events = make([]retainedEvent, 5)
	st.takeNextEvent()
	st.takeNextEvent()
	assert.Zero(t, st.countFixedEvents())
	st.restartSending()
	for range 4 {
		st.takeNextEvent()
	}
	assert.Equal(t, 2, st.countFixedEvents())
	st.reordering.canRecall = false
	assert.Equal(t, 4, st.countFixedEvents())
}

func TestRelayedValueKeepsItsPositionAmongItsSocketsEvents(t *testing.T) {
	// The order was A1, A2, A's value, B's value, A3, B1, from number 11.
	a, b, st := &socket{relayedSeq: 12}, &socket{relayedSeq: 12}, new(stream)
	st.watermark, st.events = 10, []retainedEvent{{socket: b}, {socket: a}, {socket: a}, {socket: a}}
	st.renumberRelayedValues(0, []int{3, 0, 1, 2})
	assert.EqualValues(t, 13, a.relayedSeq)
	assert.EqualValues(t, 10, b.relayedSeq)
}
