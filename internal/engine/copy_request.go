package engine

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// A copy is a message to its target, which for RestoreFrom is the sender itself. The message's receipt makes
// it happen once, and its outcome is reported like a failure. This file is the sender's side.
// copy_staging.go receives the source's keys, and copy_installation.go makes them the target's.

// Package roomd exports and documents these errors.
var (
	ErrTargetExists    = errors.New("roomd: the target of the copy exists")
	ErrCopyUnconfirmed = errors.New("roomd: copy unconfirmed")
)

var copyRejectionErrors = map[protocol.CopyRejection]error{
	protocol.CopyRejectedOther: errors.New("roomd: copy rejected"),
	protocol.CopyTargetExists:  ErrTargetExists,
	protocol.CopyNotFound:      ErrNotFound,
	protocol.CopyLimitExceeded: ErrLimitExceeded,
}

// CopyResult is the counterpart of roomd.CopyResult, which documents it.
type CopyResult struct {
	Address   string
	IsRestore bool
	Err       error
}

func (o Object) CopyTo(address string) error {
	target, path, err := o.parseCopyAddress(address)
	if err != nil {
		return err
	}
	request := &protocol.CopyRequest{Source: o.state.room.config.ID, SourcePath: o.state.path, SenderID: o.state.record.id}
	return o.storeMessage(protocol.RoomMessage{Receiver: target, ReceiverPath: path, Copy: request})
}

func (o Object) RestoreFrom(address string) error {
	source, path, err := o.parseCopyAddress(address)
	if err != nil {
		return err
	}
	request := &protocol.CopyRequest{Source: source, SourcePath: path, IsRestore: true, SenderID: o.state.record.id}
	return o.storeMessage(protocol.RoomMessage{Receiver: o.state.room.config.ID, ReceiverPath: o.state.path, Copy: request})
}

// parseCopyAddress returns the other end of a copy. Only the rooms of one type share their schemas and child types.
func (o Object) parseCopyAddress(address string) (room protocol.RoomID, path string, err error) {
	room, path, err = ParseAddress(address)
	if err = cmp.Or(o.checkHandle(), err); err != nil {
		return "", "", err
	}
	switch ownRoom := o.state.room.config.ID; {
	case room.Type() != ownRoom.Type():
		err = fmt.Errorf("roomd: address %q of a copy must have the room type %q", address, ownRoom.Type())
	case (path == "") != (o.state.path == ""):
		err = fmt.Errorf("roomd: address %q and %q must both be roots or both be children",
			address, protocol.FormatAddress(ownRoom, o.state.path))
	case room == ownRoom && path == o.state.path:
		err = fmt.Errorf("roomd: address %q of a copy is that of the object itself", address)
	}
	return room, path, err
}

func buildCopyResult(message *protocol.RoomMessage, outcome protocol.MessageOutcome) CopyResult {
	result := CopyResult{Address: protocol.FormatAddress(message.Receiver, message.ReceiverPath), IsRestore: message.Copy.IsRestore}
	if result.IsRestore {
		result.Address = protocol.FormatAddress(message.Copy.Source, message.Copy.SourcePath)
	}
	switch outcome.Status {
	case protocol.MessageCopied:
	case protocol.MessageRejected:
		result.Err = fmt.Errorf("%w: %s", copyRejectionErrors[outcome.CopyRejection], outcome.Reason)
	default:
		result.Err = fmt.Errorf("%w: %s", ErrCopyUnconfirmed, outcome.Reason)
	}
	return result
}

// TakeCopyMark reports whether a copy has created or replaced the object since the previous call.
// Only rooms that need deletion records have such marks.
func (o Object) TakeCopyMark() bool {
	if !o.state.record.hasCopyMark {
		return false
	}
	o.state.record.hasCopyMark = false
	o.state.saveRecord()
	return true
}
