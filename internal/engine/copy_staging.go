package engine

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// The target of a copy gets one part of the source's snapshot per turn, between its other events, and stages it:
// it stores each key behind stagingPrefix. A room without a root needs no such prefix, except for the root's record and the timers.
//
// Invariant: no handler can reach a staged key, and discarding them all leaves the room as it was before the copy.
//
// For example, the host crashes after 3 of 8 parts. The sender offers its message to the next owner, which reads
// a new snapshot. The turn of its part 0 discards the 3 parts. If no message comes, a timer does.

const (
	copyStateKey  = "a\x05" // copyState
	stagingPrefix = "r"     // + the key that the entry gets
	// stagingTimeout is the period of the timer that discards a copy without progress.
	stagingTimeout = time.Minute
)

// copyState exists from the first part of a copy until the end of its installation. A room has one such copy at a time.
type copyState struct {
	sender    protocol.RoomID
	messageID protocol.MessageID
	nextIndex uint32
	// prefix is that of the target object.
	prefix string
	// anchorID is the ID that the object of [copyTarget.anchor] must keep.
	anchorID uint64
	// isInPlace says that the room had no root, so the keys of objects are staged without stagingPrefix.
	isInPlace bool
	// size is that of the staged keys of objects, as the storageMeter will count them.
	size int64
	// hasContent says that the source has a key, a child or an alarm.
	hasContent bool
	// timerTime is that of the timer of kind timerCopy, and hasProgress says that a part has arrived since that was set.
	timerTime   int64
	hasProgress bool
	// cursor is the staged key at which the installation continues.
	cursor string
}

func (s *copyState) VisitFields(c *wire.Codec) {
	wire.String(c, &s.sender)
	s.messageID.VisitFields(c)
	wire.Uint(c, &s.nextIndex)
	wire.String(c, &s.prefix)
	wire.Uint(c, &s.anchorID)
	wire.BoolPair(c, &s.isInPlace, &s.hasContent)
	wire.Int(c, &s.size)
	wire.Int(c, &s.timerTime)
	wire.Bool(c, &s.hasProgress)
	wire.String(c, &s.cursor)
}

// copyRejectedError ends a copy for good, and leaves its target unchanged.
type copyRejectedError struct {
	rejection protocol.CopyRejection
	reason    string
}

func (e *copyRejectedError) Error() string { return e.reason }

func rejectCopy(rejection protocol.CopyRejection, format string, args ...any) error {
	return &copyRejectedError{rejection, fmt.Sprintf(format, args...)}
}

// errCopyInterrupted has the host start again, with another snapshot.
var errCopyInterrupted = errors.New("roomd: the copy was interrupted")

// receiveCopy handles an admitted delivery of a copy. Without a part, it only checks the target, and asks the host for the parts.
func (r *room) receiveCopy(input *app.MessageEvent, failureCount int) error {
	if r.record.isInstallingCopy { // Its step has failed: see continueInstallation.
		return errStorageFull
	}
	message := &input.Delivery.Message
	target, err := r.findCopyTarget(message)
	if err == nil && input.Part != nil {
		err = r.stagePart(message, &target, input.Part)
	}
	switch rejected, isRejected := errors.AsType[*copyRejectedError](err); {
	case isRejected:
		var state copyState
		if r.readRecord(copyStateKey, &state) && state.isFor(message) {
			r.discardStagedCopy(&state)
		}
		r.writeReceipt(message, receipt{state: receiptRejected, reason: rejected.reason, copyRejection: rejected.rejection})
		r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageRejected, Reason: rejected.reason, CopyRejection: rejected.rejection})
	case errors.Is(err, errSourceStale):
		r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageSourceStale})
	case errors.Is(err, errCopyInterrupted):
		r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageRetry})
	case err != nil:
		return err
	case input.Part != nil && input.Part.IsLast:
		r.writeReceipt(message, receipt{state: receiptCopied})
		r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageCopied})
	default:
		if input.Part == nil {
			r.writeReceipt(message, receipt{state: receiptCopying, failureCount: failureCount})
		}
		r.setMessageOutcome(protocol.MessageOutcome{Status: protocol.MessageCopying})
	}
	return nil
}

func (s *copyState) isFor(message *protocol.RoomMessage) bool {
	return s.sender == message.Sender && s.messageID == message.ID
}

// copyTarget is where a copy goes, as of the current turn.
type copyTarget struct {
	// anchor is the object that a restore replaces, or the parent of a new child. It is nil for a new root.
	anchor *objectState
	// parent is nil for a root.
	parent *objectState
	name   string
}

func (t *copyTarget) getAnchorID() uint64 {
	if t.anchor == nil {
		return 0
	}
	return t.anchor.record.id
}

