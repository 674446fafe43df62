package protocol

import (
	"cmp"
	"slices"
	"time"
)

// MaxSurveyRooms bounds each list of a [Survey].
const MaxSurveyRooms = 1000

// Survey is the JSON reply to an OrderSurvey.
type Survey struct {
	Busiest []RoomLoad  `json:"busiest"`
	Errors  []RoomError `json:"errors"`
}

// RoomLoad is the recent load of a room that is awake.
type RoomLoad struct {
	Room RoomID `json:"room"`
	Host NodeID `json:"host"`
	// CPUPercent estimates the share of one core that its turns, commits and outputs take.
	CPUPercent float64 `json:"cpu_percent"`
	// IsCPUUpperBound says that CPUPercent includes any time in which a handler was blocked, because that has no current sample.
	IsCPUUpperBound  bool `json:"cpu_is_upper_bound"`
	QueuedEventCount int  `json:"queued_events"`
	CacheBytes       int  `json:"cache_bytes"`
}

// RoomError is the cause of a room's last failed turn on Host.
type RoomError struct {
	Room  RoomID    `json:"room"`
	Host  NodeID    `json:"host"`
	Time  time.Time `json:"time"`
	Error string    `json:"error"`
}

// KeepFirst sorts the rooms by descending load and the errors by descending time, and keeps count of each.
func (s *Survey) KeepFirst(count int) {
	slices.SortFunc(s.Busiest, func(a, b RoomLoad) int {
		return cmp.Or(cmp.Compare(b.CPUPercent, a.CPUPercent), cmp.Compare(a.Room, b.Room))
	})
	slices.SortFunc(s.Errors, func(a, b RoomError) int { return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.Room, b.Room)) })
	s.Busiest, s.Errors = s.Busiest[:min(count, len(s.Busiest))], s.Errors[:min(count, len(s.Errors))]
}
