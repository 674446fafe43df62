package host

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/host/watermark"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// gatewayLink is a data link from a gateway. A gateway may have several.
type gatewayLink struct {
	*link.Link
	host    *Host
	gateway protocol.Incarnation
	streams map[protocol.StreamID]*stream
	waiting map[protocol.StreamID]*waitingAttach
	// blockedStreams have something to send once the link is no longer congested.
	blockedStreams []*stream
	// oldestOutputTime is the creation time of the oldest output of blockedStreams at the last tick, or zero.
	oldestOutputTime env.Instant
	clock            env.RemoteClock
	writeIntervals   writeIntervals
}

// waitingAttach is an Attach, and the events behind it, for a room whose owner is being decided.
type waitingAttach struct {
	link       *gatewayLink
	attach     *protocol.Attach
	messages   []*protocol.Events
	eventCount int
}

func (h *Host) newGatewayLink(l *link.Link) *gatewayLink {
	g := &gatewayLink{
		Link: l, host: h, gateway: l.Peer().Incarnation,
		streams: make(map[protocol.StreamID]*stream),
		waiting: make(map[protocol.StreamID]*waitingAttach),
	}
	l.RelaxKeepalives()
	h.gatewayLinks.Add(g)
	return g
}

// GetScratchMessage implements [link.ScratchHandler].
func (g *gatewayLink) GetScratchMessage(messageType protocol.MessageType) protocol.Message {
	if messageType != protocol.TypeEvents {
		return nil
	}
	message := &g.host.eventsMessage
	*message = protocol.Events{Events: wire.RecycleList(message.Events), Presence: wire.RecycleList(message.Presence)}
	return message
}

func (g *gatewayLink) OnMessage(_ *link.Link, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.Events:
		g.handleEvents(message)
	case *protocol.EventPart:
		if s := g.streams[message.Stream]; s != nil {
			s.receiveEventPart(message)
		}
	case *protocol.ReaderSurvey:
		if s := g.streams[message.Stream]; s != nil {
			s.recordReaderSurvey(message)
		}
	case *protocol.Recall:
		if s := g.streams[message.Stream]; s != nil {
			s.receiveRecall(message)
		}
	case *protocol.Attach:
		if !g.hasStreams() {
			g.sendConfirmation()
		}
		g.handleAttach(message)
	case *protocol.RecoveryNotice:
		g.host.agent.AddRecoveries(message.Recoveries)
	case *protocol.WriteIntervals:
		g.handleWriteIntervals(message)
	case *protocol.MirrorOffer:
		g.host.mirrors.AcceptOffer(g.Link, message)
	case *protocol.MirrorSegment:
		if view := g.host.agent.View(); view != nil {
			g.host.mirrors.ForwardToHost(g.Link, message, view.FindByIncarnation(message.Host))
		}
	case *protocol.ClockSample:
		g.clock.AddSample(env.Instant(message.Time), g.host.loop.Now())
	}
}

func (g *gatewayLink) OnDrained(*link.Link) {
	for len(g.blockedStreams) > 0 && !g.IsCongested() {
		s := g.blockedStreams[0]
		g.blockedStreams = slicesx.DropPrefix(g.blockedStreams, 1)
		if s.link == g {
			s.isBlocked = false
			s.flushOutputsNow() // If it waited in the bulkFlushQueue, the next streams could congest the link again after every drain.
		}
	}
}

func (g *gatewayLink) OnClose(*link.Link, error) {
	for _, s := range g.streams {
		s.clearLink()
	}
	clear(g.waiting)
	g.host.gatewayLinks.Remove(g)
}

// handleEvents retains no memory of message, but replaces the byte slices of its events by copies.
func (g *gatewayLink) handleEvents(message *protocol.Events) {
	if waiting := g.waiting[message.Stream]; waiting != nil {
		// Events past the window are discarded, which the stream later detects as a gap.
		if len(message.Events) > 0 && waiting.eventCount <= watermark.MaxUncommittedEvents {
			waiting.eventCount += len(message.Events)
			waiting.messages = append(waiting.messages, message.Clone())
		}
	} else if s := g.streams[message.Stream]; s != nil {
		message.ClonePayloads()
		s.receiveEvents(message)
	}
}

func (g *gatewayLink) handleAttach(attach *protocol.Attach) {
	h := g.host
	h.agent.NoteVersion(attach.View)
	view, r := h.agent.View(), h.roomsByID[attach.Room]
	_, isKnownType := h.schemas[attach.Room.Type()]
	switch {
	case view != nil && view.IsRemoved(g.gateway, attach.View):
		g.refuseAttach(attach, protocol.Detach{Reason: protocol.DetachEnded, IsGatewayRemoved: true})
	case !isKnownType && view != nil && !hasRoomType(view, attach.Room.Type()):
		g.refuseAttach(attach, protocol.Detach{Reason: protocol.DetachUnknownType})
	case !isKnownType:
		g.refuseAttach(attach, protocol.Detach{Reason: protocol.DetachRefused})
	case r == nil && g.redirectByHint(attach):
	case r == nil:
		r = h.addRoom(attach.Room)
		r.holdAttach(g, attach)
		r.startActivation(attach.PreviousOwner)
	case r.incoming != nil:
		r.handleEarlyAttach(g, attach)
	case r.phase != phaseServing:
		r.holdAttach(g, attach)
	case attach.Epoch > r.header.Epoch:
		r.holdAttach(g, attach)
		r.dropFenced()
	case h.ownershipCheck.needsRead(r):
		r.holdAttach(g, attach)
		h.ownershipCheck.requestRead(r)
	default:
		r.attachStream(g, attach)
	}
}

func hasRoomType(view *membership.View, name string) bool {
	return slices.Contains(view.KnownTypes, name) || slices.ContainsFunc(view.ListMembers(protocol.RoleHost), func(host *protocol.Member) bool {
		return slices.ContainsFunc(host.RoomTypes, func(roomType protocol.RoomType) bool { return roomType.Name == name })
	})
}

func (g *gatewayLink) refuseAttach(attach *protocol.Attach, detach protocol.Detach) {
	detach.Stream, detach.Attempt = attach.Stream, attach.Attempt
	g.Send(&detach)
}

func (r *room) holdAttach(g *gatewayLink, attach *protocol.Attach) {
	waiting := &waitingAttach{link: g, attach: attach}
	g.waiting[attach.Stream] = waiting
	r.waitingAttaches = append(slices.DeleteFunc(r.waitingAttaches, (*waitingAttach).isObsolete), waiting)
	if waiting.hasClients() {
		r.host.store.PromoteRoom(r.id)
	}
}

func (w *waitingAttach) hasClients() bool { return !w.attach.End }

// isObsolete reports whether the link has closed or carried a later attempt.
func (w *waitingAttach) isObsolete() bool { return w.link.waiting[w.attach.Stream] != w }

// takeWaitingAttaches removes the waiting attaches, which the caller must answer.
func (r *room) takeWaitingAttaches() []*waitingAttach {
	attaches := slices.DeleteFunc(r.waitingAttaches, (*waitingAttach).isObsolete)
	r.waitingAttaches = nil
	for _, waiting := range attaches {
		delete(waiting.link.waiting, waiting.attach.Stream)
	}
	return attaches
}

// replayAttaches handles attaches as if they had just arrived.
func replayAttaches(attaches []*waitingAttach) {
	for _, waiting := range attaches {
		waiting.link.handleAttach(waiting.attach)
		for _, message := range waiting.messages {
			waiting.link.handleEvents(message)
		}
	}
}
