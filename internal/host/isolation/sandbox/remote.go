package sandbox

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/host/isolation/evidence"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// remoteInstance is the host's side of an instance in a child process.
type remoteInstance struct {
	pool    *pool
	process *process
	id      uint64
	// taskCount counts the tasks whose result no turn has received.
	taskCount     int
	needsEviction bool
	blobs         blobDecoder
	// memorySize is the [app.Room.MemorySize] after the latest turn. The host's cache limit applies to it.
	memorySize int
	plans      planCodec
	// migrationNeeds has those of the latest turn.
	migrationNeeds []app.MigrationNeed
	// isComputing says that the process runs a turn of this instance, and does not wait for a page.
	isComputing atomic.Bool
	// isReceivingBlobs says that the turn has ended in the process, and that the host copies its large sends.
	isReceivingBlobs atomic.Bool
}

// remoteResult refers to the result or the latest output of a task, which stays in its process.
type remoteResult struct {
	instance *remoteInstance
	taskID   uint64
}

func (i *remoteInstance) openInstance(config app.RoomConfig) error {
	if !i.process.hasStarted.Load() {
		defer time.AfterFunc(startTimeout, func() {
			i.pool.failProcess(i.process, evidence.Crash{Cause: fmt.Sprint("it did not reach roomd.Main within ", startTimeout)})
		}).Stop()
	}
	if err := i.process.callMethod("Open", &OpenRequest{Instance: i.id, Room: config.ID, Epoch: config.Epoch}, nil); err != nil {
		return fmt.Errorf("%w: %s", err, i.process.waitForEnd().Cause)
	}
	i.pool.recordStart(i.process)
	return nil
}

// runTurn returns errProcessEnded, errClosed or an error of config.Load, and then leaves effects unchanged.
func (i *remoteInstance) runTurn(event *app.Event, effects *app.Effects, config *app.RoomConfig) error {
	request := TurnRequest{Instance: i.id, Event: *event, EvictsIdle: i.needsEviction}
	request.Event.Migrations, request.SharedPendingCount = i.plans.encodePlan(event.Migrations)
	if result, isFromTask := event.TaskResult.(remoteResult); isFromTask {
		request.Event.TaskResult = result.taskID
	}
	hasResult := event.Kind == app.EventTaskResult
	if hasResult {
		i.taskCount--
	}
	i.needsEviction, i.migrationNeeds = false, nil
	i.pool.recordUse(i, useTurn)
	defer func() {
		if i.taskCount > 0 {
			i.pool.recordUse(i, useTasks)
		} else {
			i.pool.recordUse(i, useNone)
		}
	}()

	reply, err := i.callTurnMethod("RunTurn", &request)
	for err == nil && (reply.LoadRange != nil || reply.Need != nil) {
		var page protocol.Page
		if reply.LoadRange != nil {
			page, err = config.Load(*reply.LoadRange)
		} else if i.migrationNeeds = append(i.migrationNeeds, *reply.Need); config.OnMigrationNeed != nil {
			config.OnMigrationNeed(*reply.Need)
		}
		if err == nil {
			reply, err = i.callTurnMethod("ResumeTurn", &ResumeRequest{Instance: i.id, Page: page})
		}
	}
	if err == nil {
		if reply.HasExited {
			runtime.Goexit() // The executor handles it like that of a turn in the host.
		}
		err = i.receiveBlobs(&reply)
	}
	if err == nil {
		if hasResult && reply.Repeat {
			i.taskCount++ // The process keeps the result for the event's next turn.
		}
		i.memorySize = reply.MemorySize
		i.appendEffects(effects, &reply)
		i.pool.finishTurn(i.process)
	}
	return err
}

func (i *remoteInstance) callTurnMethod(method string, request any) (reply TurnReply, err error) {
	i.isComputing.Store(true)
	defer i.isComputing.Store(false)
	i.process.turnCount.Add(1)
	defer i.process.turnCount.Add(-1)
	err = i.process.callMethod(method, request, &reply)
	return reply, err
}

func (i *remoteInstance) receiveBlobs(reply *TurnReply) error {
	i.isReceivingBlobs.Store(true)
	defer i.isReceivingBlobs.Store(false)
	return i.blobs.restoreParts(reply.Outputs, reply.Blobs, func(size int) (chunk []byte, err error) {
		if err = i.process.callMethod("ReadBlobs", &BlobRequest{Instance: i.id, Size: size}, &chunk); err == nil && len(chunk) != size {
			err = errClosed // Close has overtaken the request.
		}
		return chunk, err
	})
}

func (i *remoteInstance) appendEffects(effects *app.Effects, reply *TurnReply) {
	effects.Writes = append(effects.Writes, reply.Writes...)
	effects.LazyWriteCount += reply.LazyWriteCount
	effects.RequiredSchema = max(effects.RequiredSchema, reply.RequiredSchema)
	effects.QueryCount += reply.QueryCount
	effects.HasUnrecordedFailure = effects.HasUnrecordedFailure || reply.HasUnrecordedFailure
	effects.WaitShare, effects.IsWaitSampled = reply.WaitShare, reply.IsWaitSampled
	effects.HasConversionStep, effects.Timers = reply.HasConversionStep, reply.Timers
	effects.ReplayNeed = cmp.Or(reply.ReplayNeed, effects.ReplayNeed)
	effects.Outputs = append(effects.Outputs, reply.Outputs...)
	effects.Presence = append(effects.Presence, reply.Presence...)
	effects.Repeat, effects.Migrations = reply.Repeat, i.plans.decodePlan(reply.Migrations, reply.SharedPendingCount)
	if reply.Failure != "" {
		effects.Failure = reply.Failure
		effects.FailureCount += reply.FailureCount
	}
	if reply.AlarmChanged {
		effects.AlarmTime, effects.AlarmChanged = reply.AlarmTime, true
	}
	effects.Messages.AppendEffects(&reply.Messages)
	for _, taskID := range reply.TaskIDs {
		i.taskCount++
		effects.Tasks = append(effects.Tasks, func(ctx context.Context) any { return i.runTask(ctx, taskID) })
	}
}

// runTask relays each step of a task. Closing the instance cancels the task.
// If the process has ended, the result's turn finds that out.
func (i *remoteInstance) runTask(ctx context.Context, taskID uint64) remoteResult {
	result := remoteResult{i, taskID}
	for {
		var kind app.EventKind
		err := i.process.callMethod("RunTask", &TaskRequest{Instance: i.id, TaskID: taskID}, &kind)
		if err != nil || kind != app.EventTaskOutput || app.EmitTaskOutput(ctx, result) != nil {
			return result
		}
	}
}

// closeInstance does not block. Only killing the process ends a running turn.
func (i *remoteInstance) closeInstance() {
	isClosing := i.pool.removeInstance(i.process, i.isComputing.Load())
	go func() {
		if isClosing {
			timer := time.AfterFunc(discardTimeout, func() { i.pool.closeProcess(i.process) })
			defer timer.Reset(0)
		}
		if i.process.callMethod("Close", i.id, nil) != nil {
			i.process.waitForEnd() // An exit in OnDiscard must be reported before the process counts as closed.
		}
	}()
}
