package host

import (
	"github.com/mabrook-studio/roomd/internal/host/outbox"
	"github.com/mabrook-studio/roomd/internal/host/presence"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// spillPageBytes is the size from which a read of a spill ends.
const spillPageBytes = 1 << 20

// spillReader sends one attachment of a stream its spilled outputs. It holds one page at a time,
// and the stream gets nothing from the outbox meanwhile, so its outputs keep their order.
type spillReader struct {
	page outbox.Outbox
	// readSeq is the last output of page.
	readSeq   uint64
	isReading bool
	// offeredPresence has the gateway's values, whose sockets may have closed in the unread outputs.
	offeredPresence presence.Table
	clearedSockets  []protocol.SocketKey
}

// isBehindOutbox reports whether the stream has yet to be sent a spilled output.
func (s *stream) isBehindOutbox() bool { return !s.cursor.HasPassed(s.spilledSeq) }

func (s *stream) ensureSpillReader() *spillReader {
	if s.spillReader == nil {
		s.spillReader = new(spillReader)
	}
	return s.spillReader
}

// sendSpilledOutputs reports whether the stream has reached the outbox. Otherwise it arranges a later flush.
func (s *stream) sendSpilledOutputs() (isComplete bool) {
	for s.isBehindOutbox() {
		reader := s.ensureSpillReader()
		switch state := s.getState(); {
		case reader.isReading:
			return false
		case s.blockIfCongested() && !s.fitsInBacklog():
			s.suspendIfBehind()
			return false
		case !reader.page.HasUnreadOutputs(&s.cursor):
			reader.page = outbox.Outbox{}
			s.readSpillPage(s.cursor.GetScannedSeq())
		case len(reader.page.ListLostReplies(&s.cursor, state.Gateway, state.ID)) > 0:
			s.readSpillPage(reader.readSeq) // A later segment may have logged the reply.
		default:
			startSeq := s.cursor.GetScannedSeq()
			s.sendOutputs(&reader.page)
			for output := range reader.page.IterateOutputs(startSeq, s.cursor.GetScannedSeq()) {
				if output.Kind == protocol.OutputClearPresence {
					reader.clearedSockets = append(reader.clearedSockets, output.Socket)
					s.recordSentClear(output)
				}
			}
		}
	}
	if reader := s.spillReader; reader != nil {
		s.spillReader = nil
		for _, socket := range reader.clearedSockets {
			reader.offeredPresence.TakeValue(socket)
		}
		s.acceptPresence(reader.offeredPresence.ListValues(nil), s.cursor.GetScannedSeq())
	}
	return true
}

func (s *stream) readSpillPage(afterSeq uint64) {
	r, reader := s.room, s.spillReader
	reader.isReading = true
	command := protocol.Command{
		Operation: protocol.OpLoad, Room: r.id, Epoch: r.header.Epoch, CommitSeq: r.header.CommitSeq,
		ReadsOutbox: true, AfterSeq: afterSeq, Range: protocol.KeyRange{MaxBytes: spillPageBytes},
	}
	if r.activity != nil { // The read need not wait for the commits in flight.
		command.CommitSeq -= uint64(r.activity.pipeline.GetInFlightCount())
	}
	r.host.metrics.loads.Inc()
	r.host.store.Submit(command, func(result protocol.Result) {
		switch {
		case s.spillReader != reader || r.phase != phaseServing:
		case result.Status != protocol.StatusOK:
			r.dropFenced()
		case !s.addSpillPage(result.Outbox):
			s.reportLostOutput()
		default:
			reader.isReading = false
			s.flushOutputsNow()
			r.trimOutbox()
		}
	})
}

// addSpillPage fails if a reply that the log omits has no replacement within the outbox's limit.
func (s *stream) addSpillPage(segments []protocol.OutboxSegment) (isAdded bool) {
	reader := s.spillReader
	if len(segments) == 0 || reader.page.GetSize() > s.room.host.config.MaxOutboxBytes {
		return false
	}
	lastSeq, err := reader.page.AppendPage(segments, s.room.outbox.GetTrimSeq())
	reader.readSeq = lastSeq
	return err == nil
}
