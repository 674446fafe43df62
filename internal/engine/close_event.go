package engine

import (
	"errors"
	"iter"
	"slices"
	"strings"

	"github.com/mabrook-studio/roomd/internal/app"
)

// A socket's record is deleted when it closes, and a closeRecord holds its tags and attachment until
// OnClose has run. That record is queued in the turn, or stored as a timer if a later turn must handle it.

// runCloseHandlers drains the queue of close events, which the handlers may extend.
func (r *room) runCloseHandlers() error { return r.runCloseHandlersInSubtree(rootPrefix) }

// runCloseHandlersBeforeDelete handles at least the queued close events of the object's subtree. Within Migrate or
// New the others stay queued, because their handlers could use an object that is partly converted or has no instance yet.
func (o *objectState) runCloseHandlersBeforeDelete() error {
	r := o.room
	if r.turn.revert.isActive { // No handler can run.
		r.turn.pendingCloses = slices.DeleteFunc(r.turn.pendingCloses, func(closed *closeRecord) bool { return closed.isInSubtree(o.prefix) })
		return nil
	}
	if r.turn.migrationDepth > 0 || r.turn.constructionDepth > 0 || r.turn.defersCloses() {
		return r.runCloseHandlersInSubtree(o.prefix)
	}
	return r.runCloseHandlers()
}

func (r *room) runCloseHandlersInSubtree(objectPrefix string) error {
	for {
		index := slices.IndexFunc(r.turn.pendingCloses, func(closed *closeRecord) bool { return closed.isInSubtree(objectPrefix) })
		if index < 0 {
			return nil
		}
		if err := r.handleCausedClose(r.turn.pendingCloses[index]); err != nil {
			return err
		}
	}
}

// handleOwnClose handles the close event that is the turn's event, if that has queued one.
func (r *room) handleOwnClose() error {
	if len(r.turn.pendingCloses) == 0 {
		return nil
	}
	return r.handleClose(r.turn.pendingCloses[0])
}

// handleClose dequeues closed and runs its handler.
func (r *room) handleClose(closed *closeRecord) error {
	// The event stays queued while another Migrate causes that of its object, which then converts its socket.
	if _, err := r.loadObject(closed.socket.objectPrefix); err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if !r.turn.dequeueClose(closed) {
		return nil // Migrate called Delete, which has handled the event.
	}
	return r.callObject(closed.socket.objectPrefix, func(handler Handler, object Object) error {
		if object.state.record.id > closed.lastID {
			return nil
		}
		socket := r.newClosedSocket(closed).newHandle()
		return r.callAndTrackMissingType(func() error { return handler.OnClose(object, socket, closed.status) })
	})
}

// dequeueClose reports whether closed was queued. It takes constant time for the first event of the queue.
func (t *turn) dequeueClose(closed *closeRecord) bool {
	index := slices.Index(t.pendingCloses, closed)
	if index < 0 {
		return false
	}
	copy(t.pendingCloses[1:], t.pendingCloses[:index])
	t.pendingCloses = t.pendingCloses[1:]
	return true
}

func (r *closeRecord) isInSubtree(objectPrefix string) bool {
	return strings.HasPrefix(r.socket.objectPrefix, objectPrefix)
}

func (r *room) newClosedSocket(closed *closeRecord) *socketState {
	socket := r.newSocketState(parseSocketKey(closed.socketKey), closed.socket)
	socket.isClosed = true
	return socket
}

// deferCloseHandlers moves the queued close events to timers, for a turn that must
// not run application code.
func (r *room) deferCloseHandlers() {
	for _, closed := range r.turn.pendingCloses {
		r.storeClose(closed, alwaysDue)
	}
	r.turn.pendingCloses = nil
}

// measureQueuedCloses returns what deferCloseHandlers would add to the turn's size.
func (r *room) measureQueuedCloses() (size int) {
	for _, closed := range r.turn.pendingCloses {
		size += effectOverhead + len(timer{alwaysDue, timerClose, closed.socketKey}.toKey()) + len(r.codec.Append(nil, closed))
	}
	return size
}

