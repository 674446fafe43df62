package gateway

import (
	"cmp"
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// pendingDepartures holds the last values of closed sockets until their departures arrive. See [protocol.DepartureNotice].
type pendingDepartures struct {
	bySource map[protocol.SocketKey]pendingDeparture
	// unsentSources lists the requests that the current owner needs. Some may have been answered since.
	unsentSources []protocol.SocketKey
}

type pendingDeparture struct {
	protocol.DepartureRequest
	// discardedSeq is that of the notice of the source's first departure, if the gateway has discarded that.
	discardedSeq uint64
}

// addRequest takes the value that a close has cleared. epoch is that of the current owner.
func (p *pendingDepartures) addRequest(value protocol.PresenceValue, due protocol.DepartureNotice, epoch protocol.Epoch) {
	if p.bySource == nil {
		p.bySource = map[protocol.SocketKey]pendingDeparture{}
	}
	p.bySource[value.GetSocket()] = pendingDeparture{DepartureRequest: protocol.DepartureRequest{Object: due.Object, Value: value}}
	if due.Epoch != epoch || due.Version < value.GetRank() {
		p.unsentSources = append(p.unsentSources, value.GetSocket())
	}
}

// acceptDeparture reports whether the gateway's sockets get the departure that done announces in output, and its discardedSeq.
func (p *pendingDepartures) acceptDeparture(output *protocol.Output, done protocol.DepartureNotice) (isAccepted bool, discardedSeq uint64) {
	request, isPending := p.bySource[output.Socket]
	if !isPending {
		return done.Replacement == nil, 0
	}
	if done.Version < request.Value.GetRank() {
		request.IsReplacement, request.discardedSeq = true, cmp.Or(request.discardedSeq, output.Seq)
		p.bySource[output.Socket] = request
		return false, 0
	}
	if delete(p.bySource, output.Socket); len(p.bySource) == 0 {
		*p = pendingDepartures{} // An idle stream holds no map.
	}
	return true, request.discardedSeq
}

// listVisible returns, in any order, the sources whose departures a socket with tags awaits.
func (p *pendingDepartures) listVisible(tags []string) (sources []protocol.SocketKey) {
	for source, request := range p.bySource {
		if request.Value.IsVisibleTo(tags) {
			sources = append(sources, source)
		}
	}
	return sources
}

// markAllUnsent orders the requests, which keeps the simulator deterministic.
func (p *pendingDepartures) markAllUnsent() {
	p.unsentSources = slices.SortedFunc(maps.Keys(p.bySource), protocol.SocketKey.Compare)
}

func (p *pendingDepartures) takeUnsent(maxCount int) (requests []protocol.DepartureRequest) {
	for len(p.unsentSources) > 0 && len(requests) < maxCount {
		if request, isPending := p.bySource[p.unsentSources[0]]; isPending {
			requests = append(requests, request.DepartureRequest)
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
	entry, notice := st.presence.takeEntry(output.Socket), output.DecodeDepartureNotice()
	st.presence.recordClose(closeRecord{source: output.Socket, stage: notice.Stage, entry: entry})
	if entry == nil {
		return
	}
	st.markConfirmed(entry)
	if notice.Stage == protocol.DepartureDue {
		st.presence.departures.addRequest(entry.PresenceValue, notice, st.epoch)
	}
	if st.presence.hasUnsentDepartures() {
		st.queueSend()
	}
}

// applyDepartureNotice takes the DepartureDone notice of output, and reports whether the output after it must be discarded.
func (st *stream) applyDepartureNotice(output *protocol.Output, done protocol.DepartureNotice) (discardsNextOutput bool) {
	table := st.ensurePresenceTable()
	isAccepted, discardedSeq := table.departures.acceptDeparture(output, done)
	table.recordClose(closeRecord{source: output.Socket, stage: done.Stage, replacement: done.Replacement})
	if replacement := done.Replacement; isAccepted && replacement != nil {
		replacement.Seq = output.Seq
		st.provisionalOpens.observeOutput(replacement, st.getLocalID(replacement.Socket))
		entry := st.newBroadcast(replacement)
		entry.replacedSeq = discardedSeq
		st.appendBroadcast(entry)
	}
	return done.HasFrame && !isAccepted
}
