package engine

import (
	"encoding/binary"
	"fmt"
	"iter"

	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/app/keycache"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

// layoutVersion identifies the keys and records in this file. A field appended to
// a record behind [wire.Codec.HasMore] needs no new version.
const layoutVersion = 1

// The key space of a room. The room record sorts first and is read first, so its
// read-ahead loads the whole of a small room. [app.IsObjectKey] and [app.IsBookkeepingKey] depend on these prefixes.
const (
	roomKey      = app.RoomRecordKey // roomRecord
	timerPrefix  = "b"               // + time + kind + subject: see timer
	socketPrefix = "c"               // + gateway + stream + socket ID: socketRecord
	rootPrefix   = app.RootPrefix    // the prefix of the root object

	taskPrefix    = app.TaskKeyPrefix    // + task ID: taskRecord
	sessionPrefix = app.SessionKeyPrefix // + hash of subject and session ID: sessionRecord

	// message_send.go and message_receive.go use the keys of [app.IsMessageKey], and copy_staging.go has two more.

	originPrefix   = "a\x03"               // + the first key of a socket that was rebound: its current key
	deletionPrefix = app.DeletionKeyPrefix // + hash of a child's path, or nothing: protocol.LifetimeRecord
)

// The keys below an object's prefix. A child's prefix extends its parent's, so one
// range deletion removes a subtree. It contains an ID that only a restore of an ancestor
// reuses, so a stored prefix with an [objectRecord.id] cannot refer to a later child.
const (
	objectRecordInfix = app.ObjectRecordInfix // objectRecord
	childNameInfix    = app.ChildNameInfix    // + name: the child's ID, as a varint
	tagInfix          = app.TagInfix          // + tag length + tag + socket key: empty
	dataInfix         = app.DataInfix         // + application key: application value
	descendantInfix   = app.DescendantInfix   // + child ID: the prefix of a child
)

type roomRecord struct {
	layoutVersion uint32
	// lastID is the highest ID given to an object, or to a task under a counted epoch.
	lastID uint64
	// sizeBound is an upper bound of the storage size: see storageMeter.
	sizeBound int64
	// taskCheckTime is the time of the periodic timer of kind timerTaskCheck, or zero.
	taskCheckTime uint64
	// latestCloseTime is an upper bound of the times of the postponed timers of kind timerClose, or zero.
	latestCloseTime int64
	// suspendedCount is the number of suspended sockets. It needs stored format 6.
	suspendedCount uint64
	// isInstallingCopy is explained in copy_installation.go. It needs stored format 6.
	isInstallingCopy bool
}

func (r *roomRecord) VisitFields(c *wire.Codec) {
	if wire.Uint(c, &r.layoutVersion); r.layoutVersion != layoutVersion {
		return
	}
	wire.Uint(c, &r.lastID)
	wire.Int(c, &r.sizeBound)
	wire.Uint(c, &r.taskCheckTime)
	if c.HasMore() {
		wire.Int(c, &r.latestCloseTime)
	}
	if c.HasMoreIf(r.suspendedCount != 0 || r.isInstallingCopy) {
		wire.Uint(c, &r.suspendedCount)
	}
	if c.HasMoreIf(r.isInstallingCopy) {
		wire.Bool(c, &r.isInstallingCopy)
	}
}

type objectRecord struct {
	id            uint64
	parentPrefix  string
	name          string
	typeName      string
	schema        uint32
	creationEpoch protocol.Epoch
	// alarmTime is in Unix milliseconds, or zero.
	alarmTime       int64
	alarmRetryCount int
	// cleanupStartTime, in Unix milliseconds, is when the current series of cleanup alarms began, or zero.
	cleanupStartTime int64
	conversion       conversion
	// hasCopyMark is for [Object.TakeCopyMark]. It needs stored format 6.
	hasCopyMark bool
}

func (r *objectRecord) VisitFields(c *wire.Codec) {
	wire.Uint(c, &r.id)
	wire.String(c, &r.parentPrefix)
	wire.String(c, &r.name)
	wire.String(c, &r.typeName)
	wire.Uint(c, &r.schema)
	wire.Uint(c, &r.creationEpoch)
	wire.Int(c, &r.alarmTime)
	wire.Int(c, &r.alarmRetryCount)
	if r.alarmTime != 0 && c.HasMore() {
		wire.Int(c, &r.cleanupStartTime)
	}
	if c.HasMoreIf(r.conversion.isUnfinished() || r.hasCopyMark) {
		r.conversion.VisitFields(c)
	}
	if c.HasMoreIf(r.hasCopyMark) {
		wire.Bool(c, &r.hasCopyMark)
	}
}

type socketRecord struct {
	objectPrefix string
	subject      string
	// sessionKey is empty for a plain WebSocket.
	sessionKey string
	tags       []string
	attachment string
	// canRebind says that the client can change gateways. The fields below exist only then, and need stored format 6.
	canRebind bool
	// relay is the Payload of the socket's last OutputSetRelay, for its next gateway.
	relay string
	// originKey is the socket's first key, which gives its ID. It is empty while rebindCount is zero.
	originKey   string
	rebindCount uint16
	// claimsDigest is the [protocol.Request.ClaimsDigest] that the application last saw.
	claimsDigest uint64
	// canReplay says that the socket's connections are told their positions.
	canReplay bool
	// suspensionEnd, in Unix milliseconds, is when a socket without a connection closes. It is zero for any other.
	suspensionEnd int64
}

func (r *socketRecord) VisitFields(c *wire.Codec) {
	wire.String(c, &r.objectPrefix)
	wire.String(c, &r.subject)
	wire.String(c, &r.sessionKey)
	wire.ListFunc(c, &r.tags, wire.String)
	wire.String(c, &r.attachment)
	if c.HasMoreIf(r.canRebind) {
		wire.BoolPair(c, &r.canRebind, &r.canReplay)
		wire.String(c, &r.relay)
		wire.String(c, &r.originKey)
		wire.Uint(c, &r.rebindCount)
		wire.Uint(c, &r.claimsDigest)
	}
	if c.HasMoreIf(r.suspensionEnd != 0) {
		wire.Int(c, &r.suspensionEnd)
	}
}

// closeRecord is a close event whose handler has not run yet.
type closeRecord struct {
	socketKey string
	socket    socketRecord
	status    CloseStatus
	// lastID is that of the room when the socket closed. A root with a higher ID is a successor.
	lastID uint64
}

func (r *closeRecord) VisitFields(c *wire.Codec) {
	wire.String(c, &r.socketKey)
	wire.Uint(c, &r.lastID)
	wire.Int(c, &r.status.Code)
	wire.String(c, &r.status.Reason)
	r.socket.VisitFields(c)
}

type sessionRecord struct {
	frameCount uint64
	// A session has either the key of an open socket or an expiry time in Unix milliseconds.
	socketKey  string
	expiryTime int64
	// graceEnd is a reading of the monotonic clock of the owner in graceEpoch.
	graceEpoch protocol.Epoch
	graceEnd   env.Instant
	// attempt is the highest [protocol.Request.Attempt] that has had the session. It needs stored format 6.
	attempt uint64
}

func (r *sessionRecord) VisitFields(c *wire.Codec) {
	wire.Uint(c, &r.frameCount)
	wire.String(c, &r.socketKey)
	wire.Int(c, &r.expiryTime)
	if r.expiryTime != 0 && c.HasMore() {
		wire.Uint(c, &r.graceEpoch)
		wire.Int(c, &r.graceEnd)
	}
	if c.HasMoreIf(r.attempt != 0) {
		wire.Uint(c, &r.attempt)
	}
}

type taskRecord struct {
	objectPrefix string
	// objectID distinguishes the root from its successor after a room deletion.
	objectID uint64
	name     string
	input    string
	// retryTime, in Unix milliseconds, postpones the report of a task after a failed migration. It also orders the reports.
	retryTime int64
	// deferralEpoch is the epoch that stored the task without starting it, or zero. It needs [protocol.Format6].
	deferralEpoch uint64
}

func (r *taskRecord) VisitFields(c *wire.Codec) {
	wire.String(c, &r.objectPrefix)
	wire.Uint(c, &r.objectID)
	wire.String(c, &r.name)
	wire.String(c, &r.input)
	if c.HasMore() {
		wire.Int(c, &r.retryTime)
	}
	if c.HasMoreIf(r.deferralEpoch != 0) {
		wire.Uint(c, &r.deferralEpoch)
	}
}

// encodeUint64 returns 8 bytes that sort in the order of value.
func encodeUint64(value uint64) string {
	return string(binary.BigEndian.AppendUint64(make([]byte, 0, 8), value))
}

// decodeUint64 decodes the first 8 bytes of encoded.
func decodeUint64(encoded string) uint64 { return binary.BigEndian.Uint64(keycache.ViewBytes(encoded)) }

// getPrefixEnd returns the lowest key above all keys that start with prefix, which
// has a byte below 0xff.
func getPrefixEnd(prefix string) string {
	end := []byte(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return string(end)
}

func (r *room) scanPrefix(prefix string) iter.Seq2[string, string] {
	return r.cache.Ascend(prefix, getPrefixEnd(prefix))
}

func (r *room) readRecord(key string, record wire.Value) (found bool) {
	value, found := r.cache.Get(key)
	if found {
		r.decodeRecord(value, record)
	}
	return found
}

// decodeRecord panics if value is malformed, which fails the turn.
func (r *room) decodeRecord(value string, record wire.Value) {
	if err := r.codec.Decode(keycache.ViewBytes(value), record); err != nil {
		panic(fmt.Errorf("roomd: decode stored %T: %w", record, err))
	}
}

func (r *room) writeRecord(key string, record wire.Value) {
	r.putKey(key, string(r.codec.Append(make([]byte, 0, 48), record)))
}
