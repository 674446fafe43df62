package loadgen

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
)

// traceLength is the number of recent records that a room keeps to explain a violation.
const traceLength = 128

// room is what the clients of one room share: the checker and the accounting.
type room struct {
	config    *Config
	plan      workload.Room
	name      string
	sizeClass int
	clients   []*client
	editTimes *editTimes // nil without spectators

	dialCount, requestCount atomic.Uint64

	// mutex guards the fields below. Only a room that spans loops contends for it.
	mutex sync.Mutex
	// worker holds the mutex, so its result receives the edits that settle.
	worker                *worker
	checker               *history.Room
	trace                 deque.Deque[history.Record]
	lastRecordTime        time.Duration // apart from path events
	lastPathEventTime     time.Duration
	joinedCount           int
	isPathCheckScheduled  bool
	isAudited, isFinished bool
	outages               []*outage
	moves                 moveTracker
}

func newRoom(config *Config, plan workload.Room) *room {
	r := &room{config: config, plan: plan, name: config.RoomPrefix + plan.Name, sizeClass: getSizeClass(plan.SocketCount)}
	r.moves.roomName, r.moves.classIndex = r.name, plan.ClassIndex
	r.checker = history.NewRoom(r.name, config.CheckOptions, r.countSettledEdit)
	if plan.Class.SpectatorCount > 0 {
		r.checker.AllowSpectators()
		r.editTimes = new(editTimes)
	}
	return r
}

// observation is a record of a client, taken before the client changed its own state.
type observation struct {
	client *client
	record history.Record
	timing *editTiming
	// knownCount is the number of known updates that followed record.
	knownCount int
}

// checkObservations verifies and measures observations of the clients of w.
func (r *room) checkObservations(w *worker, observations []observation) {
	if !r.trackObservations(w, observations) {
		return
	}
	for index := range observations {
		o := &observations[index]
		o.client.measureFrame(o)
	}
}

func (r *room) trackObservations(w *worker, observations []observation) (isRunning bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if w.mergeReceiptTimes(); r.isFinished {
		return false
	}
	for index := range observations {
		o := &observations[index]
		o.client.checkedSocketNumber = o.record.Socket
		if o.record.HasVersion() {
			o.client.checkedStallTotal += o.record.RecorderStall
		}
		o.timing = r.trackRecord(o.client, &o.record, r.checkRecord(w, &o.record))
		if o.knownCount > 0 {
			r.checker.ObserveKnownUpdates(&o.record, o.knownCount)
			o.client.version += uint64(o.knownCount)
		}
	}
	r.schedulePathCheck(w)
	return true
}

// schedulePathCheck runs checkPaths periodically while a socket may be waiting for a frame.
func (r *room) schedulePathCheck(w *worker) {
	if !r.isPathCheckScheduled && !r.isFinished && (r.isAudited || r.checker.HasDueFrame()) {
		r.isPathCheckScheduled = true
		w.loop.AfterFunc(pathCheckInterval, func() { r.checkPaths(w) })
	}
}

// checkPaths runs the pathMonitor of each socket that has waited for minProbedWait.
// During the audit all sockets count as waiting, since cursors and leaves are due too.
func (r *room) checkPaths(w *worker) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isPathCheckScheduled = false
	if r.schedulePathCheck(w); !r.isPathCheckScheduled {
		return
	}
	now := w.getTime()
	for _, c := range r.clients {
		socketNumber := c.checkedSocketNumber
		waitStart, isWaiting := r.checker.FindDueTime(socketNumber)
		if !isWaiting {
			waitStart, isWaiting = r.lastRecordTime, r.isAudited
		}
		if isWaiting && now-waitStart >= minProbedWait {
			c.worker.loop.Post(func() {
				if c.hasJoined() && c.socketNumber == socketNumber && !c.isReadPaused {
					c.checkPath(waitStart)
				}
			})
		}
	}
}

func (c *client) checkPath(waitStart time.Duration) {
	w, now := c.worker, c.worker.getTime()
	c.path.checkPath(waitStart, now)
	delay := w.sharedDelays.measureDelay(w.clients, w.generator.routes, now)
	if delay = max(delay, w.sharedDelays.measureRouteDelay(c.path, w.loop.GetCPUShortage(), now)); delay > 0 {
		c.observeRecord(&history.Record{Kind: history.KindSharedDelay, Age: delay})
	}
}

func (r *room) beginAudit() {
	r.mutex.Lock()
	r.isAudited = true
	r.schedulePathCheck(r.clients[0].worker)
	r.mutex.Unlock()
	r.clients[0].beginAudit()
}

func (r *room) checkRecord(w *worker, record *history.Record) *history.Edit {
	record.Room = r.name
	r.worker = w
	if !record.Kind.IsPathEvent() {
		r.lastRecordTime = record.Time
	} else if record.Kind != history.KindPathSample {
		r.lastPathEventTime = record.Time
	}
	if r.config.OnRecord != nil {
		r.config.OnRecord(record)
	}
	if r.checker.HasFailed() {
		return nil
	}
	if r.trace.Len() == traceLength {
		r.trace.PopFront()
	}
	traced := *record
	traced.Entries = nil
	r.trace.PushBack(traced)
	edit := r.checker.Observe(record)
	if r.checker.HasFailed() {
		w.violatedRoomCount.Add(1)
	}
	return edit
}

// canDelete reports whether c may send deletion. A delete has no value that
// identifies it, so only one per key may be in flight, and only one loop sends them.
func (r *room) canDelete(c *client, deletion history.Change) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return c.worker == r.clients[0].worker && !r.checker.IsOutcomeUnknown(deletion)
}

// isComplete reports whether every client has joined and has every frame that is due.
func (r *room) isComplete() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.checker.HasFailed() || r.joinedCount == len(r.clients) && r.checker.IsComplete()
}

// getLastRecordTime includes path events, because a missing frame becomes overdue later after an outage.
func (r *room) getLastRecordTime() time.Duration {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return max(r.lastRecordTime, r.lastPathEventTime)
}

// buildEndRecord has the stall of each socket that waits for a frame. One iteration
// of an overloaded loop can take many seconds, in which it reads its sockets at different times.
func (r *room) buildEndRecord(now time.Duration) *history.Record {
	getStall := func(c *client) time.Duration { return c.worker.stalls.getTotalFromAnyLoop(now) - c.checkedStallTotal }
	end := &history.Record{Time: now, Kind: history.KindEnd, RecorderStall: getStall(r.clients[0]), SocketStalls: map[int]time.Duration{}}
	for _, c := range r.clients {
		if _, isWaiting := r.checker.FindDueTime(c.checkedSocketNumber); isWaiting {
			end.SocketStalls[c.checkedSocketNumber] = getStall(c)
		}
	}
	return end
}

// finishHistory ends the room's history, and adds its verdicts and remaining edits to the result of w.
func (r *room) finishHistory(w *worker) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := w.getTime()
	r.checkRecord(w, r.buildEndRecord(now))
	r.isFinished = true
	for _, c := range r.clients {
		r.beginOutage(c) // whatever it lacks now is undelivered
	}
	report := r.checker.Finish()
	w.result.Report.Merge(report)
	w.result.DisconnectedClientCount += len(r.clients) - r.joinedCount
	r.moves.finishMeasurements(w)
	if r.checker.HasFailed() {
		w.result.addTrace(Trace{Room: r.name, Violations: report.ListCounterexamples(), Records: slices.Collect(r.trace.Iter())})
	}
}
