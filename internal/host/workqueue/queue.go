// Package workqueue is a host's instance of [admission.Queue]. It decides when work starts that can come due in
// thousands of rooms at once: wakes, the pages of long scans, moves and maintenance. The turns of a running room
// never wait here. journal/admission.md has the measurements.
package workqueue

import (
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// SlotCount is the queue's limit. A wake holds one slot, and so can have a first page of slotBytes in transit.
	SlotCount = 32
	slotBytes = 64 << 10
	// A page holds at most maxPageSlots, and maxLargePages of that size are read at once.
	// Long scans therefore leave eight slots to the wakes of small rooms.
	maxPageSlots  = 12
	maxLargePages = 2
	// MaxIncomingMoves bounds the moves that a target has admitted and not completed, from all sources together.
	MaxIncomingMoves = 256
	// maxStartsPerIteration lets the loop read its links between batches of work that holds no slot.
	maxStartsPerIteration = 256
)

// Work is one entry of a [Queue]. Its owner must pass it to [Queue.FinishWork], whether or not it has started.
type Work struct {
	ticket admission.Ticket[*Work]
	start  func()
	// mayBeStalled reports whether started work waits for another process. Work without it never expires.
	mayBeStalled func() bool
	// promotionTimer is nil unless the work is the move of a hibernated room.
	promotionTimer env.Timer
}

// GetPriority returns the priority with which the work was added.
func (w *Work) GetPriority() admission.Priority { return w.ticket.Priority }

// Queue keeps a host's excess work in one order, instead of in the queues of its workers, links and stores,
// where it would delay edits.
//
//	Work                     Priority                    Limit
//	a room leaves            Control                     a Backlog's rate and count
//	a hibernated room comes  Wake                        MaxIncomingMoves, or a moveWindow
//	a page of a long scan    one above that of its event slots
//	a wake                   that of its event           one slot, and the cores that constructors may use
//	an awake room comes      Join                        the same, and those cores
//	maintenance              Join                        a Backlog's rate
//
// The invariant is that work starts at most once, only from the loop, and never from within a method of the
// queue. A caller may therefore add or finish work while its own state is inconsistent.
//
// For example, 6,000 hibernated rooms get an edit within one second. The first 32 load their state and run their
// constructors. If that makes the loop wait for a CPU, the next wakes start more slowly. A room that then attaches
// after a takeover has the priority Edit, and starts before the thousands that still wait.
type Queue struct {
	loop        env.Loop
	tickets     admission.Queue[*Work]
	job         *env.BatchJob
	refillTimer env.Timer // nil unless work waits for a token bucket

	largePages, moves, movesWithInstances, yieldingMoves admission.Peer

	constructors constructorBudget
	moveWindow   moveWindow
	stalls       stallDetector
	backlogs     []ticketSource
}

// ticketSource is a [Backlog] of any item type.
type ticketSource interface {
	offerNextItem(now env.Instant)
}

// New returns a queue whose methods must be called on loop. Constructors get a share of coreCount.
func New(loop env.Loop, coreCount int) *Queue {
	q := &Queue{loop: loop, constructors: newConstructorBudget(coreCount)}
	q.job = env.NewBatchJob(loop, q.startWork)
	q.tickets.SetPeerLimit(&q.largePages, maxLargePages)
	q.tickets.SetPeerLimit(&q.moves, MaxIncomingMoves)
	q.tickets.SetPeerLimit(&q.movesWithInstances, q.constructors.getMoveLimit())
	return q
}

// AddWake queues the construction of a hibernated room's instance. One with the priority
// Edit does not wait for a core, because its sockets close unless it ends within the handoff deadline.
func (q *Queue) AddWake(priority admission.Priority, start func(), mayBeStalled func() bool) *Work {
	work := &Work{mayBeStalled: mayBeStalled}
	work.start = func() {
		if priority != admission.Edit {
			q.constructors.chargeWake()
		}
		start()
	}
	return q.addWork(work, priority, 1)
}

// RecordReply makes wake, which may be nil, hold the slots for a reply of byteCount bytes. Each byte
// crosses two connections, to the gateway and to the client, and edits queue behind it on the first.
func (q *Queue) RecordReply(wake *Work, byteCount int) {
	if wake.holdsSlot() {
		q.tickets.RaiseCost(&wake.ticket, 1+2*byteCount/slotBytes)
	}
}