func (t *copyTarget) getDepth() int {
	if t.parent == nil {
		return 0
	}
	return t.parent.depth + 1
}

// findCopyTarget runs for each part, because the room's other events can create or delete the target meanwhile.
func (r *room) findCopyTarget(message *protocol.RoomMessage) (target copyTarget, err error) {
	path := message.ReceiverPath
	address := protocol.FormatAddress(r.config.ID, path)
	slashIndex := strings.LastIndexByte(path, '/')
	target.name = path[slashIndex+1:]
	switch {
	case message.Copy.IsRestore:
		if target.anchor, err = r.findObject(path); err != nil {
			return target, err
		}
		if target.getAnchorID() != message.Copy.SenderID {
			return target, rejectCopy(protocol.CopyNotFound, "the target %q was deleted", address)
		}
		target.parent = target.anchor.parent
	case path == "":
		if r.isRootInUse() {
			return target, rejectCopy(protocol.CopyTargetExists, "the room %q is in use", address)
		}
	default:
		if target.parent, err = r.findObject(path[:max(slashIndex, 0)]); err != nil {
			return target, err
		}
		if target.anchor = target.parent; target.parent == nil {
			return target, rejectCopy(protocol.CopyNotFound, "the target %q has no parent", address)
		}
		if _, exists := target.parent.findChildPrefix(target.name); exists {
			return target, rejectCopy(protocol.CopyTargetExists, "there is a child at %q", address)
		}
	}
	return target, nil
}

// isRootInUse is false for a room that clients have only visited, because pruning can remove that at any time.
func (r *room) isRootInUse() bool {
	var root objectRecord
	hasRoot := r.readRecord(rootPrefix+objectRecordInfix, &root) // Without one, its keys are a staged copy.
	for range r.scanStoredCloses(rootPrefix) {
		return true
	}
	return root.alarmTime != 0 || r.readMessageState().pendingCount > 0 ||
		hasRoot && r.hasKeyInRange(rootPrefix+childNameInfix, getPrefixEnd(rootPrefix)) ||
		r.hasKeyInRange(socketPrefix, getPrefixEnd(socketPrefix)) || r.hasKeyInRange(taskPrefix, getPrefixEnd(taskPrefix))
}

func (r *room) hasKeyInRange(start, end string) bool {
	for range r.cache.Ascend(start, end) {
		return true
	}
	return false
}

// stagePart also begins the installation after the last part.
func (r *room) stagePart(message *protocol.RoomMessage, target *copyTarget, part *app.CopyPart) error {
	var state copyState
	hasState := r.readRecord(copyStateKey, &state)
	if part.Index == 0 {
		if err := r.checkCopySource(message, target, part); err != nil {
			return err
		}
		if hasState {
			r.discardStagedCopy(&state)
		}
		state = r.beginStaging(message, target, !hasState || state.isInPlace)
	}
	if !state.isFor(message) || state.nextIndex != part.Index || state.anchorID != target.getAnchorID() {
		return errCopyInterrupted
	}
	err := r.stageEntries(&state, target, part.Entries)
	state.nextIndex, state.hasProgress = part.Index+1, true
	r.writeRecord(copyStateKey, &state) // also after an error, whose handling needs it
	if err != nil || !part.IsLast {
		return err
	}
	// Pruning can remove an empty room at any time, so the outcome must not depend on whether it has.
	if message.Copy.IsRestore && target.parent == nil && !state.hasContent {
		return rejectCopy(protocol.CopyNotFound, "the source %q is empty", message.Copy.Source)
	}
	r.turn.requiredSchema = max(r.turn.requiredSchema, part.Schema)
	return r.beginInstallation(message, &state, target)
}

func (r *room) beginStaging(message *protocol.RoomMessage, target *copyTarget, mayStageInPlace bool) copyState {
	state := copyState{sender: message.Sender, messageID: message.ID, prefix: rootPrefix, anchorID: target.getAnchorID()}
	if target.parent == nil {
		_, hasRoot := r.cache.Get(rootPrefix + objectRecordInfix)
		state.isInPlace = mayStageInPlace && !hasRoot
	} else {
		encodedID := encodeChildID(r.allocateID())
		if message.Copy.IsRestore {
			encodedID = target.anchor.prefix[len(target.parent.prefix+descendantInfix):]
		}
		state.prefix = target.parent.prefix + descendantInfix + encodedID
		r.stageKey(&state, target.parent.getChildNameKey(target.name), []byte(encodedID))
	}
	r.setCopyTimer(&state, r.turn.getUnixMilli()+stagingTimeout.Milliseconds())
	return state
}

