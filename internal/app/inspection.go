package app

import (
	"bytes"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Inspector is implemented by an [Application] whose stored rooms can be read without running them.
type Inspector interface {
	NewEntryDecoder(roomType string) EntryDecoder
}

// EntryDecoder interprets the stored entries of one room, which it must get in ascending order, from the first.
type EntryDecoder interface {
	// DecodeEntry returns a [StoredKey], a [StoredSocket], a [StoredCleanup], a [StoredMessage], an [ErasureCheck], or nil for any other entry.
	DecodeEntry(entry protocol.Entry) (any, error)
}

// StoredKey is a key that application code has put.
type StoredKey struct {
	// Object is the path of the object, which is "/" for the root.
	Object     string
	Key, Value []byte
}

// StoredSocket is a socket whose open event has committed, and whose close event has not.
type StoredSocket struct {
	Gateway    protocol.Incarnation
	Subject    string
	Tags       []string
	HasSession bool
}

// StoredCleanup is an unfinished series of alarms in which an object discards deleted data.
type StoredCleanup struct {
	// Object is the path of the object.
	Object string
	// StartTime identifies the series, and DueTime is that of its next alarm.
	StartTime, DueTime time.Time
}

// IsSameCleanup reports whether both are states of one series.
func (c StoredCleanup) IsSameCleanup(other StoredCleanup) bool {
	return c.Object == other.Object && c.StartTime.Equal(other.StartTime)
}

// ErasureCheck stands for an object without a cleanup, whose type can recognize deleted data. Its [StoredKey] entries follow.
type ErasureCheck struct {
	// Object is the path of the object.
	Object         string
	HasDeletedData func(keys []StoredKey) (bool, error)
}

// RootRecordKey exists from the creation of a room's root until its deletion.
const RootRecordKey = "oa"

// DeletionKeyPrefix starts the keys of the [protocol.LifetimeRecord] values of a room.
const DeletionKeyPrefix = "a\x01"

// LastTaskIDKey has the highest task ID under a clock epoch, as a varint.
const LastTaskIDKey = "a\x02"

// IsDeletionKey reports whether key starts with [DeletionKeyPrefix].
func IsDeletionKey(key []byte) bool { return bytes.HasPrefix(key, []byte(DeletionKeyPrefix)) }

// DeletedChildKeyPrefix starts the keys of the table of a room's deleted children.
const DeletedChildKeyPrefix = "a\x0f"

// IsVisitKey reports whether a room can have key merely because clients have opened it and left:
// whether it is the record of the room, of the root, of a deletion, a revocation or a session,
// the last task ID, the counters of its messages, or the timer of a session's expiry.
func IsVisitKey(key []byte) bool {
	return string(key) == "a" || string(key) == RootRecordKey || string(key) == LastTaskIDKey || string(key) == MessageStateKey ||
		IsRevocationKey(key) || IsDeletionKey(key) || bytes.HasPrefix(key, []byte(DeletedChildKeyPrefix)) ||
		bytes.HasPrefix(key, []byte(SessionKeyPrefix)) || getTimerKind(key) == TimerSessionExpiry
}

// IsBookkeepingKey reports whether key can outlast the deletion of a room's root: whether it is no part of an object, a
// socket or an alarm. Unlike those of [IsVisitKey], the keys of messages and tasks keep the room from being pruned.
func IsBookkeepingKey(key []byte) bool {
	kind := getTimerKind(key)
	return IsVisitKey(key) || IsMessageKey(key) || bytes.HasPrefix(key, []byte(TaskKeyPrefix)) ||
		kind == TimerTaskCheck || kind == TimerMessageCheck || kind == TimerReceiptSweep
}

// IsSuspensionKey reports whether key is the timer of a suspended socket.
func IsSuspensionKey(key []byte) bool { return getTimerKind(key) == TimerSuspension }

// The kinds of the engine's timers that are recognized outside of it.
const (
	TimerSessionExpiry = 2
	TimerTaskCheck     = 3
	TimerMessageCheck  = 6
	TimerReceiptSweep  = 7
	TimerSuspension    = 8
)

// getTimerKind returns zero if key is no timer.
func getTimerKind(key []byte) byte {
	const kindIndex = 9
	if len(key) <= kindIndex || key[0] != 'b' {
		return 0
	}
	return key[kindIndex]
}
