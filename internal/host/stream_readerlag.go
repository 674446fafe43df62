package host

import "github.com/mabrook-studio/roomd/internal/protocol"

const (
	// minLaggingSockets keeps a single slow reader from throttling a room, even if it is the only socket.
	minLaggingSockets = 2
	// A throttled room takes an event every throttledIntervalMilliseconds, however many gateways
	// it has. That progress keeps their stall timeouts from closing the sockets.
	throttledIntervalMilliseconds = 10
	maxEventIntervalMilliseconds  = 1000
)

// recordReaderLag decides whether the room's output outruns all of its clients, in which case
// closing the slow readers would not help. Only the host can decide: the input of one
// gateway, whose own sockets may keep up, produces output for all of them.
func (s *stream) recordReaderLag(message *protocol.Events) {
	r := s.room
	s.socketCount, s.laggingCount = message.SocketCount, message.LaggingSocketCount
	s.clientDigest = message.Clients
	if s.laggingCount == 0 && !r.isThrottled {
		return
	}
	wasThrottled := r.isThrottled
	r.isThrottled = r.streams.outrunsAllClients()
	if r.isThrottled && !wasThrottled {
		r.host.metrics.throttlings.Inc()
	}
}

// getEventIntervalMilliseconds returns the credit of each stream.
func (r *room) getEventIntervalMilliseconds() (interval uint32) {
	if r.isThrottled {
		interval = uint32(min(throttledIntervalMilliseconds*len(r.streams), maxEventIntervalMilliseconds))
	}
	if r.activity != nil {
		interval = max(interval, uint32(r.activity.credit.GetInterval().Milliseconds()))
	}
	return interval
}
