package protocol

import (
	"bytes"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// Messages between a gateway and a host, on a data link that the gateway dials.
//
// A stream is one gateway incarnation's attachment to one room. A gateway has at
// most one live stream per room: attaching a higher StreamID ends the lower one.
//
//	gateway                              host
//	   Attach, then all retained Events -->    acquires the room if necessary
//	<-- Attached, or Detach
//	<-- Outputs after Attach.OutputAck         resent from the outbox
//	   Events -->                              drops duplicates, runs turns, commits
//	<-- Outputs, with the watermark            gateway releases retained events
//
// Each Attach of a stream has a higher Attempt, and the host echoes it in
// [StreamHeader]. The gateway ignores messages of other attempts. The host ignores
// an Attach below the attempt that it knows, and Events that do not arrive on
// the link of the latest Attach. Closing a link detaches all its streams.
const (
	TypeAttach MessageType = 16 + iota
	TypeAttached
	TypeDetach
	TypeEvents
	TypeOutputs
	TypePresence
	TypeBlobRead
	TypeBlobData
	TypeBlobRelease
	TypeEventPart
	TypeRecall
	TypeRecalled
	TypeReaderQuery
	TypeReaderSurvey
)

func init() {
	registerMessage[Attach]()
	registerMessage[Attached]()
	registerMessage[Detach]()
	registerMessage[Events]()
	registerMessage[Outputs]()
	registerMessage[Presence]()
	registerMessage[BlobRead]()
	registerMessage[BlobData]()
	registerMessage[BlobRelease]()
	registerMessage[EventPart]()
	registerMessage[Recall]()
	registerMessage[Recalled]()
	registerMessage[ReaderQuery]()
	registerMessage[ReaderSurvey]()
}

// Attach asks a host to serve a stream.
type Attach struct {
	Room    RoomID
	Stream  StreamID
	Attempt uint32
	// Epoch is the highest epoch of Room that the gateway has seen. A host that
	// holds a lower one has lost the room, or is about to receive it.
	Epoch Epoch
	// View is a view that lists the gateway. A host whose own view is at least as
	// new and does not list the gateway knows that it was removed.
	View ViewVersion
	// PreviousOwner is the host that last served the stream, or zero. If it has
	// been removed, the receiver can replace it with a single Acquire.
	PreviousOwner Incarnation
	// OutputAck is the Seq of the last output that the stream received, or zero.
	OutputAck uint64
	// End asks the host to end the stream instead: to run a close event for each
	// of its sockets that is still open, and to answer DetachEnded once that has
	// committed. The gateway has no sockets on the stream and sends no more events.
	End bool
	// Presence holds the latest values of the stream's own sockets. If they are large, the rest follows in [Events.Presence].
	Presence []PresenceValue
}

func (*Attach) Type() MessageType { return TypeAttach }

func (m *Attach) VisitFields(c *wire.Codec) {
	wire.String(c, &m.Room)
	wire.Uint(c, &m.Stream)
	wire.Uint(c, &m.Attempt)
	wire.Uint(c, &m.Epoch)
	wire.Uint(c, &m.View)
	wire.Fixed64(c, &m.PreviousOwner)
	wire.Uint(c, &m.OutputAck)
	wire.Bool(c, &m.End)
	wire.List(c, &m.Presence)
}

// StreamHeader starts every message from a host about a stream. The gateway
// refuses a message whose Epoch is below the highest that it has seen for the room.
type StreamHeader struct {
	Stream  StreamID
	Attempt uint32
	Epoch   Epoch
}

func (h *StreamHeader) VisitFields(c *wire.Codec) {
	wire.Uint(c, &h.Stream)
	wire.Uint(c, &h.Attempt)
	wire.Uint(c, &h.Epoch)
}

// Attached says that the sender owns the room and serves the stream.
type Attached struct {
	StreamHeader
	AutoResponses []AutoResponse
	// ReplaySeq is the last committed output that the stream lacks, or zero.
	ReplaySeq uint64
	// AnswersRecalls says that the sender knows [Recall].
	AnswersRecalls bool
}

func (*Attached) Type() MessageType { return TypeAttached }

func (m *Attached) VisitFields(c *wire.Codec) {
	m.StreamHeader.VisitFields(c)
	wire.List(c, &m.AutoResponses)
	if c.HasMore() {
		wire.Uint(c, &m.ReplaySeq)
	}
	if c.HasMore() {
		wire.Bool(c, &m.AnswersRecalls)
	}
}

// AutoResponse makes the gateway answer a text frame equal to Request by itself.
type AutoResponse struct {
	Request, Response string
}

func (r *AutoResponse) VisitFields(c *wire.Codec) {
	wire.String(c, &r.Request)
	wire.String(c, &r.Response)
}

// DetachReason says why a host does not serve a stream, and what the gateway does next.
type DetachReason uint8

const (
	// DetachRedirect means that Detach.Owner has the room. The gateway attaches there.
	DetachRedirect DetachReason = iota
	// DetachRetry means that the host lost the room or saw a gap in the events.
	// The gateway attaches again.
	DetachRetry
	// DetachRefused means that the host will not take the room: it is draining,
	// overloaded, or older than the room's schema. The gateway tries another host.
	DetachRefused
	// DetachEnded means that the stream has ended durably, or that its gateway was
	// removed. The gateway closes any sockets with 1013 and forgets the stream.
	DetachEnded
	// DetachOutputLost means that the outbox no longer has output that the stream needs, or that
	// the output has waited too long for the link. The gateway closes its sockets with 1013 and ends the stream.
	DetachOutputLost
	// DetachUnknownType means that no host has had the room's type. The gateway closes
	// the sockets with 1008 and forgets the stream, unless an earlier attempt may have committed events.
	DetachUnknownType
	// DetachStorageFull means that the stores have no space to record the room's owner.
	// The gateway closes its sockets with 1013 and ends the stream.
	DetachStorageFull
)

// Detach refuses an Attach or ends an attachment. Its Epoch is the highest
// committed epoch that the sender knows, or zero. With a stale Epoch it only
// ends the attempt: the gateway does not follow the redirect.
type Detach struct {
	StreamHeader
	Reason DetachReason
	// Owner and Address are set for DetachRedirect, so that following it does not
	// depend on the gateway's view.
	Owner   Incarnation
	Address string
	// Watermark is the last event that an ended stream has committed, or zero if that is unknown.
	Watermark uint64
	// ConfirmedTime, unless zero, is the last time on the gateway's clock at which the sender
	// is known to have owned the room. It overrides the later time of a [Confirmation].
	ConfirmedTime int64
	// IsGatewayRemoved says that the sender's view has removed the receiver, which may not have that view yet.
	IsGatewayRemoved bool
}

func (*Detach) Type() MessageType { return TypeDetach }

func (m *Detach) VisitFields(c *wire.Codec) {
	m.StreamHeader.VisitFields(c)
	wire.Uint(c, &m.Reason)
	wire.Fixed64(c, &m.Owner)
	wire.String(c, &m.Address)
	if c.HasMore() {
		wire.Uint(c, &m.Watermark)
	}
	if c.HasMore() {
		wire.Int(c, &m.ConfirmedTime)
	}
	if c.HasMoreIf(m.IsGatewayRemoved) {
		wire.Bool(c, &m.IsGatewayRemoved)
	}
}

// Events carries consecutive events of a stream, which numbers them from 1, and
// its acknowledgments. A stream with nothing to send acknowledges lazily, with no events.
type Events struct {
	Stream StreamID
	// OutputAck is the Seq of the last output that the stream received.
	OutputAck uint64
	// PresenceAck is the highest Version that the stream has received for a
	// presence value of one of its own sockets.
	PresenceAck uint64
	FirstSeq    uint64
	Events      []Event
	// HasOneSocket says that no other socket of the stream waits for the sender's presence.
	HasOneSocket bool
	// LaggingSocketCount of the stream's SocketCount sockets are far behind the room's output.
	SocketCount, LaggingSocketCount uint32
	// Presence holds the values that the gateway has set by a [Relay], omitted from its Attach, or found the owner to lack. They precede Events.
	Presence []PresenceValue
	// IsFinal says that Events closes the stream's last socket. The host then ends the stream, as for [Attach.End].
	IsFinal bool
	// Clients describes the sockets that SocketCount and LaggingSocketCount count.
	Clients ClientDigest
	// FillsWindow says that the gateway holds further events back until one is answered, so the host must not postpone their commit.
	FillsWindow bool
	// Departures lists the departures that the gateway awaits and the owner may not have queued.
	Departures []DepartureRequest
	// HasHandoffDeadline says that [HandoffDeadline] applies to one of Events, or to an event that waits behind them.
	HasHandoffDeadline bool
}

func (*Events) Type() MessageType { return TypeEvents }

// Clone returns a copy that shares no memory with m.
func (m *Events) Clone() *Events {
	clone := new(Events)
	_ = wire.Decode(wire.Append(nil, m), clone) // An encoding is never malformed.
	return clone
}

// ClonePayloads makes each of m.Events independent of the input from which m was decoded.
func (m *Events) ClonePayloads() {
	for index := range m.Events {
		event := &m.Events[index]
		event.Payload = bytes.Clone(event.Payload)
		if event.Request != nil {
			event.Request.Claims = bytes.Clone(event.Request.Claims)
		}
	}
}

func (m *Events) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Stream)
	wire.Uint(c, &m.OutputAck)
	wire.Uint(c, &m.PresenceAck)
	wire.Uint(c, &m.FirstSeq)
	wire.List(c, &m.Events)
	if c.HasMore() {
		wire.Bool(c, &m.HasOneSocket)
	}
	if c.HasMore() {
		wire.Uint(c, &m.SocketCount)
		wire.Uint(c, &m.LaggingSocketCount)
	}
	if c.HasMore() {
		wire.List(c, &m.Presence)
	}
	if c.HasMore() {
		wire.Bool(c, &m.IsFinal)
	}
	if c.HasMore() {
		m.Clients.VisitFields(c)
	}
	if c.HasMore() {
		wire.Bool(c, &m.FillsWindow)
	}
	if c.HasMoreIf(len(m.Departures) > 0 || m.HasHandoffDeadline) {
		wire.List(c, &m.Departures)
	}
	if c.HasMoreIf(m.HasHandoffDeadline) {
		wire.Bool(c, &m.HasHandoffDeadline)
	}
}