func (r *room) stageEntries(state *copyState, target *copyTarget, entries []protocol.Entry) error {
	for _, entry := range entries {
		key, value := app.ParseObjectKey(entry.Key), entry.Value
		if depth := target.getDepth() + key.Depth; depth > MaxChildDepth {
			return rejectCopy(protocol.CopyLimitExceeded, "child depth of the copy is %d, maximum is %d", depth, MaxChildDepth)
		}
		if string(entry.Key[key.PrefixSize:]) == objectRecordInfix {
			value = r.convertObjectRecord(state, target, entry, key)
			if target.parent == nil { // A room that is at its limit must fit in a copy, whose IDs and epochs can be longer.
				state.size -= int64(max(len(value)-len(entry.Value), 0))
			}
		} else {
			state.hasContent = true
		}
		r.stageKey(state, state.prefix+string(entry.Key), value)
	}
	return r.checkCopySize(state.size)
}

func (r *room) checkCopySize(size int64) error {
	if limit := r.definition.maxStorageSize; size > limit {
		return rejectCopy(protocol.CopyLimitExceeded, "room storage size with the copy is at least %d, maximum is %d", size, limit)
	}
	return nil
}

// convertObjectRecord returns the record that an object has in the target, and stages the timer of its alarm.
//
// A descendant can get the prefix of one that it replaces. Its new ID keeps the tasks and messages of that one from reaching it.
func (r *room) convertObjectRecord(state *copyState, target *copyTarget, entry protocol.Entry, key app.ObjectKey) []byte {
	var record objectRecord
	r.decodeRecord(string(entry.Value), &record)
	record.id, record.creationEpoch, record.hasCopyMark = r.allocateID(), r.config.Epoch, r.definition.hasDeletionRecords
	if key.Depth > 0 {
		record.parentPrefix = state.prefix + string(entry.Key[:key.ParentPrefixSize])
	} else if target.parent != nil {
		record.parentPrefix, record.name = target.parent.prefix, target.name
	}
	if isRestoredObject := key.Depth == 0 && target.anchor != target.parent; isRestoredObject {
		record.id = state.anchorID
	}
	if record.alarmTime != 0 {
		state.hasContent = true
		r.putKey(stagingPrefix+timer{record.alarmTime, timerAlarm, state.prefix + string(entry.Key[:key.PrefixSize])}.toKey(), "")
	}
	return wire.Append(nil, &record)
}

// stageKey stages a key of an object.
func (r *room) stageKey(state *copyState, key string, value []byte) {
	state.size += int64(len(key) + len(value))
	if !state.isInPlace || key == rootPrefix+objectRecordInfix {
		key = stagingPrefix + key
	}
	entry := key + string(value) // The cache and the commit share this one allocation.
	r.putKey(entry[:len(key)], entry[len(key):])
}

// setCopyTimer moves the timer. The caller saves state.
func (r *room) setCopyTimer(state *copyState, dueTime int64) {
	if state.timerTime != 0 {
		r.deleteTimer(timer{time: state.timerTime, kind: timerCopy})
	}
	if state.timerTime = dueTime; dueTime != 0 {
		r.addTimer(timer{time: dueTime, kind: timerCopy})
	}
}

// checkCopyProgress handles the timer of kind timerCopy.
func (r *room) checkCopyProgress() {
	var state copyState
	switch {
	case !r.readRecord(copyStateKey, &state):
	case r.record.isInstallingCopy: // Full storage has stopped the installation.
		r.setCopyTimer(&state, r.turn.getUnixMilli()+storageFullRetryDelay.Milliseconds())
		r.writeRecord(copyStateKey, &state)
	case state.hasProgress:
		state.hasProgress = false
		r.setCopyTimer(&state, r.turn.getUnixMilli()+stagingTimeout.Milliseconds())
		r.writeRecord(copyStateKey, &state)
	default:
		r.discardStagedCopy(&state)
	}
}

// discardCopyInPlace precedes any use of the root's key range. The copy then starts again, and finds whether the room is in use.
// An empty state remains until its timer, so that the next attempt stages behind the prefix even if the root is deleted again.
func (r *room) discardCopyInPlace() {
	var state copyState
	if r.readRecord(copyStateKey, &state) && state.isInPlace {
		r.discardStagedCopy(&state)
		var empty copyState
		r.setCopyTimer(&empty, r.turn.getUnixMilli()+stagingTimeout.Milliseconds())
		r.writeRecord(copyStateKey, &empty)
	}
}

func (r *room) discardStagedCopy(state *copyState) {
	if state.isInPlace {
		r.deleteKeyRange(rootPrefix, getPrefixEnd(rootPrefix))
	}
	r.deleteCopyState(state)
}

func (r *room) deleteCopyState(state *copyState) {
	r.deleteKeyRange(stagingPrefix, getPrefixEnd(stagingPrefix))
	r.deleteKey(copyStateKey)
	r.setCopyTimer(state, 0)
}
