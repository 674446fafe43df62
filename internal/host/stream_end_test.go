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

// After a move, each answer lets gateway 2 send one more frame of its replay. A batch after a slow close handler has one event.
// See journal/bugs/slow-closes-throttle-editors-of-another-gateway.md.
func TestReplayedFramesOvertakeAPreemptedStreamEnd(t *testing.T) {
	const frameCount = 150
	const closeDuration = 2 * streamEndTimeSlice
	for _, isReplayed := range []bool{false, true} {
		var queue eventQueue
		now := env.Instant(time.Minute)
		addFrame := func() {
			event := app.Event{Gateway: 2, Kind: app.EventInput, Input: protocol.Event{Kind: protocol.EventFrame}}
			queue.addEvent(queuedEvent{Event: event, arrivalTime: now}, isReplayed)
		}
		end := app.Event{Gateway: 1, Kind: app.EventStreamEnd}
		queue.addEvent(queuedEvent{Event: end, stream: newStream(nil, protocol.StreamState{}), arrivalTime: now}, false)
		for range frameCount {
			addFrame()
		}

		// Each iteration has the steps of runTurns, startBatch, ApplyEffects and FinishBatch. Only the closes take time.
		answeredCount := 0
		for deadline := now.Add(protocol.HandoffDeadline); now < deadline && answeredCount < frameCount; {
			queue.interleaveIfDelayed(now)
			queue.preemptStreamEnd(now)
			batchStartTime := now
			if event := &queue.selectBatch(1)[0]; event.Kind == app.EventStreamEnd {
				if !event.isRepeated {
					event.isRepeated, event.repetitionStartTime = true, now
				}
				now = now.Add(closeDuration)
			} else {
				queue.removeEvents(1)
				answeredCount++
				addFrame()
			}
			queue.excludeStreamEndFromCredit(batchStartTime, now)
		}
		require.Equal(t, frameCount, answeredCount, "isReplayed=%t: %d of %d frames ran within the handoff deadline", isReplayed, answeredCount, frameCount)
	}
}

func TestReplayAroundAPreemptedStreamEndKeepsTheOrderOfEachGateway(t *testing.T) {
	var queue eventQueue
	for index, gateway := range []protocol.Incarnation{2, 2, 3, 1, 1, 2, 2, 3} {
		event := queuedEvent{Event: app.Event{Gateway: gateway, Kind: app.EventInput, Seq: uint64(index)}}
		if index == 3 {
			event.Kind, event.isExcludedFromCredit = app.EventStreamEnd, true
		}
		queue.addEvent(event, true)
	}
	listSeqs := func() (seqs []uint64) {
		for _, event := range queue.selectBatch(queue.Len()) {
			seqs = append(seqs, event.Seq)
		}
		return seqs
	}
	require.Equal(t, []uint64{0, 2, 1, 3, 4, 5, 6, 7}, listSeqs())

	// The events behind the end are interleaved once the queue stands.
	queue.interleaveIfDelayed(env.Instant(time.Minute))
	require.Equal(t, []uint64{0, 2, 3, 1, 7, 4, 5, 6}, listSeqs())
}
