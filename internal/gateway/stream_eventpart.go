package gateway

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/link"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// eventTransfer is the progress of one attempt to send a large event.
type eventTransfer struct {
	transferKey
	parts     [][]byte
	sentCount int
}

type transferKey struct {
	stream  *stream
	attempt uint32
	seq     uint64
}

// getTransferKey identifies the next event to send, or is zero unless that event can be sent in parts.
func (st *stream) getTransferKey() transferKey {
	if st.state != streamAttached || st.sentCount == len(st.events) || !st.events[st.sentCount].IsLarge() {
		return transferKey{}
	}
	return transferKey{st, st.attempt, st.getNextSeq()}
}

// startTransfer does nothing unless the stream's next event is large and has no transfer.
func (h *hostLink) startTransfer(st *stream) {
	key := st.getTransferKey()
	if key.stream != nil && !slices.ContainsFunc(h.transfers, func(t eventTransfer) bool { return t.transferKey == key }) {
		st.markNextEventSent(h.worker.loop.Now())
		h.transfers = append(h.transfers, eventTransfer{transferKey: key, parts: st.events[st.sentCount].SplitPayload()})
		h.transferJob.Schedule()
	}
}

// sendEventPart sends one part per iteration of the loop, of the oldest transfer.
func (h *hostLink) sendEventPart() (hasMore bool) {
	h.transfers = slices.DeleteFunc(h.transfers, func(t eventTransfer) bool { return t.stream.getTransferKey() != t.transferKey })
	if len(h.transfers) == 0 || h.link.IsCongested() {
		return false
	}
	transfer, st := &h.transfers[0], h.transfers[0].stream
	event := &st.events[st.sentCount].Event
	part := &protocol.EventPart{Stream: st.id, Seq: transfer.seq, Index: uint32(transfer.sentCount), Count: uint32(len(transfer.parts)), Event: *event}
	part.Event.Payload = transfer.parts[part.Index]
	transfer.sentCount++
	if transfer.sentCount == len(transfer.parts) {
		st.host.addSentBytes(st, st.takeNextEvent().Size())
		st.queueSend()
	}
	h.link.Send(part)
	return true
}

// OnDrained implements link.DrainHandler.
func (h *hostLink) OnDrained(*link.Link) { h.transferJob.Schedule() }
