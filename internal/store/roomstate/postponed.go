package roomstate

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// maxPostponedBytes bounds the postponed commands of a shard, which each of its checkpoints stores.
const maxPostponedBytes = 16 << 20

// postponedCommands has the committed commands of a shard whose rooms' headers were unreadable. It is normally empty.
//
// Invariant: a room with postponed commands is not in memory, and nothing reads it until they are applied. They are part
// of the shard's state, in checkpoints and snapshots, so the replica serves its other rooms, and loses nothing if the read error ends.
//
// Suppose that a shard has two voters, and a block of headers is corrupt on the follower. The leader commits
// to a room of that block. If the follower stopped, the shard would have no quorum.
//
// A copy of the value stays valid, because a checkpoint may be reading it.
type postponedCommands struct {
	rooms []postponedRoom
	// isUsed stays set once rooms has had an element, because older tables may still have its commands.
	isUsed bool
}

type postponedRoom struct {
	id protocol.RoomID
	// tombstoneRevision is that of the shard at the first command, which depends on the tombstone if it creates the room.
	tombstoneRevision uint64
	commands          []postponedCommand
	byteCount         int
}

type postponedCommand struct {
	index   uint64
	encoded []byte
}

func (p *postponedCommands) VisitFields(c *wire.Codec) {
	wire.Bool(c, &p.isUsed)
	wire.ListFunc(c, &p.rooms, func(c *wire.Codec, r *postponedRoom) {
		wire.String(c, &r.id)
		wire.Uint(c, &r.tombstoneRevision)
		wire.Int(c, &r.byteCount)
		wire.ListFunc(c, &r.commands, func(c *wire.Codec, command *postponedCommand) {
			wire.Uint(c, &command.index)
			wire.Bytes(c, &command.encoded)
		})
	})
}

func (p *postponedCommands) findRoom(id protocol.RoomID) (index int) {
	return slices.IndexFunc(p.rooms, func(r postponedRoom) bool { return r.id == id })
}

// checkNone fails if a room that matches has postponed commands.
func (p *postponedCommands) checkNone(matches func(protocol.RoomID) bool) error {
	for _, r := range p.rooms {
		if matches(r.id) {
			return fmt.Errorf("roomstate: the header of room %q is unreadable", r.id)
		}
	}
	return nil
}

func (s *shard) getTombstoneRevision() uint64 {
	if s.tombstone == nil {
		return 0
	}
	return s.tombstone.Revision
}

// postponeCommand reports whether it has stored command, for which getRoom has failed. A pruning changes the
// tombstone by the room's header, and later commands of other rooms depend on that, so it cannot wait.
func (m *Machine) postponeCommand(s *shard, index uint64, command *protocol.Command, encoded []byte) bool {
	p, totalBytes := &s.coverage.postponed, len(encoded)
	for _, r := range p.rooms {
		totalBytes += r.byteCount
	}
	isShardIntact := m.shards[s.id] == s
	if !isShardIntact || command.Room == "" || command.Operation == protocol.OpPrune ||
		totalBytes > maxPostponedBytes || m.config.GetFormat() < protocol.Format7 {
		return false
	}
	p.rooms, p.isUsed = slices.Clone(p.rooms), true
	if p.findRoom(command.Room) < 0 {
		m.config.Logger.Error("postponing the commands of a room whose header is unreadable", "shard", s.id, "room", command.Room)
		p.rooms = append(p.rooms, postponedRoom{id: command.Room, tombstoneRevision: s.getTombstoneRevision()})
	}
	r := &p.rooms[p.findRoom(command.Room)]
	r.commands = append(r.commands, postponedCommand{index, bytes.Clone(encoded)})
	r.byteCount += len(encoded)
	return true
}

var errTombstoneChanged = errors.New("the postponed creation of a room depends on an earlier tombstone")

// applyPostponedCommands follows the reading of r. After an error, the shard is damaged.
func (m *Machine) applyPostponedCommands(r *room) error {
	s := r.shard
	p := &s.coverage.postponed
	roomIndex := p.findRoom(r.id)
	if roomIndex < 0 {
		return nil
	}
	postponed := p.rooms[roomIndex]
	if !r.header.Exists() && postponed.tombstoneRevision != s.getTombstoneRevision() {
		m.markDamaged(s.id, errTombstoneChanged)
		return errDamaged
	}
	p.rooms = slices.Delete(slices.Clone(p.rooms), roomIndex, roomIndex+1)
	m.addDirtyBytes(s, postponed.byteCount)
	m.dropHistory(s) // It is in log order.
	for _, stored := range postponed.commands {
		var command protocol.Command
		if err := wire.Decode(stored.encoded, &command); err != nil {
			m.markDamaged(s.id, fmt.Errorf("decode a postponed command: %w", err))
			return errDamaged
		}
		m.executeCommand(r, stored.index, &command, stored.encoded)
	}
	return nil
}

// retryPostponedRooms applies the commands of the rooms that have become readable. It returns an error other than corruption, if there is one.
func (m *Machine) retryPostponedRooms(s *shard) (failure error) {
	for _, r := range s.coverage.postponed.rooms {
		_, err := m.getRoom(s, r.id)
		if m.shards[s.id] != s {
			return errDamaged
		}
		if err != nil && !isCorruption(err) {
			failure = err
		}
	}
	return failure
}

func (m *Machine) retryPostponedShards() {
	for _, id := range slices.Sorted(maps.Keys(m.shards)) {
		_ = m.retryPostponedRooms(m.getShard(id)) // The next health check repeats it.
	}
}
