package host

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestPreemptionOfAStreamEndKeepsTheOrderOfEachGateway(t *testing.T) {
	for name, test := range map[string]struct {
		now          env.Instant
		trimmedSeq   uint64
		failure      error
		expectedSeqs []uint64
	}{
		"within the time slice": {now: env.Instant(streamEndTimeSlice) - 1, expectedSeqs: []uint64{0, 1, 2, 3, 4, 5, 6}},
		"after the time slice":  {now: env.Instant(streamEndTimeSlice), expectedSeqs: []uint64{2, 5, 6, 3, 4, 0, 1}},
		"after a timeout":       {now: env.Instant(streamEndTimeSlice), failure: context.DeadlineExceeded, expectedSeqs: []uint64{0, 1, 2, 3, 4, 5, 6}},
		"after a restore":       {now: env.Instant(streamEndTimeSlice), trimmedSeq: protocol.RevokedSeq, expectedSeqs: []uint64{0, 1, 2, 3, 4, 5, 6}},
	} {
		var queue eventQueue
		for index, event := range []app.Event{
			{Gateway: 1, Kind: app.EventStreamEnd, Failure: test.failure},
			{Gateway: 1},
			{Gateway: 2},
			{Gateway: 2, Kind: app.EventStreamEnd},
			{Gateway: 2},
			{Gateway: 3},
			{Kind: app.EventAlarm},
		} {
			event.Seq = uint64(index)
			queue.addEvent(queuedEvent{Event: event, isRepeated: index == 0}, false)
		}
		queue.events[0].stream = newStream(nil, protocol.StreamState{TrimmedSeq: test.trimmedSeq})
		queue.preemptStreamEnd(test.now)
		var seqs []uint64
		for _, event := range queue.events {
			seqs = append(seqs, event.Seq)
		}
		require.Equal(t, test.expectedSeqs, seqs, name)
	}
}

func TestTimeSliceOfAStreamEndIsExtendedWithinLimits(t *testing.T) {
	const startTime = env.Instant(time.Minute)
	for name, test := range map[string]struct {
		inputKind                           protocol.EventKind
		runTime, otherWait, extensionPeriod time.Duration
		isPreemptionExpected                bool
	}{
		"for an open":                {inputKind: protocol.EventOpen},
		"for a request":              {inputKind: protocol.EventRequest},
		"for a close":                {inputKind: protocol.EventClose, isPreemptionExpected: true},
		"after the extended slice":   {inputKind: protocol.EventOpen, runTime: awaitedEndTimeSlice, isPreemptionExpected: true},
		"after another event's wait": {inputKind: protocol.EventOpen, otherWait: awaitedEndTimeSlice, isPreemptionExpected: true},
		"after the extension period": {inputKind: protocol.EventOpen, extensionPeriod: maxExtensionPeriod, isPreemptionExpected: true},
	} {
		queue := eventQueue{events: []queuedEvent{
			{Event: app.Event{Gateway: 1, Kind: app.EventStreamEnd}, stream: newStream(nil, protocol.StreamState{}), isRepeated: true},
			{Event: app.Event{Gateway: 1, Kind: app.EventInput, Input: protocol.Event{Kind: test.inputKind}}},
			{Event: app.Event{Gateway: 2, Kind: app.EventInput}, arrivalTime: startTime},
		}}
		queue.events[0].repetitionStartTime = startTime.Add(-streamEndTimeSlice)
		queue.preemptStreamEnd(startTime)

		now := startTime.Add(test.extensionPeriod)
		queue.events[0].repetitionStartTime = now.Add(-max(test.runTime, streamEndTimeSlice))
		queue.events[2].arrivalTime = now.Add(-test.otherWait)
		queue.preemptStreamEnd(now)
		require.Equal(t, test.isPreemptionExpected, queue.events[0].Gateway == 2, name)
	}
}
