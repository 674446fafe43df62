package yjs

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/engine"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	// earlyKeyPrefix precedes the ID of a socket. The value is an earlyUpdates.
	earlyKeyPrefix = "e"
	// stateVectorTimeout is how long earlyUpdates wait. A provider sends its state vector directly after them, or after its token.
	stateVectorTimeout = time.Second
	// requiredVectorTimeout follows stateVectorTimeout for updates that are refused without the vector. It allows for a busy page.
	requiredVectorTimeout = 10 * time.Second
	// maxEarlySize leaves space for the headers of one storage value.
	maxEarlySize = roomd.MaxValueSize / 2
)

// earlyKeyPattern matches earlyKeyPrefix and a socket ID.
var earlyKeyPattern = regexp.MustCompile("^" + earlyKeyPrefix + "[0-9a-f]+(-[0-9a-f]+){2}$")

var (
	errHandshakeRequired = &roomd.CloseError{
		Code:   roomd.CloseTryAgainLater,
		Reason: "yjs: the updates were not stored; send a state vector (SyncStep1) before them",
	}
	errAlarmFailed = errors.New("yjs: the previous attempt to store the updates that preceded a state vector failed or timed out")
)

// earlyUpdates holds the updates that a socket has sent before its first state vector.
//
// Only that vector shows whether the client's copy is stale, since an edit has no marker. A provider can send an
// edit first: y-websocket from a listener of "status", and Hocuspocus while it awaits its token. Other clients only
// write, and send no vector at all. The updates therefore join the document when the vector arrives, when the
// socket closes, or at dueTime, whichever is first. They are stored meanwhile, so a crash loses none.
//
// Two rules apply wherever the wait ends. Without the vector, the updates must pass isVectorRequired. And they are
// stored within runEarlyUpdates, so a failure rolls the turn back, discards them, and closes only their socket.
type earlyUpdates struct {
	// dueTime is zero while the socket has yet to send its token.
	dueTime      time.Time
	messageCount uint64
	changes      update.Update
}

func decodeEarlyUpdates(value []byte) (early earlyUpdates, err error) {
	if value == nil {
		return early, nil
	}
	reader := lib0.Reader{Data: value}
	if dueTime := reader.ReadUint(); dueTime != 0 {
		early.dueTime = time.UnixMilli(int64(dueTime))
	}
	early.messageCount = reader.ReadUint()
	early.changes, err = update.Unmarshal(reader.Data)
	return early, errors.Join(reader.Err, err)
}

// takeEarlyUpdates deletes and returns what the socket with socketID holds.
func takeEarlyUpdates(object roomd.Object, socketID string) (earlyUpdates, error) {
	value, err := object.Storage().Get(earlyKeyPrefix + socketID)
	if value == nil {
		return earlyUpdates{}, err
	}
	early, err := decodeEarlyUpdates(value)
	return early, errors.Join(err, object.Storage().Delete(earlyKeyPrefix+socketID))
}

// saveEarlyUpdates starts the timeout of early, unless it has begun or the client's token is outstanding.
func (d *document) saveEarlyUpdates(object roomd.Object, c client, early earlyUpdates) error {
	var dueTime uint64
	if !c.awaitsToken() {
		if early.dueTime.IsZero() {
			early.dueTime = object.Now().Add(stateVectorTimeout)
			if c.requirement == requiresPageVector {
				early.dueTime = early.dueTime.Add(requiredVectorTimeout)
			}
		}
		dueTime = uint64(early.dueTime.UnixMilli())
		d.noteEarlyDueTime(early.dueTime)
	}
	value := append(lib0.AppendUints(nil, dueTime, early.messageCount), early.changes.Marshal()...)
	putValue := func() error { return object.Storage().Put(earlyKeyPrefix+c.ID(), value) }
	if err := docstore.WriteAdmitted(object, early.changes, putValue); err != nil {
		return err
	}
	return errors.Join(c.addTag(protocol.DeferredFrameTag), c.saveAttachment(), d.scheduleStep(object))
}

