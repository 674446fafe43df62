package loadgen

import (
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// These must span the versions between a loop's fastest and slowest socket, which in a flood differ by megabytes.
const minKnownUpdateCount, knownUpdatesPerSocket = 4096, 8

// knownUpdates holds the recent updates of a large room that the checker has accepted from the
// sockets of one loop, indexed by version. The loop verifies its other sockets' copies by
// comparison, so the room's mutex limits the reads per second and not the frames.
type knownUpdates []knownUpdate

type knownUpdate struct {
	version uint64
	epoch   protocol.Epoch
	change  history.Change
	// editOrigin is a copy from timing, which other loops write to.
	editOrigin
	timing *editTiming
	// lastReceiptTime is nonzero until it has been merged into timing.
	lastReceiptTime time.Duration
}

func (k knownUpdates) getEntry(version uint64) *knownUpdate { return &k[version%uint64(len(k))] }

func (k knownUpdates) addUpdate(record *history.Record, timing *editTiming) {
	if known := k.getEntry(record.Version); known.version != record.Version {
		*known = knownUpdate{record.Version, record.Epoch, record.Change, timing.editOrigin, timing, 0}
	}
}

// getKnownUpdates returns nil if the checker must see every frame of r.
func (w *worker) getKnownUpdates(r *room) knownUpdates {
	if w.knownUpdates[r] == nil && r.plan.SocketCount > maxRoomSocketsPerLoop && r.config.OnRecord == nil {
		w.knownUpdates[r] = make(knownUpdates, max(minKnownUpdateCount, knownUpdatesPerSocket*r.plan.SocketCount))
	}
	return w.knownUpdates[r]
}

// tryKnownUpdate accepts record if it is known, and is the next version after an update of
// the same read. A batch ends with the loop's iteration, in which a socket is read once.
func (c *client) tryKnownUpdate(record *history.Record) bool {
	w := c.worker
	if c.knownUpdates == nil || record.Kind != history.KindUpdate || len(w.batch) == 0 {
		return false
	}
	first, known := &w.batch[len(w.batch)-1], c.knownUpdates.getEntry(record.Version)
	isNext := first.client == c && first.record.Kind == history.KindUpdate && first.record.Epoch == record.Epoch &&
		first.record.Version+uint64(first.knownCount)+1 == record.Version
	if !isNext || known.version != record.Version || known.epoch != record.Epoch || known.change != record.Change || known.sender == c {
		return false
	}
	first.knownCount++
	if c.isLatencyCounted(known.scheduledTime) {
		if known.lastReceiptTime == 0 {
			w.receivedUpdates = append(w.receivedUpdates, known)
		}
		known.lastReceiptTime = first.record.Time
		c.measureDelivery(known.editOrigin, first.record.Time)
	}
	return true
}

// mergeReceiptTimes needs the mutex of the batch's room.
func (w *worker) mergeReceiptTimes() {
	for _, known := range w.receivedUpdates {
		known.timing.lastReceiptTime, known.lastReceiptTime = max(known.timing.lastReceiptTime, known.lastReceiptTime), 0
	}
	w.receivedUpdates = w.receivedUpdates[:0]
}
