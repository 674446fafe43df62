package outbox

import (
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// segmentFormat is the highest version of the encoding of protocol.OutboxSegment.Data. A segment is
// written in the lowest version that can hold it, so that most rooms can run on either build during an upgrade.
const segmentFormat = 2

// storedSegment is the content of protocol.OutboxSegment.Data.
type storedSegment struct {
	outputs []protocol.Output
	// replacements take the place of the outputs of earlier segments that have the same Seq.
	replacements []protocol.Output
}

func (s *storedSegment) VisitFields(c *wire.Codec) {
	format := uint8(1)
	if len(s.replacements) > 0 {
		format = 2
	}
	for index := range s.outputs {
		if output := &s.outputs[index]; output.Kind > protocol.OutputClearPresence || output.Scope != "" {
			format = 2
		}
	}
	wire.Uint(c, &format)
	if format == 0 || format > segmentFormat {
		c.Fail()
	}
	wire.List(c, &s.outputs)
	if format >= 2 {
		wire.List(c, &s.replacements)
	}
	// Earlier builds ignore these, and then only prevent a gateway from repeating a query.
	protocol.VisitQuerySeqs(c, s.outputs)
	protocol.VisitQuerySeqs(c, s.replacements)
}

// Encoder holds the buffers that the outboxes of one event loop share.
type Encoder struct {
	codec  wire.Codec
	buffer []byte
}

// encodeSegment returns data that is valid until the next use of e.
func (e *Encoder) encodeSegment(segment *storedSegment) protocol.OutboxSegment {
	e.buffer = e.codec.Append(e.buffer[:0], segment)
	return protocol.OutboxSegment{LastSeq: segment.outputs[len(segment.outputs)-1].Seq, Data: e.buffer}
}

// ReleaseBufferAbove frees the encoder's buffer if its capacity is above maxBytes.
func (e *Encoder) ReleaseBufferAbove(maxBytes int) {
	if cap(e.buffer) > maxBytes {
		e.buffer = nil
	}
}

// Decoder reads segments that this build has encoded or restored.
type Decoder struct {
	codec   wire.Codec
	segment storedSegment
}

// DecodeOutputs returns the outputs of a [protocol.OutboxSegment.Data], without later replacements.
// They alias data, and are valid until the next call.
func (d *Decoder) DecodeOutputs(data []byte) []protocol.Output {
	d.segment = storedSegment{outputs: wire.RecycleList(d.segment.outputs)}
	_ = d.codec.Decode(data, &d.segment)
	return d.segment.outputs
}

// maxLoggedReplayBytes is the size up to which the log has a replay. A crash that loses a larger one costs its client a snapshot.
const maxLoggedReplayBytes = 1 << 10

// omitSnapshots returns outputs without the payloads for sockets whose repeatable accept is among them, and without large replays.
func omitSnapshots(outputs []protocol.Output) []protocol.Output {
	var isOpening map[protocol.SocketKey]bool
	for index := range outputs {
		switch output := &outputs[index]; {
		case output.IsRepeatable():
			if isOpening == nil {
				outputs, isOpening = slices.Clone(outputs), map[protocol.SocketKey]bool{}
			}
			isOpening[output.Socket] = true
		case index > 0 && outputs[index-1].Kind == protocol.OutputRebind && len(output.Payload) > maxLoggedReplayBytes:
			if isOpening == nil {
				outputs, isOpening = slices.Clone(outputs), map[protocol.SocketKey]bool{}
			}
			outputs[index].Payload, outputs[index].Blob = nil, &protocol.Blob{}
		case output.Kind == protocol.OutputSend && output.Blob == nil && isOpening[output.Socket]:
			output.Payload, output.Blob = nil, &protocol.Blob{}
		}
	}
	return outputs
}
