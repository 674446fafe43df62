package host

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestOnlyReplayedEventsAreInterleavedByGateway(t *testing.T) {
	for isReplayed, expectedSeqs := range map[bool][]uint64{false: {0, 1, 2, 3}, true: {0, 3, 1, 4}} {
		var queue eventQueue
		for index, gateway := range []protocol.Incarnation{1, 1, 1, 2, 2} {
			queue.addEvent(queuedEvent{Event: app.Event{Gateway: gateway, Seq: uint64(index)}}, isReplayed)
		}
		var seqs []uint64
		for _, event := range queue.selectBatch(4) {
			seqs = append(seqs, event.Seq)
		}
		require.Equal(t, expectedSeqs, seqs)
	}
}

func TestQueueHoldsAtMostOneAlarm(t *testing.T) {
	alarm := queuedEvent{Event: app.Event{Kind: app.EventAlarm}}
	for removedCount, expectedEvents := range [][]queuedEvent{{{}, alarm}, {alarm}, {alarm}} {
		var queue eventQueue
		queue.addEvent(queuedEvent{}, false)
		queue.addEvent(alarm, false)
		queue.removeEvents(removedCount)
		queue.addEvent(alarm, false)
		require.Equal(t, expectedEvents, queue.events, "after removing %d events", removedCount)
	}
}
