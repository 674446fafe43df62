package admission

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
)

func enqueueTicket(q *Queue[string], name string, priority Priority, peers ...*Peer) *Ticket[string] {
	ticket := &Ticket[string]{Work: name, Priority: priority, Cost: 1, Peers: peers}
	q.Enqueue(ticket, 0)
	return ticket
}

// admitAll returns the concatenated names of the tickets that may start.
func admitAll(q *Queue[string]) (names string) {
	for ticket := q.AdmitNext(0); ticket != nil; ticket = q.AdmitNext(0) {
		names += ticket.Work
	}
	return names
}

func TestTicketsStartByPriorityUpToTheLimit(t *testing.T) {
	q := &Queue[string]{Limit: 2}
	enqueueTicket(q, "b", Background)
	canceled := enqueueTicket(q, "c", Join)
	enqueueTicket(q, "j", Join)
	wake := enqueueTicket(q, "w", Wake)
	edit := enqueueTicket(q, "e", Edit)
	assert.Equal(t, "ew", admitAll(q))
	q.Release(canceled)
	assert.Empty(t, admitAll(q))
	q.Release(edit)
	q.Release(edit)
	assert.Equal(t, "j", admitAll(q))

	q.ExpireTickets(func(ticket *Ticket[string]) bool { return ticket == wake })
	assert.Equal(t, Expired, wake.GetState())
	assert.Equal(t, "b", admitAll(q))
	q.Release(wake)
	assert.Equal(t, 2, q.GetAdmittedCost())
}

func TestLowerPriorityDoesNotStarve(t *testing.T) {
	q := &Queue[string]{Limit: 2 * StarvationPeriod}
	for range 100 {
		enqueueTicket(q, "b", Background)
		enqueueTicket(q, "j", Join)
	}
	assert.Equal(t, "jjjjjjjbjjjjjjjb", admitAll(q))
}

func TestOlderWorkGoesFirst(t *testing.T) {
	q := &Queue[string]{Limit: 3}
	for name, arrivalTime := range []env.Instant{5, 5, 4} {
		q.Enqueue(&Ticket[string]{Work: strconv.Itoa(name), Priority: Join, Cost: 1}, arrivalTime)
	}
	assert.Equal(t, "201", admitAll(q))
}

func TestOthersPassTheTicketsOfAFullPeer(t *testing.T) {
	q := &Queue[string]{Limit: 10}
	peer := new(Peer)
	q.SetPeerLimit(peer, 1)
	first := enqueueTicket(q, "1", Join, peer)
	second := enqueueTicket(q, "2", Join, peer)
	enqueueTicket(q, "3", Join, peer)
	enqueueTicket(q, "4", Join)
	assert.Equal(t, "14", admitAll(q))
	assert.Equal(t, Parked, second.GetState())
	q.Release(first)
	q.Release(second)
	assert.Equal(t, "3", admitAll(q), "a canceled ticket passes its slot on")
}

func TestStalledPeersHoldNoCapacity(t *testing.T) {
	q := &Queue[string]{Limit: 2}
	var peers [4]Peer
	for index := range peers {
		peers[index].MarkStalled()
		enqueueTicket(q, "p", Join, &peers[index])
		enqueueTicket(q, "s", Join, &peers[index])
	}
	enqueueTicket(q, "r", Join)
	assert.Equal(t, "ppppr", admitAll(q))
	q.MarkResponsive(&peers[0])
	assert.Equal(t, "s", admitAll(q))
}

func TestControlWaitsForItsPeersButNotForTheLimit(t *testing.T) {
	q := &Queue[string]{}
	peer := new(Peer)
	q.SetPeerLimit(peer, 1)
	enqueueTicket(q, "e", Edit)
	first := enqueueTicket(q, "1", Control, peer)
	enqueueTicket(q, "2", Control, peer)
	assert.Equal(t, "1", admitAll(q))
	q.Release(first)
	assert.Equal(t, "2", admitAll(q))
}
