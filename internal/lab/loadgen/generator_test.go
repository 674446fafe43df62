package loadgen

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	roundTrip = 2 * time.Millisecond
	// mixedWorkload uses every feature.
	mixedWorkload = `{duration: 3s, classes: [{
		rooms: 3, sockets: {min: 1, max: 5}, state_size: {min: 0, max: 40KiB}, edit_rate: 150, keys: 3, edit_size: 16,
		child_share: 0.3, delete_share: 0.2, append_share: 0.1, cursors_per_edit: 1, gets_per_edit: 0.1,
		bursts: {period: 1s, duration: 200ms, factor: 4}, session_duration: 1s, slow_readers: {share: 0.1, pause: 1s}}]}`
)

// fixture runs a generator against a model in virtual time.
type fixture struct {
	world  *simenv.World
	model  *model
	config Config
}

func newFixture(t *testing.T, seed uint64, workloadText string) *fixture {
	t.Helper()
	load, err := workload.Parse([]byte(workloadText))
	require.NoError(t, err)
	load.Seed = seed
	f := &fixture{world: simenv.NewWorld(seed)}
	f.model = &model{loop: f.world.NewProcess("clients"), delay: roundTrip / 2, rooms: map[string]*modelRoom{}}
	f.config = Config{Workload: load, Gateways: []string{"ws://model:1"}, NewDialect: func(env.Loop) Dialect { return f.model }}
	return f
}

// runGenerator calls onLoadStart, if it is not nil, once the setup has completed.
func (f *fixture) runGenerator(t *testing.T, onLoadStart func()) *Result {
	t.Helper()
	generator, err := Start([]env.Loop{f.model.loop, f.model.loop}, f.config)
	require.NoError(t, err)
	require.True(t, f.world.RunUntil(time.Minute, generator.IsReady))
	if generator.BeginLoad(0); onLoadStart != nil {
		onLoadStart()
	}
	require.True(t, f.world.RunUntil(time.Hour, generator.IsDone))
	return generator.GetResult()
}

// runWithFault injects fault one second into the load.
func (f *fixture) runWithFault(t *testing.T, fault func()) *Result {
	t.Helper()
	return f.runGenerator(t, func() { f.model.loop.AfterFunc(time.Second, fault) })
}

// runWithRandomFaults breaks connections and moves rooms throughout the load.
func (f *fixture) runWithRandomFaults(t *testing.T) *Result {
	t.Helper()
	f.model.jitter = 60 * time.Millisecond
	return f.runGenerator(t, func() {
		random := f.model.loop.Rand()
		for range 12 {
			f.model.loop.AfterFunc(time.Duration(random.Int64N(int64(f.config.Workload.Duration))), func() {
				f.model.moveRoom("class0-0", 30*time.Millisecond)
				share := 2 * random.Float64()
				for _, socket := range f.model.sockets {
					if random.Float64() < share {
						socket.breakConnection()
					}
				}
			})
		}
	})
}

func sumTimeline(result *Result) *Interval { return result.SumIntervals(0, result.Duration) }

func TestMeasuresEveryDeliveryAtTheScheduledRate(t *testing.T) {
	result := newFixture(t, 1, `{warmup: 1s, duration: 5s, classes: [
		{rooms: 10, sockets: 3, edit_rate: 1000, bursts: {period: 1s, duration: 100ms, factor: 10}}]}`).runGenerator(t, nil)
	require.NoError(t, result.Report.Err())
	deliveries := sumTimeline(result).Deliveries
	assert.InEpsilon(t, 5000, result.Edits.GetCount(), 0.05)
	assert.Equal(t, 2*result.Edits.GetCount(), deliveries.GetCount())
	assert.InEpsilon(t, roundTrip, deliveries.GetQuantile(0.01), 0.05)
	assert.InEpsilon(t, roundTrip, deliveries.GetQuantile(1), 0.05)
	assert.Equal(t, result.Edits, sumTimeline(result).UnmovedEdits)
}

