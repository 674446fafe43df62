// Package admission bounds the work in progress at a bottleneck, so that the excess waits in one
// queue, ordered by priority, and not in the queues of links, workers and disks, where it would delay edits.
// journal/admission.md has the measurements.
package admission

import (
	"container/list"
	"slices"

	"github.com/mabrook-studio/roomd/internal/env"
)

// StarvationPeriod gives one admission in this many to the oldest ticket below the most urgent priority that waits.
const StarvationPeriod = 8

// Queue admits tickets while the cost of those in progress is below a limit. Each bottleneck has one.
//
// The queue only decides. It reads no clock and calls no work, and it is not safe for concurrent use. Its owner
// calls [Queue.AdmitNext] until that returns nil, after every other call that changes the queue.
//
// For example, a gateway enqueues a ticket for each room that clients want to join, upgrades their connections when
// the ticket is admitted, and releases it when their snapshots have left. If the room's host does not answer, the
// gateway expires the ticket, so that another join can start, and marks the host's [Peer] as stalled.
//
// The invariant is that admittedCost is the sum of the costs of the Admitted tickets that are not probes.
// It exceeds Limit by less than the cost of one ticket, unless Limit was lowered, a cost was raised, or a Control ticket has one.
type Queue[T any] struct {
	// Limit is the cost in progress at which admission stops. The owner may change it at any time.
	Limit int

	waiting        [priorityCount]list.List // of *Ticket[T], oldest first
	admitted       list.List                // of *Ticket[T], oldest first
	admittedCost   int
	admissionCount int
}

// Enqueue makes an Idle ticket wait behind the others of its priority, unless its work has arrived before all of theirs.
func (q *Queue[T]) Enqueue(ticket *Ticket[T], arrivalTime env.Instant) {
	if ticket.state != Idle {
		panic("admission: Enqueue of a ticket that is not Idle")
	}
	ticket.arrivalTime = arrivalTime
	ticket.setState(Waiting, &q.waiting[ticket.Priority])
	if arrivalTime < getTicket[T](ticket.list.Front()).arrivalTime {
		ticket.list.MoveToFront(ticket.element)
	}
}

// AdmitNext returns the next ticket whose work may start, or nil. The caller must later release it.
func (q *Queue[T]) AdmitNext(now env.Instant) *Ticket[T] {
	for q.admittedCost < q.Limit || q.waiting[Control].Len() > 0 {
		ticket := q.selectTicket()
		if ticket == nil {
			break
		}
		cost, peers := ticket.getRequirements()
		if fullPeer := findFullPeer(peers); fullPeer != nil {
			ticket.setState(Parked, &fullPeer.parked)
			q.unparkTickets(ticket.Peers...) // it may have been unparked for a slot of another peer
			continue
		}
		q.takeCapacity(ticket, cost, peers)
		if ticket.Priority != Control {
			q.admissionCount++
		}
		ticket.admissionTime = now
		ticket.setState(Admitted, &q.admitted)
		if len(peers) < len(ticket.Peers) {
			q.unparkTickets(ticket.Peers...) // a probe takes no slot of its other peers
		}
		return ticket
	}
	return nil
}

// selectTicket returns the Waiting ticket that is next in order, or nil.
func (q *Queue[T]) selectTicket() *Ticket[T] {
	if control := getTicket[T](q.waiting[Control].Front()); control != nil {
		return control
	}
	var selected, oldestOfLowerPriority *Ticket[T]
	for priority := range q.waiting {
		switch first := getTicket[T](q.waiting[priority].Front()); {
		case first == nil:
		case selected == nil:
			selected = first
		case oldestOfLowerPriority == nil || first.arrivalTime < oldestOfLowerPriority.arrivalTime:
			oldestOfLowerPriority = first
		}
	}
	if oldestOfLowerPriority != nil && (q.admissionCount+1)%StarvationPeriod == 0 {
		selected = oldestOfLowerPriority
	}
	return selected
}

