package gateway

import (
	"bytes"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/safeguard"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

// handleOutputs queues admitted output. Payloads are cloned, because they alias the loop's read buffer.
func (st *stream) handleOutputs(message *protocol.Outputs) {
	// Deduplication also stops most output of an old owner, so it is part of the fence.
	isUnfenced := safeguard.IsRemoved(safeguard.GatewayFencing) && message.Epoch < st.epoch
	watermark := max(message.Watermark, message.HandledSeq)
	now := st.worker.loop.Now()
	if watermark > st.watermark {
		st.handoff.RecordAnswer()
	}
	if watermark > st.watermark || len(message.Outputs) > 0 {
		st.sendPostponedAnnouncement(now)
	}
	// No client waits for the output of a close event, so that does not end a handoff for it.
	isAwaited := !slices.ContainsFunc(message.Outputs, func(output protocol.Output) bool { return output.Kind == protocol.OutputClearPresence })
	discardedSeq := uint64(0) // of a departure that the stream's sockets must not get
	for index := range message.Outputs {
		if output := &message.Outputs[index]; output.Seq > st.acks.outputSeq || isUnfenced {
			st.acks.recordOutput(output)
			if output.Seq == discardedSeq {
				continue
			}
			if notice := output.DecodeDepartureNotice(); notice.Stage == protocol.DepartureDone {
				if st.applyDepartureNotice(output, notice) {
					discardedSeq = output.Seq + 1
				}
				continue
			}
			if output.IsRepeatable() && st.findSocket(output.Socket) != nil {
				st.findSocket(output.Socket).prepareRepeatableAccept(message.Outputs[index:])
			}
			st.applyOutput(output)
			if isAwaited {
				st.recordOutputTime(output, now)
			}
		}
	}
	if st.acks.needsDeadline() {
		st.scheduleAck(outputAckDelay)
	}
	if st.acks.isUrgent() {
		st.queueSend()
	}
	creditInterval := time.Duration(message.EventIntervalMilliseconds) * time.Millisecond
	st.creditBalance.SetInterval(creditInterval)
	if watermark > st.watermark {
		st.eventLimit.RecordAnswer(int(min(watermark-st.watermark, uint64(st.sentCount))), st.sentCount, creditInterval)
	}
	st.input.setStreamCount(int(message.StreamCount))
	st.audience.recordSize(st.sockets.Len(), int(message.StreamCount))
	st.holdsPresence = message.StreamCount == 1
	if !st.holdsPresence && st.presence.hasUnsent() {
		st.queueSend()
	}
	st.endHandoffIfReplayed(now)
	st.handledFrames = st.handledFrames.applyProgress(message, st.events, st.watermark)
	if watermark >= st.finalSeq {
		st.finalSeq = 0 // a host that ends the stream sends no such watermark
	}
	st.advanceWatermark(watermark, now)
}

// recordOutputTime notes that delivery to the recipients of output has not paused. Broadcasts of
// an owner that has answered only other gateways do not extend the deadlines of this one's events.
func (st *stream) recordOutputTime(output *protocol.Output, now env.Instant) {
	switch {
	case output.Kind == protocol.OutputBroadcast && len(output.Tags) == 0 && !st.handoff.IsAwaitingAnswer:
		st.broadcasts.recordBroadcast(st.getLocalID(output.Socket), now)
	case output.Kind == protocol.OutputBroadcast && len(st.events) > 0 && !st.handoff.IsAwaitingAnswer:
		st.taggedBroadcasts.recordBroadcast(output.Tags, st.getLocalID(output.Socket), now)
	case output.Kind == protocol.OutputSend:
		if s := st.findSocket(output.Socket); s != nil && !s.download.hasRepeatableOpen() {
			s.replyTime = now
		}
	}
}

func (st *stream) applyOutput(output *protocol.Output) {
	st.provisionalOpens.observeOutput(output, st.getLocalID(output.Socket))
	switch output.Kind {
	case protocol.OutputBroadcast:
		st.appendBroadcast(st.newBroadcast(output))
	case protocol.OutputPresence:
		st.setPresence(output.DecodePresence())
	case protocol.OutputClearPresence:
		st.clearPresence(output)
		// Every close has this output. The socket may still wait for the watermark.
		if s := st.findSocket(output.Socket); s != nil && s.state == socketCommitting {
			s.queueUnicast(&unicast{leavesRoom: true})
		}
	case protocol.OutputResponse, protocol.OutputBlobResponse:
		if request := st.findRequest(output.Socket); request != nil {
			request.completeRequest(output)
		} else {
			st.discardBlob(output)
		}
	default:
		if s := st.findSocket(output.Socket); s != nil {
			s.applyOutput(output)
		} else {
			st.discardBlob(output)
		}
	}
}

func (st *stream) discardBlob(output *protocol.Output) {
	if output.Blob != nil && st.getLocalID(output.Socket) != 0 {
		st.worker.releaseBlob(output.Blob)
	}
}

func (st *stream) newBroadcast(output *protocol.Output) broadcast {
	return broadcast{frame: newDataFrame(output), excluded: st.getLocalID(output.Socket), tags: output.Tags}
}

func newDataFrame(output *protocol.Output) frame {
	return frame{opcode: websocket.GetDataOpcode(output.Binary), isData: true, payload: bytes.Clone(output.Payload)}
}

// getLocalID returns the ID of a socket of this gateway, or else zero.
func (st *stream) getLocalID(key protocol.SocketKey) protocol.SocketID {
	if key.Gateway != st.worker.incarnation {
		return 0
	}
	return key.ID
}

func (st *stream) findSocket(key protocol.SocketKey) *socket {
	if s := st.worker.socketsByID[st.getLocalID(key)]; s != nil && s.stream == st {
		return s
	}
	return nil
}

func (s *socket) applyOutput(output *protocol.Output) {
	switch output.Kind {
	case protocol.OutputSend:
		if s.isDisconnected() {
			s.stream.discardBlob(output)
			return
		}
		s.queueUnicast(&unicast{frame: newDataFrame(output), blob: output.Blob, querySeq: output.EventSeq})
	case protocol.OutputAccept:
		s.subscribeToBroadcasts()
		if s.session != nil {
			s.queueWelcome(output)
		} else {
			s.decoder.SetMaxMessageSize(s.stream.worker.getMaxMessageSize(s.stream.room)) // It can have changed since the upgrade.
			s.resumeInput()
		}
	case protocol.OutputRebind:
		s.applyRebind(output)
	case protocol.OutputSetTags:
		s.hasDeferredFrame = s.hasDeferredFrame || slices.Contains(output.Tags, protocol.DeferredFrameTag)
		s.queueUnicast(&unicast{tags: new(output.Tags)})
	case protocol.OutputSetRelay:
		s.relay = s.stream.worker.relays.decodeRelay(output.Payload)
	case protocol.OutputClose:
		s.applyClose(output)
	}
}
