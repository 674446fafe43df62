package gateway

import (
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// deadlineLogInterval is the least time between a worker's log records for one deadline.
const deadlineLogInterval = time.Second

// deadlineKind names the time limit that has closed a socket. It is a metric label.
// A close reason does not identify it: several limits share "handoff timeout", and a suspension replaces any reason.
type deadlineKind string

const (
	deadlineOwner        deadlineKind = "owner"
	deadlineRoomProgress deadlineKind = "room_progress"
	deadlineFrame        deadlineKind = "frame"
	deadlineHandoffFrame deadlineKind = "handoff_frame"
	deadlineStoreOutage  deadlineKind = "store_outage"
	deadlineDownload     deadlineKind = "download"
	deadlineOutputLag    deadlineKind = "output_lag"
)

func (w eventWait) getDeadlineKind() deadlineKind {
	switch w.cause {
	case waitForHandoff:
		return deadlineHandoffFrame
	case waitForTakeover:
		return deadlineStoreOutage
	default:
		return deadlineFrame
	}
}

// deadlineLog sums the closes that a worker has not logged yet, so that each close is in exactly one record.
//
// Suppose that 5,000 sockets lose their owner within 300 ms. The next sweep logs those that
// have closed by then, and one more record follows a second later, with the rest.
type deadlineLog struct {
	unlogged      map[deadlineKind]unloggedCloses
	nextWriteTime env.Instant
}

type unloggedCloses struct {
	socketCount int
	lastRoom    protocol.RoomID
}

// recordDeadlineCloses must be called when the deadline kind closes socketCount open sockets of the stream.
func (st *stream) recordDeadlineCloses(kind deadlineKind, socketCount int) {
	if socketCount == 0 {
		return
	}
	st.worker.gateway.metrics.deadlineCloses.WithLabelValues(string(kind)).Add(float64(socketCount))
	log := &st.worker.deadlineLog
	if log.unlogged == nil {
		log.unlogged = map[deadlineKind]unloggedCloses{}
	}
	log.unlogged[kind] = unloggedCloses{socketCount: log.unlogged[kind].socketCount + socketCount, lastRoom: st.room}
}

// recordDeadlineClose must precede the close. It ignores a socket that has already closed for another reason.
func (s *socket) recordDeadlineClose(kind deadlineKind) {
	if !s.hasQueuedClose() && !s.isDisconnected() {
		s.stream.recordDeadlineCloses(kind, 1)
	}
}

// stallLog has the wait for confirmations that a stall of the machine's network has caused. Its zero value has none.
type stallLog struct {
	startTime          env.Instant
	maxConfirmationAge time.Duration
	isWaiting          bool
}

// logStallWait writes one record at the end of a stall in which a link would otherwise have lost its sockets.
func (w *worker) logStallWait(now env.Instant) {
	log := &w.stallLog
	if !w.overload.IsNetworkStalled(now) {
		if log.maxConfirmationAge >= w.closeSlack.GetMaxLimit() {
			w.config.Logger.Warn("waited for late confirmations, because the network had stalled",
				"duration", now.Sub(log.startTime), "max_confirmation_age", log.maxConfirmationAge)
		}
		*log = stallLog{}
		return
	}
	if !log.isWaiting {
		*log = stallLog{isWaiting: true, startTime: now}
	}
	for _, h := range w.hosts {
		log.maxConfirmationAge = max(log.maxConfirmationAge, h.getConfirmationAge(now))
	}
}

func (w *worker) logDeadlineCloses(now env.Instant) {
	log := &w.deadlineLog
	if len(log.unlogged) == 0 || now < log.nextWriteTime {
		return
	}
	for _, kind := range slices.Sorted(maps.Keys(log.unlogged)) {
		closes := log.unlogged[kind]
		w.config.Logger.Warn("closed sockets at a deadline",
			"deadline", string(kind), "socket_count", closes.socketCount, "last_room", closes.lastRoom)
	}
	*log = deadlineLog{nextWriteTime: now.Add(deadlineLogInterval)}
}
