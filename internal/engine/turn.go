package engine

import (
	"cmp"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// effectOverhead is what a write or an output counts against MaxTurnSize, beyond its data.
	effectOverhead = 32
	// maxRetainedOutputs bounds the output capacity that is kept between turns.
	maxRetainedOutputs = 4
)

// turnStamp ties a handle to one turn.
type turnStamp struct {
	number   uint64
	unixNano int64
}

// turn holds the uncommitted effects of a transaction, apart from its writes, which the cache logs.
type turn struct {
	turnStamp
	event *app.Event
	// initialRecord is the room's record before the transaction.
	initialRecord roomRecord
	instant       env.Instant
	format        protocol.Format
	history       *protocol.RoomHistory
	// sender is the socket whose open or frame is being handled, and eventSeq that event's number.
	sender   *socketState
	eventSeq uint64
	// isFrameContinued says that OnFrame has returned [app.ErrContinueFrame].
	isFrameContinued bool
	// isSpeculative says that the turn may neither load nor write.
	isSpeculative bool

	outputs        []protocol.Output
	presence       protocol.PresenceValue
	tasks          []startedTask
	messages       app.MessageEffects
	lazyWriteCount int
	size           int
	// pendingCloses holds the sockets that were closed and whose OnClose has yet to run.
	pendingCloses []*closeRecord
	closes        closeAttempt
	needs         migrationNeeds
	// missingType is the last error for a child of a missing type that the running function got, or nil.
	missingType *blockedError
	// hasCreatedHandle says that application code may have run, and changed any instance of the room.
	hasCreatedHandle bool
	// isClosingPreviousSocket says that the close handlers that precede a resuming open are running.
	isClosingPreviousSocket bool
	// exemptWriteDepth counts the running calls of writeAsMigration.
	exemptWriteDepth int
	// storageAllowance is the sum of the sizes of the running calls of WriteWithAllowance.
	storageAllowance int64
	// hasSharedBlobs says that outputs may have work for inlineSharedFrames.
	hasSharedBlobs bool
	// migrationPuts is nil unless the storage is full.
	migrationPuts map[migrationPut]bool
	// migrationDepth counts the running calls of Migrate, and closingSockets has the closed sockets that they saw, by key.
	migrationDepth int
	closingSockets map[string]*socketState
	// migrationInstances has the objects whose instances were constructed during those calls.
	migrationInstances []*objectState
	revert             revertScope
	// constructionDepth counts the running calls of New.
	constructionDepth int
	// deletedTaskID is that of the task whose result the turn has consumed, or zero.
	deletedTaskID uint64
	// requiredSchema is the schema of the objects that the turn created or migrated, or zero.
	requiredSchema uint32

	// hasSuspendedSocket and changesReplayNeed are set in suspension.go.
	hasSuspendedSocket, changesReplayNeed bool

	// timerChanges has those of the instances' timers. The next two fields concern the stored timers.
	timerChanges  []timerChange
	timersChanged bool
	nextTimerTime int64
	// failure fails the turn even if the handler ignores it.
	failure error
	// senderEffectSize is the part of size that records the sender's socket and session.
	// No instance depends on it before the handler has run.
	senderEffectSize int
	// freedDataSize is a lower bound on the net bytes that the turn's calls of Storage.Put and Storage.Delete have freed.
	// It omits the runtime's keys, such as tags: no limit refuses those, so replacing them with data could grow a room forever.
	freedDataSize int64
	// storageGrowth is what the turn's writes added to the storageMeter.
	storageGrowth   int64
	hasInexactWrite bool
	// hasSharedWrite says that the handlers for sender have written a key that outlives it.
	hasSharedWrite bool
}

// recordWrite relies on the layout: a socket's record and the index of its tags end with its key.
func (t *turn) recordWrite(key string, valueSize int) {
	t.addEffectSize(len(key) + valueSize)
	if t.sender != nil && !t.hasSharedWrite {
		t.hasSharedWrite = len(key) < socketKeySize || parseSocketKey(key[len(key)-socketKeySize:]) != t.sender.address
	}
}

