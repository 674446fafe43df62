package protocol

import (
	"cmp"
	"math"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// Messages of backups and restores, on links that an administration command dials. A host also exports the source of a copy.
const (
	TypeExportRequest MessageType = 192 + iota
	TypeExportReply
	TypeFence
	TypeEraseRequest
	TypeEraseReply
)

func init() {
	registerMessage[ExportRequest]()
	registerMessage[ExportReply]()
	registerMessage[Fence]()
	registerMessage[EraseRequest]()
	registerMessage[EraseReply]()
}

const (
	// restoreView is the OwnerView after an OpRestore. No view is newer, so no host can replace the owner.
	restoreView ViewVersion = math.MaxUint64
	// RevokedSeq is the TrimmedSeq of a stream that the room's next owner must end.
	RevokedSeq = math.MaxUint64
	// RestoreEpochGap is the least by which a restore below [Format6] takes a room past the epoch of its backup.
	RestoreEpochGap = 1_000_000
)

// IsRestoring reports whether a restore owns the room, whose keys may be incomplete.
func (h *RoomHeader) IsRestoring() bool { return h.OwnerView == restoreView && h.Owner != 0 }

// NewRestoreTransfer returns the command that hands a restoring room to owner, and keeps it restoring.
func NewRestoreTransfer(owner Incarnation) Command {
	return Command{Operation: OpTransfer, Owner: owner, View: restoreView}
}

// ExportRequest asks the leader of Shard for the next parts of the rooms in [Start, End).
// An empty End means no upper bound. The first request on a link takes a linearizable
// snapshot, which the later ones continue to read. One request is outstanding at a time.
type ExportRequest struct {
	Shard      ShardID
	Start, End RoomID
	Content    ExportContent
	// MaxRooms bounds the number of summaries.
	MaxRooms uint32
	// Since, unless it is nil, limits ExportChanges and ExportIncrement to the rooms that changed after it.
	Since *LogPosition
	// Reader identifies a continuous backup, for which the store retains recent commits under a lease.
	Reader uint64
	// RenewedLeases, unless it is empty, asks any replica to retain the commits after these positions, instead of an export.
	RenewedLeases []ShardPosition
	// NextErasure, in a renewal, is the [BackupState.NextErasure] of Reader.
	NextErasure Epoch
	// Process, in a renewal, distinguishes the processes of Reader, which the copies of a directory share.
	Process uint64
	// MinKey, in a request after the first, skips the lower keys of the room that continues. It needs [Format6].
	MinKey []byte
	// IsSuperseded, in a renewal, says that Process ends because another one has taken over its location.
	IsSuperseded bool
	// Location, in a renewal, distinguishes the copies of a directory. It is zero if unknown.
	Location uint64
}

// ContainsRoom reports whether room is in [Start, End).
func (m *ExportRequest) ContainsRoom(room RoomID) bool {
	return room >= m.Start && (m.End == "" || room < m.End)
}

// ExportContent says what an export reads of each room.
type ExportContent uint8

// With ExportIDs and ExportSizes, a reply has Summaries instead of Parts, and omits the rooms without keys.
const (
	ExportValues    ExportContent = iota
	ExportIDs                     // also omits the rooms that have deleted themselves, and reports no size
	ExportSizes                   // reports the largest rooms, in the last reply
	ExportChanges                 // fills ChangeReply.Rooms
	ExportIncrement               // fills ChangeReply.Parts
	// ExportCountedIDs has Summaries of the rooms with a counted epoch, with or without keys.
	// Only the restore of release 0.6.0 requests it.
	ExportCountedIDs
)

// RoomSummary is a room with the number and the size of its stored keys and values.
type RoomSummary struct {
	Room      RoomID `json:"room"`
	KeyCount  int    `json:"key_count"`
	ByteCount int    `json:"byte_count"`
}

func (s *RoomSummary) VisitFields(c *wire.Codec) {
	wire.String(c, &s.Room)
	wire.Int(c, &s.KeyCount)
	wire.Int(c, &s.ByteCount)
}

// KeepLargest sorts rooms by descending size, and returns at most limit of them.
func KeepLargest(rooms []RoomSummary, limit int) []RoomSummary {
	slices.SortFunc(rooms, func(a, b RoomSummary) int { return cmp.Or(b.ByteCount-a.ByteCount, cmp.Compare(a.Room, b.Room)) })
	return rooms[:min(len(rooms), limit)]
}

func (*ExportRequest) Type() MessageType { return TypeExportRequest }

func (m *ExportRequest) VisitFields(c *wire.Codec) {
	wire.Uint(c, &m.Shard)
	wire.String(c, &m.Start)
	wire.String(c, &m.End)
	if c.HasMore() {
		wire.Uint(c, &m.Content)
		wire.Uint(c, &m.MaxRooms)
	}
	if c.HasMore() {
		wire.Optional(c, &m.Since)
	}
	if c.HasMore() {
		if m.Since != nil {
			m.Since.Origin.VisitFields(c)
		}
		wire.Uint(c, &m.Reader)
		wire.List(c, &m.RenewedLeases)
	}
	hasLastFields := m.IsSuperseded || m.Location != 0
	if c.HasMoreIf(m.NextErasure != 0 || len(m.MinKey) > 0 || hasLastFields) {
		wire.Uint(c, &m.NextErasure)
		wire.Fixed64(c, &m.Process)
	}
	if c.HasMoreIf(len(m.MinKey) > 0 || hasLastFields) {
		wire.Bytes(c, &m.MinKey)
	}
	if c.HasMoreIf(hasLastFields) {
		wire.Bool(c, &m.IsSuperseded)
	}
	if c.HasMoreIf(m.Location != 0) {
		wire.Fixed64(c, &m.Location)
	}
}

// ExportReply answers an ExportRequest. Rooms are in the order of their IDs.
type ExportReply struct {
	// Error, unless it is empty, says why this link cannot continue. Another one may.
	Error  string
	Parts  []RoomPart
	IsLast bool
	// RestoringRooms are omitted from Parts, because their keys may be incomplete.
	RestoringRooms []RoomID
	Summaries      []RoomSummary
	// Changes is nil unless the request was for changes, and the store's release has an index of them.
	Changes *ChangeReply
}

func (*ExportReply) Type() MessageType { return TypeExportReply }

func (m *ExportReply) VisitFields(c *wire.Codec) {
	wire.String(c, &m.Error)
	wire.List(c, &m.Parts)
	wire.Bool(c, &m.IsLast)
	wire.ListFunc(c, &m.RestoringRooms, wire.String)
	if c.HasMore() {
		wire.List(c, &m.Summaries)
	}
	if c.HasMore() {
		wire.Optional(c, &m.Changes)
	}
	if m.Changes != nil && c.HasMore() {
		m.Changes.Position.Origin.VisitFields(c)
	}
}

// RoomPart is consecutive keys of a room, with the fields of its header that a
// restore needs. Its encoding is also that of a record in a backup file.
type RoomPart struct {
	Room RoomID
	// Index numbers the parts of one snapshot of the room, from 0.
	Index     uint32
	Epoch     Epoch
	AlarmTime int64
	Schema    uint32
	Streams   []StreamState
	// Page.More is set unless this is the room's last part.
	Page Page
}

func (p *RoomPart) VisitFields(c *wire.Codec) {
	wire.String(c, &p.Room)
	wire.Uint(c, &p.Index)
	wire.Uint(c, &p.Epoch)
	wire.Int(c, &p.AlarmTime)
	wire.Uint(c, &p.Schema)
	wire.List(c, &p.Streams)
	p.Page.VisitFields(c)
}

// Fence tells a host that Room has reached Epoch, which an idle owner would not
// notice. The host drops any earlier ownership, and then sends the message back.
type Fence struct {
	Room  RoomID
	Epoch Epoch
}

func (*Fence) Type() MessageType { return TypeFence }

func (m *Fence) VisitFields(c *wire.Codec) {
	wire.String(c, &m.Room)
	wire.Uint(c, &m.Epoch)
}
