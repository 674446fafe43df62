package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestNoClaimOmitsARoomThatMovedWithinTheStallTimeout(t *testing.T) {
	const interval = 10 * time.Millisecond
	var moved movedRooms
	getRoom := func(index int) protocol.RoomID { return protocol.RoomID(fmt.Sprint("board/", index)) }
	getTime := func(index int) env.Instant { return env.Instant(1).Add(time.Duration(index) * interval) }
	const roomCount = protocol.MaxMovedRooms * 3 / 2
	for index := range roomCount {
		moved.recordRoom(getRoom(index), getTime(index))
	}
	for now := getTime(roomCount); now < getTime(roomCount).Add(protocol.StallTimeout); now = now.Add(interval) {
		rooms, isComplete := moved.listRooms(now)
		assert.LessOrEqual(t, len(rooms), protocol.MaxMovedRooms)
		for index := range roomCount {
			if isComplete && now.Sub(getTime(index)) < protocol.StallTimeout {
				assert.True(t, rooms.MayContain(getRoom(index)), index)
			}
		}
	}
	rooms, isComplete := moved.listRooms(getTime(roomCount).Add(protocol.StallTimeout))
	assert.True(t, isComplete)
	assert.Empty(t, rooms)
}
