package engine

import (
	"errors"
	"fmt"
	"strings"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// A copy reads the stored keys of its source, which can be in the middle of an operation of several turns.
//
// Invariant: it takes only what a handler of the source could get. checkCopySource therefore applies the conditions of
// [room.loadObject]: no copy is being installed, and each ancestor exists and has been migrated. A root takes its
// unfinished migrations along, but a child cannot take those of its ancestors, which may write to it.
//
// For example, a root's MigrateStep has moved half of its keys into the child "notes" when another room restores that child.
// The target's host sends a [protocol.SourceMigration], which finishes the migration. The next snapshot has all keys.

// errSourceStale has the host request the migration of the source, and then start again.
var errSourceStale = errors.New("roomd: the source of the copy must be migrated first")

// checkCopySource examines the first part.
func (r *room) checkCopySource(message *protocol.RoomMessage, target *copyTarget, part *app.CopyPart) error {
	request := message.Copy
	address := protocol.FormatAddress(request.Source, request.SourcePath)
	var sourceRoom roomRecord
	if part.RoomRecord != nil {
		if err := wire.Decode(part.RoomRecord, &sourceRoom); err != nil || sourceRoom.layoutVersion != layoutVersion {
			return rejectCopy(protocol.CopyRejectedOther, "the source %q does not have layout version %d", address, layoutVersion)
		}
	}
	var source objectRecord
	exists := len(part.Entries) > 0 && string(part.Entries[0].Key) == objectRecordInfix
	if exists {
		r.decodeRecord(string(part.Entries[0].Value), &source)
	}
	isNewer := part.Schema > r.definition.Schema
	switch {
	case part.SourceFailure != "":
		return rejectCopy(protocol.CopyRejectedOther, "the source %q cannot be migrated: %s", address, part.SourceFailure)
	case sourceRoom.isInstallingCopy:
		return errCopyInterrupted
	case !isNewer && (r.hasStaleAncestor(part) || request.SourcePath != "" && source.conversion.isUnfinished()):
		return errSourceStale
	case !exists:
		return rejectCopy(protocol.CopyNotFound, "the source %q does not exist", address)
	case !request.IsRestore && source.id != request.SenderID:
		return rejectCopy(protocol.CopyNotFound, "the source %q was deleted", address)
	case request.IsRestore && source.typeName != target.anchor.record.typeName:
		return rejectCopy(protocol.CopyRejectedOther, "the source %q has type %q, not %q", address, source.typeName, target.anchor.record.typeName)
	case isNewer:
		return rejectCopy(protocol.CopyRejectedOther, "the source %q has schema %d, and the target's host has %d", address, part.Schema, r.definition.Schema)
	}
	return nil
}

// hasStaleAncestor reports whether application code must still migrate an ancestor of the source.
func (r *room) hasStaleAncestor(part *app.CopyPart) bool {
	for depth, value := range part.AncestorRecords {
		ancestor := objectState{room: r, definition: r.definition.Type}
		r.decodeRecord(string(value), &ancestor.record)
		if depth > 0 {
			ancestor.definition = r.definition.childTypes[ancestor.record.typeName]
		}
		if !ancestor.record.hasSchema(r.definition.Schema) && (ancestor.definition == nil || !ancestor.needsOnlySchemaRaise()) {
			return true
		}
	}
	return false
}

// migrateCopySource handles a [protocol.SourceMigration]. It creates no root.
func (r *room) migrateCopySource(delivery *protocol.MessageDelivery) error {
	if schema := r.definition.Schema; schema < delivery.SourceSchema {
		r.rejectSourceMigration(fmt.Errorf("its host has schema %d, and the target's host has %d", schema, delivery.SourceSchema))
		return nil
	}
	_, err := r.findObject(delivery.Message.ReceiverPath)
	if err == nil {
		r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageHandled})
	}
	return err
}

// rejectSourceMigration fails the copy. If that waited for a corrected build, it would replace all edits of the meantime.
func (r *room) rejectSourceMigration(cause error) {
	firstLine, _, _ := strings.Cut(fmt.Sprint(cause), "\n")
	r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageRejected, Reason: fmt.Sprintf("%.*s", maxRejectionReasonSize, firstLine)})
}
