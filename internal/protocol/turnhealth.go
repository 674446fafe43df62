package protocol

import (
	"math/bits"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol/wire"
)

const (
	// TurnHealthWindow is the time that a [TurnHealth] covers.
	TurnHealthWindow = 10 * time.Second
	// MaxFailingRoomExamples bounds [TurnHealth.FailingRooms].
	MaxFailingRoomExamples = 3
	// TurnTimeClassCount is the number of values of [GetTurnTimeClass].
	TurnTimeClassCount = 16

	firstTurnTimeLimit = 125 * time.Microsecond
)

// TurnHealth describes a host's turns in the last [TurnHealthWindow]. It counts
// rooms as well as turns, so that one busy room cannot stand for the whole build.
type TurnHealth struct {
	TurnCount, FailedTurnCount uint64
	// RoomCounts has the number of rooms that ran a turn, by the class of their mean turn time. It omits trailing zeros.
	RoomCounts []uint32
	// FailingRoomCount counts the rooms with a failed turn, and FailingRooms names some of them.
	FailingRoomCount uint32
	FailingRooms     []RoomID
}

func (h *TurnHealth) VisitFields(c *wire.Codec) {
	wire.Uint(c, &h.TurnCount)
	wire.Uint(c, &h.FailedTurnCount)
	wire.ListFunc(c, &h.RoomCounts, wire.Uint)
	wire.Uint(c, &h.FailingRoomCount)
	wire.ListFunc(c, &h.FailingRooms, wire.String)
}

// GetTurnTimeClass returns the lowest class whose limit exceeds turnTime, or else the last class.
func GetTurnTimeClass(turnTime time.Duration) int {
	return min(bits.Len64(uint64(turnTime/firstTurnTimeLimit)), TurnTimeClassCount-1)
}

// GetTurnTimeLimit returns the upper limit of class, which is twice that of the previous class.
func GetTurnTimeLimit(class int) time.Duration { return firstTurnTimeLimit << class }
