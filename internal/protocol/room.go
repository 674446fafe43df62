package protocol

import (
	"bytes"
	"math"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// RoomHeader is the stored record of a room, apart from its keys and its outbox.
// It is all that a new owner needs in order to attach streams. It outlives the
// deletion of the room, so that neither an epoch nor a stream is ever reused; see [Tombstone].
type RoomHeader struct {
	Epoch Epoch
	// Owner is the incarnation that holds Epoch, or zero after a release.
	Owner Incarnation
	// OwnerView is a view that lists Owner. A newer view without Owner proves its removal.
	OwnerView ViewVersion
	// Activation is the number that Owner gave to this ownership. It identifies retries.
	Activation uint64
	// CommitSeq is the number of the last applied commit. It continues across epochs.
	CommitSeq uint64
	// OutputSeq is the Seq of the last committed output.
	OutputSeq uint64
	// Streams has at most one element per gateway incarnation.
	Streams  []StreamState
	Metadata RoomMetadata
}

func (h *RoomHeader) VisitFields(c *wire.Codec) {
	wire.Uint(c, &h.Epoch)
	wire.Fixed64(c, &h.Owner)
	wire.Uint(c, &h.OwnerView)
	wire.Uint(c, &h.Activation)
	wire.Uint(c, &h.CommitSeq)
	wire.Uint(c, new(uint32)) // Releases up to 0.5.0 store a count of takeovers here.
	wire.Uint(c, &h.OutputSeq)
	wire.List(c, &h.Streams)
	h.Metadata.VisitFields(c)
}

// Exists is false for a room that was never acquired or has been pruned, whose Epoch need not be zero.
func (h *RoomHeader) Exists() bool { return h.Epoch != 0 && h.Activation != AbsentActivation }

// AbsentActivation is the Activation of a room that has inherited its Epoch from pruned rooms.
const AbsentActivation = math.MaxUint64

// ApplyBatch advances h by one commit. It retains no memory of batch.
func (h *RoomHeader) ApplyBatch(batch *Batch) {
	h.CommitSeq++
	h.OutputSeq = max(h.OutputSeq, batch.Outbox.LastSeq)
	if batch.Metadata != nil {
		h.Metadata = *batch.Metadata
		h.Metadata.HostState = bytes.Clone(h.Metadata.HostState)
	}
	for _, stream := range batch.Streams {
		hasSameGateway := func(other StreamState) bool { return other.Gateway == stream.Gateway }
		if stream.ID == 0 {
			h.Streams = slices.DeleteFunc(h.Streams, hasSameGateway)
		} else if index := slices.IndexFunc(h.Streams, hasSameGateway); index >= 0 {
			h.Streams[index] = stream
		} else {
			h.Streams = append(h.Streams, stream)
		}
	}
}

// RoomMetadata is the part of a header that the owner sets and rarely changes.
type RoomMetadata struct {
	// AlarmTime is when the room next needs a turn without any input, in Unix
	// milliseconds, or zero. The store indexes it.
	AlarmTime int64
	// Schema is the lowest [RoomType.Schema] that a host needs in order to run the room.
	Schema uint32
	// HostState is opaque to the store.
	HostState []byte
}

func (m *RoomMetadata) VisitFields(c *wire.Codec) {
	wire.Int(c, &m.AlarmTime)
	wire.Uint(c, &m.Schema)
	wire.Bytes(c, &m.HostState)
}

// StreamState is the committed state of a gateway incarnation's latest stream to
// a room. Its streams with lower IDs have ended. The state is kept until the
// gateway is removed, so that a delayed copy of an ended stream cannot run again.
type StreamState struct {
	Gateway Incarnation
	// GatewayView is a view that lists Gateway.
	GatewayView ViewVersion
	ID          StreamID
	Ended       bool
	// Watermark is the number of the last committed event.
	Watermark uint64
	// TrimmedSeq is the highest output that the stream needed and that was trimmed
	// from the outbox. An Attach with a lower OutputAck has lost output.
	TrimmedSeq uint64
}

func (s *StreamState) VisitFields(c *wire.Codec) {
	wire.Fixed64(c, &s.Gateway)
	wire.Uint(c, &s.GatewayView)
	wire.Uint(c, &s.ID)
	wire.Bool(c, &s.Ended)
	wire.Uint(c, &s.Watermark)
	wire.Uint(c, &s.TrimmedSeq)
}

// Batch is the effect of one or more whole turns. The store applies it atomically.
type Batch struct {
	// Writes apply in order.
	Writes []Write
	// Streams replace the states with the same Gateway. A zero ID deletes the state.
	Streams []StreamState
	// TrimSeq deletes the outbox segments whose LastSeq is at most this value.
	TrimSeq uint64
	// Outbox is then appended, unless its LastSeq is zero.
	Outbox OutboxSegment
	// Metadata replaces the header's, unless it is nil.
	Metadata *RoomMetadata
}

func (b *Batch) VisitFields(c *wire.Codec) {
	wire.List(c, &b.Writes)
	wire.List(c, &b.Streams)
	wire.Uint(c, &b.TrimSeq)
	b.Outbox.VisitFields(c)
	wire.Optional(c, &b.Metadata)
	wire.Bool(c, new(bool)) // Releases up to 0.5.0 reset their count of takeovers if this is set.
}

// OutboxSegment holds the outputs of one commit.
type OutboxSegment struct {
	LastSeq uint64
	// Data is the encoded outputs, which the store does not interpret.
	Data []byte
}

func (s *OutboxSegment) VisitFields(c *wire.Codec) {
	wire.Uint(c, &s.LastSeq)
	wire.Bytes(c, &s.Data)
}

// WriteKind is the operation of a [Write].
type WriteKind uint8

// The write kinds.
const (
	WritePut         WriteKind = iota // sets Key to Value
	WriteDelete                       // deletes Key
	WriteDeleteRange                  // deletes [Key, Value); an empty Value means no upper bound
)

// Write changes the ordered key space of a room, which its children share.
type Write struct {
	Kind       WriteKind
	Key, Value []byte
}

func (w *Write) VisitFields(c *wire.Codec) {
	if wire.Uint(c, &w.Kind); w.Kind > WriteDeleteRange {
		c.Fail()
	}
	wire.Bytes(c, &w.Key)
	wire.Bytes(c, &w.Value)
}

// KeyRange selects a page of the keys in [Start, End). An empty End means no upper bound.
type KeyRange struct {
	Start, End []byte
	// Reverse reads in descending order, from End.
	Reverse bool
	// MaxBytes ends the page once its keys and values reach this size. A page of a
	// range that is not empty has at least one entry.
	MaxBytes uint32
}

// Contains reports whether key is in the range.
func (r *KeyRange) Contains(key []byte) bool {
	return bytes.Compare(key, r.Start) >= 0 && (len(r.End) == 0 || bytes.Compare(key, r.End) < 0)
}

func (r *KeyRange) VisitFields(c *wire.Codec) {
	wire.Bytes(c, &r.Start)
	wire.Bytes(c, &r.End)
	wire.Bool(c, &r.Reverse)
	wire.Uint(c, &r.MaxBytes)
}

// Page is the result of reading a [KeyRange].
type Page struct {
	Entries []Entry
	// More says that the range may have keys beyond the last entry.
	More bool
}

func (p *Page) VisitFields(c *wire.Codec) {
	wire.List(c, &p.Entries)
	wire.Bool(c, &p.More)
}

// Entry is a key with its value.
type Entry struct {
	Key, Value []byte
}

func (e *Entry) VisitFields(c *wire.Codec) {
	wire.Bytes(c, &e.Key)
	wire.Bytes(c, &e.Value)
}
