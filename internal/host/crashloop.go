package host

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// An event that kills the process, by a stack overflow for example, never commits,
// so it would be replayed to one host after another. Protection escalates with
// each crash, because the other rooms of those hosts look the same at first:
//
//  1. After one takeover, nothing changes.
//  2. After markerTakeoverCount takeovers in a row, a room commits attempt markers
//     for the events that arrive during its probation, and removes them with the turns.
//  3. An event that already has a marker was running during a crash, but so were those
//     of other rooms. It runs again after a random delay, which a crash with another
//     cause cannot follow. Its count is raised only while application code runs: the
//     host sends the increment just before, and its reversal when the turn ends or waits
//     for a load. The store applies both in order, however late. An unrelated failure
//     thus counts with a probability of markerSendTimeout plus the turn's CPU time, at
//     most, divided by the range of the delay.
//  4. An event whose every marked attempt ended in a crash is consumed as failed. Its
//     marker stays, so that its retries fail without running.
//  5. A constructor crashes for every event, so each attempt also counts against the room
//     until a handler returns. After maxRoomAttempts, all the room's events fail.
const (
	markerTakeoverCount = 2
	maxMarkedAttempts   = 4
	// maxRoomAttempts leaves two attempts to the other events of a room with one crashing event.
	maxRoomAttempts = maxMarkedAttempts + 2
	// probationDuration covers the replay of the previous owner's events: a gateway
	// that has not attached by then has closed its sockets.
	probationDuration = protocol.HandoffDeadline
	// takeoverResetDelay keeps a count of markerTakeoverCount or more after the probation,
	// for as long as those sockets' clients take to reconnect and send the event again.
	takeoverResetDelay = time.Minute
	// markerSendTimeout bounds a repeated attempt's wait for the acknowledgment of its markers. They
	// have normally left the process by then. If they have not, the attempt costs one more host.
	markerSendTimeout = 25 * time.Millisecond
	// From durableMarkerTakeoverCount on, that wait has no timeout, which bounds those hosts.
	durableMarkerTakeoverCount = 16
	// maxAttemptLoopLag postpones the repeated attempts of a host that is short of CPU. It would
	// be slow to reverse an increment, and likely to be evicted meanwhile.
	maxAttemptLoopLag = 100 * time.Millisecond
)

// attemptLimits is indexed by the number of earlier attempts. Fewer harmless events
// reach each stage, so it can afford smaller batches and longer delays.
var attemptLimits = [maxMarkedAttempts]struct {
	eventCount int
	delay      time.Duration
}{{16, 0}, {4, 250 * time.Millisecond}, {1, time.Second}, {1, 4 * time.Second}}

var errCrashedHosts = errors.New("the handler crashed several hosts")

// attempt is a batch that runs under markers.
type attempt struct {
	// markers has the room's marker and then one per event, as they were before the attempt.
	markers     []attemptMarker
	maxDelay    time.Duration // zero for a first attempt
	suspendTime env.Instant   // when a repeated attempt last began to wait for a load
}

// isRepeated accepts a nil attempt.
func (a *attempt) isRepeated() bool { return a != nil && a.maxDelay > 0 }

// isSuspect reports whether an arriving event may be the one that crashed the previous owners.
func (r *room) isSuspect(event *app.Event) bool {
	switch {
	case r.header.TakeoverCount == 0:
		return false
	case r.host.loop.Now() < r.probationEnd:
		return true
	case event.Kind == app.EventAlarm || event.Kind == app.EventStreamEnd:
		return true // the maintenance queue can delay these beyond the probation
	}
	return len(r.listMarkers()) > 0 && r.findMarker(roomMarkerHash).Count+r.findMarker(hashEvent(event)).Count > 0
}

// hasPassedProbation reports whether the host has survived every event that followed the
// takeover, and no marker waits for the retry of its event.
func (r *room) hasPassedProbation() bool {
	resetTime := r.probationEnd
	if r.header.TakeoverCount >= markerTakeoverCount {
		resetTime = resetTime.Add(takeoverResetDelay)
	}
	if r.header.TakeoverCount == 0 || r.host.loop.Now() < resetTime || r.isMaintenanceQueued || len(r.listMarkers()) > 0 {
		return false
	}
	return r.activity == nil || len(r.activity.queue) == 0 || !r.activity.queue[0].isSuspect
}

// endProbation reports whether the pending commit resets the takeover count. It then
// also removes the expired markers.
func (r *room) endProbation() bool {
	hasPassed := r.hasPassedProbation()
	if hasPassed && len(r.getHostState().Markers) > 0 {
		r.editHostState(func(state *hostState) { state.Markers = nil })
	}
	return hasPassed
}

