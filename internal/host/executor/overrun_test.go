package executor_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/scheduler"
	"github.com/mabrook-studio/roomd/internal/host/executor"
	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// blockingLoop has one core, and runs each job on a goroutine until it ends or its turn blocks.
type blockingLoop struct {
	env.Loop
	scheduler    *scheduler.Scheduler
	blockedCount atomic.Int32
	// yields receives a job that has ended, or nil if its turn waits for releases.
	yields   chan *scheduler.Job
	releases chan struct{}
}

func (*blockingLoop) GetCoreCount() int               { return 1 }
func (l *blockingLoop) Compute(job *scheduler.Job)    { l.scheduler.AddJob(job, 0) }
func (l *blockingLoop) AbandonJob(job *scheduler.Job) { l.scheduler.AbandonJob(job) }

func (l *blockingLoop) runJobs() {
	for job := l.scheduler.StartJob(0); job != nil; job = l.scheduler.StartJob(0) {
		go func() {
			job.Work()
			l.yields <- job
		}()
		l.waitForYield()
	}
}

func (l *blockingLoop) waitForYield() {
	if job := <-l.yields; job != nil {
		l.scheduler.FinishJob(job, 0)
		job.Done()
	}
}

func (l *blockingLoop) blockTurn() error {
	l.blockedCount.Add(1)
	l.yields <- nil
	<-l.releases
	l.blockedCount.Add(-1)
	return nil
}

func (l *blockingLoop) finishAllJobs() {
	for l.runJobs(); l.blockedCount.Load() > 0; l.runJobs() {
		l.releases <- struct{}{}
		l.waitForYield()
	}
}

// overrunFixture has a pool whose rooms have had only cheap turns.
type overrunFixture struct {
	*blockingLoop
	pool *executor.Pool
}

func newOverrunFixture(t *testing.T) overrunFixture {
	loop := &blockingLoop{Loop: newFixture(t).process, scheduler: scheduler.New(1), yields: make(chan *scheduler.Job), releases: make(chan struct{})}
	pool := executor.NewPool(loop, executor.Config{TurnTimeout: time.Hour, IsIsolated: func(protocol.RoomID) bool { return false }})
	t.Cleanup(pool.Close)
	t.Cleanup(loop.finishAllJobs)
	return overrunFixture{loop, pool}
}

func (f overrunFixture) startBatch(room *fixture) {
	e := f.pool.TakeExecutor(room, room.instance)
	e.AddEvent(app.Event{})
	e.Start(executor.BatchOptions{})
	f.runJobs()
}

// runSlowTurns blocks a turn in each of slowRoomCount cheap rooms, and reports whether a later cheap turn ends within 2 s.
func (f overrunFixture) runSlowTurns(slowRoomCount int) (isCheapTurnDone bool) {
	rooms := make([]*fixture, slowRoomCount+1)
	for index := range rooms {
		room := &fixture{runTurn: func() error { return nil }}
		room.instance, rooms[index] = executor.NewInstance(room, app.RoomConfig{}), room
		f.startBatch(room)
	}
	for _, room := range rooms[:slowRoomCount] {
		room.runTurn = f.blockTurn
		f.startBatch(room)
	}
	cheapRoom := rooms[slowRoomCount]
	f.startBatch(cheapRoom)
	for range 20 {
		f.pool.CheckTimeouts(100 * time.Millisecond)
		f.runJobs()
	}
	return cheapRoom.finishedCount == 2
}

func TestFirstSlowTurnsDelayNoCheapTurn(t *testing.T) {
	if knownissue.ExpectFailure(t, `the cheap turn has no worker`) {
		return
	}
	require.True(t, newOverrunFixture(t).runSlowTurns(6), "the cheap turn has no worker")
}
