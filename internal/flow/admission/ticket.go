package admission

import (
	"container/list"

	"github.com/mabrook-studio/roomd/internal/env"
)

// Priority ranks the tickets that wait in a [Queue], most urgent first.
type Priority uint8

const (
	// Control is for work that relieves a bottleneck, such as a drain. It waits for its peers, but not for the queue's limit.
	Control Priority = iota
	// Edit is for work that delays the frames of a running room, or a frame under the handoff deadline.
	Edit
	// Wake is for work that delays a frame for a hibernated room.
	Wake
	// Join is for work that delays a new socket, an HTTP request, an alarm or a move.
	Join
	// Background is for work that no client waits for.
	Background

	priorityCount
)

// State is the stage of a [Ticket].
//
//	Idle -> Waiting -> Admitted -> Expired
//	          ^ |
//	          | v
//	         Parked
//
// [Queue.Release] returns a ticket from any state to Idle.
type State uint8

const (
	// Idle tickets are in no queue.
	Idle State = iota
	// Waiting tickets wait for capacity.
	Waiting
	// Parked tickets wait until a [Peer] is below its limit.
	Parked
	// Admitted tickets have work in progress, which counts against the limit.
	Admitted
	// Expired tickets have work in progress, which no longer counts against the limit.
	Expired
)

// Ticket represents one unit of work in a [Queue]. Its exported fields may change only while it is Idle.
type Ticket[T any] struct {
	// Work tells the queue's owner what to start.
	Work     T
	Priority Priority
	// Cost is the ticket's share of the queue's limit.
	Cost int
	// Peers are the remote parties without which the work cannot finish.
	Peers []*Peer

	state                      State
	arrivalTime, admissionTime env.Instant
	// heldCost and heldPeers are what an Admitted ticket counts against.
	heldCost  int
	heldPeers []*Peer
	// element is the ticket's entry in list. Both are nil while it is Idle or Expired.
	list    *list.List
	element *list.Element
}

// GetState returns the ticket's stage.
func (t *Ticket[T]) GetState() State { return t.state }

// HasStarted reports whether the ticket is Admitted or Expired.
func (t *Ticket[T]) HasStarted() bool { return t.state == Admitted || t.state == Expired }

// IsProbe reports whether the ticket is Admitted as the probe of a stalled [Peer].
func (t *Ticket[T]) IsProbe() bool { return t.state == Admitted && t.heldCost < t.Cost }

// GetAdmissionTime returns when a ticket that has started was admitted.
func (t *Ticket[T]) GetAdmissionTime() env.Instant { return t.admissionTime }

// setState moves the ticket to the back of target, which is nil for a state without a list.
func (t *Ticket[T]) setState(state State, target *list.List) {
	if t.list != nil {
		t.list.Remove(t.element)
		t.element = nil
	}
	t.state = state
	t.list = target
	if target != nil {
		t.element = target.PushBack(t)
	}
}