func TestRateFollowsTheSteps(t *testing.T) {
	result := newFixture(t, 1, `{warmup: 1s, duration: 3s, classes: [{rooms: 10, sockets: 2, edit_rate: 4000, rate_steps: [0.25, 0, 1]}]}`).runGenerator(t, nil)
	for step, expectedCount := range []int{1000, 0, 4000} {
		start := time.Duration(step) * time.Second
		assert.InDelta(t, expectedCount, result.SumIntervals(start, start+time.Second-1).Deliveries.GetCount(), float64(expectedCount)/10)
	}
}

func TestTimelineCountsDisconnectedClients(t *testing.T) {
	f := newFixture(t, 1, `{duration: 6s, classes: [{rooms: 10, sockets: 2, spectators: 1}]}`)
	result := f.runGenerator(t, func() {
		f.model.loop.AfterFunc(time.Second-roundTrip, func() {
			for _, socket := range f.model.sockets {
				socket.breakConnection()
			}
		})
	})
	assert.Equal(t, 30, result.SumIntervals(0, time.Second-1).DisconnectedChange)
	assert.Zero(t, sumTimeline(result).DisconnectedChange)
}

func TestMeasuresSocketsOfUnaffectedGatewaysSeparately(t *testing.T) {
	f := newFixture(t, 1, `{duration: 3s, classes: [{rooms: 100, sockets: 4, edit_rate: 1000}]}`)
	f.config.Gateways = []string{"ws://model:1", "ws://model:2"}
	f.config.UnaffectedGateways = f.config.Gateways[:1]
	result := f.runWithFault(t, func() {
		for _, socket := range f.model.sockets {
			socket.breakConnection()
		}
	})
	beforeFault := result.SumIntervals(0, time.Second/2)
	assert.InEpsilon(t, beforeFault.Deliveries.GetCount()/4, beforeFault.UnaffectedDeliveries.GetCount(), 0.3)
	assert.InEpsilon(t, 200, sumTimeline(result).UnaffectedCloseCount, 0.15)
}

func TestReportsRoomSizesApart(t *testing.T) {
	result := newFixture(t, 1, `{duration: 1s, classes: [{rooms: 1, sockets: 1500, edit_rate: 10}, {rooms: 5, sockets: 2, edit_rate: 50}]}`).runGenerator(t, nil)
	require.NoError(t, result.Report.Err())
	small, large := result.DeliveriesBySize[0].GetCount(), result.DeliveriesBySize[3].GetCount()
	assert.Positive(t, large)
	assert.Equal(t, (result.Edits.GetCount()-small)*1499, large)
}

func TestBlockedClientAccumulatesLatency(t *testing.T) {
	f := newFixture(t, 1, `{duration: 4s, classes: [{rooms: 1, sockets: 2, edit_rate: 200, max_unanswered: 1}]}`)
	result := f.runWithFault(t, func() { f.model.moveRoom("class0-0", time.Second) })
	// Only two edits are sent during the pause, but an eighth are scheduled in its first half.
	assert.Greater(t, result.Edits.GetQuantile(0.9), 500*time.Millisecond)
	assert.InEpsilon(t, 800, result.Edits.GetCount(), 0.1)
	assert.Less(t, result.GeneratorLateness.GetQuantile(1), time.Millisecond)
}

func TestEditsThatMetAMoveAreReportedApart(t *testing.T) {
	const pause = 50 * time.Millisecond
	f := newFixture(t, 1, `{duration: 2s, classes: [{rooms: 2, sockets: 3, edit_rate: 4000}]}`)
	result := f.runWithFault(t, func() { f.model.moveRoom("class0-0", pause) })
	total := sumTimeline(result)
	assert.Equal(t, 1, result.MoveCount)
	assert.InEpsilon(t, pause, result.LongestPause, 0.1)
	assert.InEpsilon(t, 2000*pause.Seconds(), total.MoveEdits.GetCount(), 0.3)
	assert.Equal(t, result.Edits.MaxFinite, total.MoveEdits.MaxFinite)
	assert.Equal(t, total.MoveEdits, result.BusyMoveEdits)
	assert.InEpsilon(t, roundTrip, total.UnmovedEdits.GetQuantile(1), 0.05)
	assert.InEpsilon(t, 6000, total.UnmovedEdits.GetCount(), 0.05)
}