// Outputs carries committed outputs in Seq order. Seq is per room, so a stream
// sees gaps where an output was for another gateway. A new stream may get
// broadcasts that precede its first OutputAccept, which reach no socket.
type Outputs struct {
	StreamHeader
	Outputs []Output
	// Watermark says that the stream's events up to this number have committed,
	// and that all their outputs are in this message or an earlier one.
	Watermark uint64
	// EventIntervalMilliseconds is the stream's credit until the next Outputs, as the least mean time
	// between its events. It is zero unless the room's events queue or its output floods most of its sockets.
	EventIntervalMilliseconds uint32
	// HandledSeq, if it exceeds Watermark, says that the events between them are frames that
	// have run without a durable effect. No client waits for them, but the gateway resends
	// them with each Attach until a watermark covers them.
	HandledSeq uint64
	// StreamCount is the number of the room's streams, which share its input limit, or zero if that is unknown.
	// If it is 1, no other gateway needs the stream's presence, until the next Outputs.
	StreamCount uint32
}

func (*Outputs) Type() MessageType { return TypeOutputs }

func (m *Outputs) VisitFields(c *wire.Codec) {
	m.StreamHeader.VisitFields(c)
	wire.List(c, &m.Outputs)
	wire.Uint(c, &m.Watermark)
	if c.HasMore() {
		wire.Uint(c, &m.EventIntervalMilliseconds)
	}
	if c.HasMore() {
		wire.Uint(c, &m.HandledSeq)
		wire.Uint(c, &m.StreamCount)
	}
	VisitQuerySeqs(c, m.Outputs)
}