func (t *turn) addEffectSize(dataSize int) { t.size += effectOverhead + dataSize }

func (t *turn) checkSize() error { return checkLimit("turn size", t.size, MaxTurnSize) }

// joinFailure adds the turn's failure to err, which lacks it if application code panicked or returned an error of its own instead.
func (t *turn) joinFailure(err error) error {
	if t.failure == nil || errors.Is(err, t.failure) {
		return err
	}
	return errors.Join(t.failure, err)
}

func (t *turn) getUnixMilli() int64 { return t.unixNano / 1e6 }

func (t *turn) emitOutput(output protocol.Output) {
	size := len(output.Payload)
	for _, tag := range output.Tags {
		size += len(tag)
	}
	for _, field := range output.Header {
		size += len(field.Name) + len(field.Value)
	}
	t.addEffectSize(size)
	t.outputs = append(t.outputs, output)
}

// runTransaction runs body atomically: it either appends all effects, or returns an
// error and leaves the stored state unchanged.
func (r *room) runTransaction(event *app.Event, effects *app.Effects, body func() error) error {
	r.enterEnvironment()
	r.turn.turnStamp = turnStamp{number: r.turn.number + 1, unixNano: event.Time.UnixNano()}
	r.turn.event = event
	if r.isTurnTimed(event) {
		r.turn.needs.startTime = r.config.ReadClock()
	}
	r.turn.instant = event.Instant
	r.turn.format = event.Format
	r.turn.history = event.History
	r.turn.eventSeq = event.Seq
	if event.IsStorageFull {
		r.turn.migrationPuts = map[migrationPut]bool{}
	}
	r.turn.timersChanged = event.Kind == app.EventAlarm

	r.activeTurn.Store(r.turn.number)
	err := replaceFaultyError(r.runProtected(body))
	r.turn.failure = replaceFaultyError(r.turn.failure)
	err = r.turn.joinFailure(err)
	r.activeTurn.Store(0)
	if event.Migrations != nil && len(event.Migrations.Pending) == 0 {
		r.restartCost += r.config.ReadClock().Sub(r.turn.needs.startTime)
	}
	if len(r.turn.needs.prefixes) > 0 {
		err = r.resolveNeeds(err)
	}

	if err = cmp.Or(r.loadError, err); err == nil {
		err = r.checkSpace(event)
	}
	if err == nil {
		r.commitTurn(event, effects)
		r.leaveEnvironment()
	} else {
		r.rollbackTurn(err)
	}
	clear(r.turn.outputs)
	r.turn = (turn{turnStamp: r.turn.turnStamp, outputs: r.turn.outputs[:0]})
	if cap(r.turn.outputs) > maxRetainedOutputs {
		r.turn.outputs = nil
	}
	return err
}

// runProtected runs every step of a transaction that can fail, and converts a panic to an error.
func (r *room) runProtected(body func() error) (err error) {
	defer recoverPanic(&err)
	if err := r.loadRoomRecord(); err != nil {
		return err
	}
	r.turn.initialRecord = r.record
	if err := body(); err != nil {
		return err
	}
	if err := cmp.Or(r.turn.failure, r.turn.checkSize()); err != nil {
		return err
	}
	if r.turn.isSpeculative {
		return nil
	}
	r.correctTaskCheck()
	if r.updateSizeBound(); r.record != r.turn.initialRecord {
		r.writeRecord(roomKey, &r.record)
	}
	if r.turn.timersChanged {
		r.turn.nextTimerTime = r.turn.getDueTime(r.findEarliestTimer())
	}
	r.turn.inlineSharedFrames()
	return nil
}

// callAndRecover returns the error or the panic of call, which may run application code.
func callAndRecover(call func() error) (err error) {
	defer recoverPanic(&err)
	return replaceFaultyError(call())
}

func recoverPanic(err *error) {
	if value := recover(); value != nil {
		*err = fmt.Errorf("panic: %v\n%s", value, debug.Stack())
	}
}

