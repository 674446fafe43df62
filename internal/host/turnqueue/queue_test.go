package turnqueue

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	millisecond = time.Millisecond
	cheapCost   = 10 * time.Microsecond
)

// fixture runs a queue as a room does. Senders are named by one letter, which is also their events' Source.
type fixture struct {
	Queue[string]
	now     env.Instant
	senders map[string]*Sender[string]
	costs   map[string]time.Duration
	seqs    map[string]uint64
}

func newFixture(costs map[string]time.Duration) *fixture {
	return &fixture{
		Queue: NewQueue(new(Pool[string])), now: env.Instant(time.Minute),
		senders: map[string]*Sender[string]{}, costs: costs, seqs: map[string]uint64{},
	}
}

func (f *fixture) addEvent(name string, event app.Event) *Event[string] {
	if f.senders[name] == nil {
		f.senders[name] = new(Sender[string])
	}
	f.seqs[name]++
	event.Seq = f.seqs[name]
	return f.AddEvent(f.senders[name], name, &event, f.now)
}

// addFrames adds a frame for each letter of names.
func (f *fixture) addFrames(names string) {
	for _, name := range names {
		f.addEvent(string(name), app.Event{Input: protocol.Event{Kind: protocol.EventFrame}})
	}
}

// runBatch returns the senders of its turns. A stream's end has one turn, and never finishes.
func (f *fixture) runBatch(maxCount int) (names string) {
	var durations []time.Duration
	finishedCount := 0
	for _, event := range f.SelectBatch(maxCount) {
		names += event.Source
		durations = append(durations, f.costs[event.Source])
		f.now = f.now.Add(f.costs[event.Source])
		if event.Kind == app.EventStreamEnd {
			event.IsRepeated = true
			break
		}
		finishedCount++
	}
	f.ChargeTurns(durations, f.now)
	f.RemoveEvents(finishedCount, f.now)
	return names
}

func (f *fixture) runTurns(count int) (names string) {
	for range count {
		names += f.runBatch(1)
	}
	return names
}

// measureCosts runs two turns of each of names, and leaves the queue empty.
func (f *fixture) measureCosts(names string) {
	f.addFrames(names + names)
	f.runTurns(2 * len(names))
}

func TestRoomWithoutAStandingQueueRunsEventsInOrderOfArrival(t *testing.T) {
	f := newFixture(map[string]time.Duration{"a": cheapCost, "b": 20 * cheapCost, "c": cheapCost})
	f.measureCosts("abc")
	for range 100 {
		f.addFrames("bbbacab")
		require.Equal(t, "bbbacab", f.runBatch(64))
	}
}

func TestSendersOfUnknownCostAlternate(t *testing.T) {
	f := newFixture(nil)
	f.addFrames("aaaabbc")
	require.Equal(t, "abcab", f.runBatch(5))
}

func TestBackloggedSendersGetEqualTurnTime(t *testing.T) {
	f := newFixture(map[string]time.Duration{"a": 100 * millisecond, "b": 10 * millisecond, "c": millisecond})
	f.addFrames(strings.Repeat("abc", 2000))
	names := f.runTurns(1110)
	for name, cost := range f.costs {
		require.InDelta(t, time.Second, time.Duration(strings.Count(names, name))*cost, float64(100*millisecond), name)
	}
}

func TestIdleSenderSavesUpNoTurnTime(t *testing.T) {
	f := newFixture(map[string]time.Duration{"a": 10 * millisecond, "b": 10 * millisecond})
	f.addFrames("b" + strings.Repeat("a", 200))
	f.runTurns(100)
	f.addFrames(strings.Repeat("b", 100))
	require.InDelta(t, 10, strings.Count(f.runTurns(20), "b"), 1)
}

func TestCheapEventsOvertakeCostlyOnesAndShareNoBatchWithThem(t *testing.T) {
	f := newFixture(map[string]time.Duration{"a": time.Second, "b": time.Second, "c": cheapCost})
	f.measureCosts("abc")
	f.addFrames("aaaabbbb")
	require.Equal(t, "aba", f.runTurns(3))
	f.addFrames("ccc")
	require.Equal(t, "ccc", f.runBatch(64))
}

