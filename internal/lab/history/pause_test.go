package history

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestLongPauseListsTheEventsOfItsPathAndSamplesExcuseNothing(t *testing.T) {
	room := NewRoom("room", Options{}, func(*Edit) {})
	for _, record := range parseScript(t, `join 1; path-sample 1; put 1 id=1 key=a value=1; path-down 1; wait 5s; handoff-end 1 epoch=2;
		path-up 1; path-sample 1; wait 3s; ack 1 id=1 version=1 epoch=2`) {
		room.Observe(&record)
	}
	violations := room.Finish().ListCounterexamples()
	require.Len(t, violations, 1)
	var kinds []Kind
	for _, record := range violations[0].Records {
		kinds = append(kinds, record.Kind)
	}
	assert.Equal(t, []Kind{KindSnapshot, KindSendEdit, KindPathDown, KindHandoffEnd, KindPathUp, KindPathSample, KindAck}, kinds)
}