func TestMoveOfAnIdleRoomIsCountedButNotBusy(t *testing.T) {
	f := newFixture(t, 1, `{duration: 60s, classes: [{rooms: 2, sockets: 2, edit_rate: 0.5, idle_share: 0.5}]}`)
	result := f.runWithFault(t, func() {
		f.model.moveRoom("class0-0", time.Millisecond)
		f.model.moveRoom("class0-1", time.Millisecond)
	})
	assert.Equal(t, 2, result.MovedRoomCount)
	assert.Positive(t, sumTimeline(result).MoveEdits.GetCount())
	assert.Zero(t, result.BusyMoveEdits.GetCount())
}

func TestEditsThatAClosedSocketMissedAreInfinitelyLate(t *testing.T) {
	f := newFixture(t, 1, `{duration: 2s, classes: [{rooms: 1, sockets: 3, edit_rate: 2000}]}`)
	result := f.runWithFault(t, func() { f.model.sockets[1].breakConnection() })
	require.NoError(t, result.Report.Err())
	deliveries := sumTimeline(result).Deliveries
	assert.Equal(t, Infinite, deliveries.GetQuantile(1))
	assert.Equal(t, 2*result.Edits.GetCount(), deliveries.GetCount())
	assert.Equal(t, map[protocol.CloseCode]Closes{protocol.CloseTryAgainLater: {1, "broken by the test"}}, result.Closes)
	assert.Equal(t, map[string]int{"broken by the test": 1}, result.CloseReasons)
	assert.Zero(t, result.DisconnectedClientCount)
}

func TestUnsentEditsAreInfinitelyLate(t *testing.T) {
	f := newFixture(t, 1, `{duration: 2s, classes: [{rooms: 1, sockets: 2, edit_rate: 500, max_unanswered: 4}]}`)
	result := f.runWithFault(t, func() { f.model.moveRoom("class0-0", 5*time.Second) })
	assert.InEpsilon(t, 500, result.Edits.InfiniteCount, 0.15)
}

func TestLongPauseIsAViolationUnlessTheGeneratorStalled(t *testing.T) {
	const busyRoom, pause = `{duration: 2s, classes: [{rooms: 1, sockets: 2, edit_rate: 5000}]}`, 20 * time.Second
	f := newFixture(t, 1, busyRoom)
	result := f.runWithFault(t, func() { f.model.moveRoom("class0-0", pause) })
	assert.ErrorContains(t, result.Report.Err(), "long-pause")

	f = newFixture(t, 1, busyRoom)
	process := f.model.loop.(*simenv.Process)
	result = f.runWithFault(t, func() {
		process.Pause()
		f.world.AfterFunc(pause, process.Resume)
	})
	assert.NoError(t, result.Report.Err())
	assert.InEpsilon(t, pause, result.GeneratorLateness.MaxFinite, 0.01)
	assert.InEpsilon(t, pause, result.Edits.MaxFinite, 0.01)
}

func TestDroppedFramesAreViolations(t *testing.T) {
	for _, kind := range []history.Kind{history.KindAck, history.KindUpdate, history.KindCursor, history.KindLeave} {
		f := newFixture(t, 1, mixedWorkload)
		f.config.SettleTimeout = history.DefaultLeaveTimeout + time.Second
		result := f.runWithFault(t, func() { f.model.shouldDrop = func(record history.Record) bool { return record.Kind == kind } })
		assert.NotNil(t, result.Report.GetVerdict(history.Delivery).Counterexample, kind)
		assert.NotEmpty(t, result.Traces, kind)
	}
}

func TestShortOutageDoesNotHideALostCursor(t *testing.T) {
	f := newFixture(t, 1, "{duration: 2s, classes: [{rooms: 1, sockets: 2, edit_rate: 20, cursors_per_edit: 1}]}")
	result := f.runWithFault(t, func() {
		f.model.shouldDrop = func(record history.Record) bool { return record.Kind == history.KindCursor }
		f.model.loop.AfterFunc(8*time.Second, func() { f.model.tcpStatus.UnresponsiveDuration = time.Second })
		f.model.loop.AfterFunc(10*time.Second, func() { f.model.tcpStatus.UnresponsiveDuration = 0 })
	})
	assert.NotNil(t, result.Report.GetVerdict(history.Delivery).Counterexample)
}