func (d *document) noteEarlyDueTime(dueTime time.Time) {
	if d.earlyDueTime.IsZero() || dueTime.Before(d.earlyDueTime) {
		d.earlyDueTime = dueTime
	}
}

// receiveEarlyUpdate holds changes. If they are too large for that or for the room's free space, the wait ends.
func (d *document) receiveEarlyUpdate(object roomd.Object, c client, changes update.Update) error {
	early, err := takeEarlyUpdates(object, c.ID())
	if err != nil {
		return err
	}
	if changes.EstimateSize() <= maxEarlySize {
		if changes, err = d.admitChanges(object, changes); err != nil {
			return err
		}
	}
	next := earlyUpdates{early.dueTime, early.messageCount + 1, update.Merge(early.changes, changes)}
	switch {
	case next.changes.EstimateSize() <= maxEarlySize && docstore.HasSpace(object, next.changes):
		return d.saveEarlyUpdates(object, c, next)
	case c.awaitsToken():
		// The provider's handshake follows its token, and repeats the changes, which get no acknowledgment.
		c.requirement = requiresSyncStep2
		return d.saveEarlyUpdates(object, c, early)
	}
	if err := runEarlyUpdates(c, func() error {
		if isRequired, err := d.isVectorRequired(object, c, next.changes); isRequired || err != nil {
			return cmp.Or[error](err, errHandshakeRequired)
		}
		return d.endEarlyWait(object, c, early)
	}); err != nil {
		return err
	}
	return app.ErrContinueFrame // The next turn handles changes like those of any client that has joined.
}

// runEarlyUpdates gives a failure of store the effect of a failed frame of c, in a turn of any kind.
func runEarlyUpdates(c client, store func() error) error {
	return app.RunDeferredFrame(c.ID(), earlyKeyPrefix+c.ID(), func() error { return assignCloseCode(store()) })
}

// isFromBrowser reports whether a page has opened the socket of request. Some libraries send one of these headers too.
func isFromBrowser(request *roomd.Request) bool {
	return request.Header.Get("Origin") != "" && strings.HasPrefix(request.Header.Get("User-Agent"), "Mozilla/")
}

// isVectorRequired reports whether anything suggests that changes are from a stale copy: the room knows of a deletion, a
// restore has left the backup's marker in the content, or changes depend on operations that are gone. A room forgets a
// deletion when it is pruned, and a page keeps its copy for longer, so a page must always send its vector.
func (d *document) isVectorRequired(object roomd.Object, c client, changes update.Update) (bool, error) {
	if c.requirement == requiresSyncStep2 || c.requirement == requiresPageVector || c.awaitsToken() {
		return true, nil
	}
	if engine.Object(object).HasKnownDeletion() {
		return true, nil
	}
	content, err := d.readContent(object)
	hasOtherMarker := slices.ContainsFunc(content.Runs, func(run update.Run) bool { return run.End() >= minMarkerLength })
	return hasOtherMarker || !content.HasDependenciesOf(changes), err
}

// endEarlyWait treats c as a current client without its state vector, and stores and acknowledges early.
func (d *document) endEarlyWait(object roomd.Object, c client, early earlyUpdates) error {
	if err := errors.Join(d.joinClient(object, c), c.sendAcknowledgments(early.messageCount)); err != nil {
		return err
	}
	return d.admitAndAppend(object, c.Socket, early.changes)
}

// startEarlyTimeout follows the first token of c.
func (d *document) startEarlyTimeout(object roomd.Object, c client) error {
	early, err := takeEarlyUpdates(object, c.ID())
	if err != nil || early.messageCount == 0 && c.requirement != requiresSyncStep2 {
		return err
	}
	return d.saveEarlyUpdates(object, c, early)
}