func TestNothingRunsBetweenTheTurnsOfAPinnedEvent(t *testing.T) {
	for name, test := range map[string]struct {
		kind         app.EventKind
		failure      error
		expectedName string
	}{
		"a repeated input":      {kind: app.EventInput, expectedName: "a"},
		"an end":                {kind: app.EventStreamEnd, expectedName: "b"},
		"an end with a failure": {kind: app.EventStreamEnd, failure: context.DeadlineExceeded, expectedName: "a"},
	} {
		f := newFixture(nil)
		event := f.addEvent("a", app.Event{Kind: test.kind})
		f.addFrames("b")
		f.SelectBatch(2)
		event.IsRepeated, event.Failure = true, test.failure
		f.ChargeTurn(event, time.Second, f.now)
		f.BlockSender(f.senders["a"])
		require.Equal(t, test.expectedName, f.FindOldestRunnable().Source, name)
		require.Equal(t, test.expectedName, f.SelectBatch(1)[0].Source, name)
	}
}

func TestEventsBeforeAFailedOneRunAgainInTheSameOrder(t *testing.T) {
	f := newFixture(nil)
	f.addFrames("abab")
	f.SelectBatch(4)[2].Failure = context.DeadlineExceeded
	f.addFrames("c")
	require.EqualValues(t, 2, f.RemoveInputs(f.senders["a"], 0, 0))
	require.Equal(t, "aba", f.runBatch(1))
}

func TestBlockedSenderIsOvertaken(t *testing.T) {
	f := newFixture(nil)
	f.addFrames("aab")
	f.BlockSender(f.senders["a"])
	require.Equal(t, "b", f.runBatch(64))
	require.Nil(t, f.FindOldestRunnable())
	f.UnblockSender(f.senders["a"], f.now)
	require.Equal(t, "aa", f.runBatch(64))
}

func TestRemovedInputsLeaveTheOthersInOrder(t *testing.T) {
	f := newFixture(nil)
	f.addFrames("ababab")
	f.SelectBatch(6)
	require.EqualValues(t, 1, f.RemoveInputs(f.senders["a"], 0, 1))
	require.Zero(t, f.RemoveInputs(f.senders["b"], 0, 0))
	f.addFrames("ba")
	require.Equal(t, 3, f.Len())
	require.Equal(t, "aba", f.runBatch(64))
}

func TestQueueHoldsAtMostOneAlarm(t *testing.T) {
	f := newFixture(nil)
	alarm := app.Event{Kind: app.EventAlarm}
	f.addFrames("a")
	require.NotNil(t, f.addEvent("r", alarm))
	require.Nil(t, f.addEvent("r", alarm))
	require.Equal(t, "a", f.runBatch(1))
	require.Nil(t, f.addEvent("r", alarm))
	require.Equal(t, "r", f.runBatch(1))
	require.NotNil(t, f.addEvent("r", alarm))
}

func TestStreamEndsTogetherGetOneShareAndKeepTheirGatewaysOrder(t *testing.T) {
	const cost = 10 * millisecond
	f := newFixture(map[string]time.Duration{"a": cost, "x": cost, "y": cost, "z": cost})
	for _, name := range "xyz" {
		f.addEvent(string(name), app.Event{Kind: app.EventStreamEnd})
	}
	f.addFrames("xyz" + strings.Repeat("a", 100))
	require.InDelta(t, 60, strings.Count(f.runTurns(120), "a"), 2)
	require.Equal(t, app.EventStreamEnd, f.senders["x"].first.Kind)
}

func TestStreamEndGetsMoreTimeWhileAClientWaitsBehindIt(t *testing.T) {
	const cost, turnCount = 10 * millisecond, int(maxEndPriorityDuration / (10 * millisecond))
	for kind, expectedShare := range map[protocol.EventKind]float64{protocol.EventOpen: 0.75, protocol.EventRequest: 0.75, protocol.EventClose: 0.5} {
		f := newFixture(map[string]time.Duration{"a": cost, "x": cost})
		f.addEvent("x", app.Event{Kind: app.EventStreamEnd})
		f.addEvent("x", app.Event{Input: protocol.Event{Kind: kind}})
		f.addFrames(strings.Repeat("a", 2*turnCount))
		measureShare := func() float64 { return float64(strings.Count(f.runTurns(turnCount), "x")) / float64(turnCount) }
		require.InDelta(t, expectedShare, measureShare(), 0.02, "kind %d", kind)
		require.InDelta(t, 0.5, measureShare(), 0.02, "kind %d, after maxEndPriorityDuration", kind)
	}
}

