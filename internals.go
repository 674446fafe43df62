package roomd

import (
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// maxSharedInlineSize is the size of a turn from which its shared frames are blobs.
	maxSharedInlineSize = MaxTurnSize / 4
	// minSharedBlobSize excludes the frames that are no larger than the marker of a blob.
	minSharedBlobSize = 128
)

func init() {
	app.Internals.SendSharedParts = func(socket, parts any) error { return socket.(Socket).sendSharedParts(parts.([]Part)) }
	app.Internals.DescribeRoom = func(object any) (protocol.RoomID, protocol.RoomHistory) { return object.(Object).describeRoom() }
}

func (o Object) describeRoom() (id protocol.RoomID, history protocol.RoomHistory) {
	if current := o.state.room.turn.history; current != nil {
		history = *current
	}
	return o.state.room.config.ID, history
}

func (s Socket) sendSharedParts(parts []Part) error {
	if s.checkHandle() == nil && s.state.room.turn.size >= maxSharedInlineSize {
		return s.sendParts(parts, minSharedBlobSize)
	}
	return s.SendParts(parts...)
}