// AddPage queues the load of up to byteCount bytes, for an event with eventPriority. The page ranks above
// the wakes for such events, or else a scan would wait for all of them once per page.
func (q *Queue) AddPage(eventPriority admission.Priority, byteCount int, start func()) *Work {
	work := &Work{start: start, mayBeStalled: func() bool { return true }}
	priority := max(eventPriority-1, admission.Edit)
	if slotCount := byteCount / slotBytes; slotCount < maxPageSlots {
		return q.addWork(work, priority, slotCount)
	}
	return q.addWork(work, priority, maxPageSlots, &q.largePages)
}

// AddIncomingMove queues an offered room. The move counts until its room is ready for a turn, so a slower store,
// loop or constructor lowers the rate of all sources. It holds no slot, because it mostly waits for its source.
//
// A hibernated room waits behind the earlier wakes, because a frame that follows its move needs a wake within the handoff deadline.
// That wait ends after [protocol.StallTimeout], when the frames of those wakes have timed out. Hung handlers could otherwise fail the source's drain.
func (q *Queue) AddIncomingMove(hasInstances bool, start func()) *Work {
	return q.addMove(hasInstances, start, &q.moves)
}

// AddYieldingMove is like AddIncomingMove, for a room that its source serves well. It also waits for the [moveWindow].
func (q *Queue) AddYieldingMove(offer *protocol.HandoffOffer, start func()) *Work {
	q.moveWindow.recordOffer(offer.IsSourceBehind, q.loop.Now())
	q.applyMoveWindow()
	return q.addMove(offer.HasInstances, start, &q.yieldingMoves, &q.moves)
}

func (q *Queue) addMove(hasInstances bool, start func(), peers ...*admission.Peer) *Work {
	if hasInstances {
		return q.addWork(&Work{start: start}, admission.Join, 0, append([]*admission.Peer{&q.movesWithInstances}, peers...)...)
	}
	work := &Work{start: start}
	work.promotionTimer = q.loop.AfterFunc(protocol.StallTimeout, func() {
		if state := work.ticket.GetState(); state == admission.Waiting || state == admission.Parked {
			q.tickets.Release(&work.ticket)
			q.addWork(work, admission.Control, 0, peers...)
		}
	})
	return q.addWork(work, admission.Wake, 0, peers...)
}

// CountAdmittedMoves returns the number of incoming moves that have started and not finished.
func (q *Queue) CountAdmittedMoves() int { return q.moves.CountAdmitted() }

// CountWaiting returns the number of entries that wait for a slot or a core.
func (q *Queue) CountWaiting() int { return q.tickets.CountWaiting() }

func (q *Queue) addWork(work *Work, priority admission.Priority, slotCount int, peers ...*admission.Peer) *Work {
	if slotCount > 0 && q.tickets.GetAdmittedCost() == 0 {
		q.stalls.recordProgress() // The rest of this period may be too short to show a stall.
	}
	work.ticket = admission.Ticket[*Work]{Work: work, Priority: priority, Cost: slotCount, Peers: peers}
	q.tickets.Enqueue(&work.ticket, q.loop.Now())
	q.job.Schedule()
	return work
}

// FinishWork ends work in any state, or does nothing if that is nil. Work that still waits never starts.
func (q *Queue) FinishWork(work *Work) {
	if work == nil {
		return
	}
	if work.promotionTimer != nil {
		work.promotionTimer.Stop()
	}
	if work.holdsSlot() {
		q.stalls.recordCompletion(work.ticket.GetAdmissionTime())
	}
	q.tickets.Release(&work.ticket)
	q.job.Schedule()
}

func (w *Work) holdsSlot() bool {
	return w != nil && w.ticket.Cost > 0 && w.ticket.GetState() == admission.Admitted
}

func (q *Queue) startWork() (hasMore bool) {
	now := q.loop.Now()
	for range maxStartsPerIteration {
		for _, backlog := range q.backlogs {
			backlog.offerNextItem(now)
		}
		q.tickets.Limit = SlotCount
		if q.isWaitingForACore(now) {
			q.tickets.Limit = 0
			q.awaitRefill()
		}
		ticket := q.tickets.AdmitNext(now)
		if ticket == nil {
			return false
		}
		ticket.Work.start()
	}
	return true
}

func (q *Queue) isWaitingForACore(now env.Instant) bool {
	return q.tickets.CountWaiting() > 0 && q.tickets.CountWaitingAt(admission.Edit) == 0 && !q.constructors.hasCPUTime(q.loop.GetCPUPressure(), now)
}

// awaitRefill runs the queue again when an empty token bucket may have gained tokens.
func (q *Queue) awaitRefill() {
	if q.refillTimer == nil {
		q.refillTimer = q.loop.AfterFunc(admission.RefillInterval, func() {
			q.refillTimer = nil
			q.job.Schedule()
		})
	}
}
