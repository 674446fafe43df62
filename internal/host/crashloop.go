package host

import (
	"errors"
	"slices"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/wire"
)

// An event that kills the process, by a stack overflow for example, never commits,
// so it would be replayed to one host after another. Protection escalates with
// each crash, because the other rooms of those hosts look the same at first:
//
//  1. After one takeover, nothing changes.
//  2. After markerTakeoverCount takeovers in a row, a room commits an attempt marker
//     before each event that arrives during its probation, and removes it with the turn.
//  3. An event that already has a marker was running during a crash, but so were
//     those of other rooms. Such events run one at a time per host, in quarantine.
//  4. An event that was running in quarantine during a crash is consumed as failed.
const (
	markerTakeoverCount = 2
	maxMarkedAttempts   = 2
	// probationDuration covers the replay of the previous owner's events: a gateway
	// that has not attached by then has closed its sockets.
	probationDuration = protocol.HandoffDeadline
)

var errCrashedHosts = errors.New("the handler crashed several hosts")

// attemptMarker counts the started attempts to run an event.
type attemptMarker struct {
	Event eventID
	Count uint32
}

// eventID identifies an event across owners. Alarms and task results have only a Kind.
type eventID struct {
	Kind    app.EventKind
	Gateway protocol.Incarnation
	Stream  protocol.StreamID
	Seq     uint64
}

func (m *attemptMarker) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Event.Kind)
	wire.Fixed64(c, &m.Event.Gateway)
	wire.Uint(c, &m.Event.Stream)
	wire.Uint(c, &m.Event.Seq)
	wire.Uint(c, &m.Count)
}

func (id eventID) matchesMarker(marker attemptMarker) bool { return marker.Event == id }

func (r *room) isOnProbation() bool {
	return r.header.TakeoverCount > 0 && r.host.loop.Now() < r.probationEnd
}

// hasPassedProbation reports whether the host has survived every event that followed the takeover.
func (r *room) hasPassedProbation() bool {
	if r.header.TakeoverCount == 0 || r.isOnProbation() {
		return false
	}
	return r.activity == nil || len(r.activity.queue) == 0 || !r.activity.queue[0].isSuspect
}

// endProbation reports whether the pending commit resets the takeover count. It then
// also removes the markers of events that were never replayed.
func (r *room) endProbation() bool {
	hasPassed := r.hasPassedProbation()
	if hasPassed && len(r.getHostState().Markers) > 0 {
		r.editHostState(func(state *hostState) { state.Markers = nil })
	}
	return hasPassed
}

// runMarkedTurn runs the first queued event alone, after recording the attempt.
func (r *room) runMarkedTurn() {
	a := r.activity
	event := &a.queue[0]
	a.marker = &attemptMarker{Event: eventID{event.Kind, event.Gateway, event.Stream, event.Seq}}
	markers := r.getHostState().Markers
	if index := slices.IndexFunc(markers, a.marker.Event.matchesMarker); index >= 0 {
		a.marker.Count = markers[index].Count
	}
	if a.marker.Count >= maxMarkedAttempts {
		r.host.logger.Error("discarding an event that crashed several hosts", "room", r.id, "takeover_count", r.header.TakeoverCount)
		r.host.metrics.crashingEvents.Inc()
		event.Failure = errCrashedHosts
	}
	if event.Failure != nil {
		r.startBatch(1) // it runs no application code
		return
	}
	a.isHeld = true
	if a.marker.Count == 0 {
		r.commitMarker()
	} else {
		r.host.quarantine.enter(r)
	}
}

func (r *room) commitMarker() {
	a := r.activity
	a.marker.Count++
	r.editHostState(func(state *hostState) {
		state.Markers = append(slices.DeleteFunc(state.Markers, a.marker.Event.matchesMarker), *a.marker)
	})
	r.afterCommit(func() {
		a.isHeld = false
		r.startBatch(1)
	})
}

// clearMarker removes the marker of the turn that the host has just survived, if it had one.
func (r *room) clearMarker() {
	marker := r.activity.marker
	if marker == nil {
		return
	}
	r.activity.marker = nil
	r.editHostState(func(state *hostState) { state.Markers = slices.DeleteFunc(state.Markers, marker.Event.matchesMarker) })
	if q := &r.host.quarantine; len(q.attempts) > 0 && q.attempts[0].marker == marker {
		r.afterCommit(q.admitNext)
	} else {
		r.requestCommit()
	}
}

// quarantine serializes last attempts, each from the commit of its marker to the
// commit of its turn, so that a crash leaves a last attempt's marker in one room only.
type quarantine struct {
	attempts []quarantinedAttempt // the first is in progress
}

type quarantinedAttempt struct {
	room   *room
	marker *attemptMarker
}

func (q *quarantine) enter(r *room) {
	if q.attempts = append(q.attempts, quarantinedAttempt{r, r.activity.marker}); len(q.attempts) == 1 {
		r.commitMarker()
	}
}

// leave ends the attempt in progress if it belongs to r, which has been dropped.
func (q *quarantine) leave(r *room) {
	if len(q.attempts) > 0 && q.attempts[0].room == r {
		q.admitNext()
	}
}

func (q *quarantine) admitNext() {
	for q.attempts = dropPrefix(q.attempts, 1); len(q.attempts) > 0; q.attempts = dropPrefix(q.attempts, 1) {
		if r := q.attempts[0].room; r.phase == phaseServing {
			r.commitMarker()
			return
		}
	}
}
