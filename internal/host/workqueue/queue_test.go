package workqueue

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
)

// fixture records the work that its queue has started and that the test has not finished.
type fixture struct {
	*Queue
	world   *simenv.World
	process *simenv.Process
	started []*Work
}

func newFixture(coreCount int) *fixture {
	f := &fixture{world: simenv.NewWorld(1)}
	f.process = f.world.NewProcess("host")
	f.Queue = New(f.process, coreCount)
	return f
}

// addEntries calls add count times, runs the queue, and returns the entries.
func (f *fixture) addEntries(count int, add func(start func()) *Work) []*Work {
	entries := make([]*Work, count)
	for index := range entries {
		entries[index] = add(func() { f.started = append(f.started, entries[index]) })
	}
	f.world.RunFor(time.Millisecond)
	return entries
}

func (f *fixture) addWakes(count int, priority admission.Priority) []*Work {
	return f.addEntries(count, func(start func()) *Work { return f.AddWake(priority, start, func() bool { return true }) })
}

func (f *fixture) addMoves(count int, hasInstances bool) []*Work {
	return f.addEntries(count, func(start func()) *Work { return f.AddIncomingMove(hasInstances, start) })
}

// takeStarted runs the queue, and returns the work that has started since the last call.
func (f *fixture) takeStarted() (started []*Work) {
	f.world.RunFor(time.Millisecond)
	started, f.started = f.started, nil
	return started
}

func TestFreedSlotsGoToPagesThenWakesThenJoins(t *testing.T) {
	f := newFixture(4)
	running := f.addWakes(SlotCount, admission.Background)
	require.Equal(t, running, f.takeStarted())
	join, wakes := f.addWakes(1, admission.Join), f.addWakes(2, admission.Wake)
	page := f.addEntries(1, func(start func()) *Work { return f.AddPage(admission.Wake, slotBytes, start) })
	require.Empty(t, f.takeStarted())
	f.FinishWork(wakes[0])
	for _, work := range running[:3] {
		f.FinishWork(work)
	}
	require.Equal(t, []*Work{page[0], wakes[1], join[0]}, f.takeStarted())
}

func TestOnlyOvertakenOrBlockingWorkExpires(t *testing.T) {
	f := newFixture(4)
	wakes := f.addWakes(4*SlotCount, admission.Wake)
	f.takeStarted()
	f.ExpireStalledWork()
	require.Empty(t, f.takeStarted(), "the first period is too short to show a stall")

	f.FinishWork(wakes[0])
	overtaking := f.takeStarted()
	f.ExpireStalledWork()
	require.Empty(t, f.takeStarted(), "a slow queue advances")

	f.FinishWork(overtaking[0])
	f.FinishWork(f.takeStarted()[0])
	f.takeStarted()
	f.ExpireStalledWork()
	require.Len(t, f.takeStarted(), SlotCount-1, "all but the newest were overtaken")
	f.ExpireStalledWork()
	require.Len(t, f.takeStarted(), SlotCount, "nothing has advanced")
}

func TestLongScansLeaveSlotsForWakes(t *testing.T) {
	f := newFixture(4)
	f.addEntries(100, func(start func()) *Work { return f.AddPage(admission.Wake, 1<<20, start) })
	require.Len(t, f.takeStarted(), maxLargePages)
	f.addWakes(100, admission.Wake)
	require.Len(t, f.takeStarted(), 8)
}

func TestLargeRepliesHoldFurtherSlots(t *testing.T) {
	f := newFixture(4)
	wakes := f.addWakes(2*SlotCount, admission.Wake)
	f.takeStarted()
	f.RecordReply(wakes[0], slotBytes)
	f.FinishWork(wakes[1])
	f.FinishWork(wakes[2])
	require.Empty(t, f.takeStarted())
	f.FinishWork(wakes[0])
	require.Len(t, f.takeStarted(), 3)
}

func TestWakesUseFewerCoresUnderCPUPressure(t *testing.T) {
	const wakeTime = 2 * time.Millisecond
	for pressure, expectedRate := range map[float64]int{0: 2000, 1: 500} {
		f, startCount := newFixture(4), 0
		f.process.CPUPressure = pressure
		for range 100 {
			f.RecordWakeTime(wakeTime)
		}
		for range 3000 {
			var work *Work
			work = f.AddWake(admission.Wake, func() { startCount++; f.FinishWork(work) }, nil)
		}
		f.world.RunFor(time.Second)
		require.InEpsilon(t, expectedRate, startCount, 0.05, "pressure %v", pressure)
	}
}

