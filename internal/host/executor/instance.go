package executor

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// MaxBatchEvents and maxBatchDuration bound the turns that one room runs before the others get its worker.
	MaxBatchEvents   = 64
	maxBatchDuration = 4 * time.Millisecond
	// A room whose turns exceed maxCheapDuration uses the costly lane.
	maxCheapDuration = time.Millisecond
	// A turn below maxBriefDuration costs less than its commit, or than waking a thread for it.
	maxBriefDuration = 125 * time.Microsecond
)

// Instance is an [app.Room] with the cost of its turns.
type Instance struct {
	app.Room
	RoomID protocol.RoomID

	// An instance whose turn timed out keeps its executor, so its late loads never reach the owner.
	executor *Executor
	hasRun   bool
	// turnDuration is the mean of the last batch that constructed nothing, and previousTurnDuration of the one before.
	turnDuration, previousTurnDuration time.Duration
	// handlerDuration is the mean of the last batch without its constructors, if isLastBatchTimed is set.
	handlerDuration  time.Duration
	isLastBatchTimed bool
	virtualTime      time.Duration
	waitMeter        waitMeter
}

// NewInstance sets the callbacks of config, and returns a new room of application.
func NewInstance(application app.Application, config app.RoomConfig) *Instance {
	instance := &Instance{RoomID: config.ID}
	config.Load = func(keys protocol.KeyRange) (protocol.Page, error) { return instance.executor.loadPage(keys) }
	config.Suspend = func(work func()) { instance.executor.suspendDuring(work) }
	config.OnMigrationNeed = func(need app.MigrationNeed) { instance.executor.addMigrationNeed(need) }
	config.ReadClock = func() env.Instant { return instance.executor.pool.loop.Now() }
	config.OnConstruction = func(isRunning bool) { instance.executor.setConstructing(isRunning) }
	instance.Room = application.NewRoom(config)
	return instance
}

// sampleCPU returns the zero sample if the room cannot measure its process, as in virtual time.
func (i *Instance) sampleCPU() app.CPUSample {
	if sampler, canSample := i.Room.(app.CPUSampler); canSample {
		return sampler.SampleCPU()
	}
	return app.CPUSample{}
}

func (i *Instance) isTurnBlocked(turnAge time.Duration) bool {
	sampler, canSample := i.Room.(app.CPUSampler)
	return canSample && sampler.IsTurnBlocked(turnAge)
}

// GetTurnDuration estimates the cost of a turn. Durations include the time for
// which the kernel or the collector suspended a worker, so one long batch is no evidence.
func (i *Instance) GetTurnDuration() time.Duration {
	return min(i.turnDuration, i.previousTurnDuration)
}

// GetLastTurnDuration returns the mean of the last batch, without its constructors.
// isTimed is false if that batch only constructed for a move, or may have waited for a child process to construct.
func (i *Instance) GetLastTurnDuration() (duration time.Duration, isTimed bool) {
	return i.handlerDuration, i.isLastBatchTimed
}

// GetWaitShare estimates the share of the room's recent turn time that used no CPU, from 0 to 1.
// It is zero and not known while a room with slow turns has no current sample.
func (i *Instance) GetWaitShare() (share float64, isKnown bool) { return i.waitMeter.getShare() }

// HasBriefTurns reports whether the room's turns gain from sharing a worker and a commit.
func (i *Instance) HasBriefTurns() bool { return i.GetTurnDuration() <= maxBriefDuration }

// GetBatchLimit returns the most events that the next batch should have.
func (i *Instance) GetBatchLimit() int {
	return max(1, int(maxBatchDuration/max(i.turnDuration, maxBatchDuration/MaxBatchEvents)))
}