// Presence carries presence values, which bypass the output gate. A host sends a
// new value to every attached stream, and all current values after Attached. It
// sends none for a socket whose open has not committed or whose close has run.
//
// The gateway keeps the highest rank per socket until OutputClearPresence, and
// delivers it once to every accepted socket in its Scope other than Source, later ones included.
type Presence struct {
	StreamHeader
	Values []PresenceValue
}

func (*Presence) Type() MessageType { return TypePresence }

func (m *Presence) VisitFields(c *wire.Codec) {
	m.StreamHeader.VisitFields(c)
	wire.List(c, &m.Values)
}

// PresenceValue is the frame that represents a socket to the room's other sockets.
type PresenceValue struct {
	// Source is the connection on which the value was set.
	Source SocketKey
	// Origin is the socket's first connection if RebindCount is not zero. Those need [Format6].
	Origin SocketKey
	// Version is the stream sequence number of the event that set the value, or at least [MinRelayedVersion].
	Version uint64
	// Scope, if not empty, is the tag that a socket needs to receive the value.
	Scope  string
	Binary bool
	// RebindCount is the socket's [Rebind.Count] on Source.
	RebindCount uint16
	Payload     []byte
}

func (v *PresenceValue) VisitFields(c *wire.Codec) {
	v.Source.VisitFields(c)
	wire.Uint(c, &v.Version)
	if visitPresenceFlags(c, &v.Binary, &v.Scope, v.RebindCount != 0) {
		v.Origin.VisitFields(c)
		wire.Uint(c, &v.RebindCount)
	}
	wire.Bytes(c, &v.Payload)
}

// GetSocket returns the key under which tables hold v, and outputs clear it. It is the same on all connections of a socket.
func (v *PresenceValue) GetSocket() SocketKey {
	if v.RebindCount == 0 {
		return v.Source
	}
	return v.Origin
}

// GetRank orders the values of a socket across its connections. On the first, it is the Version.
func (v *PresenceValue) GetRank() uint64 { return uint64(v.RebindCount)<<versionBitCount | v.Version }

// IsVisibleTo reports whether a socket with tags receives v.
func (v *PresenceValue) IsVisibleTo(tags []string) bool {
	if v.Scope == "" {
		return MatchesTags(tags, nil)
	}
	return slices.Contains(tags, v.Scope)
}

// visitPresenceFlags encodes isBinary like a Bool if scope is empty and isRebound is false. It returns the visited isRebound.
func visitPresenceFlags(c *wire.Codec, isBinary *bool, scope *string, isRebound bool) bool {
	hasScope := *scope != ""
	wire.Flags(c, isBinary, &hasScope, &isRebound)
	if hasScope {
		wire.String(c, scope)
	} else if *scope != "" {
		*scope = ""
	}
	return isRebound
}