// replaceFaultyError returns err, or the panic of one of its methods, as when it is a nil pointer.
// Those are application code, which the runtime calls whenever it inspects the error of a turn.
func replaceFaultyError(err error) (result error) {
	if err == nil {
		return nil
	}
	defer recoverPanic(&result)
	// No error matches these targets, so each call visits the whole tree.
	_, _ = errors.Is(err, new(CloseError)), errors.As(err, new(interface{ isUnimplemented() }))
	return err
}

func (r *room) rollbackTurn(cause error) {
	r.cache.Rollback()
	r.rollbackMeter()
	// The migration of one object costs the others no construction.
	isUnchanged := findBlockedError(cause) != nil && r.turn.areInstancesUnchanged()
	keepsInstances := isUnchanged || r.turn.isCleanRefusal(cause)
	r.timers.undoChanges(r.turn.timerChanges, keepsInstances)
	r.leaveEnvironment()
	switch {
	case isUnchanged:
		r.restoreRuntimeState()
	case !keepsInstances:
		if count := r.timers.countTimers(); count > 0 && r.loadError == nil && !r.turn.isSpeculative {
			r.newLogger().Warn("a failed turn has ended the room's timers; constructing their instances again", "timer_count", count)
		}
		if r.turn.event.Kind == app.EventTimer {
			r.restarts.dueTime = r.turn.instant.Add(timerRestartDelay)
		}
		r.discardDecodedState()
	case r.turn.sender != nil:
		delete(r.sockets, r.turn.sender.address)
	}
}

// isCleanRefusal reports whether cause refuses the sender, and the turn has had no effect on which an instance can depend.
func (t *turn) isCleanRefusal(cause error) bool {
	_, isRefusal := errors.AsType[refusalError](cause)
	return isRefusal && t.failure == nil && t.size <= t.senderEffectSize && t.event.Kind != app.EventTimer
}

// areInstancesUnchanged reports whether every loaded object and its instance still match the state before the turn.
func (t *turn) areInstancesUnchanged() bool { return t.requiredSchema == 0 && !t.hasCreatedHandle }

// isQuery reports whether the turn of event, which made writeCount writes, only replied to the sender of a frame.
func (t *turn) isQuery(event *app.Event, writeCount int) bool {
	return writeCount == t.lazyWriteCount && isInput(event, protocol.EventFrame) && !event.Input.IsLarge() &&
		t.presence.Source.ID == 0 && len(t.tasks) == 0 && !t.timersChanged && len(t.outputs) > 0 &&
		!slices.ContainsFunc(t.outputs, func(output protocol.Output) bool {
			return output.Kind != protocol.OutputSend || output.Socket != getSenderAddress(event).SocketKey
		})
}

func (r *room) commitTurn(event *app.Event, effects *app.Effects) {
	earlierWriteCount := len(effects.Writes)
	effects.Writes = r.cache.Commit(effects.Writes)
	if r.turn.isQuery(event, len(effects.Writes)-earlierWriteCount) {
		effects.QueryCount++
		for index := range r.turn.outputs {
			r.turn.outputs[index].Stream, r.turn.outputs[index].EventSeq = event.Stream, event.Seq
		}
	}
	effects.RequiredSchema = max(effects.RequiredSchema, r.turn.requiredSchema)
	effects.LazyWriteCount += r.turn.lazyWriteCount
	effects.Outputs = append(effects.Outputs, r.turn.outputs...)
	r.hasMadeProgress = len(r.turn.outputs) > 0 || r.turn.hasSuspendedSocket
	if r.turn.changesReplayNeed {
		effects.ReplayNeed = r.getReplayNeed()
	}
	if r.turn.presence.Source.ID != 0 && !r.turn.sender.isClosed {
		effects.Presence = append(effects.Presence, r.turn.presence)
	}
	delete(r.postponedResults, r.turn.deletedTaskID)
	for _, task := range r.turn.tasks {
		r.runningTasks = append(r.runningTasks, task.id)
		effects.Tasks = append(effects.Tasks, task.run)
	}
	effects.Messages.AppendEffects(&r.turn.messages)
	if r.turn.timersChanged {
		effects.AlarmTime, effects.AlarmChanged = r.turn.nextTimerTime, true
	}
}
