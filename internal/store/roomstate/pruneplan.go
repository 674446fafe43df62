package roomstate

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// prunePlan builds the OpPrune of one room from its header and its keys.
type prunePlan struct {
	command protocol.Command
	history protocol.RoomHistory
	// record combines all records of the room.
	record protocol.LifetimeRecord
}

func newPrunePlan(room protocol.RoomID, header *protocol.RoomHeader, lostPeriods []protocol.LostPeriod) prunePlan {
	state, _ := header.Metadata.DecodeHostState() // The OpPrune of an unreadable state is refused.
	history := state.GetHistory(lostPeriods)
	return prunePlan{
		command: protocol.Command{Operation: protocol.OpPrune, Room: room, Epoch: header.Epoch},
		history: history,
		record:  history.GetRootRecord(),
	}
}

// addKey deletes key, and retains what the room's successor needs of value.
func (p *prunePlan) addKey(key, value []byte) error {
	p.command.Batch.Writes = append(p.command.Batch.Writes, protocol.Write{Kind: protocol.WriteDelete, Key: bytes.Clone(key)})
	switch {
	case string(key) == app.LastTaskIDKey:
		lastTaskID, _ := binary.Uvarint(value)
		p.command.NextEpoch = protocol.Epoch(lastTaskID)
	case app.IsDeletionKey(key):
		var record protocol.LifetimeRecord
		if err := wire.Decode(value, &record); err != nil {
			return fmt.Errorf("decode key %q of room %q: %w", key, p.command.Room, err)
		}
		p.record = p.record.MergePruned(record, string(key) == app.DeletionKeyPrefix)
	}
	return nil
}

// buildCommand does not allow a command that needs [protocol.Format6] before the shard has it.
func (p *prunePlan) buildCommand(tombstone *protocol.Tombstone) (_ protocol.Command, isAllowed bool) {
	// Each counted restore multiplies task IDs, so the shard's new rooms continue from a clock epoch instead.
	if epoch := p.command.Epoch; epoch.IsCounted() && epoch >= tombstone.Epoch+protocol.RestoreEpochGap/2 {
		p.command.NextEpoch = protocol.MinClockEpoch
	}
	p.command.Remnant = tombstone.SelectRemnant(&p.history, p.record)
	return p.command, tombstone.UpgradeGeneration != 0 || p.command.NextEpoch == 0 && p.command.Remnant == nil
}
