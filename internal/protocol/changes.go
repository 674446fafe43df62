package protocol

import "github.com/mabrook-studio/roomd/internal/protocol/wire"

// LogPosition identifies a prefix of a shard's log. It means the same on every replica.
type LogPosition struct {
	// Generation rises with each forced recovery, which can discard entries and reuse their indexes.
	Generation uint64 `json:"generation"`
	// Index is that of the last entry of the prefix.
	Index uint64 `json:"index"`
	// Origin tells this prefix from another of the same length. It is zero if the store does not know it.
	// VisitFields omits it, and the enclosing value encodes it as a trailing field.
	Origin EntryOrigin `json:"origin,omitzero"`
}

func (p *LogPosition) VisitFields(c *wire.Codec) {
	wire.Uint(c, &p.Generation)
	wire.Uint(c, &p.Index)
}

// EntryOrigin identifies the last entry with commands in a prefix of a log, by who proposed it.
type EntryOrigin struct {
	// ID is a pseudorandom number that a store chooses whenever it starts to lead a shard.
	ID uint32 `json:"id"`
	// EntryCount is the number of entries with commands since then.
	EntryCount uint64 `json:"entry_count"`
}

func (l *EntryOrigin) VisitFields(c *wire.Codec) {
	wire.Uint(c, &l.ID)
	wire.Uint(c, &l.EntryCount)
}

// ShardPosition is a log index of a shard.
type ShardPosition struct {
	Shard ShardID
	Index uint64
}

func (p *ShardPosition) VisitFields(c *wire.Codec) {
	wire.Uint(c, &p.Shard)
	wire.Uint(c, &p.Index)
}

// RoomChange reports a room whose keys, alarm or schema may have changed.
type RoomChange struct {
	Room RoomID `json:"room"`
	// IsDeleted says that the room stores nothing but the records of past visits.
	IsDeleted bool `json:"deleted"`
}

func (r *RoomChange) VisitFields(c *wire.Codec) {
	wire.String(c, &r.Room)
	wire.Bool(c, &r.IsDeleted)
}

// IncrementPart is a part of a changed room. Its encoding is also that of a value in a continuous backup.
// Epoch is zero if the room was pruned.
type IncrementPart struct {
	RoomPart
	// IsDelta says that Writes, applied to the room as it was at [ExportRequest.Since], yield its keys.
	// Page then has no entries. Otherwise the pages of the room's parts have all its keys.
	IsDelta bool
	Writes  []Write
}

func (p *IncrementPart) VisitFields(c *wire.Codec) {
	p.RoomPart.VisitFields(c)
	wire.Bool(c, &p.IsDelta)
	wire.List(c, &p.Writes)
}

// ChangeReply is the part of an [ExportReply] that answers ExportChanges and ExportIncrement.
type ChangeReply struct {
	// Position is that of the export's snapshot.
	Position LogPosition
	// IsExpired says that the store does not know all changes after [ExportRequest.Since]. The export then has no rooms.
	IsExpired bool
	Rooms     []RoomChange
	Parts     []IncrementPart
}

func (r *ChangeReply) VisitFields(c *wire.Codec) {
	r.Position.VisitFields(c)
	wire.Bool(c, &r.IsExpired)
	wire.List(c, &r.Rooms)
	wire.List(c, &r.Parts)
}
