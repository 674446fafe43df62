package loadgen

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/lab/history"
)

const (
	// never is later than every moment of a run.
	never = time.Duration(math.MaxInt64)

	// These limits per loop keep setup and settling from overloading the cluster.
	maxConcurrentSetups = 32
	maxConcurrentAudits = 128
	// All generators' spectators join the same few rooms. With one at a time, one slow gateway would stop a loop's setup.
	maxConcurrentSpectatorSetups = 2

	maxBatchLength = 1024

	// settleDelay keeps the audits from delaying the last measured edits.
	settleDelay        = 250 * time.Millisecond
	settlePollInterval = 50 * time.Millisecond
	// maxAuditDelay is how long an audit waits for the room's missing frames.
	maxAuditDelay = 3 * time.Second
)

// worker is the part of a generator that one loop owns.
type worker struct {
	generator      *Generator
	loop           env.Loop
	dialect        Dialect
	balancer       balancer
	stalls         stallMeter
	sharedDelays   sharedDelayMeter
	result         *Result
	clients        []*client
	firstSpectator *spectator
	// nextSpectator is the first that has never dialed.
	nextSpectator *spectator
	// rooms are the unsettled rooms whose first client is on this loop.
	rooms       []*room
	valueBuffer []byte
	// batch has observations of one room that it has not checked yet.
	batch        []observation
	knownUpdates map[*room]knownUpdates
	// receivedUpdates lists the known updates that batch contains.
	receivedUpdates []*knownUpdate

	setupQueue             deque.Deque[*client]
	setupCount, auditCount int
	lastAuditEnd           time.Duration // of one that succeeded
	// measurementStart and loadEnd are never until the load begins.
	measurementStart, loadEnd time.Duration

	// Other goroutines read these.
	editCount, deliveryCount, closeCount, violatedRoomCount atomic.Int64
}

func newWorker(g *Generator, loop env.Loop) *worker {
	return &worker{
		generator:        g,
		loop:             loop,
		dialect:          g.config.NewDialect(loop),
		balancer:         newBalancer(g),
		result:           newResult(&g.config),
		knownUpdates:     map[*room]knownUpdates{},
		measurementStart: never,
		loadEnd:          never,
	}
}

func (w *worker) startClients() {
	w.stalls.startProbing(w.loop, w.getTime)
	w.admitClients()
	w.startSpectators()
}

func (w *worker) getTime() time.Duration { return w.loop.Now().Sub(w.generator.origin) }

func (w *worker) getTimeWithoutStalls() time.Duration {
	now := w.getTime()
	return now - w.stalls.getTotal(now)
}

// getInterval returns the interval of the timeline that contains moment, or nil outside the measurement.
func (w *worker) getInterval(moment time.Duration) *Interval {
	if moment < w.measurementStart || moment >= w.loadEnd {
		return nil
	}
	return &w.result.Timeline[(moment-w.measurementStart)/w.result.IntervalDuration]
}

// queueRecord passes a record of c to its room. The broadcasts of a room that spans
// loops are batched, because contending for its mutex once per frame is slower
// than using one loop. Checking a receipt late never causes a false violation.
func (w *worker) queueRecord(c *client, record *history.Record) {
	if len(w.batch) > 0 && w.batch[0].client.room != c.room {
		w.flushBatch()
	}
	w.batch = append(w.batch, observation{client: c, record: *record})
	isBroadcast := record.Kind == history.KindUpdate || record.Kind == history.KindCursor || record.Kind == history.KindLeave
	if !isBroadcast || len(c.room.clients) <= maxRoomSocketsPerLoop || len(w.batch) == maxBatchLength {
		w.flushBatch()
	} else if len(w.batch) == 1 {
		w.loop.Defer(w.flushBatch)
	}
}

func (w *worker) flushBatch() {
	if len(w.batch) > 0 {
		w.batch[0].client.room.checkObservations(w, w.batch)
		w.batch = w.batch[:0]
	}
}

func (w *worker) admitClients() {
	for w.setupCount < maxConcurrentSetups && w.setupQueue.Len() > 0 {
		w.setupCount++
		w.setupQueue.PopFront().dialGateway()
	}
}

// completeSetup admits the next client. The first client of a room also admits the room's others.
func (w *worker) completeSetup(c *client) {
	w.setupCount--
	w.generator.readyClientCount.Add(1)
	w.admitClients()
	if c.index > 0 {
		return
	}
	for _, other := range c.room.clients[1:] {
		other.worker.loop.Post(func() {
			other.worker.setupQueue.PushBack(other)
			other.worker.admitClients()
		})
	}
}

func (w *worker) beginLoad(startTime time.Duration) {
	w.measurementStart = startTime + w.generator.config.Workload.Warmup
	w.loadEnd = w.measurementStart + w.generator.config.Workload.Duration
	for _, c := range w.clients {
		c.beginLoad(startTime)
	}
	w.scheduleSpectatorExits()
	w.loop.AfterFunc(w.loadEnd+settleDelay-w.getTime(), func() {
		for _, c := range w.clients {
			c.abandonSchedule()
		}
		w.stopSpectators()
		w.settleRooms()
	})
}

func (w *worker) settleRooms() {
	if w.rooms = slices.DeleteFunc(w.rooms, w.settleRoom); len(w.rooms) > 0 {
		w.loop.AfterFunc(settlePollInterval, w.settleRooms)
	} else if w.generator.unsettledLoopCount.Add(-1) == 0 {
		w.generator.postToWorkers((*worker).stopClients)
	}
}

// settleRoom advances the audit of r, and reports whether the room has ended.
func (w *worker) settleRoom(r *room) bool {
	now, timeout, auditor := w.getTime(), w.generator.config.SettleTimeout, r.clients[0]
	if auditor.auditStart == 0 {
		if w.auditCount < maxConcurrentAudits && (now > w.loadEnd+maxAuditDelay || r.isComplete()) || now > max(w.loadEnd, w.lastAuditEnd)+timeout {
			w.auditCount++
			r.beginAudit()
		}
		return false
	}
	// An overloaded room is never silent, so the second limit ends it.
	hasTimedOut := now > max(r.getLastRecordTime(), auditor.auditStart)+timeout || now > auditor.auditStart+2*timeout
	if !hasTimedOut && (!auditor.isAuditComplete() || !r.isComplete()) {
		return false
	}
	w.auditCount--
	if !auditor.isAuditComplete() {
		w.result.UnauditedRoomCount++
	} else {
		w.lastAuditEnd = now
	}
	r.finishHistory(w)
	return true
}

func (w *worker) stopClients() {
	w.setupCount = maxConcurrentSetups // admits nobody
	w.stalls.timer.Stop()
	for _, c := range w.clients {
		c.stopActivity()
	}
	w.generator.runningLoopCount.Add(-1)
}
