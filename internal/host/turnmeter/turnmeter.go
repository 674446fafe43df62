// Package turnmeter counts a host's turns, and the distinct rooms that ran them, over a sliding window.
package turnmeter

import (
	"maps"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// Period is the time between calls of [Meter.StartPeriod].
	Period      = time.Second
	periodCount = int(protocol.TurnHealthWindow / Period)
)

// Meter produces a [protocol.TurnHealth]. The zero value is ready to use.
//
// Each room is counted in exactly one period, that of its latest batch. The sum over the window is
// therefore the number of distinct rooms, and neither a turn nor a report needs a table of all rooms.
type Meter struct {
	periods [periodCount]periodCounts
	// periodNumber is that of the current period.
	periodNumber int
	// failurePeriods has the period of each failing room's latest failure. It outlives the room's ownership.
	failurePeriods map[protocol.RoomID]int
	// examples are some of the keys of failurePeriods.
	examples []protocol.RoomID
}

type periodCounts struct {
	turnCount, failedTurnCount uint64
	roomCounts                 [protocol.TurnTimeClassCount]uint32
}

// Room is the state that a [Meter] needs in each room. The zero value is a room that is not counted.
type Room struct {
	periodNumber int
	// totalTime and sampleCount are halved in each period with a sample, so that old samples lose their weight.
	totalTime   time.Duration
	sampleCount uint32
	class       uint8
}

func (m *Meter) getPeriod(number int) *periodCounts { return &m.periods[number%periodCount] }

func (m *Meter) isInWindow(periodNumber int) bool { return m.periodNumber-periodNumber < periodCount }

// AddTurns counts turnCount turns, including the failed ones.
func (m *Meter) AddTurns(turnCount int) { m.getPeriod(m.periodNumber).turnCount += uint64(turnCount) }

// AddFailures counts failedTurnCount failed turns of room.
func (m *Meter) AddFailures(room protocol.RoomID, failedTurnCount int) {
	m.getPeriod(m.periodNumber).failedTurnCount += uint64(failedTurnCount)
	if m.failurePeriods == nil {
		m.failurePeriods = make(map[protocol.RoomID]int)
	}
	m.failurePeriods[room] = m.periodNumber
	if len(m.examples) < protocol.MaxFailingRoomExamples && !slices.Contains(m.examples, room) {
		m.examples = append(m.examples, room)
	}
}

// AddTurnTime counts room, whose latest batch took turnTime per turn.
func (m *Meter) AddTurnTime(room *Room, turnTime time.Duration) {
	if room.sampleCount > 0 && m.isInWindow(room.periodNumber) {
		m.getPeriod(room.periodNumber).roomCounts[room.class]--
	}
	if room.periodNumber != m.periodNumber && room.sampleCount > 0 {
		mean := room.totalTime / time.Duration(room.sampleCount)
		room.sampleCount /= 2
		room.totalTime = mean * time.Duration(room.sampleCount)
	}
	room.periodNumber = m.periodNumber
	room.totalTime += turnTime
	room.sampleCount++
	room.class = uint8(protocol.GetTurnTimeClass(room.totalTime / time.Duration(room.sampleCount)))
	m.getPeriod(m.periodNumber).roomCounts[room.class]++
}

// StartPeriod drops the oldest period from the window.
func (m *Meter) StartPeriod() {
	m.periodNumber++
	*m.getPeriod(m.periodNumber) = periodCounts{}
	roomCount := len(m.failurePeriods)
	maps.DeleteFunc(m.failurePeriods, func(_ protocol.RoomID, number int) bool { return !m.isInWindow(number) })
	if len(m.failurePeriods) < roomCount {
		rooms := slices.Sorted(maps.Keys(m.failurePeriods))
		m.examples = slices.Clone(rooms[:min(len(rooms), protocol.MaxFailingRoomExamples)])
	}
}

// GetHealth returns the sums over the window.
func (m *Meter) GetHealth() protocol.TurnHealth {
	health := protocol.TurnHealth{FailingRoomCount: uint32(len(m.failurePeriods)), FailingRooms: slices.Clone(m.examples)}
	roomCounts, classCount := make([]uint32, protocol.TurnTimeClassCount), 0
	for _, period := range &m.periods {
		health.TurnCount += period.turnCount
		health.FailedTurnCount += period.failedTurnCount
		for class, count := range period.roomCounts {
			roomCounts[class] += count
			if count > 0 {
				classCount = max(classCount, class+1)
			}
		}
	}
	health.RoomCounts = roomCounts[:classCount]
	return health
}
