package host

import (
	"cmp"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/workqueue"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// handoffWaitTimeout is how long redirected gateways wait for the HandoffCommit,
	// which normally precedes them, before the target asks the store instead.
	handoffWaitTimeout = 200 * time.Millisecond
	// ownerCheckDelay is when the target of an interrupted move checks whether the
	// transfer committed after all. No gateway may be left to ask for the room.
	ownerCheckDelay = 3 * time.Second
)

// incomingMove is the target's side of a planned move.
type incomingMove struct {
	offer  *protocol.HandoffOffer
	source *link.Link
	work   *workqueue.Work // nil until the host has a view
	// importedWriteCount counts the writes that followed the snapshot in chunks.
	importedWriteCount int
	// isCacheInvalid says that the chunks so far were discarded, for example because
	// another version encoded them. The room then loads from the store.
	isCacheInvalid bool
	timer          env.Timer // runs while attaches wait
}

// arrival is what the first attach after a move needs in order to measure the pause.
type arrival struct {
	time        env.Instant
	sourcePause time.Duration
	// isYielding says that the attach adjusts the window of incoming moves.
	isYielding bool
}

// sourceLink handles a link that another host dialed.
type sourceLink struct{ host *Host }

func (s *sourceLink) OnMessage(l *link.Link, message protocol.Message) {
	h := s.host
	switch message := message.(type) {
	case *protocol.HandoffOffer:
		h.handleOffer(l, message)
	case *protocol.HandoffChunk:
		if r := h.findIncoming(l, message.HandoffID); r != nil {
			r.importChunk(l, message)
		}
	case *protocol.HandoffCommit:
		if r := h.findIncoming(l, message.HandoffID); r != nil {
			r.completeIncoming(message)
		} else {
			h.activateInBackground(message.Room, 0)
		}
	case *protocol.MirrorSegment:
		h.mirrors.DeliverSegment(l, message)
	case *protocol.MessageDelivery:
		h.receiveDelivery(message, l)
	case *protocol.SourceMigration:
		h.receiveDelivery(&message.MessageDelivery, l)
	case *protocol.HandoffAbort:
		if r := h.findIncoming(l, message.HandoffID); r != nil {
			r.interruptIncoming()
		}
	}
}

func (s *sourceLink) OnClose(l *link.Link, _ error) {
	s.host.mover.interruptIncomingMoves(func(move *incomingMove) bool { return move.source == l })
}

func (h *Host) findIncoming(l *link.Link, id protocol.HandoffID) *room {
	r := h.roomsByID[id.Room]
	if r == nil || r.incoming == nil || r.incoming.offer.HandoffID != id || r.incoming.source.Peer().Incarnation != l.Peer().Incarnation {
		return nil
	}
	return r
}

func (h *Host) handleOffer(l *link.Link, offer *protocol.HandoffOffer) {
	if r := h.roomsByID[offer.Room]; r != nil {
		l.Send(&protocol.HandoffAbort{HandoffID: offer.HandoffID, Reason: "the room is already " + r.phase.String() + " there"})
		return
	}
	r := h.addRoom(offer.Room)
	r.incoming = &incomingMove{offer: offer, source: l}
	h.mover.incoming.Add(r)
	h.agent.NoteVersion(offer.View)
	r.awaitView(func() bool { return h.agent.Self() != nil }, func() {
		if err := cmp.Or(r.checkAdmission(offer.Schema), r.checkSchema(offer.Schema)); err != nil {
			r.refuseIncoming(err.Error())
			r.restartActivation()
			return
		}
		if h.isDegradedSource(l) {
			r.incoming.work = h.work.AddIncomingMove(offer.HasInstances, r.admitIncoming)
		} else {
			r.incoming.work = h.work.AddYieldingMove(offer, r.admitIncoming)
		}
	})
}

// isDegradedSource reports whether the rooms from the host of l gain by moving. Their redirects are late through no fault of the gateways.
func (h *Host) isDegradedSource(l *link.Link) bool {
	source := h.agent.View().FindByIncarnation(l.Peer().Incarnation)
	return source != nil && source.State == protocol.MemberDegraded
}

func (r *room) admitIncoming() {
	h, move := r.host, r.incoming
	move.source.Send(&protocol.HandoffAdmission{HandoffID: move.offer.HandoffID, View: h.agent.View().Version, Activation: h.allocateActivation()})
}

// refuseIncoming ends the move at both ends. A source that has submitted the transfer ignores it.
func (r *room) refuseIncoming(reason string) {
	move := r.takeIncoming()
	move.source.Send(&protocol.HandoffAbort{HandoffID: move.offer.HandoffID, Reason: reason})
	r.host.work.FinishWork(move.work)
}