func TestNothingOvertakesAnExclusiveEnd(t *testing.T) {
	f := newFixture(map[string]time.Duration{"x": time.Second})
	f.addEvent("x", app.Event{Kind: app.EventStreamEnd}).IsExclusive = true
	f.addFrames("a")
	require.Equal(t, "xxx", f.runTurns(3))
	f.addFrames("b")
	require.Equal(t, "xxx", f.runTurns(3))
}

func TestOnlyTheSenderThatCausesAQueueLosesCredit(t *testing.T) {
	for _, cost := range []time.Duration{3 * millisecond, 100 * millisecond, 2 * time.Second} {
		f := newFixture(map[string]time.Duration{"a": cost, "b": cheapCost})
		f.measureCosts("ab")
		f.addFrames(strings.Repeat("a", 256))
		for range 200 {
			f.addFrames("bbbb")
			f.now = f.now.Add(cheapCost)
			require.GreaterOrEqual(t, strings.Count(f.runTurns(5), "b"), 3)
			require.Zero(t, f.senders["b"].GetEventInterval(), "beside turns of %v", cost)
		}
		require.GreaterOrEqual(t, f.senders["a"].GetEventInterval(), min(cost, 100*millisecond))
	}
}

func TestSendersThatOnlyTogetherCauseAQueueAllLoseCredit(t *testing.T) {
	const names = "abcdefghijklmnopqrstuvwxyz"
	f := newFixture(map[string]time.Duration{})
	for _, name := range names {
		f.costs[string(name)] = millisecond
	}
	f.addFrames(strings.Repeat(names, 50))
	f.runTurns(40 * len(names))
	for name, sender := range f.senders {
		require.Positive(t, sender.GetEventInterval(), name)
	}
}

// startRefillWait has run a full window of b's cheap events, between two of a's turns of cost.
func startRefillWait(cost time.Duration) *fixture {
	f := newFixture(map[string]time.Duration{"a": cost, "b": cheapCost})
	f.measureCosts("ab")
	f.addFrames("aaa")
	f.runTurns(1)
	f.refillWindow()
	return f
}

func (f *fixture) refillWindow() {
	f.addFrames("bb")
	f.senders["b"].RecordFullWindow()
	f.runBatch(64)
}

func TestOnlyALongTurnWaitsForARefill(t *testing.T) {
	for cost, expectedDelay := range map[time.Duration]time.Duration{10 * millisecond: 0, 100 * millisecond: 100 * millisecond, time.Second: refillTimeout} {
		f := startRefillWait(cost)
		require.Equal(t, expectedDelay, f.ContinueRefillWait(f.now))
		require.Zero(t, f.ContinueRefillWait(f.now.Add(expectedDelay)))
	}
}

func TestRefillWaitEndsWithAWindowThatIsNotFull(t *testing.T) {
	f := startRefillWait(time.Second)
	f.addFrames("b")
	require.Zero(t, f.ContinueRefillWait(f.now))
	require.Equal(t, "b", f.runBatch(64))
	require.Zero(t, f.ContinueRefillWait(f.now))
}

func TestRefillsPostponeATurnByAtMostItsDuration(t *testing.T) {
	f := startRefillWait(time.Second)
	startTime := f.now
	for f.ContinueRefillWait(f.now) > 0 {
		f.now = f.now.Add(10 * millisecond)
		f.refillWindow()
	}
	require.InDelta(t, time.Second, f.now.Sub(startTime), float64(20*millisecond))
}

func TestEditAllocatesNothing(t *testing.T) {
	queue, sender, durations := NewQueue(new(Pool[string])), new(Sender[string]), []time.Duration{cheapCost}
	require.Zero(t, testing.AllocsPerRun(100, func() {
		queue.AddEvent(sender, "a", &app.Event{}, 1)
		queue.SelectBatch(64)
		queue.ChargeTurns(durations, 1)
		queue.RemoveEvents(1, 1)
	}))
}
