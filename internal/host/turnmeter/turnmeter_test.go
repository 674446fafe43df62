package turnmeter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestRoomCountsOnceUntilItLeavesTheWindow(t *testing.T) {
	var meter Meter
	var room Room
	for range 3 * periodCount {
		meter.StartPeriod()
		for range 5 {
			meter.AddTurns(1)
			meter.AddFailures("board/bad", 1)
			meter.AddTurnTime(&room, 200*time.Microsecond)
		}
	}
	require.Equal(t, protocol.TurnHealth{
		TurnCount: 50, FailedTurnCount: 50, RoomCounts: []uint32{0, 1}, FailingRoomCount: 1, FailingRooms: []protocol.RoomID{"board/bad"},
	}, meter.GetHealth())

	for range periodCount {
		require.NotEmpty(t, meter.GetHealth().RoomCounts)
		meter.StartPeriod()
	}
	require.Equal(t, protocol.TurnHealth{RoomCounts: []uint32{}}, meter.GetHealth())
	meter.AddTurnTime(&room, 200*time.Microsecond)
	require.Equal(t, []uint32{0, 1}, meter.GetHealth().RoomCounts)
}

func TestRoomHasTheClassOfItsRecentMean(t *testing.T) {
	var meter Meter
	var room Room
	for _, turnTime := range []time.Duration{20 * time.Millisecond, 0, 0, 0} {
		meter.AddTurnTime(&room, turnTime)
	}
	require.Len(t, meter.GetHealth().RoomCounts, protocol.GetTurnTimeClass(5*time.Millisecond)+1)
	for range periodCount {
		meter.StartPeriod()
		meter.AddTurnTime(&room, 0)
	}
	require.Equal(t, []uint32{1}, meter.GetHealth().RoomCounts)
}

func TestExpiredExampleIsReplaced(t *testing.T) {
	var meter Meter
	meter.AddFailures("board/old", 1)
	meter.StartPeriod()
	rooms := []protocol.RoomID{"board/a", "board/b", "board/c"}
	for _, room := range rooms {
		meter.AddFailures(room, 1)
	}
	for range periodCount - 1 {
		meter.StartPeriod()
	}
	require.Equal(t, rooms, meter.GetHealth().FailingRooms)
}