// runMarkedBatch runs the first of events, which is a suspect and begins the queue,
// together with the following ones that have had as many attempts.
func (r *room) runMarkedBatch(events []queuedEvent) {
	h, a := r.host, r.activity
	if r.header.TakeoverCount < markerTakeoverCount {
		r.startBatch(len(events))
		return
	}
	roomMarker, attemptCount := r.findMarker(roomMarkerHash), r.findMarker(hashEvent(&events[0].Event)).Count
	if isRoomFailed := roomMarker.Count >= maxRoomAttempts; isRoomFailed || attemptCount >= maxMarkedAttempts {
		h.logger.Error("discarding an event that crashed several hosts",
			"room", r.id, "takeover_count", r.header.TakeoverCount, "all_events", isRoomFailed)
		h.metrics.crashingEvents.Inc()
		events[0].Failure = errCrashedHosts
	}
	if events[0].Failure != nil {
		r.startBatch(1) // it runs no application code
		return
	}
	limits := attemptLimits[min(max(attemptCount, roomMarker.Count), maxMarkedAttempts-1)]
	a.attempt, a.isHeld = &attempt{markers: []attemptMarker{roomMarker}, maxDelay: limits.delay}, true
	for index := range min(len(events), limits.eventCount) {
		marker := r.findMarker(hashEvent(&events[index].Event))
		if marker.Count != attemptCount {
			break
		}
		a.attempt.markers = append(a.attempt.markers, marker)
	}
	if limits.delay == 0 {
		r.incrementMarkers()
		r.afterCommit(r.startMarkedBatch)
	} else {
		// This commit empties the pipeline, and shows that the store accepts the room's commands.
		r.afterCommit(func() { r.runAfterRandomDelay(limits.delay, r.startMarkedBatch) })
	}
}

func (r *room) startMarkedBatch() {
	r.activity.isHeld = false
	r.startBatch(len(r.activity.attempt.markers) - 1)
}

func (r *room) incrementMarkers() {
	markers := slices.Clone(r.activity.attempt.markers)
	for index := range markers {
		markers[index].Count++
		markers[index].Time = r.host.loop.WallTime().UnixMilli()
	}
	r.writeMarkers(markers)
}

// runAfterRandomDelay waits up to maxDelay, increments the markers, and calls run once they have been sent.
func (r *room) runAfterRandomDelay(maxDelay time.Duration, run func()) {
	loop := r.host.loop
	delay := time.Duration(loop.Rand().Int64N(int64(maxDelay) + 1))
	dueTime := loop.Now().Add(delay)
	r.runAfterDelay(delay, func() {
		if loop.Now().Sub(dueTime) > maxAttemptLoopLag {
			r.runAfterRandomDelay(maxDelay, run)
			return
		}
		runOnce := sync.OnceFunc(run)
		r.incrementMarkers()
		r.afterCommit(runOnce)
		if r.header.TakeoverCount < durableMarkerTakeoverCount {
			r.runAfterDelay(markerSendTimeout, runOnce)
		}
	})
}

// runAfterDelay calls run if the room still serves after delay.
func (r *room) runAfterDelay(delay time.Duration, run func()) {
	r.host.loop.AfterFunc(delay, func() {
		if r.phase == phaseServing {
			run()
		}
	})
}

// reverseIncrements must precede the effects of application code that has stopped running. The
// reversal has its own commit, because a store that is low on space accepts markers but refuses data.
func (r *room) reverseIncrements() {
	if current := r.activity.attempt; current.isRepeated() {
		r.writeMarkers(current.markers)
		r.advancePipeline()
	}
}

// suspendAttempt calls load for a turn that needs one. A repeated attempt first waits for its reversal.
func (r *room) suspendAttempt(load func()) {
	current := r.activity.attempt
	if !current.isRepeated() {
		load()
		return
	}
	current.suspendTime = r.host.loop.Now()
	r.afterCommit(load)
}

// resumeAttempt calls resume for a turn whose load has finished. A slow store answers
// many rooms at once, so a repeated attempt draws another delay, of up to the time that it waited.
func (r *room) resumeAttempt(resume func()) {
	current := r.activity.attempt
	if !current.isRepeated() {
		resume()
		return
	}
	r.runAfterRandomDelay(min(current.maxDelay, r.host.loop.Now().Sub(current.suspendTime)), resume)
}

// clearMarkers removes the markers of the batch that the host has just survived, if it had any.
func (r *room) clearMarkers() {
	a := r.activity
	if a.attempt == nil {
		return
	}
	markers, hasRunHandler := a.attempt.markers, a.instance != nil && a.instance.HasRunHandler()
	for index := range markers {
		if markers[index].EventHash != roomMarkerHash || hasRunHandler {
			markers[index].Count = 0
		}
	}
	a.attempt = nil
	r.writeMarkers(markers)
}
