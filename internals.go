package roomd

import (
	"bytes"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxSharedInlineSize is the size of a turn from which its shared frames are blobs until inlineSharedFrames.
	maxSharedInlineSize = MaxTurnSize / 4
	// minSharedBlobSize excludes the frames that are no larger than the marker of a blob.
	minSharedBlobSize = 128
)

func init() {
	app.Internals.SendSharedParts = func(socket, parts any) error { return socket.(Socket).sendSharedParts(parts.([]Part)) }
	app.Internals.WriteAsMigration = func(object any, write func() error) error { return object.(Object).writeAsMigration(write) }
	app.Internals.DescribeRoom = func(object any) (protocol.RoomID, protocol.RoomHistory) { return object.(Object).describeRoom() }
	app.Internals.EnableDeletionRecords = func(definition any) { definition.(*Type).needsDeletionRecords = true }
	app.Internals.DiscardRepetitions = func(socket any, pattern []string, tag string) error {
		return socket.(Socket).discardRepetitions(pattern, tag)
	}
	app.Internals.FindDeletionTime = func(object any) int64 { return object.(Object).findDeletionTime() }
}

func (o Object) describeRoom() (id protocol.RoomID, history protocol.RoomHistory) {
	if current := o.state.room.turn.history; current != nil {
		history = *current
	}
	return o.state.room.config.ID, history
}

func (o Object) writeAsMigration(write func() error) error {
	t := &o.state.room.turn
	t.exemptWriteDepth++
	defer func() { t.exemptWriteDepth-- }()
	return write()
}

func (s Socket) sendSharedParts(parts []Part) error {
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
