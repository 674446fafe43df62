package buildhealth

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// rooms describes the rooms of one host. A slow room takes 20 ms per turn, and any other 0.1 ms.
type rooms struct{ total, affected uint32 }

func summarizeFailures(hosts ...rooms) *Summary {
	var summary Summary
	for _, host := range hosts {
		health := protocol.TurnHealth{RoomCounts: []uint32{host.total}, FailingRoomCount: host.affected, FailedTurnCount: 1000 * uint64(host.affected)}
		for index := range min(host.affected, protocol.MaxFailingRoomExamples) {
			health.FailingRooms = append(health.FailingRooms, protocol.RoomID(fmt.Sprint("board/", index)))
		}
		summary.AddHost(health)
	}
	return &summary
}

func summarizeTimes(host rooms) *Summary {
	counts := make([]uint32, protocol.TurnTimeClassCount)
	counts[0], counts[protocol.GetTurnTimeClass(20*time.Millisecond)] = host.total-host.affected, host.affected
	var summary Summary
	summary.AddHost(protocol.TurnHealth{RoomCounts: counts})
	return &summary
}

func TestComparisons(t *testing.T) {
	for _, test := range []struct {
		name              string
		cohort, baseline  rooms
		isFailing, isSlow bool
	}{
		{"healthy", rooms{30, 0}, rooms{300, 0}, false, false},
		{"no rooms", rooms{}, rooms{}, false, false},
		{"the only room", rooms{1, 1}, rooms{300, 0}, false, false},
		{"two rooms", rooms{2, 2}, rooms{300, 0}, false, false},
		{"three rooms", rooms{3, 3}, rooms{300, 0}, true, true},
		{"every room", rooms{30, 30}, rooms{300, 3}, true, true},
		{"a tenth", rooms{100, 10}, rooms{300, 0}, true, false},
		{"chance", rooms{10, 3}, rooms{300, 6}, false, false},
		{"a rare fault", rooms{1000, 9}, rooms{300, 0}, false, false},
		{"both builds", rooms{30, 30}, rooms{300, 300}, false, false},
		{"no baseline", rooms{300, 300}, rooms{}, true, false},
	} {
		assert.Equal(t, test.isFailing, CompareFailures(summarizeFailures(test.cohort), summarizeFailures(test.baseline)) != "", "failures: %s", test.name)
		assert.Equal(t, test.isSlow, CompareTurnTimes(summarizeTimes(test.cohort), summarizeTimes(test.baseline)) != "", "turn times: %s", test.name)
	}
}

func TestOneRoomThatFailsOnSeveralHostsIsOneRoom(t *testing.T) {
	host := rooms{total: 5, affected: 1}
	assert.Empty(t, CompareFailures(summarizeFailures(host, host, host, host), summarizeFailures(rooms{total: 300})))
}

func TestTurnTimeQuantiles(t *testing.T) {
	summary := summarizeTimes(rooms{100, 2})
	assert.Equal(t, 125*time.Microsecond, summary.GetTurnTime(50))
	assert.Equal(t, 32*time.Millisecond, summary.GetTurnTime(99))
	assert.Zero(t, new(Summary).GetTurnTime(50))
}
