package whiteboard

import (
	"time"

	"github.com/mabrook-studio/roomd"
)

const (
	// Above largeRoomSize sockets, only a socket with a cursor gets a "leave". If 50,000 viewers
	// left one by one, announcing each to the others would take over a billion frames.
	largeRoomSize = 10_000
	// largeRoomDuration keeps a room large while the rest of its audience leaves.
	largeRoomDuration = time.Minute
	// Counting reads the room's sockets, so it waits for closesPerCount closes and for minCountInterval.
	closesPerCount   = 64
	minCountInterval = time.Second
)

// sizeEstimate is kept in memory only. A room that has just woken or moved announces a few more closes.
type sizeEstimate struct {
	closeCount                  int
	nextCountTime, largeEndTime time.Time
}

// isLargeAtClose reports whether room has recently had more than largeRoomSize sockets. Each call counts as a close.
func (e *sizeEstimate) isLargeAtClose(room roomd.Object) (bool, error) {
	now := room.Now()
	if e.closeCount++; e.closeCount >= closesPerCount && !now.Before(e.nextCountTime) {
		socketCount, err := countSockets(room, largeRoomSize+1)
		if err != nil {
			return false, err
		}
		e.closeCount, e.nextCountTime = 0, now.Add(minCountInterval)
		if socketCount > largeRoomSize {
			e.largeEndTime = now.Add(largeRoomDuration)
		}
	}
	return now.Before(e.largeEndTime), nil
}

func countSockets(room roomd.Object, limit int) (socketCount int, err error) {
	for _, err := range room.ListSockets("") {
		if socketCount++; err != nil || socketCount == limit {
			return socketCount, err
		}
	}
	return socketCount, nil
}
