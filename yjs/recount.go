package yjs

import (
	"errors"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
)

// An update with countingUnknownBatch gets no acknowledgment, so its provider's number of unsynced changes may stay too high
// by one. Only a new handshake resets it. Every Y.Map.set looks like such an update, so a client that edits continuously would
// reconnect forever if its socket closed at once. The socket instead closes when the client has sent no update for recountDelay.
const (
	// recountKeyPrefix precedes the ID of such a socket. The value is the time of its close, in Unix milliseconds.
	recountKeyPrefix = "yjs:recount:"
	recountDelay     = time.Second
	recountReason    = "yjs: reconnect to reset the count of unsynced changes"
)

func loadRecountTimes(object roomd.Object) (map[string]time.Time, error) {
	recountTimes := map[string]time.Time{}
	for entry, err := range object.Storage().List(roomd.Range{Prefix: recountKeyPrefix}) {
		if err != nil {
			return nil, err
		}
		reader := lib0.Reader{Data: entry.Value}
		recountTimes[strings.TrimPrefix(entry.Key, recountKeyPrefix)] = time.UnixMilli(int64(reader.ReadUint()))
	}
	return recountTimes, nil
}

// scheduleRecount follows the storing of an update of author.
func (d *document) scheduleRecount(object roomd.Object, author client) error {
	_, isScheduled := d.recountTimes[author.ID()]
	if !isScheduled && author.counting != countingUnknownBatch {
		return nil
	}
	dueTime := object.Now().Add(recountDelay).Truncate(time.Millisecond)
	d.recountTimes[author.ID()] = dueTime
	return errors.Join(object.Storage().Put(recountKeyPrefix+author.ID(), lib0.AppendUints(nil, uint64(dueTime.UnixMilli()))), d.scheduleStep(object))
}

// findNextRecount returns the ID of the socket that closes first, and when. The time is zero if there is none.
func (d *document) findNextRecount() (socketID string, dueTime time.Time) {
	for id, recountTime := range d.recountTimes {
		if dueTime.IsZero() || recountTime.Before(dueTime) || recountTime.Equal(dueTime) && id < socketID {
			socketID = id
			dueTime = recountTime
		}
	}
	return socketID, dueTime
}

// closeForRecount also ends the recount of a socket that has closed meanwhile.
func (d *document) closeForRecount(object roomd.Object, socketID string) error {
	delete(d.recountTimes, socketID)
	if err := object.Storage().Delete(recountKeyPrefix + socketID); err != nil {
		return err
	}
	socket, err := object.GetSocket(socketID)
	if errors.Is(err, roomd.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return socket.Close(roomd.CloseTryAgainLater, recountReason)
}
