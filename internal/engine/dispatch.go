package engine

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var handlerFailedStatus = CloseStatus{Code: CloseHandlerFailed, Reason: "handler failed"}

var unreadableRoomStatus = CloseStatus{Code: CloseTryAgainLater, Reason: "unreadable room: the host cannot decode its stored state"}

var errClosed = errors.New("roomd: the host has closed the room")

func (r *room) RunTurn(event *app.Event, effects *app.Effects) error {
	if !r.discards.beginTurn() {
		return errClosed
	}
	defer r.discards.endTurn()
	r.restarts.inheritTimers(event)
	restartedPrefix, isRestart := r.restarts.findDuePrefix(event)
	err := r.runEvent(event, effects)
	switch {
	case effects.Repeat:
	case event.Kind == app.EventTimer && event.Failure != nil: // Its turn has constructed nothing.
		r.restarts.dueTime = event.Instant.Add(timerRestartDelay)
	case isRestart:
		r.restarts.removePrefix(restartedPrefix) // If its constructor has failed, the next event that needs it tries again.
	}
	effects.Timers = r.describeTimers()
	return err
}

func (r *room) runEvent(event *app.Event, effects *app.Effects) error {
	if event.Kind == app.EventConstructSpeculatively {
		if event.Failure == nil {
			r.constructSpeculatively(event)
		}
		return nil
	}
	if r.continueInstallation(event, effects) {
		return r.loadError
	}
	if event.Kind == app.EventRevert {
		r.runRevertTurn(event, effects)
		return r.loadError
	}
	if plan := event.Migrations; plan != nil {
		r.rememberMigrationFailures(plan)
		if len(plan.Pending) > 0 {
			r.runMigrationTurn(event, effects)
			return r.loadError
		}
	}
	if event.Kind == app.EventTaskResult && !r.acceptTaskOutcome(event) {
		return nil
	}
	if event.Kind == app.EventTaskOutput && !r.acceptTaskOutput(event) {
		return nil
	}
	r.hasMadeProgress = false
	if event.Migrations != nil && event.Migrations.IsOverdue {
		r.postponeOverdueEvent(event, effects)
		return r.loadError
	}
	isContinued, err := false, event.Failure
	if err == nil {
		isContinued, err = r.dispatchInTransaction(event, effects)
		if event.Kind == app.EventTaskOutput {
			event.TaskResult.(*emittedOutput).recordOutcome(err)
		}
	} else {
		r.discardDecodedState()
		if r.planMigrationsAfterInterruption(event, effects) || r.planAfterInterruptedConstruction(event, effects) || r.planDeferredCloses(event, effects) {
			return r.loadError
		}
	}
	switch blocked := findBlockedError(err); {
	case err == nil:
		effects.Repeat = isContinued || r.isStreamEndIncomplete(event)
	case r.loadError != nil:
	case blocked != nil && blocked.reason == blockedByStaleObject:
		r.planMigrations(event, effects, blocked)
	case r.refuseDeferredFrame(event, effects, err) || r.consumePreviousClose(event, effects, err):
		// An unhandled timer is still due, and timerTaskCheck reports an unhandled task as interrupted.
		effects.Repeat = event.Kind != app.EventAlarm && !event.Kind.IsFromTask()
	default:
		r.consumeFailedEvent(event, effects, err)
	}
	return r.loadError
}

// isStreamEndIncomplete follows a turn of event. A stream's sockets close one per turn, until a turn finds none.
func (r *room) isStreamEndIncomplete(event *app.Event) bool {
	return event.Kind == app.EventStreamEnd && r.hasMadeProgress
}

// dispatchInTransaction handles event, and the close events that it causes.
func (r *room) dispatchInTransaction(event *app.Event, effects *app.Effects) (isContinued bool, err error) {
	err = r.runClosingTransaction(event, effects, func() error {
		if err := r.dispatchEvent(event); err != nil {
			return err
		}
		isContinued = r.turn.isFrameContinued
		return r.finishCloseEvents()
	})
	return isContinued, err
}

