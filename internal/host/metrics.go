package host

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	rooms, awakeRooms, abandonedTurns  prometheus.Gauge
	cacheBytes, outboxBytes, blobBytes prometheus.Gauge
	turns, duplicateEvents, loads      prometheus.Counter
	turnTimeouts, turnSeconds          prometheus.Counter
	revertedRooms                      prometheus.Counter
	acquiredRooms, releasedRooms       prometheus.Counter
	throttlings, failedTurns           prometheus.Counter
	fencedRooms, lostOutputStreams     prometheus.Counter
	hibernations, cacheEvictions       prometheus.Counter
	refusedBlobs, copiedBytes          prometheus.Counter
	handledMessages, failedMessages    prometheus.Counter
	pendingMessages                    prometheus.Gauge
	loggedOutputBytes                  prometheus.Counter
	spillBytes                         prometheus.Gauge
	tailBytes                          prometheus.Gauge
	replayedBytes                      prometheus.Counter
	replays                            *prometheus.CounterVec
	commitSeconds, movePauseSeconds    prometheus.Histogram
	acquireSeconds                     prometheus.Histogram
	slowAcquisitions                   *prometheus.CounterVec
	waitingMoves, waitingWork          prometheus.Gauge
	moves                              *prometheus.CounterVec
	moveStepSeconds                    *prometheus.HistogramVec
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	const prefix = "roomd_host_"
	factory := promauto.With(registerer)
	newGauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: prefix + name, Help: help})
	}
	describeLatency := func(name, help string) prometheus.HistogramOpts {
		return prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(125e-6, 2, 16)}
	}
	return &metrics{
		rooms:           newGauge("rooms", "Rooms that the host owns or is acquiring."),
		awakeRooms:      newGauge("awake_rooms", "Rooms that are not hibernated."),
		abandonedTurns:  newGauge("abandoned_turns", "Turns that timed out and are still running."),
		cacheBytes:      newGauge("cache_bytes", "Estimated size of the cached state of all rooms."),
		outboxBytes:     newGauge("outbox_bytes", "Output that gateways have not acknowledged."),
		blobBytes:       newGauge("blob_bytes", "Large sends that gateways have not read."),
		pendingMessages: newGauge("pending_messages", "Committed messages of the host's rooms that have no outcome yet."),
		spillBytes:      newGauge("spill_bytes", "Unacknowledged output that only the stores hold."),
		tailBytes:       newGauge("tail_bytes", "Recent output that is kept for clients that resume."),
		waitingMoves:    newGauge("waiting_moves", "Offered moves that wait for admission."),
		waitingWork:     newGauge("waiting_work", "Wakes, pages and moves that wait for a slot or a core."),

		turns:             newCounter("turns_total", "Events that rooms have handled."),
		failedTurns:       newCounter("failed_turns_total", "Turns that were rolled back after an error, a panic or a timeout."),
		handledMessages:   newCounter("handled_messages_total", "Messages of the host's rooms that their receivers have committed."),
		failedMessages:    newCounter("failed_messages_total", "Messages of the host's rooms that were reported as rejected or unconfirmed."),
		duplicateEvents:   newCounter("duplicate_events_total", "Replayed events that were dropped."),
		loads:             newCounter("loads_total", "Pages read from the store."),
		turnSeconds:       newCounter("turn_seconds_total", "Time that turns have computed. Its rate is the cores that the application uses."),
		turnTimeouts:      newCounter("turn_timeouts_total", "Turns that exceeded the turn timeout."),
		acquiredRooms:     newCounter("acquired_rooms_total", "Rooms acquired from the store, excluding planned moves."),
		releasedRooms:     newCounter("released_rooms_total", "Rooms left without an owner."),
		revertedRooms:     newCounter("reverted_rooms_total", "Rooms that a canary host has returned to the schema of the regular hosts."),
		fencedRooms:       newCounter("fenced_rooms_total", "Rooms dropped because their epoch was superseded."),
		throttlings:       newCounter("room_throttlings_total", "Times that a gateway's input to a room was throttled because its output flooded most of the room's sockets."),
		lostOutputStreams: newCounter("lost_output_streams_total", "Streams that fell behind their room's outbox."),
		hibernations:      newCounter("hibernations_total", "Rooms that hibernated because they were idle."),
		cacheEvictions:    newCounter("cache_evictions_total", "Room caches discarded under memory pressure."),
		refusedBlobs:      newCounter("refused_blobs_total", "Large sends discarded at the memory limit."),
		loggedOutputBytes: newCounter("logged_output_bytes_total", "Output that commits have stored for a later owner."),
		replayedBytes:     newCounter("replayed_bytes_total", "Missed frames that were sent to clients that resumed."),
		copiedBytes:       newCounter("move_copied_bytes_total", "Cached state sent to the targets of moves."),

		commitSeconds: factory.NewHistogram(describeLatency("commit_seconds", "Time from submitting a commit to its acknowledgment.")),
		acquireSeconds: factory.NewHistogram(describeLatency("acquire_seconds",
			"Time from submitting an acquisition to its success, which includes an election of the room's shard.")),
		slowAcquisitions: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "slow_acquisitions_total", Help: "Acquisitions that took over 250 ms, by shard and by the store that answered.",
		}, []string{"shard", "store"}),
		movePauseSeconds: factory.NewHistogram(describeLatency("move_pause_seconds",
			"Pause of a room that moved here: the steps transfer and attach, without one network hop.")),
		moveStepSeconds: factory.NewHistogramVec(describeLatency("move_step_seconds",
			"Duration of the steps of a move. The room serves during admission and copy, and pauses during transfer and attach."),
			[]string{"step"}),
		replays: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "replays_total", Help: "Resumes with a cursor by outcome: replayed, trimmed, too_large, unlogged, ambiguous or invalid_cursor.",
		}, []string{"outcome"}),
		moves: factory.NewCounterVec(prometheus.CounterOpts{
			Name: prefix + "moves_total", Help: "Planned moves by result: sent, received or failed.",
		}, []string{"result"}),
	}
}

func (h *Host) updateGauges() {
	h.metrics.rooms.Set(float64(len(h.rooms.Items)))
	h.metrics.awakeRooms.Set(float64(len(h.awakeRooms.Items)))
	h.metrics.abandonedTurns.Set(float64(h.executors.CountAbandonedTurns()))
	h.metrics.cacheBytes.Set(float64(h.cacheBytes))
	h.metrics.outboxBytes.Set(float64(h.outboxBytes))
	h.metrics.spillBytes.Set(float64(h.spillBytes))
	h.metrics.tailBytes.Set(float64(h.tailBytes))
	h.metrics.blobBytes.Set(float64(h.blobs.GetSize()))
	h.metrics.waitingMoves.Set(float64(max(len(h.mover.incoming.Items)-h.work.CountAdmittedMoves(), 0)))
	h.metrics.waitingWork.Set(float64(h.work.CountWaiting()))
}