// Release ends a ticket in any state. One that has not started never starts.
func (q *Queue[T]) Release(ticket *Ticket[T]) {
	ticket.setState(Idle, nil)
	q.returnCapacity(ticket)
}

// ReleasePeer stops counting an Admitted ticket against peer, once the rest of its work does not depend on that peer.
func (q *Queue[T]) ReleasePeer(ticket *Ticket[T], peer *Peer) {
	if index := slices.Index(ticket.heldPeers, peer); index >= 0 {
		ticket.heldPeers = slices.Concat(ticket.heldPeers[:index], ticket.heldPeers[index+1:]) // Peers shares the array.
		peer.admittedCount--
		q.unparkTickets(peer)
	}
}

// RaiseCost makes an Admitted ticket that is not a probe count as at least cost, once its work has turned out to be larger.
func (q *Queue[T]) RaiseCost(ticket *Ticket[T], cost int) {
	if ticket.state == Admitted && !ticket.IsProbe() && cost > ticket.heldCost {
		q.admittedCost += cost - ticket.heldCost
		ticket.heldCost = cost
	}
}

// ExpireTickets stops counting the Admitted tickets for which isOverdue is true. The owner calls it
// periodically, so that work which waits for something other than the bottleneck does not block the queue.
func (q *Queue[T]) ExpireTickets(isOverdue func(*Ticket[T]) bool) (expired []*Ticket[T]) {
	for element := q.admitted.Front(); element != nil; element = element.Next() {
		if ticket := getTicket[T](element); isOverdue(ticket) {
			expired = append(expired, ticket)
		}
	}
	for _, ticket := range expired {
		q.returnCapacity(ticket)
		ticket.setState(Expired, nil)
	}
	return expired
}

func (q *Queue[T]) takeCapacity(ticket *Ticket[T], cost int, peers []*Peer) {
	ticket.heldCost = cost
	ticket.heldPeers = peers
	q.admittedCost += cost
	for _, peer := range peers {
		peer.admittedCount++
	}
}

func (q *Queue[T]) returnCapacity(ticket *Ticket[T]) {
	q.admittedCost -= ticket.heldCost
	for _, peer := range ticket.heldPeers {
		peer.admittedCount--
	}
	ticket.heldCost = 0
	ticket.heldPeers = nil
	q.unparkTickets(ticket.Peers...)
}

// SetPeerLimit bounds the Admitted tickets that depend on peer. Zero means no limit.
func (q *Queue[T]) SetPeerLimit(peer *Peer, ticketCount int) {
	peer.limit = ticketCount
	q.unparkTickets(peer)
}

// MarkResponsive ends the stall of peer, if it has one.
func (q *Queue[T]) MarkResponsive(peer *Peer) {
	peer.isStalled = false
	q.unparkTickets(peer)
}

// unparkTickets returns one ticket per free slot of peers to the front of the queue, which it had reached before.
func (q *Queue[T]) unparkTickets(peers ...*Peer) {
	for _, peer := range peers {
		for range min(peer.countFreeSlots(), peer.parked.Len()) {
			ticket := getTicket[T](peer.parked.Front())
			ticket.setState(Waiting, &q.waiting[ticket.Priority])
			ticket.list.MoveToFront(ticket.element)
		}
	}
}

// CountWaiting returns the number of tickets that wait for capacity.
func (q *Queue[T]) CountWaiting() (count int) {
	for priority := range q.waiting {
		count += q.waiting[priority].Len()
	}
	return count
}

// CountWaitingAt is like CountWaiting for one priority.
func (q *Queue[T]) CountWaitingAt(priority Priority) int { return q.waiting[priority].Len() }

// GetAdmittedCost returns the part of Limit that is in use.
func (q *Queue[T]) GetAdmittedCost() int { return q.admittedCost }

func getTicket[T any](element *list.Element) *Ticket[T] {
	if element == nil {
		return nil
	}
	return element.Value.(*Ticket[T])
}
