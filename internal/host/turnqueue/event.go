package turnqueue

import (
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// maxPooledEvents bounds the memory that a [Pool] retains after a burst.
const maxPooledEvents = 4096

// Event is an event that waits for its turn. S is the host's type for a stream.
type Event[S any] struct {
	app.Event
	// Source is the event's stream, or the zero value for an event of the room itself.
	Source      S
	ArrivalTime env.Instant
	// IsRepeated says that the event has had a turn, and needs another.
	IsRepeated bool
	// IsExclusive marks a stream's end that no later event may overtake.
	IsExclusive bool
	// RemainingDepartures has the events that are queued after this one has run, or is nil.
	RemainingDepartures *app.TagDepartures

	sender *Sender[S]
	next   *Event[S] // in the FIFO of sender, or in a Pool
	// arrivalIndex orders the events of a queue.
	arrivalIndex uint64
	waitStart    clocks
}

// isPinned reports whether the event's next turn depends on its last one, so that no other turn may run between them.
//
// Each turn of a stream's end closes one socket and leaves the others open, so any other turn can follow it.
// But its Failure applies to the gateway's first socket, which another turn could remove.
func (e *Event[S]) isPinned() bool {
	return e.Failure != nil || e.IsRepeated && e.Kind != app.EventStreamEnd
}

// isClose reports whether the event's turns close sockets. Those must run however slowly gateways send.
func (e *Event[S]) isClose() bool {
	return e.Kind == app.EventStreamEnd || e.Kind == app.EventInput && e.Input.Kind == protocol.EventClose
}

// Pool recycles the events of all queues of one event loop, so that an edit allocates none. The zero value is empty.
type Pool[S any] struct {
	first *Event[S]
	count int
}

func (p *Pool[S]) takeEvent() *Event[S] {
	event := p.first
	if event == nil {
		return new(Event[S])
	}
	p.first, event.next = event.next, nil
	p.count--
	return event
}

func (p *Pool[S]) returnEvent(event *Event[S]) {
	if p.count < maxPooledEvents {
		*event = Event[S]{next: p.first}
		p.first = event
		p.count++
	}
}
