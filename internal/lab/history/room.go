package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Room checks the records of one room as they happen. It stops at the first
// record that breaks a rule, because later findings would be consequences.
//
// Its memory is proportional to the room's keys, its sockets, the edits with an
// unknown outcome, and the versions between its slowest and its fastest socket.
type Room struct {
	name      string
	options   Options
	onSettled func(*Edit)
	report    Report // RecordCount is also the logical time of the current record
	hasFailed bool
	// hasSpectators says that the room has sockets which the history omits.
	hasSpectators bool
	lastTime      time.Duration

	sockets   map[int]*socket // dialing or open
	dialCount int
	editCount uint64
	// unversioned has the sent edits that no socket has seen with a version.
	unversioned map[Change]*Edit
	// unansweredBytes sums request.size over the open sockets.
	unansweredBytes  int
	epochStarts      []epochStart        // in increasing order
	gatewayDowntimes map[string]downtime // by address; nil without a Checker

	// versions runs from settledVersion to the highest version that a socket has seen.
	versions       deque.Deque[*version]
	settledVersion uint64
	state          state
	presence       presence
}

// Edit is what the checker knows about an edit.
type Edit struct {
	// Annotation is for the recorder's own use.
	Annotation any
	// Version, Epoch and FirstReceiptTime come from the first frame that reported
	// the edit. They are zero until then.
	Version          uint64
	Epoch            protocol.Epoch
	FirstReceiptTime time.Duration

	sent   Record
	sender *socket
	number uint64 // among the edits of sender, from 1
	// floor is the highest version that any socket had seen when the edit was sent.
	floor uint64
	// isInSnapshot says that a snapshot showed the effect of an edit without a version.
	isInSnapshot bool
}

// NewRoom returns the checker of an empty room. It calls onSettled for each edit
// that no socket can receive any more: in version order, and during
// [Room.Finish] for the edits that have no version.
func NewRoom(name string, options Options, onSettled func(*Edit)) *Room {
	r := &Room{
		name:        name,
		options:     options.withDefaults(),
		onSettled:   onSettled,
		report:      Report{RoomCount: 1},
		sockets:     map[int]*socket{},
		unversioned: map[Change]*Edit{},
		state:       state{objects: map[string]*object{}},
		presence:    presence{peers: map[string]*peer{}},
	}
	r.versions.PushBack(&version{})
	return r
}

// HasFailed reports whether a record has broken a rule.
func (r *Room) HasFailed() bool { return r.hasFailed }

// IsOutcomeUnknown reports whether an edit with change was sent and not yet seen
// with a version. A recorder must not send the same change meanwhile.
func (r *Room) IsOutcomeUnknown(change Change) bool { return r.unversioned[change] != nil }

// Observe checks the next record. It retains record.Entries, but not record. It
// returns the edit that a valid record sends, acknowledges or delivers, or nil.
func (r *Room) Observe(record *Record) *Edit {
	r.report.RecordCount++
	// Settling before the record, not after, lets the caller annotate the returned edit first.
	if r.settleVersions(); r.hasFailed {
		return nil
	}
	edit := r.dispatchRecord(record)
	if !record.Kind.IsPathEvent() && !record.Kind.isGatewayMessage() {
		r.lastTime = record.Time
	}
	return edit
}

// ObserveKnownUpdates follows an update that [Room.Observe] accepted. It records in constant
// time that the same read also had the next count versions. The recorder asserts that each of
// those frames equals an update which Observe has accepted, has the epoch of update, and is
// not an edit of the socket itself.
func (r *Room) ObserveKnownUpdates(update *Record, count int) {
	if r.hasFailed {
		return
	}
	last := *update
	last.Version += uint64(count)
	if last.Version > r.getHighestVersion() || r.getVersion(last.Version).edit == nil {
		r.rejectRecord(&last, "no socket has reported the version")
		return
	}
	last.Change = r.getVersion(last.Version).first.Change
	r.report.RecordCount += int64(count)
	r.report.GetVerdict(Delivery).EvidenceCount += int64(count)
	r.advanceSocket(r.sockets[update.Socket], &last)
}

