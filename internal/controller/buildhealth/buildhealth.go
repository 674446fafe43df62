// Package buildhealth adds up the turns of a group of hosts, and decides whether one group is clearly worse than another.
//
// Every rule counts rooms and not turns. One room can produce most of a host's turns and all of its
// failures, for example because of its stored data, and that says nothing about the build.
package buildhealth

import (
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// A cohort is worse if its affected rooms are at least minAffectedRooms plus excessFactor times those that the
	// baseline's share predicts. The constant keeps chance from condemning a small cohort when some rooms are always affected.
	minAffectedRooms = protocol.MaxFailingRoomExamples
	excessFactor     = 4

	// minFailingShare and minSlowShare are the least shares of affected rooms.
	minFailingShare = 0.01
	minSlowShare    = 0.25

	// A room is slow if its mean turn time is at least minSlowTurnTime, and slowFactor times the baseline's median.
	minSlowTurnTime = 4 * time.Millisecond
	slowFactor      = 4
	// minBaselineRooms is the number of rooms from which the baseline's median is trusted.
	minBaselineRooms = 5
)

// Summary is the sum of the [protocol.TurnHealth] of some hosts. The zero value is an empty sum.
type Summary struct {
	TurnCount, FailedTurnCount uint64
	// RoomCount counts the rooms that ran a turn. A room that has moved counts on both hosts.
	RoomCount        uint64
	FailingRoomCount uint64
	// FailingRooms has distinct examples. Unlike FailingRoomCount, it counts a room that has moved once.
	FailingRooms []protocol.RoomID
	// roomCounts is indexed by the class of turn times, and timedCount is its sum.
	timedCount uint64
	roomCounts [protocol.TurnTimeClassCount]uint64
}

// AddHost adds the report of one host.
func (s *Summary) AddHost(health protocol.TurnHealth) {
	s.TurnCount += health.TurnCount
	s.FailedTurnCount += health.FailedTurnCount
	s.FailingRoomCount += uint64(health.FailingRoomCount)
	var timedCount uint64
	for class, count := range health.RoomCounts {
		s.roomCounts[min(class, protocol.TurnTimeClassCount-1)] += uint64(count)
		timedCount += uint64(count)
	}
	s.RoomCount += max(timedCount, uint64(health.FailingRoomCount)) // an isolated room's first batch is not timed
	s.timedCount += timedCount
	for _, room := range health.FailingRooms {
		if len(s.FailingRooms) < minAffectedRooms && !slices.Contains(s.FailingRooms, room) {
			s.FailingRooms = append(s.FailingRooms, room)
		}
	}
}

// GetTurnTime returns a limit below which the mean turn times of at least percent of the rooms lie, or zero without rooms.
func (s *Summary) GetTurnTime(percent uint64) time.Duration {
	var count uint64
	for class, roomCount := range s.roomCounts {
		if count += roomCount; count > 0 && 100*count >= percent*s.timedCount {
			return protocol.GetTurnTimeLimit(class)
		}
	}
	return 0
}

func (s *Summary) getFailingShare() float64 {
	return float64(s.FailingRoomCount) / float64(max(s.RoomCount, 1))
}

// DescribeFailures returns "" unless turns fail in enough rooms to suspect the build.
func (s *Summary) DescribeFailures() string {
	if len(s.FailingRooms) < minAffectedRooms || s.getFailingShare() < minFailingShare {
		return ""
	}
	return fmt.Sprintf("turns failed in %d of %d rooms within %v, such as %q",
		s.FailingRoomCount, s.RoomCount, protocol.TurnHealthWindow, s.FailingRooms[0])
}

func isExcessive(affectedCount, roomCount uint64, baselineShare float64) bool {
	return float64(affectedCount) >= minAffectedRooms+excessFactor*baselineShare*float64(roomCount)
}

// CompareFailures returns the reason why cohort fails clearly more than baseline, or "".
func CompareFailures(cohort, baseline *Summary) string {
	description := cohort.DescribeFailures()
	if description == "" || !isExcessive(cohort.FailingRoomCount, cohort.RoomCount, baseline.getFailingShare()) {
		return ""
	}
	return fmt.Sprintf("%s, and in %d of %d rooms on the regular hosts", description, baseline.FailingRoomCount, baseline.RoomCount)
}

// countSlowRooms counts the rooms whose mean turn time is at least threshold, which is the limit of a class.
func (s *Summary) countSlowRooms(threshold time.Duration) (count uint64) {
	for class, roomCount := range s.roomCounts {
		if protocol.GetTurnTimeLimit(class) > threshold {
			count += roomCount
		}
	}
	return count
}

// CompareTurnTimes returns the reason why cohort is clearly slower than baseline, or "".
func CompareTurnTimes(cohort, baseline *Summary) string {
	if baseline.timedCount < minBaselineRooms {
		return ""
	}
	threshold := max(minSlowTurnTime, slowFactor*baseline.GetTurnTime(50))
	slowCount, baselineCount := cohort.countSlowRooms(threshold), baseline.countSlowRooms(threshold)
	if float64(slowCount) < minSlowShare*float64(cohort.RoomCount) || !isExcessive(slowCount, cohort.RoomCount, float64(baselineCount)/float64(baseline.RoomCount)) {
		return ""
	}
	return fmt.Sprintf("the mean turn took over %v in %d of %d rooms, and in %d of %d rooms on the regular hosts",
		threshold, slowCount, cohort.RoomCount, baselineCount, baseline.RoomCount)
}
