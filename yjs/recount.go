package yjs

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/yjs/internal/docstore"
	"github.com/mabrook-studio/roomd/yjs/internal/lib0"
	"github.com/mabrook-studio/roomd/yjs/internal/update"
)

// An update with countingUnknownBatch gets no acknowledgment, so its provider's number of unsynced changes may stay too high
// by one. Only a new handshake resets it. Every Y.Map.set looks like such an update, so a client that edits continuously would
// reconnect forever if its socket closed at once. The socket instead closes when the client has sent no update for recountDelay.
//
// A close can itself cause the next ambiguous update, because the provider queues edits until it has reconnected. The interval between
// a client's closes therefore doubles from minRecountInterval to maxRecountInterval. Until the latter has passed without a close, an update
// that only sets map entries is acknowledged, or a page that sets one at each connection would never count as saved.
const (
	minRecountInterval = 2 * time.Second
	maxRecountInterval = time.Minute
	// recountKeyPrefix precedes the ID of such a socket. The value is the time of its close, in Unix milliseconds.
	recountKeyPrefix = "yjs:recount:"
	recountDelay     = time.Second
	recountReason    = "yjs: reconnect to reset the count of unsynced changes"
)

// recountBackoff describes the last close of a client for a recount.
type recountBackoff struct {
	closeTime time.Time
	// interval is the least time until the next.
	interval time.Duration
}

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
	scheduledTime, isScheduled := d.recountTimes[author.ID()]
	if !isScheduled && !author.counting.needsRecount() {
		return nil
	}
	identity, err := identifyClient(author.Socket)
	if err != nil {
		return err
	}
	dueTime := object.Now().Add(recountDelay)
	if last := d.lastRecounts[identity]; last.closeTime.Add(last.interval).After(dueTime) {
		dueTime = last.closeTime.Add(last.interval)
	}
	if dueTime = dueTime.Truncate(time.Millisecond); !dueTime.After(scheduledTime) {
		return nil
	}
	return d.saveRecountTime(object, author.ID(), dueTime)
}

func (d *document) saveRecountTime(object roomd.Object, socketID string, dueTime time.Time) error {
	d.recountTimes[socketID] = dueTime
	putDueTime := func() error {
		return object.Storage().Put(recountKeyPrefix+socketID, lib0.AppendUints(nil, uint64(dueTime.UnixMilli())))
	}
	return errors.Join(docstore.WriteAdmitted(object, update.Update{}, putDueTime), d.scheduleStep(object))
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

func (d *document) cancelRecount(object roomd.Object, socketID string) error {
	delete(d.recountTimes, socketID)
	delete(d.viewerQueries, socketID)
	return object.Storage().Delete(recountKeyPrefix + socketID)
}

// runRecount also ends the recount of a socket that has closed meanwhile.
func (d *document) runRecount(object roomd.Object, socketID string) error {
	query := d.viewerQueries[socketID]
	if err := d.cancelRecount(object, socketID); err != nil {
		return err
	}
	socket, err := object.GetSocket(socketID)
	if errors.Is(err, roomd.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if query != nil {
		return d.answerViewerQuery(object, socket, query)
	}
	c, err := loadClient(socket)
	if err == nil && c.isDeferring() { // Only its SyncStep2 stores its edits, so that closes it.
		c.ambiguousCount++
		return c.saveAttachment()
	}
	return errors.Join(err, socket.Close(roomd.CloseTryAgainLater, recountReason))
}

// recountedClient identifies a provider across its sockets. clientTag is empty if it shares no awareness.
type recountedClient struct{ subject, clientTag string }

func identifyClient(socket roomd.Socket) (recountedClient, error) {
	identity := recountedClient{subject: socket.Subject()}
	tags, err := socket.GetTags()
	if index := slices.IndexFunc(tags, isClientTag); index >= 0 {
		identity.clientTag = tags[index]
	}
	return identity, err
}

// recordRecount follows a close of socket with recountReason.
func (d *document) recordRecount(object roomd.Object, socket roomd.Socket) error {
	identity, err := identifyClient(socket)
	maps.DeleteFunc(d.lastRecounts, func(_ recountedClient, last recountBackoff) bool {
		return object.Now().Sub(last.closeTime) >= last.interval+maxRecountInterval
	})
	interval := min(max(2*d.lastRecounts[identity].interval, minRecountInterval), maxRecountInterval)
	d.lastRecounts[identity] = recountBackoff{object.Now(), interval}
	return err
}

func (d *document) isRecentlyRecounted(object roomd.Object, c client) (bool, error) {
	identity, err := identifyClient(c.Socket)
	return err == nil && object.Now().Sub(d.lastRecounts[identity].closeTime) < maxRecountInterval, err
}