// importChunk acknowledges chunk on l once the instances that it lists are constructed.
func (r *room) importChunk(l *link.Link, chunk *protocol.HandoffChunk) {
	move := r.incoming
	if !move.isCacheInvalid {
		r.importCache(chunk)
	}
	if move.isCacheInvalid {
		chunk.Objects = nil
	}
	hasObjects := len(chunk.Objects) > 0
	r.startConstruction(app.EventConstructSpeculatively, chunk.Objects, func() {
		if hasObjects {
			r.host.work.RecordInstancesReady(move.work)
		}
		if r.phase != phaseDropped {
			l.Send(&protocol.HandoffCopied{HandoffID: move.offer.HandoffID})
		}
	})
}

func (r *room) importCache(chunk *protocol.HandoffChunk) {
	move, a := r.incoming, r.ensureActivity()
	if a.instance == nil {
		a.instance = r.newInstance(move.offer.Epoch+1, false)
	}
	if len(chunk.Data) > 0 {
		if err := a.instance.ImportCache(chunk.Data); err != nil {
			r.host.logger.Warn("discarding the cache of a moved room", "room", r.id, "error", err)
			r.discardInstance()
			return
		}
	}
	a.instance.ImportWrites(chunk.Writes)
	move.importedWriteCount += len(chunk.Writes)
	r.updateCacheBytes()
}

// handleEarlyAttach handles an Attach that precedes the HandoffCommit.
func (r *room) handleEarlyAttach(g *gatewayLink, attach *protocol.Attach) {
	move := r.incoming
	if attach.Epoch <= move.offer.Epoch { // the source still serves, possibly for a long copy
		g.refuseAttach(attach, protocol.Detach{
			StreamHeader: protocol.StreamHeader{Epoch: move.offer.Epoch},
			Reason:       protocol.DetachRedirect, Owner: move.source.Peer().Incarnation, Address: move.offer.Address,
		})
		return
	}
	r.holdAttach(g, attach)
	if move.timer == nil {
		move.timer = r.host.loop.AfterFunc(handoffWaitTimeout, r.interruptIncoming)
	}
}

func (r *room) completeIncoming(commit *protocol.HandoffCommit) {
	h := r.host
	move := r.takeIncoming()
	if a := r.activity; a != nil && commit.HasCache && !move.isCacheInvalid {
		a.instance.ImportWrites(commit.Writes[move.importedWriteCount:])
		a.lastUsed = h.loop.Now()
		r.updateCacheBytes()
	} else if a != nil {
		r.discardInstance()
	}
	h.mover.movedInCount++
	h.metrics.moves.WithLabelValues("received").Inc()
	r.arrival = &arrival{time: h.loop.Now(), sourcePause: time.Duration(commit.PauseNanoseconds)}
	if slices.ContainsFunc(commit.Header.Streams, func(stream protocol.StreamState) bool { return !stream.Ended }) {
		r.arrival.isYielding = !h.isDegradedSource(move.source)
	} else {
		h.work.RecordAttach(0)
	}
	if commit.FaultCause != "" {
		h.ReportFault(app.Fault{Room: r.id, Cause: commit.FaultCause})
	}
	r.saveLostPeriods(commit.LostPeriods)
	r.presence.MergeValues(nil, commit.Presence, nil)
	r.startServing(&commit.Header, commit.Outbox, commit.Tombstone)
	r.startConstruction(app.EventConstruct, commit.Objects, func() { h.work.FinishWork(move.work) })
}

// observeArrival records the pause of a move, when the first of the room's streams returns.
func (r *room) observeArrival() {
	if r.arrival == nil {
		return
	}
	wait := r.host.loop.Now().Sub(r.arrival.time)
	r.host.metrics.moveStepSeconds.WithLabelValues("attach").Observe(wait.Seconds())
	r.host.metrics.movePauseSeconds.Observe((r.arrival.sourcePause + wait).Seconds())
	if r.arrival.isYielding {
		r.host.work.RecordAttach(wait)
	}
	r.arrival = nil
}

// interruptIncoming gives up a move whose transfer may or may not commit, and leaves
// the decision to the store.
func (r *room) interruptIncoming() {
	h, id := r.host, r.id
	r.restartActivation()
	h.loop.AfterFunc(ownerCheckDelay, func() { h.activateInBackground(id, 0) })
}

func (r *room) takeIncoming() *incomingMove {
	move := r.incoming
	if move.timer != nil {
		move.timer.Stop()
	}
	r.incoming = nil
	r.host.mover.incoming.Remove(r)
	return move
}