func (r *Room) dispatchRecord(record *Record) *Edit {
	s := r.sockets[record.Socket]
	switch kind := record.Kind; {
	case kind == KindEnd:
		r.observeEnd(record)
	case kind == KindDial && s == nil:
		r.observeDial(record)
	case s == nil:
		r.rejectRecord(record, "the socket is not open")
	case kind == KindClose || kind == KindDisconnect:
		r.observeClose(s, record)
	case kind == KindResume:
		r.observeResume(s, record)
	case s.isSuspended:
		r.rejectRecord(record, "the socket is suspended")
	case kind == KindSuspend:
		r.observeSuspension(s, record)
	case kind == KindHandoffEnd:
		r.finishResume(s, record)
		s.observeHandoffEnd(record)
		r.observeEpoch(record)
	case kind == KindArrival:
		s.observeArrival(record)
	case kind == KindConnectionEnd || kind == KindTransfer:
		r.observeTransfer(s, record)
	case kind.IsPathEvent():
		s.observePathEvent(record)
	case kind >= KindSendEdit && kind <= KindSendCursor:
		return r.observeSend(s, record)
	case kind >= KindSnapshot && kind <= KindError:
		r.addEvidence(Delivery)
		if kind == KindLeave {
			s.observeLeave()
		}
		return r.observeFrame(s, record)
	default:
		r.rejectRecord(record, "an open socket cannot have this kind")
	}
	return nil
}

func (r *Room) observeFrame(s *socket, record *Record) *Edit {
	switch kind := record.Kind; {
	case kind == KindError:
		r.reportViolation(Delivery, "error-frame", "a socket that sent only valid frames received an error or an invalid frame", record)
	case kind == KindCursor || kind == KindLeave:
		r.observePresence(s, record)
	case s.hasJoined():
		return r.observeTurn(s, record)
	case kind == KindSnapshot:
		r.observeJoin(s, record)
	default:
		r.reportViolation(Delivery, "frame-before-snapshot", "a frame overtook the socket's first snapshot", record)
	}
	return nil
}

// Finish checks what is still unsettled and returns the room's report. No record may follow.
func (r *Room) Finish() *Report {
	if missing, isFound := r.findFirstOmission(); isFound {
		r.report.IncompleteRoomCount = 1
		r.report.IncompleteExample = fmt.Sprintf("in room %q, socket %d lacks %s after the %s of socket %d",
			r.name, missing.receiver.number, missing.frame, missing.cause.Kind, missing.cause.Socket)
	}
	for entry := range r.versions.Iter() {
		entry.socketCount = 0
	}
	r.settleVersions()
	edits := make([]*Edit, 0, len(r.unversioned))
	for _, edit := range r.unversioned {
		edits = append(edits, edit)
	}
	slices.SortFunc(edits, func(a, b *Edit) int {
		return cmp.Or(cmp.Compare(a.sent.Socket, b.sent.Socket), cmp.Compare(a.number, b.number))
	})
	for _, edit := range edits {
		r.onSettled(edit)
	}
	return &r.report
}

func (r *Room) addEvidence(promise Promise) { r.report.GetVerdict(promise).EvidenceCount++ }

// reportViolation reports a violation. Zero records in evidence are omitted.
func (r *Room) reportViolation(promise Promise, rule, message string, evidence ...*Record) {
	r.hasFailed = true
	verdict := r.report.GetVerdict(promise)
	if verdict.Counterexample != nil {
		return
	}
	violation := &Violation{Rule: rule, Room: r.name, Message: message}
	for _, record := range evidence {
		if record.Kind != 0 {
			violation.Records = append(violation.Records, record.withoutEntries())
		}
	}
	slices.SortStableFunc(violation.Records, func(a, b Record) int { return cmp.Compare(a.Time, b.Time) })
	verdict.ViolatedRoomCount, verdict.Counterexample = 1, violation
}

// rejectRecord reports an error of the recorder, which says nothing about the cluster.
func (r *Room) rejectRecord(record *Record, reason string) {
	r.hasFailed = true
	r.report.RecorderError = fmt.Sprintf("room %q, socket %d, kind %q at time_ns %d: %s",
		r.name, record.Socket, record.Kind, record.Time, reason)
}

func (r *Record) withoutEntries() Record {
	record := *r
	record.Entries = nil
	return record
}
