package gateway

import (
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// departureWait withholds the last message of a transfer until the departures that were pending at the rebind have run.
//
// Those follow the rebind, so they are the new gateway's to deliver. But a gateway discards a departure that another has
// requested, unless it awaits that too. The invariant is that the client switches only if no such departure can be missed.
//
// Suppose that a peer closes, the socket is rebound, and the host crashes before the departure's turn commits. This gateway
// requests the departure from the next owner. It then closes the socket without a last message, and the client resumes.
type departureWait struct {
	socket  *socket
	sources map[protocol.SocketKey]protocol.DepartureRequest
}

// awaitPendingDepartures precedes the queueing of the socket's last message.
func (s *socket) awaitPendingDepartures() {
	if table := s.stream.presence; table != nil && len(table.departures.bySource) > 0 {
		table.departureWaits = append(table.departureWaits, departureWait{s, maps.Clone(table.departures.bySource)})
	}
}

func (s *socket) isAwaitingDeparture() bool {
	table := s.stream.presence
	return table != nil && slices.ContainsFunc(table.departureWaits, func(wait departureWait) bool { return wait.socket == s })
}

// hasDepartureWait accepts a nil table.
func (t *presenceTable) hasDepartureWait() bool {
	return t != nil && slices.ContainsFunc(t.departureWaits, func(wait departureWait) bool { return wait.socket.state != socketClosed })
}

// endDepartureWaits follows the departure of source, which this gateway has accepted.
func (t *presenceTable) endDepartureWaits(source protocol.SocketKey, done protocol.DepartureNotice) {
	t.departureWaits = slices.DeleteFunc(t.departureWaits, func(wait departureWait) bool {
		_, isAwaited := wait.sources[source]
		delete(wait.sources, source)
		switch {
		case wait.socket.state == socketClosed:
		case isAwaited && done.IsRequested:
			wait.socket.abortOutput(closePayloadLost)
		case len(wait.sources) == 0:
			wait.socket.markDirty()
		default:
			return false
		}
		return true
	})
}
