package history

import (
	"fmt"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// socket is the checker's view of one socket, which transfers can move between connections.
type socket struct {
	number       int
	isSlowReader bool
	isSuspended  bool
	gateway      string
	// transferTime is that of the latest step of a transfer, from which pauses count anew, or zero.
	transferTime time.Duration
	// resumeTime is that of the latest [KindResume], or zero. Only that restarts the total wait for a frame, because it follows a close.
	resumeTime time.Duration
	// isResuming lasts from a [KindResume] until the [KindHandoffEnd] that reports the epoch of its welcome.
	isResuming bool
	// connectionEnd is the [KindConnectionEnd] that no [KindTransfer] has followed yet, or nil.
	connectionEnd *Record
	// version is the last version received. Before the first snapshot it is the
	// lowest version that the snapshot may have.
	version uint64
	// last is the latest frame with a version, or the dial.
	last Record
	// handoffEnds has the socket's records of KindHandoffEnd, in order. It may omit those up to last.Epoch.
	handoffEnds []handoffEnd
	// requests are the unanswered edits and gets, in send order.
	requests deque.Deque[request]
	// sentEditCount and settledEditCount are values of Edit.number.
	sentEditCount, settledEditCount uint64
	// backlogStall sums Record.RecorderStall since the socket last had no frame due.
	backlogStall time.Duration
	pathDowntime downtime
	// inputDelays are the intervals that begin with [KindInputDelay].
	inputDelays downtime
	// sharedDelays has the latest intervals of [KindSharedDelay].
	sharedDelays []interval
	// pathEvents has the latest records about the socket's network path and resumes, which explain a long pause.
	pathEvents []Record
	// wasCutOff says that the socket is counted in Report.CutOffSocketCount.
	wasCutOff bool
	// wasExcused says that the socket is counted in Report.ExcusedSocketCount.
	wasExcused bool

	peer               *peer // nil before the first snapshot
	joinVersion        uint64
	dialTime, joinTime time.Duration
	// In logical time, the room had the socket at some moment before joinedBy and
	// at some moment after presentAfter.
	joinedBy, presentAfter int64
}

type request struct {
	sent        *Record
	edit        *Edit // nil for a get
	floor       uint64
	logicalTime int64
	// size is counted in Room.unansweredBytes, which was at least backpressureBytes if mayMeetBackpressure is set.
	size                int
	mayMeetBackpressure bool
}

func (s *socket) hasJoined() bool { return s.peer != nil }

// IsRetryable reports whether a client reconnects after a close with code.
func IsRetryable(code protocol.CloseCode) bool {
	switch code {
	case protocol.CloseAbnormal, protocol.CloseHandlerFailed, protocol.CloseGatewayDraining, protocol.CloseTryAgainLater:
		return true
	}
	return false
}

func (r *Room) observeDial(record *Record) {
	r.dialCount++
	r.versions.Back().socketCount++
	r.sockets[record.Socket] = &socket{
		number:       record.Socket,
		isSlowReader: record.IsSlowReader,
		gateway:      record.Detail,
		version:      r.getHighestVersion(),
		last:         *record,
		dialTime:     record.Time,
		presentAfter: r.report.RecordCount,
	}
}

func (r *Room) observeJoin(s *socket, record *Record) {
	switch {
	case record.Version < s.version:
		message := fmt.Sprintf("a socket joined at version %d, although version %d was confirmed before it dialed", record.Version, s.version)
		for _, promise := range []Promise{Durability, BoundedPause} {
			r.reportViolation(promise, "stale-join", message, &r.getVersion(s.version).first, &s.last, record)
		}
	case record.Version > r.editCount:
		r.reportViolation(Delivery, "excess-version", fmt.Sprintf("the room has version %d after only %d edits", record.Version, r.editCount), record)
	default:
		s.joinVersion, s.joinTime, s.joinedBy = record.Version, record.Time, r.report.RecordCount
		r.registerPeer(s, record)
		r.advanceSocket(s, record)
		r.addSnapshot(record)
	}
}

func (r *Room) observeSend(s *socket, record *Record) *Edit {
	pending := request{floor: r.getHighestVersion(), logicalTime: r.report.RecordCount}
	switch {
	case !s.hasJoined():
		r.rejectRecord(record, "the socket has no snapshot yet")
	case record.Kind == KindSendCursor:
		s.peer.cursor, s.peer.cursorLogicalTime = *record, r.report.RecordCount
	case record.Kind == KindSendGet:
		pending.sent = new(*record)
		r.addRequest(s, pending)
	case r.IsOutcomeUnknown(record.Change):
		r.rejectRecord(record, "an identical edit has an unknown outcome")
	default:
		r.editCount++
		s.sentEditCount++
		pending.edit = &Edit{sent: *record, sender: s, number: s.sentEditCount, floor: pending.floor}
		pending.sent = &pending.edit.sent
		r.unversioned[record.Change] = pending.edit
		r.addRequest(s, pending)
	}
	return pending.edit
}

func (r *Room) addRequest(s *socket, pending request) {
	pending.size = int(pending.sent.Size) + editOverhead
	r.unansweredBytes += pending.size
	pending.mayMeetBackpressure = r.unansweredBytes >= backpressureBytes
	s.requests.PushBack(pending)
}

// observeTurn checks an ack, an update or a requested snapshot.
func (r *Room) observeTurn(s *socket, record *Record) *Edit {
	var answered request
	if record.Kind != KindUpdate && s.requests.Len() > 0 {
		if oldest := s.requests.Front(); oldest.sent.ID == record.ID && (oldest.edit != nil) == (record.Kind == KindAck) {
			answered = oldest
		}
	}
	var ack Record
	if answered.edit != nil {
		// An ack does not repeat its edit, and the rules below need the content.
		ack = *record
		ack.Change = answered.sent.Change
		record = &ack
	}
	if r.checkSequence(s, record); r.hasFailed {
		return nil
	}
	r.checkPause(s, record)
	if record.Kind != KindUpdate {
		r.checkReply(s, answered, record)
	}
	if r.hasFailed {
		return nil
	}
	r.advanceSocket(s, record)
	if record.Kind == KindSnapshot {
		r.addSnapshot(record)
		return nil
	}
	return r.identifyEdit(s, answered.edit, record)
}

// checkSequence checks that versions on s have no gap or repeat, and that epochs do not decrease.
func (r *Room) checkSequence(s *socket, record *Record) {
	expected := s.version + 1
	if record.Kind == KindSnapshot {
		expected = s.version
	}
	if record.Epoch > s.last.Epoch {
		r.addEvidence(OutputFencing)
		r.addEvidence(BoundedPause)
	}
	r.checkEpochOrder(&s.last, record, record.Version == expected)
	if record.Version != expected {
		rule := "version-gap"
		if record.Version < expected {
			rule = "version-repeat"
		}
		r.reportViolation(Delivery, rule, fmt.Sprintf("a socket received version %d, expected %d", record.Version, expected), &s.last, record)
	}
}

// checkReply checks a reply to the oldest request of s. answered is zero if record does not match it.
func (r *Room) checkReply(s *socket, answered request, record *Record) {
	switch {
	case s.requests.Len() == 0:
		r.reportViolation(Delivery, "reply-order", "a socket with no unanswered request received a reply", record)
	case answered.sent == nil || answered.sent.Object != record.Object:
		r.reportViolation(Delivery, "reply-order", "a reply does not match the socket's oldest unanswered request", s.requests.Front().sent, record)
	case record.Kind == KindSnapshot && record.Version < answered.floor:
		r.reportViolation(Durability, "stale-read",
			fmt.Sprintf("a get returned version %d, although version %d was confirmed before it was sent", record.Version, answered.floor),
			&r.getVersion(answered.floor).first, answered.sent, record)
	default:
		r.unansweredBytes -= answered.size
		s.presentAfter = s.requests.PopFront().logicalTime
	}
}

// checkClose takes the end of a connection.
func (r *Room) checkClose(s *socket, record *Record) {
	if record.Kind != KindDisconnect && !IsRetryable(record.Code) {
		r.reportViolation(Delivery, "close-code", fmt.Sprintf("a valid client was closed with code %d, which is not retryable", record.Code), record)
	}
	r.checkPause(s, record)
	r.checkSwitchTime(s, record)
	if record.Kind != KindDisconnect && s.hasJoined() {
		r.addEvidence(BoundedPause)
	}
}

func (r *Room) observeClose(s *socket, record *Record) {
	if !s.isSuspended {
		r.checkClose(s, record)
	}
	r.getVersion(s.version).socketCount--
	delete(r.sockets, s.number)
	for pending := range s.requests.Iter() {
		r.unansweredBytes -= pending.size
	}
	if s.hasJoined() {
		r.closePeer(s.peer, record)
	}
}
