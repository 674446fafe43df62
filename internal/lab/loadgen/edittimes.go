package loadgen

import (
	"sync"
	"time"
)

// editTimeCount covers a spectator that is 20 s behind a room with 200 edits per second.
const editTimeCount = 4096

// editTimes tells the spectators of a room, in the room's own generator, when its latest edits were scheduled.
type editTimes struct {
	mutex   sync.RWMutex
	entries [editTimeCount]editTime // by version modulo their count
}

type editTime struct {
	version       uint64
	scheduledTime time.Duration
}

func (t *editTimes) recordEdit(version uint64, scheduledTime time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := &t.entries[version%editTimeCount]; entry.version < version {
		*entry = editTime{version, scheduledTime}
	}
}

// measureReceipt omits a spectator that has the edit before any client, which only raises the quantiles.
func (t *editTimes) measureReceipt(w *worker, version uint64, joinTime, receiptTime time.Duration) {
	t.mutex.RLock()
	entry := t.entries[version%editTimeCount]
	t.mutex.RUnlock()
	switch {
	case entry.version > version:
		w.result.SpectatorDeliveries.Add(Infinite)
	case entry.version == version && entry.scheduledTime >= joinTime && w.getInterval(entry.scheduledTime) != nil:
		w.result.SpectatorDeliveries.Add(receiptTime - entry.scheduledTime)
	}
}