func TestWakeUnderTheHandoffDeadlineDoesNotWaitForACore(t *testing.T) {
	f := newFixture(1)
	f.process.CPUPressure = 1
	for range 100 {
		f.RecordWakeTime(maxConstructionTime)
	}
	f.addWakes(2, admission.Wake)
	require.Len(t, f.takeStarted(), 1)
	urgentWakes := f.addWakes(3, admission.Edit)
	require.Equal(t, urgentWakes, f.takeStarted())
}

func TestMoveLimitFollowsTheConstructionTime(t *testing.T) {
	const workerCount = 4
	for _, test := range []struct {
		constructionTime time.Duration
		cpuPressure      float64
		expectedCount    int
	}{
		{time.Microsecond, 1, MaxIncomingMoves},
		{maxConstructionTime / 4, 0, 4 * workerCount},
		{maxConstructionTime / 4, 1, 2 * workerCount},
		{time.Second, 0, workerCount},
		{time.Second, 1, workerCount},
	} {
		f := newFixture(2 * workerCount)
		f.process.CPUPressure = test.cpuPressure
		for range 200 {
			f.RecordMoveConstruction(test.constructionTime)
		}
		moves := f.addMoves(1000, true)
		require.Len(t, f.takeStarted(), test.expectedCount, test)
		f.FinishWork(moves[0])
		f.FinishWork(moves[0])
		require.Len(t, f.takeStarted(), 1, test)
	}
}

func TestMoveWithReadyInstancesAdmitsTheNextOnlyWhileCoresAreIdle(t *testing.T) {
	f := newFixture(1)
	moves := f.addMoves(MaxIncomingMoves+1, true)
	require.Equal(t, moves[:1], f.takeStarted())
	f.process.CPUPressure = 1
	f.RecordInstancesReady(moves[0])
	require.Empty(t, f.takeStarted())

	f.process.CPUPressure = 0
	for index := range MaxIncomingMoves - 1 {
		f.RecordInstancesReady(moves[index])
		f.RecordInstancesReady(moves[index])
		require.Equal(t, moves[index+1:index+2], f.takeStarted())
	}
	f.RecordInstancesReady(moves[MaxIncomingMoves-1])
	require.Empty(t, f.takeStarted(), "moves that wait for the store still count against MaxIncomingMoves")
	f.FinishWork(moves[0])
	require.Equal(t, moves[MaxIncomingMoves:], f.takeStarted())
}

func TestMovesOfHibernatedRoomsWaitOnlyForEarlierWakes(t *testing.T) {
	f := newFixture(4)
	running := f.addWakes(SlotCount, admission.Wake)
	f.takeStarted()
	earlier := f.addWakes(1, admission.Wake)
	moves := f.addMoves(MaxIncomingMoves+2, false)
	later := f.addWakes(1, admission.Wake)
	require.Empty(t, f.takeStarted())
	f.FinishWork(running[0])
	require.Equal(t, earlier, f.takeStarted())
	f.FinishWork(running[1])
	require.Equal(t, slices.Concat(moves[:MaxIncomingMoves], later), f.takeStarted())
	f.FinishWork(running[2])
	f.FinishWork(moves[MaxIncomingMoves])
	f.FinishWork(moves[0])
	require.Equal(t, moves[MaxIncomingMoves+1:], f.takeStarted())
}

func TestMovesWithInstancesWaitForLaterWakes(t *testing.T) {
	f := newFixture(4)
	running := f.addWakes(SlotCount, admission.Wake)
	f.takeStarted()
	move, later := f.addMoves(1, true), f.addWakes(1, admission.Wake)
	require.Empty(t, f.takeStarted())
	f.FinishWork(running[0])
	require.Equal(t, later, f.takeStarted())
	f.FinishWork(running[1])
	require.Equal(t, move, f.takeStarted())
}

func TestBacklogObservesItsRateAndCount(t *testing.T) {
	const maxStartedCount = 3000
	f, rate := newFixture(4), 2000.0
	backlog := NewBacklog(f.Queue, BacklogConfig[bool]{
		Priority: admission.Control, MaxStartedCount: maxStartedCount,
		GetRate: func(int) float64 { return rate },
		StartItem: func(hasWork bool, work *Work) bool {
			if hasWork {
				f.started = append(f.started, work)
			}
			return hasWork
		},
	})
	for index := range 200_000 {
		backlog.AddItem(index%20 == 0)
	}
	f.world.RunFor(time.Second)
	require.InEpsilon(t, 2000, len(f.started), 0.02, "items without work are not counted")
	rate = 500
	f.world.RunFor(time.Second)
	require.InEpsilon(t, 2500, len(f.started), 0.02)
	f.world.RunFor(5 * time.Second)
	require.Len(t, f.started, maxStartedCount)
	f.FinishWork(f.takeStarted()[0])
	require.Len(t, f.takeStarted(), 1)
}
