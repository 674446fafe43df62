package script

import (
	"maps"
	"sync"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const quarantineDuration = 10 * time.Minute

// quarantine has the rooms that have recently exceeded a limit, or starved their neighbors. Each gets a runtime of its own, because a client
// that repeats the frame would otherwise make one shared runtime after another fail. It is safe for concurrent use.
type quarantine struct {
	mutex    sync.Mutex
	endTimes map[protocol.RoomID]time.Time
}

func (q *quarantine) addRoom(id protocol.RoomID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.endTimes == nil {
		q.endTimes = map[protocol.RoomID]time.Time{}
	}
	now := time.Now()
	maps.DeleteFunc(q.endTimes, func(_ protocol.RoomID, endTime time.Time) bool { return endTime.Before(now) })
	q.endTimes[id] = now.Add(quarantineDuration)
}

func (q *quarantine) hasRoom(id protocol.RoomID) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return time.Now().Before(q.endTimes[id])
}
