package loadgen

import (
	"math"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// editOrigin is the part of an [editTiming] that is constant once the edit is sent.
type editOrigin struct {
	sender        *client
	scheduledTime time.Duration
	// isSenderUnaffected is the result of sender.isUnaffectedSince(scheduledTime) when it sent the edit.
	isSenderUnaffected bool
	isFromSession      bool
}

// editTiming annotates an edit that is not settled yet.
type editTiming struct {
	editOrigin
	sendTime time.Duration
	// lastReceiptTime is when the latest socket got the edit's ack or update.
	lastReceiptTime time.Duration
	// firstReceiptTime and epoch are set once the edit has settled with a version.
	firstReceiptTime time.Duration
	epoch            protocol.Epoch
	isUndelivered    bool
	move             moveEvidence
}

// findCloseTime returns when the cluster closed the socket that sent the edit, or else now.
func (t *editTiming) findCloseTime(now time.Duration) time.Duration {
	if index, _ := slices.BinarySearch(t.sender.closeTimes, t.sendTime); index < len(t.sender.closeTimes) {
		return t.sender.closeTimes[index]
	}
	return now
}

// outage is a range of versions that a client missed because its socket was closed.
type outage struct {
	client                    *client
	firstVersion, lastVersion uint64
}

func (r *room) beginOutage(c *client) {
	if c.outage == nil && !c.isSlowReader {
		c.outage = &outage{c, c.version + 1, math.MaxUint64}
		r.outages = append(r.outages, c.outage)
	}
}

func (w *worker) countDisconnected(change int) {
	if now := w.getTime(); now < w.measurementStart {
		w.result.Timeline[0].DisconnectedChange += change
	} else if interval := w.getInterval(now); interval != nil {
		interval.DisconnectedChange += change
	}
}

// trackRecord updates the shared accounting. edit is what the checker returned for
// record. If record is a receipt whose latency counts, the result is its edit's timing.
func (r *room) trackRecord(c *client, record *history.Record, edit *history.Edit) *editTiming {
	if record.HasVersion() {
		c.version = record.Version
		r.moves.observeEpoch(c.worker, record)
	}
	switch kind := record.Kind; {
	case kind == history.KindSnapshot && !c.hasJoined():
		r.joinedCount++
		if c.outage != nil {
			c.outage.lastVersion, c.outage = record.Version, nil
			c.worker.countDisconnected(-1)
		}
	case kind == history.KindResume:
		r.joinedCount++
		if c.outage != nil { // The replay delivers its versions, and their latency counts.
			c.outage.lastVersion, c.outage = 0, nil
			c.worker.countDisconnected(-1)
		}
	case kind == history.KindClose || kind == history.KindSuspend || kind == history.KindDisconnect:
		if c.hasJoined() {
			r.joinedCount--
		}
		if kind != history.KindDisconnect {
			c.closeTimes = append(c.closeTimes, record.Time)
			if c.outage == nil && !c.isSlowReader {
				c.worker.countDisconnected(1)
			}
			r.beginOutage(c)
		}
	case edit == nil:
	case kind == history.KindSendEdit:
		timing := &editTiming{editOrigin: editOrigin{sender: c, isFromSession: c.session != nil}, sendTime: record.Time} // a preload is scheduled at time zero
		if c.isSetUp {
			timing.scheduledTime = c.nextFrameTime
			timing.isSenderUnaffected = c.isUnaffectedSince(timing.scheduledTime)
		}
		edit.Annotation = timing
	default:
		timing := edit.Annotation.(*editTiming)
		if r.editTimes != nil && timing.lastReceiptTime == 0 {
			r.editTimes.recordEdit(record.Version, timing.scheduledTime)
		}
		if c.isLatencyCounted(timing.scheduledTime) {
			timing.lastReceiptTime = max(timing.lastReceiptTime, record.Time)
			return timing
		}
	}
	return nil
}

// isLatencyCounted reports whether c was waiting for a frame from its scheduled
// time on. A user who is still loading the room, or is not reading, was not.
func (c *client) isLatencyCounted(scheduledTime time.Duration) bool {
	return !c.isSlowReader && c.sessionStart <= scheduledTime
}

// isUnaffectedSince reports whether c has had one socket to an unaffected gateway since moment.
func (c *client) isUnaffectedSince(moment time.Duration) bool {
	return c.isUnaffected && c.joinTime <= moment
}

// measureFrame adds an observation to the figures of the client's own loop.
func (c *client) measureFrame(o *observation) {
	switch w, record := c.worker, &o.record; record.Kind {
	case history.KindAck:
		w.editCount.Add(1)
	case history.KindCursor:
		if scheduledTime := time.Duration(record.ID); c.isLatencyCounted(scheduledTime) && w.getInterval(scheduledTime) != nil {
			w.result.Cursors.Add(record.Time - scheduledTime)
		}
	case history.KindUpdate:
		w.deliveryCount.Add(1 + int64(o.knownCount))
		if o.timing == nil {
			return
		}
		if c.measureDelivery(o.timing.editOrigin, record.Time); c.knownUpdates != nil {
			c.knownUpdates.addUpdate(record, o.timing)
		}
	}
}

func (c *client) measureDelivery(origin editOrigin, receiptTime time.Duration) {
	interval := c.worker.getInterval(origin.scheduledTime)
	if interval == nil {
		return
	}
	latency := receiptTime - origin.scheduledTime
	interval.Deliveries.Add(latency)
	c.worker.result.DeliveriesBySize[c.room.sizeClass].Add(latency)
	c.worker.result.Classes[c.room.plan.ClassIndex].Deliveries.Add(latency)
	if origin.isFromSession && c.session != nil {
		c.worker.result.SessionDeliveries.Add(latency)
	}
	if origin.isSenderUnaffected && c.isUnaffectedSince(origin.scheduledTime) {
		interval.UnaffectedDeliveries.Add(latency)
	}
}

// countSettledEdit accounts for an edit that no socket can receive any more.
func (r *room) countSettledEdit(edit *history.Edit) {
	timing := edit.Annotation.(*editTiming)
	if edit.Version == 0 {
		r.countLostEdit(r.worker, timing.scheduledTime, timing.findCloseTime(r.lastRecordTime))
		return
	}
	r.outages = slices.DeleteFunc(r.outages, func(o *outage) bool { return o.lastVersion < edit.Version })
	missedCount := 0
	for _, o := range r.outages {
		if o.firstVersion <= edit.Version && o.client != timing.sender {
			missedCount++
		}
	}
	r.countMissedDeliveries(r.worker, timing.scheduledTime, missedCount)
	timing.isUndelivered = missedCount > 0
	timing.lastReceiptTime = max(timing.lastReceiptTime, edit.FirstReceiptTime)
	timing.firstReceiptTime, timing.epoch = edit.FirstReceiptTime, edit.Epoch
	r.moves.addEdit(r.worker, edit, timing)
}

// countUnsentEdit accounts for an edit that its client could not send before the load ended.
func (r *room) countUnsentEdit(w *worker, scheduledTime time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.countLostEdit(w, scheduledTime, w.getTime())
}

// countLostEdit accounts for an edit that no socket received.
func (r *room) countLostEdit(w *worker, scheduledTime, endTime time.Duration) {
	r.countMissedDeliveries(w, scheduledTime, r.plan.SocketCount-r.plan.SlowReaderCount-1)
	r.moves.addLostEdit(w, scheduledTime, endTime)
}

func (r *room) countMissedDeliveries(w *worker, scheduledTime time.Duration, count int) {
	if interval := w.getInterval(scheduledTime); interval != nil {
		interval.Deliveries.InfiniteCount += int64(count)
		w.result.DeliveriesBySize[r.sizeClass].InfiniteCount += int64(count)
		w.result.Classes[r.plan.ClassIndex].Deliveries.InfiniteCount += int64(count)
	}
}
