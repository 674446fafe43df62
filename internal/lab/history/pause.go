package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// backpressureBytes is a gateway's default limit on one socket's uncommitted input. While a room
	// has that much in unanswered edits, a request may wait in TCP's buffers before a gateway accepts it.
	backpressureBytes = 512 << 10
	// editOverhead is what an edit counts against that limit apart from its value.
	editOverhead = 128
	// handoffTimeoutReason begins the reason of a close by the handoff deadline.
	handoffTimeoutReason = "handoff timeout"
	// crossingTime is how long after a handoff's end a request without the echo of the epoch message still has the handoff's limit.
	crossingTime = 500 * time.Millisecond
	// maxNoticeDelay is how long after a change of epoch a wait may last that had passed the handoff's limit as a stall.
	maxNoticeDelay = 500 * time.Millisecond
	// maxPathEvents bounds the records about its path that a socket keeps.
	maxPathEvents = 10
	// maxSharedDelays covers a wait of 16 s, at four records per second.
	maxSharedDelays = 64
)

// epochStart is the first receipt of a frame or of the epoch message of epoch by any socket.
type epochStart struct {
	epoch protocol.Epoch
	time  time.Duration
}

func (r *Room) observeEpoch(record *Record) {
	if count := len(r.epochStarts); count == 0 || record.Epoch > r.epochStarts[count-1].epoch {
		r.epochStarts = append(r.epochStarts, epochStart{record.Epoch, record.Time})
	}
}

// findSupersessionTime returns when any socket first learned of an epoch above epoch, or never.
func (r *Room) findSupersessionTime(epoch protocol.Epoch) time.Duration {
	index, _ := slices.BinarySearchFunc(r.epochStarts, epoch+1, func(start epochStart, next protocol.Epoch) int {
		return cmp.Compare(start.epoch, next)
	})
	if index == len(r.epochStarts) {
		return never
	}
	return r.epochStarts[index].time
}

// handoffEnd is when a socket was told that the handoff to epoch had ended.
type handoffEnd struct {
	epoch protocol.Epoch
	time  time.Duration
	// crossingRequest is the record that shows a request to have arrived within crossingTime, or nil.
	crossingRequest *Record
	// hasLaterLeave says that delivery has resumed with a broadcast that has no version.
	hasLaterLeave bool
}

func (s *socket) observeHandoffEnd(record *Record) {
	s.handoffEnds = slices.DeleteFunc(s.handoffEnds, func(end handoffEnd) bool { return end.epoch <= s.last.Epoch })
	s.handoffEnds = append(s.handoffEnds, handoffEnd{epoch: record.Epoch, time: record.Time})
}

func (s *socket) observeArrival(record *Record) {
	for index := range s.handoffEnds {
		if end := &s.handoffEnds[index]; end.epoch == record.Epoch && record.Age <= crossingTime {
			end.crossingRequest = new(*record)
		}
	}
}

func (s *socket) observeLeave() {
	for index := range s.handoffEnds {
		s.handoffEnds[index].hasLaterLeave = true
	}
}

// isCrossedBy reports whether the request that cause has sent still waits under the limit of this handoff.
func (e handoffEnd) isCrossedBy(cause *Record) bool {
	isRequest := cause.Kind == KindSendEdit || cause.Kind == KindSendGet
	return isRequest && e.crossingRequest != nil && e.crossingRequest.ID == cause.ID && !e.hasLaterLeave
}

func (s *socket) observePathEvent(record *Record) {
	switch record.Kind {
	case KindPathDown, KindPathUp:
		s.pathDowntime = s.pathDowntime.observeRecord(record, record.Kind == KindPathDown)
	case KindInputDelay, KindInputResume:
		s.inputDelays = s.inputDelays.observeRecord(record, record.Kind == KindInputDelay)
	case KindSharedDelay:
		s.sharedDelays = append(s.sharedDelays[max(len(s.sharedDelays)+1-maxSharedDelays, 0):], interval{record.Time - record.Age, record.Time})
	}
	if len(s.pathEvents) == maxPathEvents {
		s.pathEvents = slices.Delete(s.pathEvents, 0, 1)
	}
	s.pathEvents = append(s.pathEvents, *record)
}

// findLongestSharedDelay returns the longest part of a single shared delay that lies between start and end.
func (s *socket) findLongestSharedDelay(start, end time.Duration) (longest time.Duration) {
	for _, delay := range s.sharedDelays {
		longest = max(longest, min(delay.end, end)-max(delay.start, start))
	}
	return longest
}

// listWaitEvidence returns the records since waitStart that tell a late gateway from a failed path.
func (s *socket) listWaitEvidence(waitStart time.Duration) (evidence []*Record) {
	for index := range s.pathEvents {
		evidence = append(evidence, &s.pathEvents[index])
	}
	for _, end := range s.handoffEnds {
		evidence = append(evidence, &Record{Time: end.time, Socket: s.number, Kind: KindHandoffEnd, Epoch: end.epoch})
		if end.crossingRequest != nil {
			evidence = append(evidence, end.crossingRequest)
		}
	}
	return slices.DeleteFunc(evidence, func(record *Record) bool { return record.Time < waitStart })
}

// findSettledEpoch returns the highest epoch whose handoff had provably ended for s at
// waitStart, which must not precede s.last. A later message excuses no wait that was in progress,
// and neither does one that a frame of an earlier epoch has followed, because the replay had not ended.
// Nor does one that the request of cause has crossed.
func (s *socket) findSettledEpoch(cause *Record, waitStart time.Duration) protocol.Epoch {
	epoch := s.last.Epoch
	for _, end := range s.handoffEnds {
		if s.last.Time <= end.time && end.time < waitStart && !end.isCrossedBy(cause) {
			epoch = max(epoch, end.epoch)
		}
	}
	return epoch
}