func (r *room) dispatchEvent(event *app.Event) error {
	switch {
	case event.Kind == app.EventAlarm:
		return r.callAndTrackMissingType(r.runDueTimer)
	case event.Kind == app.EventTimer:
		return r.runInstanceTimer(event)
	case event.Kind == app.EventConstruct:
		return r.constructInstance(event.Object)
	case event.Kind == app.EventDeparture:
		return r.handleDeparture(event)
	case event.Kind == app.EventTaskResult:
		return r.callAndTrackMissingType(func() error { return r.deliverTaskResult(event.TaskResult.(taskOutcome).TaskResult) })
	case event.Kind == app.EventTaskOutput:
		return r.callAndTrackMissingType(func() error { return r.deliverTaskOutput(event.TaskResult.(*emittedOutput)) })
	case event.Kind == app.EventMessage:
		return r.callAndTrackMissingType(func() error { return r.handleMessageEvent(event) })
	case isInput(event, protocol.EventFrame):
		return r.handleFrame(event)
	case isInput(event, protocol.EventOpen):
		return r.handleOpen(event)
	case isInput(event, protocol.EventRequest):
		return r.handleRequest(event)
	default:
		r.handleDisconnect(event)
		return r.handleOwnClose()
	}
}

// consumeFailedEvent ends the turn of an event whose transaction was rolled back because of cause.
func (r *room) consumeFailedEvent(event *app.Event, effects *app.Effects, cause error) {
	r.hasMadeProgress = false
	if errors.Is(cause, errStorageFull) {
		cause = r.refuseOrPostponeEvent(event, effects, errStorageFull, storageFullRetryDelay)
	}
	if cause != nil && r.loadError == nil {
		r.handleFailure(event, effects, cause)
	}
	effects.Repeat = r.isStreamEndIncomplete(event)
}

// handleFailure consumes an event whose turn was rolled back because of cause.
func (r *room) handleFailure(event *app.Event, effects *app.Effects, cause error) {
	r.reportFailure(cause, effects)
	if blocked := findBlockedError(cause); event.Kind == app.EventAlarm && blocked != nil && blocked.prefix == rootPrefix {
		postponeTimers(event, effects, migrationRetryDelay) // Every other timer needs the root too.
		return
	}
	// Closing the sender of a frame is a new event, whose handler is still owed a run.
	closeFailure := cause
	if isInput(event, protocol.EventFrame) {
		closeFailure = r.runClosingTransaction(event, effects, func() error {
			if r.consumeEvent(event, cause); event.Failure != nil || event.IsStorageFull {
				r.deferCloseHandlers()
			}
			if err := r.handleOwnClose(); err != nil {
				return err
			}
			return r.finishCloseEvents()
		})
		if closeFailure == nil {
			return
		}
		r.reportFailure(closeFailure, effects)
	}
	err := r.runTransaction(event, effects, func() error {
		r.consumeEvent(event, cause)
		r.postponeBlockedCloses(event, closeFailure)
		return nil
	})
	if err == nil || r.loadError != nil {
		return
	}
	// This build cannot read the stored state, so it must not modify it either.
	if event.Kind == app.EventAlarm {
		postponeTimers(event, effects, unreadableRoomRetryDelay)
	} else if isInput(event, protocol.EventFrame) {
		// The socket's record remains, so the host must keep an owner that can read it from running its later frames.
		effects.HasUnrecordedFailure = true
		effects.Outputs = append(effects.Outputs, unreadableRoomStatus.toOutput(getSenderAddress(event).SocketKey))
	} else if event.Kind == app.EventInput && event.Input.Kind != protocol.EventClose {
		effects.Outputs = append(effects.Outputs, newFailureOutput(event, cause))
	}
}

