package whiteboard

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/mabrook-studio/roomd"
)

// A copy needs no token, so the board chooses its target: a new, random ID that extends the board's own.
// A client can thus neither overwrite a room nor occupy an ID of its choice, and a token's room_prefixes grant the duplicate too.
const (
	duplicateInfix      = "-copy-"
	duplicateSuffixSize = 10
)

var errDuplicateRefused = errors.New("op duplicate is refused")

// handleDuplicate tags the socket with the suffix of the duplicate's ID, until the result is known. A copy has no tags.
func (b *board) handleDuplicate(room roomd.Object, socket roomd.Socket, command *command) error {
	tags, err := socket.GetTags()
	if err != nil {
		return err
	}
	if len(tags) > 0 {
		return fmt.Errorf("%w: the socket's previous duplicate has not finished", errDuplicateRefused)
	}
	suffix := strings.ToLower(rand.Text()[:duplicateSuffixSize])
	id := room.RoomID() + duplicateInfix + suffix
	if err := room.CopyTo(room.TypeName() + "/" + id); err != nil {
		return fmt.Errorf("%w: %w", errDuplicateRefused, err)
	}
	reply := gjson.AppendJSONString([]byte(`{"type":"duplicating","id":`+command.id+`,"room":`), id)
	return errors.Join(socket.SetTags(suffix), socket.Send(roomd.Frame{Data: append(reply, '}')}))
}

// OnCopyResult implements [roomd.CopyResultHandler].
func (b *board) OnCopyResult(room roomd.Object, result roomd.CopyResult) error {
	_, id, _ := strings.Cut(result.Address, "/")
	frame := gjson.AppendJSONString([]byte(`{"type":"duplicated","room":`), id)
	if result.Err != nil {
		frame = gjson.AppendJSONString(append(frame, `,"error":`...), result.Err.Error())
	}
	frame = append(frame, '}')
	for socket, err := range room.ListSockets(id[len(id)-duplicateSuffixSize:]) {
		if err != nil {
			return err
		}
		return errors.Join(socket.SetTags(), socket.Send(roomd.Frame{Data: frame}))
	}
	return nil
}