// postponeBlockedCloses stores the queued close events if a migration or New kept their handlers from running.
func (r *room) postponeBlockedCloses(event *app.Event, cause error) {
	if blocked := findBlockedError(cause); blocked != nil && blocked.reason == blockedByStaleObject {
		r.deferCloseHandlers()
	} else if mustKeepEvent(event, cause) {
		for _, closed := range r.turn.pendingCloses {
			r.storeClose(closed, r.turn.getMigrationRetryTime())
		}
	}
}

func (r *room) storeClose(closed *closeRecord, dueTime int64) {
	r.writeRecord(timer{dueTime, timerClose, closed.socketKey}.toKey(), closed)
	r.turn.timersChanged = true
	if dueTime != alwaysDue {
		r.record.latestCloseTime = max(r.record.latestCloseTime, dueTime)
	}
}

func (r *room) decodeClose(value string) *closeRecord {
	closed := new(closeRecord)
	r.decodeRecord(value, closed)
	return closed
}

// scanStoredCloses yields the stored close events of the subtree at objectPrefix, with their keys.
func (r *room) scanStoredCloses(objectPrefix string) iter.Seq2[string, *closeRecord] {
	end := timer{time: max(r.record.latestCloseTime, alwaysDue), kind: timerClose + 1}
	return func(yield func(string, *closeRecord) bool) {
		for key, value := range r.cache.Ascend(timer{time: alwaysDue, kind: timerClose}.toKey(), end.toKey()) {
			if parseTimerKey(key).kind != timerClose {
				continue
			}
			closed := r.decodeClose(value)
			if closed.isInSubtree(objectPrefix) && !yield(key, closed) {
				return
			}
		}
	}
}

// requeueCloseHandlers moves the stored close events of the subtree at objectPrefix to the queue.
func (r *room) requeueCloseHandlers(objectPrefix string) {
	for key, closed := range r.scanStoredCloses(objectPrefix) {
		r.deleteTimer(parseTimerKey(key))
		r.turn.pendingCloses = append(r.turn.pendingCloses, closed)
	}
}

// listClosingSockets returns the object's closed sockets that await OnClose and have tag, unless that
// is empty. Only Migrate sees them: it runs once, and must convert what OnClose will read.
func (o *objectState) listClosingSockets(tag string) (sockets []*socketState) {
	r := o.room
	if r.turn.migrationDepth == 0 {
		return nil
	}
	addSocket := func(closed *closeRecord, timerKey string) {
		if o.record.id > closed.lastID || tag != "" && !slices.Contains(closed.socket.tags, tag) {
			return
		}
		socket := r.turn.closingSockets[closed.socketKey]
		if socket == nil {
			socket = r.newClosedSocket(closed)
		}
		socket.bindCloseEvent(&closeEvent{closed, timerKey})
		sockets = append(sockets, socket)
	}
	for key, closed := range r.scanStoredCloses(o.prefix) {
		addSocket(closed, key)
	}
	for _, closed := range r.turn.pendingCloses {
		if closed.isInSubtree(o.prefix) {
			addSocket(closed, "")
		}
	}
	return sockets
}

// closeEvent locates the record of a socket that awaits OnClose.
type closeEvent struct {
	record   *closeRecord
	timerKey string // empty if the event is queued in the turn
}

// bindCloseEvent lets Migrate modify a closed socket. Like the handles of an open socket, all of its handles then share s.
func (s *socketState) bindCloseEvent(event *closeEvent) {
	t := &s.room.turn
	if t.closingSockets == nil {
		t.closingSockets = map[string]*socketState{}
	}
	t.closingSockets[event.record.socketKey] = s
	s.closeEvent = event
}

func (e *closeEvent) saveSocket(r *room, socket socketRecord) {
	e.record.socket = socket
	if e.timerKey == "" {
		return
	}
	if _, isStored := r.cache.Get(e.timerKey); isStored { // Delete may have handled the event
		r.writeRecord(e.timerKey, e.record)
	}
}