// consumeEvent is the counterpart of dispatchEvent that runs no application code.
func (r *room) consumeEvent(event *app.Event, cause error) {
	switch {
	case event.Kind == app.EventAlarm:
		r.consumeDueTimer(event, cause)
	case event.Kind == app.EventConstruct, event.Kind == app.EventTaskOutput, event.Kind == app.EventTimer:
	case event.Kind == app.EventMessage:
		r.consumeMessageEvent(event, cause)
	case event.Kind == app.EventDeparture:
		r.emitDeparture(event, Frame{})
	case event.Kind == app.EventTaskResult:
		r.consumeTaskResult(event, cause, event.TaskResult.(taskOutcome).ID)
	case isInput(event, protocol.EventFrame):
		if socket := r.findSocket(getSenderAddress(event)); socket != nil {
			socket.closeWithOutput(newFailureOutput(event, cause))
		}
	case isInput(event, protocol.EventOpen), isInput(event, protocol.EventRequest):
		r.sendRefusalFrame(event, cause)
		r.turn.emitOutput(newFailureOutput(event, cause))
		if event.Failure != nil || errors.Is(cause, ErrLimitExceeded) {
			r.deferPreviousClose(event)
		}
	default:
		r.handleDisconnect(event)
	}
}

// sendRefusalFrame sends the frame of an [app.RefusalWithFrameError]. A gateway delivers frames
// only to an accepted socket. A session gets none, because it would take the accept for a new session.
func (r *room) sendRefusalFrame(event *app.Event, cause error) {
	refusal, hasFrame := errors.AsType[*app.RefusalWithFrameError](cause)
	if !hasFrame || !isInput(event, protocol.EventOpen) || event.Input.Request.Session != "" {
		return
	}
	sender := getSenderAddress(event).SocketKey
	r.turn.emitOutput(protocol.Output{Kind: protocol.OutputAccept, Socket: sender})
	r.turn.emitOutput(protocol.Output{Kind: protocol.OutputSend, Socket: sender, Binary: true, Payload: refusal.Frame})
}

// newFailureOutput tells the sender of an open, a frame or a request that it failed.
// Only a CloseError is disclosed to the client.
func newFailureOutput(event *app.Event, cause error) protocol.Output {
	sender := getSenderAddress(event).SocketKey
	if event.Input.Kind == protocol.EventRequest {
		if errors.Is(cause, errStorageFull) {
			return NewErrorResponse(http.StatusInsufficientStorage).toOutput(sender)
		}
		if errors.Is(cause, errEventOverdue) {
			return NewErrorResponse(http.StatusServiceUnavailable).toOutput(sender)
		}
		return NewErrorResponse(http.StatusInternalServerError).toOutput(sender)
	}
	if status, found := findCloseStatus(cause); found {
		return status.toOutput(sender)
	}
	output := handlerFailedStatus.toOutput(sender)
	if event.Input.Kind == protocol.EventFrame {
		output.EventSeq = event.Seq
	}
	return output
}

// findCloseStatus returns the status of the valid CloseError that err wraps, if any.
// A blocked turn has none, because a client should try again.
func findCloseStatus(err error) (status CloseStatus, found bool) {
	if findBlockedError(err) != nil {
		return CloseStatus{}, false
	}
	if closeError, found := errors.AsType[*CloseError](err); found && closeError != nil && validateCloseCode(closeError.Code) == nil {
		return CloseStatus(*closeError), true
	}
	return CloseStatus{}, false
}

// reportFailure logs err, unless it is deliberate or the turn of a migration reports the cause.
func (r *room) reportFailure(err error, effects *app.Effects) {
	if blocked := findBlockedError(err); blocked != nil && blocked.reason != blockedByMissingType {
		return
	}
	if _, isDeliberate := findCloseStatus(err); !isDeliberate && r.loadError == nil {
		r.logFailure(err, effects)
	}
}

func (r *room) logFailure(err error, effects *app.Effects) {
	r.newLogger().Error("turn failed and was rolled back", "error", app.TurnError{Cause: err})
	effects.Failure = fmt.Sprint(err) // recovers if the Error method panics
	effects.FailureCount++
}

// hasWaitingClient reports whether event has a sender that learns of its failure, and can repeat it.
func hasWaitingClient(event *app.Event) bool {
	return event.Kind == app.EventInput && event.Input.Kind != protocol.EventClose
}

func isInput(event *app.Event, kind protocol.EventKind) bool {
	return event.Kind == app.EventInput && event.Input.Kind == kind
}