func TestAuditFindsLostChildState(t *testing.T) {
	f := newFixture(t, 1, `{duration: 2s, classes: [{rooms: 1, sockets: 1, state_size: 1KiB, child_share: 1, children: [chat]}]}`)
	result := f.runWithFault(t, func() { clear(f.model.rooms["class0-0"].objects["chat"]) })
	assert.ErrorContains(t, result.Report.Err(), "P1 durability: snapshot-content")
}

func TestUnknownOutcomesCauseNoFalseViolation(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			f, checker := newFixture(t, seed, mixedWorkload), history.NewChecker(history.Options{})
			f.config.OnRecord = checker.Observe
			result := f.runWithRandomFaults(t)
			require.NoError(t, result.Report.Err())
			require.NoError(t, checker.Finish().Err())
			require.Zero(t, result.Report.IncompleteRoomCount+result.UnauditedRoomCount+result.DisconnectedClientCount)
		})
	}
}

func TestRunIsDeterministic(t *testing.T) {
	recordHistory := func() (records []history.Record) {
		f := newFixture(t, 1, mixedWorkload)
		f.config.OnRecord = func(record *history.Record) { records = append(records, *record) }
		f.runWithRandomFaults(t)
		return records
	}
	assert.Equal(t, recordHistory(), recordHistory())
}

func TestSplitResultsMergeIntoTheWhole(t *testing.T) {
	runPart := func(index, count int) (result *Result) {
		f := newFixture(t, 1, `{duration: 1s, classes: [{rooms: 9, sockets: {min: 2, max: 20}, edit_rate: 300}]}`)
		f.config.Index, f.config.Count = index, count
		file, err := json.Marshal(f.runGenerator(t, nil))
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(file, &result))
		return result
	}
	whole, merged, second := runPart(0, 1), runPart(0, 2), runPart(1, 2)
	require.NoError(t, merged.Merge(second))
	assert.Equal(t, whole.SocketCount, merged.SocketCount)
	assert.Equal(t, whole.Report, merged.Report)
	assert.Equal(t, whole.Timeline, merged.Timeline)
	assert.ErrorContains(t, merged.Merge(second), "generator 1 is given twice")
	assert.ErrorContains(t, merged.Merge(whole), "different runs")
}

func TestSpectatorsVerifyEveryUpdateAndReconnect(t *testing.T) {
	const text = `{duration: 10s, classes: [{rooms: 1, sockets: 2, spectators: 20, edit_rate: 50}]}`
	f := newFixture(t, 1, text)
	result := f.runWithRandomFaults(t)
	require.NoError(t, result.Report.Err())
	assert.Equal(t, 22, result.SocketCount)
	assert.Greater(t, result.Report.GetVerdict(history.Delivery).EvidenceCount, 4*result.Edits.GetCount())
}

func TestSpectatorsAreTimedUntilTheirExit(t *testing.T) {
	result := newFixture(t, 1, `{duration: 10s, classes: [
		{rooms: 1, sockets: 2, spectators: 20, spectator_exit: {at: 4s, duration: 2s}, edit_rate: 50}]}`).runGenerator(t, nil)
	require.NoError(t, result.Report.Err())
	assert.InEpsilon(t, 20*result.Edits.GetCount()/2, result.SpectatorDeliveries.GetCount(), 0.2)
	assert.InEpsilon(t, roundTrip, result.SpectatorDeliveries.GetQuantile(0.99), 0.1)
	assert.Empty(t, result.Closes)
	assert.Zero(t, result.DisconnectedClientCount)
}

func TestFailedJoinOfASpectatorCancelsItsTimeout(t *testing.T) {
	f := newFixture(t, 1, `{duration: 1m, classes: [{rooms: 1, sockets: 1, spectators: 1, edit_rate: 5}]}`)
	f.model.loop.AfterFunc(roundTrip/4, func() {
		for _, socket := range f.model.sockets {
			socket.breakConnection()
		}
	})
	result := f.runGenerator(t, nil)
	require.NotZero(t, result.FailedDialCount)
	assert.Empty(t, result.Closes)
}
