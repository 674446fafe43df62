package engine

import (
	"bytes"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxSharedInlineSize is the size of a turn from which its shared frames are blobs until inlineSharedFrames.
	maxSharedInlineSize = MaxTurnSize / 4
	// minSharedBlobSize excludes the frames that are no larger than the marker of a blob.
	minSharedBlobSize = 128
)

// DescribeRoom returns the ID and the history of the object's room.
func (o Object) DescribeRoom() (id protocol.RoomID, history protocol.RoomHistory) {
	if current := o.state.room.turn.history; current != nil {
		history = *current
	}
	return o.state.room.config.ID, history
}

// CheckHistory fails in a construction on the target of a move that precedes the transfer. That host lacks the room's header,
// so DescribeRoom and FindLifetimeRecord omit its history. The failure postpones the construction until the host owns the room.
func (o Object) CheckHistory() error {
	if o.state.room.turn.isSpeculative {
		return errNotOwner
	}
	return nil
}

// WriteAsMigration calls write. Full storage accepts its puts like those of Migrate, and they can exceed the room's MaxStorageSize.
func (o Object) WriteAsMigration(write func() error) error {
	t := &o.state.room.turn
	t.exemptWriteDepth++
	defer func() { t.exemptWriteDepth-- }()
	return write()
}

// WriteWithAllowance calls write, whose puts can exceed the room's MaxStorageSize by size bytes.
func (o Object) WriteWithAllowance(size int, write func() error) error {
	t := &o.state.room.turn
	t.storageAllowance += int64(size)
	defer func() { t.storageAllowance -= int64(size) }()
	return write()
}

// SendSharedParts is like SendParts, for parts that many sockets get in one turn.
// If the frame does not fit in the turn's size, it is sent as a blob, whose data does not count.
func (s Socket) SendSharedParts(parts []Part) error {
	if s.checkHandle() == nil && s.state.room.turn.size >= maxSharedInlineSize {
		s.state.room.turn.hasSharedBlobs = true
		return s.sendParts(parts, minSharedBlobSize)
	}
	return s.SendParts(parts...)
}

// inlineSharedFrames commits the small blobs that fit in the finished turn as ordinary frames, which survive a crash of the host.
func (t *turn) inlineSharedFrames() {
	if !t.hasSharedBlobs {
		return
	}
	for index := range t.outputs {
		output := &t.outputs[index]
		if blob := output.Blob; output.Kind == protocol.OutputSend && blob != nil && blob.Size <= protocol.MaxInlineSendSize && t.size+int(blob.Size) <= MaxTurnSize {
			output.Payload = bytes.Join(blob.Parts, nil)
			output.Blob = nil
			t.size += len(output.Payload)
		}
	}
}