// findDueUpdate returns the first frame with the version that s must receive next, or nil.
func (r *Room) findDueUpdate(s *socket) *Record {
	if s.version == r.getHighestVersion() {
		return nil
	}
	return &r.getVersion(s.version + 1).first
}

// getDueTime returns when the frame that cause requires became due. That is never for a send whose input delay still lasts.
func (r *Room) getDueTime(cause *Record) time.Duration {
	if cause.Kind >= KindSendEdit && cause.Kind <= KindSendCursor {
		if sender := r.sockets[cause.Socket]; sender != nil {
			return sender.inputDelays.findEnd(cause.Time)
		}
	}
	return cause.Time
}

// findDueFrame returns the earliest record which shows that s must receive another frame, or nil.
func (r *Room) findDueFrame(s *socket) *Record {
	cause := r.findDueUpdate(s)
	if s.requests.Len() > 0 && (cause == nil || r.getDueTime(s.requests.Front().sent) < cause.Time) {
		cause = s.requests.Front().sent
	}
	return cause
}

// HasDueFrame reports whether any socket lacks a version or a reply.
func (r *Room) HasDueFrame() bool {
	return !r.hasFailed && (r.unansweredBytes > 0 || r.versions.Back().socketCount < len(r.sockets))
}

// FindDueTime returns when the oldest version or reply that an open socket lacks became due.
func (r *Room) FindDueTime(socketNumber int) (dueTime time.Duration, isFound bool) {
	if s := r.sockets[socketNumber]; s != nil && s.hasJoined() && !s.isSuspended {
		if cause := r.findDueFrame(s); cause != nil {
			return max(cause.Time, s.joinTime), true
		}
	}
	return 0, false
}

func (r *Room) countExcusedSocket(s *socket) {
	if !s.wasExcused {
		s.wasExcused = true
		r.report.ExcusedSocketCount++
	}
}

// checkPause checks how long s had been waiting when record happened.
func (r *Room) checkPause(s *socket, record *Record) {
	if s.isSlowReader || !s.hasJoined() {
		return
	}
	cause := r.findDueFrame(s)
	if cause == nil || cause.Time > s.last.Time {
		s.backlogStall = 0
	}
	s.backlogStall += record.RecorderStall
	if cause == nil || record.Time-r.getDueTime(cause) <= min(r.options.MaxPause, r.options.MaxHandoffPause) {
		return
	}
	arrivalTime := record.Time - record.ReadDelay
	if record.Code == protocol.CloseAbnormal { // A FIN or a reset has no data, so the kernel reports the age of an earlier frame.
		arrivalTime = record.Time
	}
	checkWait := func(rule, description string, start, end, deduction, limit time.Duration) {
		gatewayDowntime := r.gatewayDowntimes[s.gateway]
		wait := end - min(start, end) - deduction - gatewayDowntime.sumOverlap(start, end)
		connectedWait := wait - s.pathDowntime.sumOverlapOutside(gatewayDowntime, start, end)
		// The other deductions may cover the same time as a read delay or a shared delay, so they are not added to those.
		if connectedWait > limit && min(arrivalTime, end-s.findLongestSharedDelay(start, end))-start <= limit {
			r.countExcusedSocket(s)
		} else if connectedWait > limit {
			message := fmt.Sprintf("socket %d stayed open for %v %s, limit %v", s.number, connectedWait.Round(time.Millisecond), description, limit)
			if connectedWait < wait {
				last := s.pathDowntime[len(s.pathDowntime)-1]
				message += fmt.Sprintf("; its path was last down from %v to %v", last.start, min(last.end, end))
			}
			if s.gateway != "" {
				message += "; its gateway is " + s.gateway
			}
			r.reportViolation(BoundedPause, rule, message, append(s.listWaitEvidence(start), &s.last, cause, record)...)
		} else if wait > limit && !s.wasCutOff {
			s.wasCutOff = true
			r.report.CutOffSocketCount++
		}
	}

	pauseStart := max(r.getDueTime(cause), s.last.Time, s.transferTime)
	checkWait("long-pause", "without a frame that was due", pauseStart, record.Time, record.RecorderStall, r.options.MaxPause)

	// The wait has the handoff's limit unless the socket knew its owner before the wait began.
	handoffStart := pauseStart
	settledEpoch := s.findSettledEpoch(cause, pauseStart)
	if record.Epoch <= settledEpoch && !strings.HasPrefix(record.Detail, handoffTimeoutReason) {
		// The pause may have begun as a stall of the old owner, during which the socket need not close. The handoff adds only maxNoticeDelay to that.
		handoffStart = max(pauseStart, r.findSupersessionTime(settledEpoch)+(maxNoticeDelay-protocol.HandoffDeadline))
	}
	// A handoff ends with a frame's first bytes, provided that the rest keeps arriving.
	checkWait("long-handoff", "of a handoff without a frame that was due", handoffStart, record.Time-record.TransferDuration, record.RecorderStall, r.options.MaxHandoffPause)
	if record.MaxTransferGap > r.options.MaxHandoffPause {
		checkWait("long-handoff", "of a handoff with an incomplete frame", handoffStart, record.Time, record.RecorderStall, r.options.MaxHandoffPause)
	}

	if s.requests.Len() > 0 && s.requests.Front().mayMeetBackpressure {
		cause = r.findDueUpdate(s)
	}
	if cause != nil {
		checkWait("long-lag", "after a frame became due", max(r.getDueTime(cause), s.joinTime, s.resumeTime), record.Time, s.backlogStall, max(r.options.MaxPause, minLagLimit))
	}
}
