package admission

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// A probe counts only against its stalled shard, so it must pass on the host's slot for which it was unparked.
func TestProbeLeavesTheSlotOfAnotherPeerToParkedTickets(t *testing.T) {
	q := &Queue[string]{Limit: 10}
	var host, slowShard, healthyShard Peer
	q.SetPeerLimit(&host, 1)
	first := enqueueTicket(q, "f", Join, &host, &slowShard)
	enqueueTicket(q, "p", Join, &host, &slowShard)
	enqueueTicket(q, "h", Join, &host, &healthyShard)
	assert.Equal(t, "f", admitAll(q))

	q.ExpireTickets(func(ticket *Ticket[string]) bool { return ticket == first })
	slowShard.MarkStalled()
	assert.Equal(t, "ph", admitAll(q))
}
