// Package whiteboard is a shared whiteboard: a map of JSON values that clients edit
// together, with nested child objects for its chat log and embedded documents.
//
// README.md in this directory specifies its frames. Every edit, on any object, adds
// 1 to the room's version, so a client can verify that it missed nothing.
package whiteboard

import (
	"encoding/binary"
	"errors"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/examples/whiteboard/web"
)

// Type is the room type "whiteboard".
var Type = &roomd.Type{
	Name:       "whiteboard",
	New:        newBoard,
	ChildTypes: []*roomd.Type{{Name: documentTypeName, New: newDocument}},
	DevPage:    web.Files,

	OpenSendsSnapshot: true,
	ResumeGracePeriod: 10 * time.Second,
}

const documentTypeName = "document"

// The storage keys. The version sorts first, so it loads with the room's first page.
const (
	versionKey  = "V" // on the root: 8 bytes, big-endian
	entryPrefix = "e" // + key: the JSON value
)

// frameBufferSize is the size of the stack buffer in which small frames are encoded.
const frameBufferSize = 512

// board is the root object. It handles every socket, and is a document itself.
type board struct {
	document
	version uint64
	size    sizeEstimate
}

func newBoard(room roomd.Object) (roomd.Handler, error) {
	stored, err := room.Storage().Get(versionKey)
	if err != nil || stored == nil {
		return &board{}, err
	}
	return &board{version: binary.BigEndian.Uint64(stored)}, nil
}

// cursorRelay lets gateways publish the usual form of a cursor command. Other forms reach OnFrame.
var cursorRelay = roomd.PresenceRelay{
	Match:      roomd.FramePattern{`{"op":"cursor","value":`},
	JSONPrefix: []string{`{"type":"cursor","socket":"`, `","value":`},
}

func (b *board) OnOpen(room roomd.Object, socket roomd.Socket, _ *roomd.Request) error {
	entries, err := b.snapshot.getParts(room)
	if err != nil {
		return err
	}
	if err := socket.RelayPresence(cursorRelay); err != nil {
		return err
	}
	return sendSnapshot(socket, `"socket":"`+socket.ID()+`"`, "", revision{b.version, room.Epoch()}, entries)
}

func (b *board) OnClose(room roomd.Object, socket roomd.Socket, _ roomd.CloseStatus) error {
	if !socket.MayHavePresence() {
		if isLarge, err := b.size.isLargeAtClose(room); isLarge || err != nil {
			return err
		}
	}
	return room.Broadcast(roomd.Text(`{"type":"leave","socket":"` + socket.ID() + `"}`))
}

func (b *board) OnFrame(room roomd.Object, socket roomd.Socket, frame roomd.Frame) error {
	var command command
	err := command.parseFrame(frame)
	if err == nil {
		if err = b.runCommand(room, socket, &command); !isRefusal(err) {
			return err
		}
	}
	return socket.Send(roomd.Frame{Data: encodeError(command.id, err)})
}

// isRefusal reports whether err is that of a command without effect, so that the socket can stay open.
func isRefusal(err error) bool {
	return errors.Is(err, roomd.ErrLimitExceeded) || errors.Is(err, errMergeRefused) || errors.Is(err, errDuplicateRefused)
}

func (b *board) runCommand(room roomd.Object, socket roomd.Socket, command *command) error {
	switch command.op {
	case opCursor:
		return socket.SetPresence(roomd.Text(strings.Join(cursorRelay.JSONPrefix, socket.ID()) + string(command.value) + "}"))
	case opGet:
		return b.handleGet(room, socket, command)
	case opMerge:
		return b.handleMerge(room, socket, command)
	case opDuplicate:
		return b.handleDuplicate(room, socket, command)
	default:
		return b.handleEdit(room, socket, command)
	}
}

func (b *board) handleEdit(room roomd.Object, socket roomd.Socket, command *command) error {
	object, target, err := b.resolvePath(room, command.object, ensureDocument)
	if err != nil {
		return err
	}
	if err := target.applyEdit(object, command, b.version+1); err != nil {
		return err
	}
	if err := b.publishEdit(room, socket, command, object.Epoch()); err != nil {
		// Only a failed turn reverts the edit, so OnFrame must not see ErrLimitExceeded.
		return errors.New("whiteboard: publish an edit: " + err.Error())
	}
	return nil
}

// publishEdit counts, acknowledges and broadcasts an edit that has been applied.
func (b *board) publishEdit(room roomd.Object, socket roomd.Socket, command *command, epoch uint64) error {
	if err := b.incrementVersion(room); err != nil {
		return err
	}
	buffer, current := make([]byte, 0, frameBufferSize), revision{b.version, epoch}
	if err := socket.Send(roomd.Frame{Data: appendAck(buffer, command, current)}); err != nil {
		return err
	}
	if err := room.BroadcastExcept(socket, roomd.Frame{Data: appendUpdate(buffer, command, current)}); err != nil {
		return err
	}
	return sendMentions(room, socket, command)
}

func (b *board) incrementVersion(room roomd.Object) error {
	b.version++
	return room.Storage().Put(versionKey, binary.BigEndian.AppendUint64(make([]byte, 0, 8), b.version))
}

func (b *board) handleGet(room roomd.Object, socket roomd.Socket, command *command) error {
	fields := `"id":` + command.id
	object, target, err := b.resolvePath(room, command.object, roomd.Object.GetChild)
	if errors.Is(err, roomd.ErrNotFound) {
		return sendSnapshot(socket, fields, command.object, revision{b.version, room.Epoch()}, nil)
	} else if err != nil {
		return err
	}
	var entries []roomd.Part
	var hasMore bool
	if command.page == (roomd.Range{}) {
		entries, err = target.snapshot.getParts(object)
	} else {
		entries, hasMore, err = encodePage(object, command.page)
	}
	if err != nil {
		return err
	}
	if hasMore {
		fields += `,"more":true`
	}
	return sendSnapshot(socket, fields, command.object, revision{b.version, object.Epoch()}, entries)
}

// resolvePath follows path from the root, with one call of getChild per element.
func (b *board) resolvePath(
	room roomd.Object, path string, getChild func(parent roomd.Object, name string) (roomd.Object, error),
) (object roomd.Object, target *document, err error) {
	if path == "" {
		return room, &b.document, nil
	}
	object = room
	for name := range strings.SplitSeq(path, "/") {
		if object, err = getChild(object, name); err != nil {
			return object, nil, err
		}
	}
	target, err = roomd.GetInstance[*document](object)
	return object, target, err
}

func ensureDocument(parent roomd.Object, name string) (roomd.Object, error) {
	return parent.EnsureChild(documentTypeName, name)
}
