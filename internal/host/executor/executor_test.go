package executor_test

import (
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/host/executor"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// fixture is an application with one room, and that room's owner.
type fixture struct {
	app.Application
	app.Room
	world    *simenv.World
	process  *simenv.Process
	pool     *executor.Pool
	instance *executor.Instance
	load     func(protocol.KeyRange) (protocol.Page, error)
	suspend  func(work func())
	runTurn  func() error
	outputs  []protocol.Output // of each turn

	consumedCount, finishedCount int
	repeatCount                  int // of the next event
	isIsolated                   bool
	cpuSample                    app.CPUSample
	isBlocked                    bool
	failures                     []error
	onConstruction               func(bool)
	onMigrationNeed              func(app.MigrationNeed)
	plan                         *app.MigrationPlan // of each repeated turn
}

func (f *fixture) NewRoom(config app.RoomConfig) app.Room {
	f.load, f.suspend = config.Load, config.Suspend
	f.onConstruction, f.onMigrationNeed = config.OnConstruction, config.OnMigrationNeed
	return f
}

func (f *fixture) RunTurn(_ *app.Event, effects *app.Effects) error {
	err := f.runTurn()
	effects.Outputs = append(effects.Outputs, f.outputs...)
	effects.Repeat, f.repeatCount = f.repeatCount > 0, max(f.repeatCount-1, 0)
	if effects.Repeat {
		effects.Migrations = f.plan
	}
	return err
}

func (f *fixture) ApplyEffects(_ *app.Effects, eventCount int) { f.consumedCount += eventCount }
func (f *fixture) FinishBatch(time.Duration)                   { f.finishedCount++ }
func (*fixture) RequestLoad(protocol.KeyRange)                 {}

func (f *fixture) SampleCPU() app.CPUSample         { return f.cpuSample }
func (f *fixture) IsTurnBlocked(time.Duration) bool { return f.isBlocked }

func (f *fixture) FailTurn(_ int, cause error) { f.failures = append(f.failures, cause) }

func newFixture(t *testing.T) *fixture { return newFixtureWithTimeout(t, 0) }

func newFixtureWithTimeout(t *testing.T, turnTimeout time.Duration) *fixture {
	f := &fixture{world: simenv.NewWorld(1)}
	f.process = f.world.NewProcess("host")
	f.process.ComputeLatency = simenv.Latency{}
	f.pool = executor.NewPool(f.process, executor.Config{
		TurnTimeout: turnTimeout,
		IsIsolated:  func(protocol.RoomID) bool { return f.isIsolated }, OnTimeout: func(app.Fault) { f.isIsolated = true },
	})
	f.instance = executor.NewInstance(f, app.RoomConfig{})
	t.Cleanup(f.pool.Close)
	return f
}

func (f *fixture) runBatch(eventCount int) *executor.Executor {
	e := f.pool.TakeExecutor(f, f.instance)
	for range eventCount {
		e.AddEvent(app.Event{})
	}
	e.Start(executor.BatchOptions{})
	f.world.RunFor(time.Minute)
	return e
}

func (f *fixture) runTurnsWithCost(cost time.Duration) {
	f.runTurn = func() error {
		f.process.UseCPU(cost)
		return nil
	}
	f.runBatch(3)
}

func TestTurnsAreBriefUntilTwoConsecutiveBatchesAreLong(t *testing.T) {
	f := newFixture(t)
	for _, cost := range []time.Duration{0, time.Millisecond, time.Microsecond, time.Millisecond} {
		f.runTurnsWithCost(cost)
		require.True(t, f.instance.HasBriefTurns())
	}
	f.runTurnsWithCost(time.Millisecond)
	require.False(t, f.instance.HasBriefTurns())
}

func TestBatchLimitFollowsTheCostOfTurnsButNotOfTheFirst(t *testing.T) {
	f := newFixture(t)
	for _, step := range []struct {
		cost          time.Duration
		expectedLimit int
	}{{time.Second, executor.MaxBatchEvents}, {200 * time.Microsecond, 20}, {5 * time.Millisecond, 1}, {time.Microsecond, executor.MaxBatchEvents}} {
		f.runTurnsWithCost(step.cost)
		require.Equal(t, step.expectedLimit, f.instance.GetBatchLimit(), step.cost)
	}
}

func TestBlockingWorkSuspendsTheTurnEvenIfItsBatchIsCanceled(t *testing.T) {
	for _, isCanceled := range []bool{false, true} {
		f := newFixture(t)
		var steps []string
		e := f.pool.TakeExecutor(f, f.instance)
		f.runTurn = func() error {
			f.suspend(func() {
				if steps = append(steps, "work"); isCanceled {
					f.process.Post(e.Cancel)
				}
			})
			steps = append(steps, "resumed")
			return nil
		}
		e.AddEvent(app.Event{})
		e.Start(executor.BatchOptions{})
		f.world.RunFor(time.Minute)
		require.Equal(t, []string{"work", "resumed"}, steps)
		require.Equal(t, isCanceled, f.finishedCount == 0)
		require.Zero(t, f.pool.CountBatches())
	}
}

func TestLoadSuspendsTheBatchAndCancelUnwindsIt(t *testing.T) {
	f := newFixture(t)
	var loadError error
	f.runTurn = func() error {
		_, loadError = f.load(protocol.KeyRange{})
		return loadError
	}
	e := f.runBatch(3)
	require.True(t, e.IsLoading())
	e.ResumeLoad(protocol.Page{})
	f.world.RunFor(time.Second)
	require.Equal(t, 1, f.consumedCount)

	e.Cancel()
	f.world.RunFor(time.Second)
	require.Error(t, loadError)
	require.Equal(t, 1, f.consumedCount)
	require.Zero(t, f.finishedCount)
	require.Zero(t, f.pool.CountBatches())
}

func TestTurnsOfARepeatedEventShareABatch(t *testing.T) {
	f := newFixture(t)
	f.runTurn, f.repeatCount = func() error { return nil }, executor.MaxBatchEvents+10
	f.runBatch(2)
	require.Equal(t, []int{10, 0}, []int{f.repeatCount, f.consumedCount})
	f.runBatch(2)
	require.Equal(t, []int{0, 2}, []int{f.repeatCount, f.consumedCount})
}

func TestTimeoutOfARepeatedEventFailsOnlyItsOwnTurn(t *testing.T) {
	f := newFixture(t)
	f.runTurn = func() error {
		if f.repeatCount == 1 {
			f.pool.CheckTimeouts(time.Second)
		}
		return nil
	}
	f.repeatCount = 2
	f.runBatch(1)
	f.repeatCount = 2 // the batch had no effect
	f.runBatch(1)
	require.Equal(t, []error{nil}, f.failures)
	f.runBatch(1)
	require.ErrorContains(t, f.failures[1], "turn timeout")
}

// A timeout discards the effects of its batch, so the owner must have the plan before the migration begins.
func TestBatchEndsBeforeTheTurnOfAMigration(t *testing.T) {
	f := newFixture(t)
	turnCount := 0
	f.runTurn = func() error { turnCount++; return nil }
	f.repeatCount, f.plan = 3, &app.MigrationPlan{Pending: []string{"child"}}
	f.runBatch(2)
	require.Equal(t, 1, turnCount)
	require.Zero(t, f.consumedCount)

	f.runTurn = func() error { f.pool.CheckTimeouts(time.Second); return nil }
	f.runBatch(2)
	require.Len(t, f.failures, 1)
	require.ErrorContains(t, f.failures[0], "turn timeout")
}

func TestTurnTimeoutSpansLoadsButOmitsTheirWaits(t *testing.T) {
	f := newFixtureWithTimeout(t, 5*time.Second)
	f.runTurn = func() error {
		for {
			f.pool.CheckTimeouts(time.Second)
			if _, err := f.load(protocol.KeyRange{}); err != nil {
				return err
			}
		}
	}
	e := f.runBatch(1)
	for range 5 {
		for range 10 {
			f.pool.CheckTimeouts(time.Second)
		}
		require.Empty(t, f.failures)
		e.ResumeLoad(protocol.Page{})
		f.world.RunFor(time.Second)
	}
	require.Len(t, f.failures, 1)
	require.ErrorContains(t, f.failures[0], "turn timeout")

	f.runBatch(1)
	require.Len(t, f.failures, 1, "the executor's next batch must have a new clock")
}

func TestGoexitFailsOnlyItsTurn(t *testing.T) {
	f := newFixture(t)
	turnCount := 0
	f.runTurn = func() error {
		if turnCount++; turnCount == 2 {
			runtime.LockOSThread()
			runtime.Goexit()
		}
		return nil
	}
	f.runBatch(3)
	require.Equal(t, 1, f.consumedCount)
	require.Len(t, f.failures, 1)
	require.ErrorContains(t, f.failures[0], "runtime.Goexit")
	require.ErrorContains(t, f.failures[0], t.Name())
	require.False(t, f.isIsolated)

	f.runBatch(2)
	require.Equal(t, 3, f.consumedCount)
	require.Zero(t, f.pool.CountBatches())
}

func TestInterruptedTurnReportsOnlyItsOwnMigrationNeeds(t *testing.T) {
	for name, interruptTurn := range map[string]func(*fixture){
		"Goexit":  func(*fixture) { runtime.Goexit() },
		"timeout": func(f *fixture) { f.pool.CheckTimeouts(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			objects := []string{"first", "second"}
			f.runTurn = func() error {
				f.onMigrationNeed(app.MigrationNeed{Object: objects[0]})
				if objects = objects[1:]; len(objects) == 0 {
					interruptTurn(f)
				}
				return nil
			}
			f.runBatch(2)
			require.Equal(t, []app.MigrationNeed{{Object: "second"}}, app.ListMigrationNeeds(f.failures[0]))
		})
	}
}

func TestTurnMayLoadAndReturnOnALockedThread(t *testing.T) {
	f := newFixture(t)
	f.runTurn = func() error {
		runtime.LockOSThread()
		_, err := f.load(protocol.KeyRange{})
		return err
	}
	f.runBatch(1).ResumeLoad(protocol.Page{})
	f.world.RunFor(time.Second)
	require.Equal(t, 1, f.finishedCount)
	require.True(t, f.runBatch(1).IsLoading()) // Close unwinds this turn.
}

func TestOnlyReloadsCountTowardsTheTurnTimeout(t *testing.T) {
	f := newFixtureWithTimeout(t, time.Second)
	f.runTurn = func() (err error) {
		for err == nil {
			_, err = f.load(protocol.KeyRange{})
		}
		return err
	}
	e := f.runBatch(1)
	loadPages := func(pageCount int) {
		for index := range pageCount {
			require.Empty(t, f.failures)
			e.ResumeLoad(protocol.Page{Entries: []protocol.Entry{{Key: []byte(strconv.Itoa(index))}}})
			f.world.RunFor(time.Minute) // The store is slow.
		}
	}
	loadPages(1000)
	loadPages(200)
	require.Len(t, f.failures, 1)
	require.ErrorContains(t, f.failures[0], "turn timeout")
	require.True(t, f.isIsolated)
	require.Zero(t, f.pool.CountAbandonedTurns())
}

func TestBlockedTurnTimesOutWhileOtherWorkWaitsForACPU(t *testing.T) {
	for _, isBlocked := range []bool{false, true} {
		f := newFixtureWithTimeout(t, 5*time.Second)
		f.cpuSample, f.isBlocked = app.CPUSample{RunnableCount: 8}, isBlocked
		f.runTurn = func() error {
			for range 55 {
				f.pool.CheckTimeouts(100 * time.Millisecond)
			}
			return nil
		}
		f.runBatch(1)
		require.Equal(t, isBlocked, len(f.failures) > 0)
	}
}

func TestBatchEndsOnceItsBlobsAreLarge(t *testing.T) {
	f := newFixture(t)
	f.runTurn = func() error { return nil }
	f.outputs = []protocol.Output{{Blob: &protocol.Blob{Size: 10 << 20}}}
	for _, expectedCount := range []int{2, 4} {
		f.runBatch(executor.MaxBatchEvents)
		require.Equal(t, expectedCount, f.consumedCount)
	}
}

func TestDifferentLoadsThatReturnTheSameFirstKeyAreNoReloads(t *testing.T) {
	f := newFixtureWithTimeout(t, time.Second)
	const loadCount = 1000
	f.runTurn = func() (err error) {
		// The turn looks up missing keys in descending order, so each page begins with the same later key.
		for index := loadCount; index > 0 && err == nil; index-- {
			_, err = f.load(protocol.KeyRange{Start: []byte(strconv.Itoa(index))})
		}
		return err
	}
	e := f.runBatch(1)
	for range loadCount {
		e.ResumeLoad(protocol.Page{Entries: []protocol.Entry{{Key: []byte("later")}}})
		f.world.RunFor(10 * time.Millisecond)
		require.Empty(t, f.failures)
	}
	require.Equal(t, 1, f.finishedCount)
}

// offsetLoop has a clock that a turn can advance.
type offsetLoop struct {
	env.Loop
	offset time.Duration
}

func (l *offsetLoop) Now() env.Instant { return l.Loop.Now().Add(l.offset) }

func TestFirstBatchIsTimedWithoutItsConstructorAndItsLoads(t *testing.T) {
	f := newFixture(t)
	loop := &offsetLoop{Loop: f.process}
	f.pool = executor.NewPool(loop, executor.Config{TurnTimeout: time.Hour, IsIsolated: func(protocol.RoomID) bool { return false }})
	t.Cleanup(f.pool.Close)
	useCPU := func(duration time.Duration) {
		f.process.UseCPU(duration)
		loop.offset += duration
	}
	f.runTurn = func() error {
		f.onConstruction(true)
		useCPU(time.Second)
		_, err := f.load(protocol.KeyRange{})
		useCPU(time.Second)
		f.onConstruction(false)
		useCPU(50 * time.Millisecond)
		return err
	}
	f.runBatch(1).ResumeLoad(protocol.Page{})
	f.world.RunFor(time.Minute)
	duration, isTimed := f.instance.GetLastTurnDuration()
	require.True(t, isTimed)
	require.Equal(t, 50*time.Millisecond, duration)
}

func TestOnlyABatchThatHasNotStartedCanBeWithdrawn(t *testing.T) {
	f := newFixture(t)
	turnCount := 0
	f.runTurn = func() error {
		turnCount++
		_, err := f.load(protocol.KeyRange{})
		return err
	}
	withdrawn := f.pool.TakeExecutor(f, f.instance)
	withdrawn.AddEvent(app.Event{})
	withdrawn.Start(executor.BatchOptions{})
	require.True(t, withdrawn.Withdraw())

	started := f.runBatch(1)
	require.False(t, started.Withdraw())
	started.ResumeLoad(protocol.Page{})
	f.world.RunFor(time.Minute)
	require.Equal(t, 1, turnCount)
	require.Equal(t, 1, f.finishedCount)
	require.Zero(t, f.pool.CountBatches())
}
