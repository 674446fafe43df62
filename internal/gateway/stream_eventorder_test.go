package gateway

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestEventsThatAnotherHostMayRunCannotBeRecalled(t *testing.T) {
	for state, expectedCount := range map[streamState]int{streamAttaching: 3, streamAttached: 1} {
		st := new(stream)
		st.state, st.events, st.acks.presenceVersion = state, make([]retainedEvent, 5), 1
		for range 3 {
			st.takeNextEvent()
		}
		st.pinSentEvents()
		st.takeNextEvent()
		assert.Equal(t, 4, st.countFixedEvents(), "with a host that answers no recall")
		st.reordering.canRecall = true
		assert.Equal(t, expectedCount, st.countFixedEvents())
	}
}

func TestRelayedValueKeepsItsPositionAmongItsSocketsEvents(t *testing.T) {
	// The order was A1, A2, A's value, B's value, A3, B1, from number 11.
	a, b, st := &socket{relayedSeq: 12}, &socket{relayedSeq: 12}, new(stream)
	st.watermark, st.events = 10, []retainedEvent{{socket: b}, {socket: a}, {socket: a}, {socket: a}}
	st.renumberRelayedValues(0, []int{3, 0, 1, 2})
	assert.EqualValues(t, 13, a.relayedSeq)
	assert.EqualValues(t, 10, b.relayedSeq)
}
