package yjs

import (
	"errors"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/message"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

const (
	// earlyKeyPrefix precedes the ID of a socket. The value is an earlyUpdates.
	earlyKeyPrefix = "e"
	// stateVectorTimeout is how long earlyUpdates wait. A provider sends its state vector directly after them, or after its token.
	stateVectorTimeout = time.Second
	// maxEarlySize leaves space for the headers of one storage value.
	maxEarlySize = roomd.MaxValueSize / 2
)

// earlyUpdates holds the updates that a socket has sent before its first state vector.
//
// Only that vector shows whether the client's copy is stale, since an edit has no marker. A provider can send an
// edit first: y-websocket from a listener of "status", and Hocuspocus while it awaits its token. Other clients only
// write, and send no vector at all. The updates therefore join the document when the vector arrives, when the
// socket closes, or at dueTime, whichever is first. They are stored meanwhile, so a crash loses none.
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
		}
		dueTime = uint64(early.dueTime.UnixMilli())
		d.noteEarlyDueTime(early.dueTime)
	}
	value := append(lib0.AppendUints(nil, dueTime, early.messageCount), early.changes.Marshal()...)
	return errors.Join(object.Storage().Put(earlyKeyPrefix+c.ID(), value), c.saveAttachment(), d.scheduleStep(object))
}

func (d *document) noteEarlyDueTime(dueTime time.Time) {
	if d.earlyDueTime.IsZero() || dueTime.Before(d.earlyDueTime) {
		d.earlyDueTime = dueTime
	}
}

// receiveEarlyUpdate holds changes. If they are too large for that, the wait ends.
func (d *document) receiveEarlyUpdate(object roomd.Object, c client, changes update.Update) error {
	early, err := takeEarlyUpdates(object, c.ID())
	if err != nil {
		return err
	}
	next := earlyUpdates{early.dueTime, early.messageCount + 1, update.Merge(early.changes, changes)}
	switch {
	case next.changes.EstimateSize() <= maxEarlySize:
		return errors.Join(checkSpace(object, changes, changes.EstimateSize()), d.saveEarlyUpdates(object, c, next))
	case c.awaitsToken():
		// The provider's handshake follows its token, and repeats the changes, which get no acknowledgment.
		return d.saveEarlyUpdates(object, c, early)
	default:
		return d.endEarlyWait(object, c, next)
	}
}

// endEarlyWait treats c as a current client without its state vector, and stores and acknowledges early.
func (d *document) endEarlyWait(object roomd.Object, c client, early earlyUpdates) error {
	if err := d.admitChanges(object, early.changes); err != nil {
		return err
	}
	if err := d.joinClient(object, c); err != nil {
		return err
	}
	if err := d.storeChanges(object, c, early.changes); err != nil {
		return err
	}
	for range early.messageCount - 1 {
		if err := c.sendStatus(message.UpdateStored); err != nil {
			return err
		}
	}
	return nil
}

// startEarlyTimeout follows the first token of c.
func (d *document) startEarlyTimeout(object roomd.Object, c client) error {
	early, err := takeEarlyUpdates(object, c.ID())
	if err != nil || early.messageCount == 0 {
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
	return d.admitAndAppend(object, c.Socket, early.changes)
}

// closeEarlyUpdates follows the close of c before any state vector. The updates of a refused client are discarded.
func (d *document) closeEarlyUpdates(object roomd.Object, c client, status roomd.CloseStatus) error {
	early, err := takeEarlyUpdates(object, c.ID())
	isRefused := status.Code == CloseStale || status.Code == CloseForbidden
	if err != nil || isRefused || early.dueTime.IsZero() || early.changes.IsEmpty() {
		return err
	}
	if err := d.admitAndAppend(object, c.Socket, early.changes); !errors.Is(err, roomd.ErrLimitExceeded) {
		return err
	}
	return nil
}

func (d *document) admitAndAppend(object roomd.Object, author roomd.Socket, changes update.Update) error {
	if err := d.admitChanges(object, changes); err != nil {
		return err
	}
	return d.appendWithoutCompaction(object, author, changes)
}

// expireEarlyUpdates ends the wait of one socket whose timeout has passed, and finds when the next is due.
func (d *document) expireEarlyUpdates(object roomd.Object) (hasExpired bool, err error) {
	d.earlyDueTime = time.Time{}
	for entry, err := range object.Storage().List(roomd.Range{Prefix: earlyKeyPrefix}) {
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
			return true, d.expireClient(object, socket, early)
		}
		if !early.dueTime.IsZero() {
			d.noteEarlyDueTime(early.dueTime)
		}
	}
	return false, nil
}

func (d *document) expireClient(object roomd.Object, socket roomd.Socket, early earlyUpdates) error {
	c, err := loadClient(socket)
	if err != nil || c.phase != phaseOpen { // A host of the previous release has handled its handshake.
		return err
	}
	if err = d.endEarlyWait(object, c, early); errors.Is(err, roomd.ErrLimitExceeded) {
		return c.Close(CloseTooLarge, err.Error())
	}
	return err
}
