package protocol

import (
	"encoding/binary"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// OutputKind says what a gateway does with an output.
type OutputKind uint8

const (
	// OutputSend sends a frame to Socket: Binary, and Payload or Blob.
	OutputSend OutputKind = iota
	// OutputBroadcast sends a frame (Binary, Payload) to every accepted socket
	// except Socket. If Tags is not empty, a socket needs at least one of them.
	OutputBroadcast
	// OutputAccept is the first output for Socket, unless the room refuses it with
	// OutputClose. For a session, FrameCount is the number of frames that it has
	// committed, and Resumed is false if the room had no such session and began a new one.
	// CanReplay says that the socket outlives its connection, which needs [Format6].
	OutputAccept
	// OutputSetTags replaces the Tags of Socket.
	OutputSetTags
	// OutputClose closes Socket with Code and the reason in Payload. The room has
	// run its close event and discards its remaining frames. For a session, only
	// frames up to FrameCount may be acknowledged. If the handler of a frame
	// failed, EventSeq is that frame's stream sequence number, from which the
	// gateway derives the frame number that it puts in the reason.
	OutputClose
	// OutputResponse answers the HTTP request Socket: Status, Header and Payload.
	OutputResponse
	// OutputPresence is the presence value of Socket: see [NewPresenceOutput]. A value is logged only when a commit moves the
	// watermark past its event before its own gateway has acknowledged it,
	// because a crash could then lose the only copy.
	OutputPresence
	// OutputClearPresence discards the presence value of Socket, delivered or not.
	// Its Payload may be a [DepartureNotice].
	OutputClearPresence
	// OutputSetRelay replaces the [Relay] of Socket with the one encoded in Payload.
	OutputSetRelay
	// OutputBlobResponse is an OutputResponse whose body, which exceeds [MaxFrameSize], is Blob.
	OutputBlobResponse
	// OutputOmitted stands in the log for a reply to a query: Socket, Stream and EventSeq. No gateway is sent one.
	OutputOmitted
	// OutputRebind takes the place of OutputAccept for an open that continues a socket: FrameCount,
	// and a [Rebind] in Payload. It needs [Format6].
	OutputRebind
)

// Output is one numbered effect of a turn. Kind says which fields are used.
type Output struct {
	// Seq numbers the room's outputs from 1, across epochs.
	Seq        uint64
	Kind       OutputKind
	Binary     bool
	Resumed    bool
	CanReplay  bool
	Code       CloseCode
	Status     uint16
	Socket     SocketKey
	Payload    []byte
	Blob       *Blob
	Tags       []string
	Scope      string
	Header     []HeaderField
	FrameCount uint64
	EventSeq   uint64
	Stream     StreamID
}

// IsQueryReply reports whether o is an OutputSend of a turn that only replied to its sender.
// Stream and EventSeq then identify the turn's frame. Only [VisitQuerySeqs] encodes EventSeq, and nothing Stream.
func (o *Output) IsQueryReply() bool { return o.Kind == OutputSend && o.EventSeq != 0 }

// VisitQuerySeqs visits the EventSeq of each OutputSend among outputs, at the end of the
// top-level value that contains them. If the encoder omitted it, no output is a query's reply.
func VisitQuerySeqs(c *wire.Codec, outputs []Output) {
	for index := range outputs {
		if output := &outputs[index]; output.Kind == OutputSend && c.HasMore() {
			wire.Uint(c, &output.EventSeq)
		}
	}
}

// LargeSendBytes is the size from which a gateway acknowledges an OutputSend at once, because the room's next turn may wait for that.
const LargeSendBytes = 16 << 10

// IsLargeSend reports whether o is an OutputSend of at least [LargeSendBytes], and not a blob.
func (o *Output) IsLargeSend() bool { return o.Kind == OutputSend && len(o.Payload) >= LargeSendBytes }

// FindLastLargeReply returns the last of outputs that is both a query's reply and a large send, or nil.
func FindLastLargeReply(outputs []Output) *Output {
	for index := len(outputs) - 1; index >= 0; index-- {
		if output := &outputs[index]; output.IsQueryReply() && output.IsLargeSend() {
			return output
		}
	}
	return nil
}

// MarkRepeatable says that the turn of an OutputAccept sent frames to its socket and changed nothing
// else that is stored. The log then omits those frames. If a crash loses them, and the room has sent the socket
// nothing else, the gateway closes the socket towards the room, and opens it again under a new SocketID.
//
// outputCount is the number of the turn's outputs that follow the accept. With isSnapshot, broadcasts do not
// prevent a repetition, because the frames of a later open include their effect. Both become the Payload.
func (o *Output) MarkRepeatable(outputCount int, isSnapshot bool) {
	o.Payload = binary.AppendUvarint(nil, uint64(outputCount))
	if isSnapshot {
		o.Payload = append(o.Payload, snapshotFlag)
	}
}

// snapshotFlag follows the output count in the Payload of a repeatable OutputAccept.
const snapshotFlag = 1

// IsSnapshot returns the isSnapshot of [Output.MarkRepeatable].
func (o *Output) IsSnapshot() bool {
	_, size := binary.Uvarint(o.Payload)
	return size > 0 && size < len(o.Payload) && o.Payload[size] == snapshotFlag
}

// GetLastSeqOfOpen returns the last Seq that is known to belong to the turn of a repeatable OutputAccept.
func (o *Output) GetLastSeqOfOpen() uint64 {
	outputCount, _ := binary.Uvarint(o.Payload)
	return o.Seq + outputCount
}

// IsRepeatable reports whether [Output.MarkRepeatable] was called.
func (o *Output) IsRepeatable() bool { return o.Kind == OutputAccept && len(o.Payload) > 0 }

// NewPresenceOutput returns the form in which a commit logs value: Binary, Scope, Payload, and the version in EventSeq.
// A value of a socket that was rebound has more fields, so it is encoded in Payload, and EventSeq is zero.
func NewPresenceOutput(value *PresenceValue) Output {
	if value.RebindCount != 0 {
		return Output{Kind: OutputPresence, Socket: value.Source, Payload: wire.Append(nil, value)}
	}
	return Output{
		Kind: OutputPresence, Socket: value.Source, EventSeq: value.Version, Scope: value.Scope, Binary: value.Binary, Payload: value.Payload,
	}
}

// DecodePresence is the inverse of [NewPresenceOutput]. The result aliases Payload.
func (o *Output) DecodePresence() PresenceValue {
	if o.EventSeq == 0 {
		if value := new(PresenceValue); wire.Decode(o.Payload, value) == nil {
			return *value
		}
	}
	return PresenceValue{Source: o.Socket, Version: o.EventSeq, Scope: o.Scope, Binary: o.Binary, Payload: o.Payload}
}

// IsFor reports whether the stream of gateway needs o.
func (o *Output) IsFor(gateway Incarnation) bool {
	return o.Socket.Gateway == gateway ||
		o.Kind == OutputBroadcast || o.Kind == OutputPresence || o.Kind == OutputClearPresence
}

func (o *Output) VisitFields(c *wire.Codec) {
	wire.Uint(c, &o.Seq)
	wire.Uint(c, &o.Kind)
	o.Socket.VisitFields(c)
	wire.Bytes(c, &o.Payload)
	switch o.Kind {
	case OutputSend:
		wire.Bool(c, &o.Binary)
		wire.Optional(c, &o.Blob)
	case OutputBroadcast:
		wire.Bool(c, &o.Binary)
		wire.ListFunc(c, &o.Tags, wire.String)
	case OutputAccept:
		wire.Uint(c, &o.FrameCount)
		wire.BoolPair(c, &o.Resumed, &o.CanReplay)
	case OutputSetTags:
		wire.ListFunc(c, &o.Tags, wire.String)
	case OutputClose:
		wire.Uint(c, &o.Code)
		wire.Uint(c, &o.FrameCount)
		wire.Uint(c, &o.EventSeq)
	case OutputBlobResponse:
		wire.Optional(c, &o.Blob)
		fallthrough
	case OutputResponse:
		wire.Uint(c, &o.Status)
		wire.List(c, &o.Header)
	case OutputPresence:
		visitPresenceFlags(c, &o.Binary, &o.Scope, false)
		wire.Uint(c, &o.EventSeq)
	case OutputOmitted:
		wire.Uint(c, &o.Stream)
		wire.Uint(c, &o.EventSeq)
	case OutputRebind:
		wire.Uint(c, &o.FrameCount)
	case OutputClearPresence, OutputSetRelay:
	default:
		c.Fail()
	}
}
