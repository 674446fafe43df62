package gateway

import (
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// pendingDepartures holds the last values of closed sockets until their departures arrive. See [protocol.DepartureNotice].
type pendingDepartures struct {
	bySource map[protocol.SocketKey]protocol.DepartureRequest
	// unsentSources lists the requests that the current owner needs. Some may have been answered since.
	unsentSources []protocol.SocketKey
}

// addRequest takes the value that a close has cleared. epoch is that of the current owner.
func (p *pendingDepartures) addRequest(value protocol.PresenceValue, due protocol.DepartureNotice, epoch protocol.Epoch) {
	if p.bySource == nil {
		p.bySource = map[protocol.SocketKey]protocol.DepartureRequest{}
	}
	p.bySource[value.GetSocket()] = protocol.DepartureRequest{Object: due.Object, Value: value}
	if due.Epoch != epoch || due.Version < value.GetRank() {
		p.unsentSources = append(p.unsentSources, value.GetSocket())
	}
}

// acceptDeparture reports whether the gateway's sockets get the departure of source that done announces.
func (p *pendingDepartures) acceptDeparture(source protocol.SocketKey, done protocol.DepartureNotice) bool {
	request, isPending := p.bySource[source]
	if !isPending {
		return !done.IsRequested
	}
	if done.Version < request.Value.GetRank() {
		request.IsReplacement = true
		p.bySource[source] = request
		return false
	}
	if delete(p.bySource, source); len(p.bySource) == 0 {
		*p = pendingDepartures{} // An idle stream holds no map.
	}
	return true
}

// markAllUnsent orders the requests, which keeps the simulator deterministic.
func (p *pendingDepartures) markAllUnsent() {
	p.unsentSources = slices.SortedFunc(maps.Keys(p.bySource), protocol.SocketKey.Compare)
}

func (p *pendingDepartures) takeUnsent(maxCount int) (requests []protocol.DepartureRequest) {
	for len(p.unsentSources) > 0 && len(requests) < maxCount {
		if request, isPending := p.bySource[p.unsentSources[0]]; isPending {
			requests = append(requests, request)
		}
		p.unsentSources = p.unsentSources[1:]
	}
	return requests
}

// clearPresence applies the OutputClearPresence of a close.
func (st *stream) clearPresence(output *protocol.Output) {
	if st.presence == nil {
		return
	}
	value := st.presence.takeValue(output.Socket)
	if notice := output.DecodeDepartureNotice(); value != nil && notice.Stage == protocol.DepartureDue {
		st.presence.departures.addRequest(*value, notice, st.epoch)
	}
	if st.presence.hasUnsentDepartures() {
		st.queueSend()
	}
}

// applyDepartureNotice takes the DepartureDone notice of output, and reports whether the output after it must be discarded.
func (st *stream) applyDepartureNotice(output *protocol.Output, done protocol.DepartureNotice) (discardsNextOutput bool) {
	isAccepted := st.ensurePresenceTable().departures.acceptDeparture(output.Socket, done)
	if isAccepted {
		st.presence.endDepartureWaits(output.Socket, done)
	}
	if isAccepted && done.Replacement != nil {
		done.Replacement.Seq = output.Seq
		st.applyOutput(done.Replacement)
	}
	return done.HasFrame && !isAccepted
}
