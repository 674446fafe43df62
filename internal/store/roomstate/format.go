package roomstate

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// FormatVersion numbers the encoding of keys, records, log entries and snapshot
// chunks. Entries and chunks start with it, because they travel between stores.
const FormatVersion = 1

// A Pebble key is the shard (4 bytes, big-endian), a section and the suffix given here.
const (
	sectionTombstone = 'f' // none; the value is a protocol.StoredTombstone. It sorts first, so it starts a snapshot.
	sectionIndex     = 'i' // an index key; the value is empty
	sectionChanges   = 'l' // a zero byte, the log index of a room's latest change (8 bytes) and the room ID; the value is empty
	sectionCoverage  = 'm' // none; the value is changeCoverage
	sectionOwners    = 'o' // none; the value is ownerCounts
	sectionRemnants  = 'p' // a hash of the room ID; the value is a protocol.Provenance
	sectionRecords   = 'r' // the room ID; the value is a record
	sectionValues    = 'v' // the room ID with its length, a zero byte and the room's key
	sectionPosition  = 'z' // none; it sorts last, so that a restore can append it
)

// The first byte of an index key. An 8-byte big-endian value and the room ID follow.
const (
	indexAlarm   = 'a'
	indexRelease = 'e' // the value is the generation in which the room was released
	indexOwner   = 'o'

	indexPrefixSize = 9
)

// changePrefixSize is the size of the log index in a key of the change index.
const changePrefixSize = 8

func encodeShardPrefix(shard protocol.ShardID) []byte {
	return binary.BigEndian.AppendUint32(nil, uint32(shard))
}

func encodeSectionKey(shard protocol.ShardID, section byte) []byte {
	return append(encodeShardPrefix(shard), section)
}

func encodeRecordKey(shard protocol.ShardID, room protocol.RoomID) []byte {
	return append(encodeSectionKey(shard, sectionRecords), room...)
}

func encodeIndexKey(index byte, value uint64, room protocol.RoomID) []byte {
	key := append(make([]byte, 0, indexPrefixSize+len(room)), index)
	return append(binary.BigEndian.AppendUint64(key, value), room...)
}

// keySpace is the Pebble prefix of an ordered key space: a room's values or a shard's indexes.
type keySpace []byte

func newValueSpace(shard protocol.ShardID, room protocol.RoomID) keySpace {
	return append(binary.BigEndian.AppendUint32(encodeSectionKey(shard, sectionValues), uint32(len(room))), room...)
}

func newIndexSpace(shard protocol.ShardID) keySpace { return encodeSectionKey(shard, sectionIndex) }

func (s keySpace) encodeKey(key []byte) []byte { return s.appendKey(nil, key) }

func (s keySpace) appendKey(buffer, key []byte) []byte {
	return append(append(append(buffer, s...), 0), key...)
}

func (s keySpace) decodeKey(stored []byte) []byte { return stored[len(s)+1:] }

// encodeSpan returns the Pebble keys of [start, end). An empty end means no upper bound.
func (s keySpace) encodeSpan(start, end []byte) span {
	if len(end) == 0 {
		return span{s.encodeKey(start), slices.Concat(s, []byte{1})}
	}
	return span{s.encodeKey(start), s.encodeKey(end)}
}

// record is all of a room but its values.
type record struct {
	header protocol.RoomHeader
	outbox []protocol.OutboxSegment
	// changeIndex is the log index of the room's latest change, or zero if that is unknown.
	changeIndex uint64
	// fenceCount is the number of the shard's [deferredFences] that header includes.
	fenceCount int
	// remnant is nil unless the room was pruned and has left one. It is immutable, and has its own key.
	remnant *protocol.Provenance
}

func (r *record) VisitFields(c *wire.Codec) {
	r.header.VisitFields(c)
	wire.List(c, &r.outbox)
	if c.HasMore() {
		wire.Uint(c, &r.changeIndex)
	}
	if c.HasMoreIf(r.fenceCount != 0) {
		wire.Int(c, &r.fenceCount)
	}
}

// commandLengthSize is the size of the little-endian length before each command of an entry.
const commandLengthSize = 4

// BeginEntry returns a log entry without commands, in the memory of buffer.
func BeginEntry(buffer []byte) []byte { return append(buffer[:0], FormatVersion) }

// AppendCommand appends command to entry, or to a part of one.
func AppendCommand(entry []byte, codec *wire.Codec, command *protocol.Command) []byte {
	start := len(entry)
	entry = codec.Append(append(entry, make([]byte, commandLengthSize)...), command)
	binary.LittleEndian.PutUint32(entry[start:], uint32(len(entry)-start-commandLengthSize))
	return entry
}

// cutCommand splits data into its first encoded command and the remaining bytes.
func cutCommand(data []byte) (command, rest []byte, err error) {
	if len(data) < commandLengthSize {
		return nil, nil, wire.ErrMalformed
	}
	end := commandLengthSize + int(binary.LittleEndian.Uint32(data))
	if end > len(data) {
		return nil, nil, wire.ErrMalformed
	}
	return data[commandLengthSize:end], data[end:], nil
}

// encodedCommit is the encoding of a [protocol.Command] with OpCommit.
type encodedCommit []byte

// commitPrefix decodes an encodedCommit up to the end of its writes.
type commitPrefix struct {
	writes []protocol.Write
}

func (p *commitPrefix) VisitFields(c *wire.Codec) {
	wire.Uint(c, new(protocol.Operation))
	wire.Bytes(c, new([]byte)) // Room
	wire.Uint(c, new(protocol.Epoch))
	wire.Uint(c, new(uint64)) // CommitSeq
	wire.List(c, &p.writes)
}

// stripVersion checks and removes the first byte of an entry or a chunk.
func stripVersion(data []byte, maxVersion byte) ([]byte, error) {
	if len(data) == 0 {
		return nil, wire.ErrMalformed
	}
	if data[0] < FormatVersion || data[0] > maxVersion {
		return nil, fmt.Errorf("format version %d is unknown; this build reads version %d", data[0], maxVersion)
	}
	return data[1:], nil
}
