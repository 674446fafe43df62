package gateway

import (
	"cmp"
	"errors"
	"time"

	"github.com/gammazero/deque"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/flow"
	"github.com/mabrook-studio/roomd/internal/flow/admission"
	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// maxRedialDelay bounds what the backoff adds to a long outage.
const maxRedialDelay = 3 * time.Second

var errHostRemoved = errors.New("the host was removed from the view")

// hostLink is a worker's data link to one host incarnation, with the streams that use it.
type hostLink struct {
	worker      *worker
	incarnation protocol.Incarnation
	link        *link.Link // nil while disconnected
	streams     []*stream

	sendQueue deque.Deque[*stream]
	sendJob   *env.BatchJob
	window    flow.Window[*stream]
	linkBudget
	blockedStreams blockedStreams

	transfers   []eventTransfer
	transferJob *env.BatchJob

	confirmation confirmationTracker
	permitPeer   admission.Peer
	mirror       linkMirror
	// unwrittenAttachCount counts the calls of [attachQueue.postponeWrite] since the last [attachQueue.flushLinks].
	unwrittenAttachCount int
	// writeIntervals is the last request on link.
	writeIntervals protocol.WriteIntervals

	// isDeparting is set during the grace period of a host that has left the view.
	isDeparting bool

	failureCount int32       // links that failed since one was established
	failureStart env.Instant // when the first of them failed
	redialAt     env.Instant
	lastReceived env.Instant // on an earlier link
	lastSelected env.Instant // by a stream that was looking for its owner
	// lostLagStart is when the lag of a lost link with streams began. It is zero again after a later link's confirmation, or once none is needed.
	lostLagStart env.Instant
	// Until relayRequestEnd, a stream needs the host's relayed confirmations.
	relayRequestEnd env.Instant
}

// connectHost returns a link to the host, or nil while it is unreachable. After a
// failure, streams use a new link only once it is established, so a dead host
// costs one dial per backoff and no message, however many rooms it had.
func (w *worker) connectHost(incarnation protocol.Incarnation, address string, now env.Instant) *hostLink {
	h := w.hosts[incarnation]
	if h == nil {
		h = w.addHostLink(incarnation, now)
	}
	h.lastSelected = now
	if h.link == nil && now >= h.redialAt {
		h.dialHost(address, now)
	}
	h.updateKeepalives(now)
	if h.hasFailed() {
		return nil
	}
	return h
}

func (w *worker) addHostLink(incarnation protocol.Incarnation, now env.Instant) *hostLink {
	h := &hostLink{worker: w, incarnation: incarnation, lastReceived: now}
	h.sendJob = env.NewBatchJob(w.loop, h.sendQueuedEvents)
	h.transferJob = env.NewBatchJob(w.loop, h.sendEventPart)
	w.permits.addHost(h)
	w.hosts[incarnation] = h
	return h
}

func (w *worker) removeHostLink(h *hostLink) {
	h.closeLink()
	w.permits.removeHost(h)
	delete(w.hosts, h.incarnation)
}

func (h *hostLink) dialHost(address string, now env.Instant) {
	h.link = h.worker.endpoint.Dial(address, h.incarnation, protocol.ClassData, h)
	h.sendClockSample(now)
	h.offerMirror()
	h.sendRecoveries(h.worker.recoveries)
}

func (h *hostLink) isEstablished() bool { return h.link != nil && h.link.IsEstablished() }

// hasFailed reports whether the host's last link has failed, and no later one is established.
func (h *hostLink) hasFailed() bool { return h.failureCount > 0 && !h.isEstablished() }

// isNeeded reports whether a stream uses the link, or has recently tried to.
func (h *hostLink) isNeeded(now env.Instant) bool {
	return len(h.streams) > 0 || h.lastSelected != 0 && now.Sub(h.lastSelected) < protocol.HandoffDeadline
}

// updateKeepalives asks for frequent keepalives only while the link is needed, because no deadline depends on any other.
func (h *hostLink) updateKeepalives(now env.Instant) {
	switch {
	case !h.isEstablished():
	case h.isNeeded(now):
		h.link.ResumeKeepalives()
	default:
		h.link.RelaxKeepalives()
	}
}

func (h *hostLink) isNeededAndUnreachable(now env.Instant) bool {
	lastReceived := h.lastReceived
	if h.isEstablished() {
		lastReceived = h.link.LastReceived()
	}
	return h.isNeeded(now) && now.Sub(lastReceived) > unreachableHostThreshold
}

func (h *hostLink) addStream(st *stream) {
	if len(h.streams) == 0 {
		h.prepareFirstStream(h.worker.loop.Now())
	}
	st.host, st.hostIndex = h, len(h.streams)
	st.shard = st.room.Shard(max(h.worker.view.DataShardCount(), 1))
	h.streams = append(h.streams, st)
}

func (h *hostLink) removeStream(st *stream) {
	lastIndex := len(h.streams) - 1
	last := h.streams[lastIndex]
	h.streams[st.hostIndex], last.hostIndex = last, st.hostIndex
	h.streams[lastIndex] = nil
	h.streams, st.host = h.streams[:lastIndex], nil
}

func (h *hostLink) addSentBytes(st *stream, size int) {
	if !h.hasCredit() || h.window.HasWaitingSenders() {
		h.sendJob.Schedule()
	}
	h.addBytes(st.shard, size)
}

func (h *hostLink) sendQueuedEvents() (hasMore bool) {
	for !h.blockedStreams.isEmpty() && h.hasCredit() {
		if st := h.blockedStreams.popStream(); st.host == h {
			st.blockedRank = blockedUnlisted
			st.sendEvents()
		}
	}
	for h.sendQueue.Len() > 0 {
		if st := h.sendQueue.PopFront(); st.host == h {
			st.isSendQueued = false
			st.sendEvents()
		}
	}
	for now := h.worker.loop.Now(); ; {
		st, isGranted := h.window.GrantBatch(now)
		if !isGranted {
			break
		}
		st.sendEvents()
	}
	return h.sendQueue.Len() > 0
}

// closeLink closes the link and detaches its streams.
func (h *hostLink) closeLink() {
	if h.link == nil {
		return
	}
	for len(h.streams) > 0 {
		h.streams[len(h.streams)-1].detachFromHost()
	}
	if !safeguard.IsRemoved(safeguard.GatewayFencing) {
		h.link.Close()
	}
	h.link, h.confirmation = nil, confirmationTracker{}
	h.writeIntervals, h.mirror = protocol.WriteIntervals{}, linkMirror{}
	h.sendQueue.Clear()
	h.blockedStreams = blockedStreams{}
	h.transfers = nil
}

// OnClose implements link.Handler.
func (h *hostLink) OnClose(l *link.Link, err error) {
	if l.IsEstablished() {
		h.failureCount, h.lastReceived = 0, l.LastReceived()
		if len(h.streams) > 0 {
			h.lostLagStart = cmp.Or(h.lostLagStart, h.getConfirmedTime())
			h.worker.config.Logger.Warn("lost the link to a host", "host", l.Peer().Node, "room_count", len(h.streams), "error", err)
		}
	}
	now := h.worker.loop.Now()
	if h.failureCount == 0 {
		h.failureStart = now
	}
	h.redialAt = now.Add(h.drawRedialDelay(now))
	h.failureCount++
	if errors.Is(err, link.ErrReplaced) { // The streams need not wait for the handshake.
		h.failureCount, h.redialAt = 0, 0
	}
	h.closeLink()
}

// drawRedialDelay is short while a redial can still save the sockets that had the link, and then grows with
// the age of the failure. A host that is cut off from the cluster refuses each link, after its TLS handshake.
func (h *hostLink) drawRedialDelay(now env.Instant) time.Duration {
	backoff := retryBackoff
	backoff.Max = min(max(backoff.Max, now.Sub(h.failureStart)-protocol.HandoffDeadline), maxRedialDelay)
	return backoff.DrawDelay(int(h.failureCount), h.worker.loop.Rand())
}

// GetScratchMessage implements link.ScratchHandler.
func (h *hostLink) GetScratchMessage(messageType protocol.MessageType) protocol.Message {
	switch w := h.worker; messageType {
	case protocol.TypeOutputs:
		w.outputsMessage = protocol.Outputs{Outputs: wire.RecycleList(w.outputsMessage.Outputs)}
		return &w.outputsMessage
	case protocol.TypePresence:
		w.presenceMessage = protocol.Presence{Values: wire.RecycleList(w.presenceMessage.Values)}
		return &w.presenceMessage
	}
	return nil
}

// OnMessage implements link.Handler.
func (h *hostLink) OnMessage(l *link.Link, message protocol.Message) {
	if l.GetPeerFormat() < h.worker.minHostFormat {
		l.Fail(errHostIgnoresRecovery)
		return
	}
	h.worker.gateway.contact.recordHostMessage()
	switch message := message.(type) {
	case *protocol.Outputs:
		if st := h.admitMessage(message.StreamHeader); st != nil {
			st.handleOutputs(message)
		}
	case *protocol.Presence:
		if st := h.admitMessage(message.StreamHeader); st != nil {
			for _, value := range message.Values {
				st.setPresence(value)
			}
		}
	case *protocol.ReaderQuery:
		if st := h.admitMessage(message.StreamHeader); st != nil && st.host == h {
			st.answerReaderQuery()
		}
	case *protocol.Recalled:
		if st := h.admitMessage(message.StreamHeader); st != nil && st.host == h {
			st.handleRecalled(message)
		}
	case *protocol.ConversionProgress:
		if st := h.admitMessage(message.StreamHeader); st != nil {
			st.recordConversionStep(h.worker.loop.Now())
			h.worker.conversionTime = st.conversionTime
		}
	case *protocol.Confirmation:
		h.handleConfirmation(message)
	case *protocol.Attached:
		if st := h.admitMessage(message.StreamHeader); st != nil && st.host == h {
			st.handleAttached(message)
			h.startTransfer(st)
		}
	case *protocol.Detach:
		if st, isCurrent := h.findStream(message.StreamHeader); isCurrent {
			st.handleDetach(message)
		}
	}
}

// findStream returns the stream of a message, and whether the message belongs to
// its current attempt. Any message can raise the stream's epoch.
func (h *hostLink) findStream(header protocol.StreamHeader) (st *stream, isCurrent bool) {
	st = h.worker.streamsByID[header.Stream]
	if st == nil {
		return nil, false
	}
	if header.Epoch > st.epoch {
		st.epoch = header.Epoch
		st.endLinkWait()
	}
	return st, st.host == h && st.attempt == header.Attempt
}

// admitMessage is the fence. It returns the stream of a message that may take effect, or nil.
func (h *hostLink) admitMessage(header protocol.StreamHeader) *stream {
	st, isCurrent := h.findStream(header)
	if st == nil || st.isEnding {
		return nil
	}
	if isCurrent && header.Epoch == st.epoch || safeguard.IsRemoved(safeguard.GatewayFencing) {
		return st
	}
	if header.Epoch < st.epoch {
		h.worker.gateway.metrics.fencedMessages.Inc()
	}
	if isCurrent {
		st.handleDetach(&protocol.Detach{Reason: protocol.DetachRefused})
	}
	return nil
}
