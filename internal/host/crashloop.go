package host

import (
	"errors"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/wire"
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
//     cause cannot follow: that hits the attempt with a probability of about two commit
//     latencies plus the turn, divided by the range of the delay.
//  4. An event whose every marked attempt ended in a crash is consumed as failed. Its
//     marker stays, so that its retries fail without running.
const (
	markerTakeoverCount = 2
	maxMarkedAttempts   = 4
	// probationDuration covers the replay of the previous owner's events: a gateway
	// that has not attached by then has closed its sockets.
	probationDuration = protocol.HandoffDeadline
	// takeoverResetDelay keeps a count of markerTakeoverCount or more after the probation,
	// for as long as those sockets' clients take to reconnect and send the event again.
	takeoverResetDelay = time.Minute
	// markerLifetime covers a client's reconnects and all retries of an alarm.
	markerLifetime = 5 * time.Minute
	// maxCountedCommitLatency keeps an overload from failing events. Hosts are then evicted
	// repeatedly, and a marker would stay for so long that an eviction is likely to hit it.
	maxCountedCommitLatency = 100 * time.Millisecond
)

// attemptLimits is indexed by the number of earlier attempts. Fewer harmless events
// reach each stage, so it can afford smaller batches and longer delays.
var attemptLimits = [maxMarkedAttempts]struct {
	eventCount int
	delay      time.Duration
}{{16, 0}, {4, 250 * time.Millisecond}, {1, time.Second}, {1, 4 * time.Second}}

var errCrashedHosts = errors.New("the handler crashed several hosts")

// attemptMarker counts the started attempts to run an event.
type attemptMarker struct {
	EventHash uint64
	Count     uint32
	Time      int64 // of the last attempt, in Unix milliseconds
}

func (m *attemptMarker) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &m.EventHash)
	wire.Uint(c, &m.Count)
	wire.Int(c, &m.Time)
}

func (m *attemptMarker) hasSameEvent(other attemptMarker) bool { return other.EventHash == m.EventHash }

// hashEvent identifies an event across owners. It omits all that changes when a client
// reconnects and retries: the stream, the socket, and the query and headers of a request.
func hashEvent(event *app.Event) uint64 {
	content := protocol.Event{Kind: event.Input.Kind, Payload: event.Input.Payload}
	if request := event.Input.Request; request != nil {
		content.Request = &protocol.Request{Method: request.Method, Path: request.Path}
	}
	return xxhash.Sum64(wire.Append([]byte{byte(event.Kind)}, &content))
}

// listMarkers returns the markers that have not expired.
func (r *room) listMarkers() []attemptMarker {
	return slices.DeleteFunc(r.getHostState().Markers, func(marker attemptMarker) bool {
		return r.host.loop.WallTime().Sub(time.UnixMilli(marker.Time)).Abs() >= markerLifetime
	})
}

// findMarker returns the marker of event, whose Count is zero if there is none.
func (r *room) findMarker(event *app.Event) attemptMarker {
	marker, markers := attemptMarker{EventHash: hashEvent(event)}, r.listMarkers()
	if index := slices.IndexFunc(markers, marker.hasSameEvent); index >= 0 {
		return markers[index]
	}
	return marker
}

// isSuspect reports whether an arriving event may be the one that crashed the previous owners.
func (r *room) isSuspect(event *app.Event) bool {
	if r.header.TakeoverCount < markerTakeoverCount {
		return false
	}
	return r.host.loop.Now() < r.probationEnd || len(r.listMarkers()) > 0 && r.findMarker(event).Count > 0
}

// hasPassedProbation reports whether the host has survived every event that followed the
// takeover, and no marker waits for the retry of its event.
func (r *room) hasPassedProbation() bool {
	resetTime := r.probationEnd
	if r.header.TakeoverCount >= markerTakeoverCount {
		resetTime = resetTime.Add(takeoverResetDelay)
	}
	if r.header.TakeoverCount == 0 || r.host.loop.Now() < resetTime || len(r.listMarkers()) > 0 {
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

// runMarkedBatch records an attempt and then runs the first of events, which begin the
// queue, together with the following ones that have had as many attempts.
func (r *room) runMarkedBatch(events []queuedEvent) {
	h, a := r.host, r.activity
	attemptCount := r.findMarker(&events[0].Event).Count
	if attemptCount >= maxMarkedAttempts {
		h.logger.Error("discarding an event that crashed several hosts", "room", r.id, "takeover_count", r.header.TakeoverCount)
		h.metrics.crashingEvents.Inc()
		events[0].Failure = errCrashedHosts
	}
	if events[0].Failure != nil {
		r.startBatch(1) // it runs no application code
		return
	}
	limits := attemptLimits[attemptCount]
	for index := range min(len(events), limits.eventCount) {
		marker := r.findMarker(&events[index].Event)
		if marker.Count != attemptCount {
			break
		}
		a.markers = append(a.markers, marker)
	}
	if a.isHeld = true; limits.delay == 0 {
		r.commitMarkers()
		return
	}
	h.loop.AfterFunc(time.Duration(h.loop.Rand().Int64N(int64(limits.delay))), func() {
		if r.phase == phaseServing {
			r.repeatAttempt()
		}
	})
}

// repeatAttempt first times an empty commit, and does not count the attempt if that is slow.
// A host that no longer receives the store's replies thus records no attempt either.
func (r *room) repeatAttempt() {
	startTime := r.host.loop.Now()
	r.afterCommit(func() {
		if r.host.loop.Now().Sub(startTime) <= maxCountedCommitLatency {
			r.commitMarkers()
		} else {
			r.startMarkedBatch()
		}
	})
}

func (r *room) startMarkedBatch() {
	r.activity.isHeld = false
	r.startBatch(len(r.activity.markers))
}

func (r *room) commitMarkers() {
	a := r.activity
	r.editHostState(func(state *hostState) {
		state.Markers = r.listMarkers()
		for _, marker := range a.markers {
			marker.Count, marker.Time = marker.Count+1, r.host.loop.WallTime().UnixMilli()
			state.Markers = append(slices.DeleteFunc(state.Markers, marker.hasSameEvent), marker)
		}
	})
	r.afterCommit(r.startMarkedBatch)
}

// clearMarkers removes the markers of the batch that the host has just survived, if it had any.
func (r *room) clearMarkers() {
	a := r.activity
	if len(a.markers) == 0 {
		return
	}
	r.editHostState(func(state *hostState) {
		for _, marker := range a.markers {
			state.Markers = slices.DeleteFunc(state.Markers, marker.hasSameEvent)
		}
	})
	a.markers = nil
	r.requestCommit()
}