// appendEarlyUpdates precedes the answer to the first state vector of c. It acknowledges nothing, because
// Hocuspocus restarts its count of unsynced changes with that vector.
func (d *document) appendEarlyUpdates(object roomd.Object, c client) error {
	early, err := takeEarlyUpdates(object, c.ID())
	if err != nil || early.changes.IsEmpty() {
		return err
	}
	return runEarlyUpdates(c, func() error { return d.admitAndAppend(object, c.Socket, early.changes) })
}

// closeEarlyUpdates follows a close of c during its handshake. A refusal replaces the echo of the client's close code.
func (d *document) closeEarlyUpdates(object roomd.Object, c client, status roomd.CloseStatus) error {
	early, err := takeEarlyUpdates(object, c.ID())
	isRefused := status.Code == CloseStale || status.Code == CloseUnordered || status.Code == CloseForbidden
	// The handler runs again after errHandshakeRequired, whose code confirms nothing.
	lacksUpdate := c.requirement == requiresSyncStep2 && status.Code != errHandshakeRequired.Code
	if err != nil || isRefused || early.changes.IsEmpty() && !lacksUpdate {
		return err
	}
	return runEarlyUpdates(c, func() error {
		if d.pendingRevocations[c.Subject()] {
			return &roomd.CloseError{Code: CloseForbidden, Reason: errRevoked.Error()}
		}
		if isRequired, err := d.isVectorRequired(object, c, early.changes); isRequired || err != nil {
			return cmp.Or[error](err, errHandshakeRequired)
		}
		return d.admitAndAppend(object, roomd.Socket{}, early.changes)
	})
}

func (d *document) admitAndAppend(object roomd.Object, author roomd.Socket, changes update.Update) error {
	changes, err := d.admitChanges(object, changes)
	if err != nil || changes.IsEmpty() {
		return err
	}
	return d.appendWithoutCompaction(object, author, changes)
}

// expireEarlyUpdates ends the wait of one socket whose timeout has passed, and finds when the next is due.
func (d *document) expireEarlyUpdates(object roomd.Object, alarm roomd.Alarm) (hasExpired bool, err error) {
	d.earlyDueTime = time.Time{}
	for entry, err := range object.Storage().List(roomd.Range{Prefix: earlyKeyPrefix}) {
		if err == nil && !earlyKeyPattern.MatchString(entry.Key) {
			continue // The key is the application's.
		}
		early, decodeError := decodeEarlyUpdates(entry.Value)
		if err := errors.Join(err, decodeError); err != nil {
			return false, err
		}
		socket, err := object.GetSocket(strings.TrimPrefix(entry.Key, earlyKeyPrefix))
		if err != nil && !errors.Is(err, roomd.ErrNotFound) {
			return false, err
		}
		if isDue := !early.dueTime.IsZero() && !early.dueTime.After(object.Now()); isDue || err != nil {
			d.earlyDueTime = object.Now()
			if deleteError := object.Storage().Delete(entry.Key); deleteError != nil || err != nil {
				return true, deleteError // A restore keeps the key, and not its socket.
			}
			return true, d.expireClient(object, socket, early, alarm)
		}
		if !early.dueTime.IsZero() {
			d.noteEarlyDueTime(early.dueTime)
		}
	}
	return false, nil
}

func (d *document) expireClient(object roomd.Object, socket roomd.Socket, early earlyUpdates, alarm roomd.Alarm) error {
	c, err := loadClient(socket)
	if err != nil || c.phase != phaseOpen { // A host of the previous release has handled its handshake.
		return err
	}
	return runEarlyUpdates(c, func() error {
		if alarm.RetryCount > 0 { // A turn that times out returns no error that could name its socket.
			return errAlarmFailed
		}
		switch isRequired, err := d.isVectorRequired(object, c, early.changes); {
		case err != nil:
			return err
		case !isRequired:
			return d.endEarlyWait(object, c, early)
		case c.requirement != requiresNothing:
			return errHandshakeRequired
		}
		c.requirement = requiresSyncStep1
		early.dueTime = object.Now().Add(requiredVectorTimeout)
		return d.saveEarlyUpdates(object, c, early)
	})
}
