package benchcli

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// summary is what a run reports, and the schema of --json.
type summary struct {
	Workload        string  `json:"workload"`
	RoomCount       int     `json:"room_count"`
	SocketCount     int     `json:"socket_count"`
	DurationSeconds float64 `json:"duration_seconds"`
	// Figures is nil if a promise was violated.
	Figures *figures      `json:"figures"`
	Search  *searchResult `json:"search,omitempty"`

	Closes               map[protocol.CloseCode]loadgen.Closes `json:"closes"`
	CloseReasons         map[string]int                        `json:"close_reasons,omitempty"`
	SessionCloseCount    int                                   `json:"session_close_count"`
	SlowReaderCloseCount int                                   `json:"slow_reader_close_count"`
	FailedDialCount      int                                   `json:"failed_dial_count"`
	LostConnectionCount  int                                   `json:"lost_connection_count,omitempty"`
	RefusedReplayCount   int                                   `json:"refused_replay_count,omitempty"`
	ReconnectCount       uint64                                `json:"reconnect_count,omitempty"`
	ReconnectBytes       uint64                                `json:"reconnect_bytes,omitempty"`
	Report               *history.Report                       `json:"report"`
	Warnings             []string                              `json:"warnings,omitempty"`
}

// figures has the percentiles and rates of a [loadgen.Result], which documents the samples.
type figures struct {
	EditRate     float64 `json:"edits_per_second"`
	DeliveryRate float64 `json:"deliveries_per_second"`

	Deliveries          percentiles    `json:"deliveries"`
	DeliveriesBySize    []sizeFigures  `json:"deliveries_by_room_size"`
	Classes             []classFigures `json:"classes"`
	Edits               percentiles    `json:"edits"`
	UnmovedEdits        percentiles    `json:"edits_in_unmoved_rooms"`
	MoveEdits           percentiles    `json:"edits_that_met_a_move"`
	TakeoverEdits       percentiles    `json:"edits_that_met_a_takeover"`
	NearMoveEdits       percentiles    `json:"edits_near_a_move"`
	BusyMoveEdits       percentiles    `json:"edits_near_a_move_in_a_busy_room"`
	MovePauses          percentiles    `json:"move_pauses"`
	SpectatorDeliveries percentiles    `json:"deliveries_to_spectators"`
	SessionDeliveries   percentiles    `json:"deliveries_between_sessions"`
	Cursors             percentiles    `json:"cursors"`
	Joins               percentiles    `json:"joins"`
	GeneratorLateness   percentiles    `json:"generator_lateness"`

	MoveCount          int     `json:"move_count"`
	UnplannedMoveCount int     `json:"unplanned_move_count"`
	MovedRoomCount     int     `json:"moved_room_count"`
	MovesPerRoom       float64 `json:"moves_per_room"`
	// MoveRate is over the time that scheduled events took, or else over the measurement.
	MoveRate     float64 `json:"moves_per_second"`
	LongestPause latency `json:"longest_pause_ms"`

	Events []eventFigures `json:"events,omitempty"`
	Usage  []usageFigures `json:"usage,omitempty"`
}

type sizeFigures struct {
	MinSocketCount int `json:"min_socket_count"`
	percentiles
}

type classFigures struct {
	Name       string      `json:"name"`
	Deliveries percentiles `json:"deliveries"`
	MoveEdits  percentiles `json:"edits_that_met_a_move"`
}

// eventFigures covers the edits that were scheduled during an event.
type eventFigures struct {
	Label           string      `json:"label"`
	StartSeconds    float64     `json:"start_seconds"`
	DurationSeconds float64     `json:"duration_seconds"`
	Deliveries      percentiles `json:"deliveries"`
	UnmovedEdits    percentiles `json:"edits_in_unmoved_rooms"`
	NearMoveEdits   percentiles `json:"edits_near_a_move"`
	// MoveCount moves began during the event, and all had ended MoveSeconds after its start.
	MoveCount   int     `json:"move_count"`
	MoveSeconds float64 `json:"move_seconds"`
}

type usageFigures struct {
	roleUsage
	MicrosecondsPerEdit float64 `json:"cpu_us_per_edit"`
	RSSGrowthPerSocket  float64 `json:"rss_growth_bytes_per_socket"`
}

// latency is formatted in milliseconds. In JSON, infinity is the string "inf".
type latency time.Duration

func (l latency) String() string {
	if time.Duration(l) == loadgen.Infinite {
		return "inf"
	}
	return strconv.FormatFloat(float64(l)/float64(time.Millisecond), 'f', 2, 64)
}

func (l latency) MarshalJSON() ([]byte, error) {
	if time.Duration(l) == loadgen.Infinite {
		return strconv.AppendQuote(nil, l.String()), nil
	}
	return []byte(l.String()), nil
}

type percentiles struct {
	Count            int64   `json:"count"`
	UndeliveredCount int64   `json:"undelivered_count"`
	P50              latency `json:"p50_ms"`
	P90              latency `json:"p90_ms"`
	P99              latency `json:"p99_ms"`
	P999             latency `json:"p99_9_ms"`
	Max              latency `json:"max_ms"`
}

func computePercentiles(h *loadgen.Histogram) percentiles {
	getQuantile := func(fraction float64) latency { return latency(h.GetQuantile(fraction)) }
	return percentiles{h.GetCount(), h.InfiniteCount, getQuantile(0.5), getQuantile(0.9), getQuantile(0.99), getQuantile(0.999), getQuantile(1)}
}

func summarizeResult(result *runResult) *summary {
	load := result.Load
	s := &summary{
		Workload:             load.Workload,
		RoomCount:            load.Report.RoomCount,
		SocketCount:          load.SocketCount,
		DurationSeconds:      load.Duration.Seconds(),
		Search:               result.Search,
		Closes:               load.Closes,
		CloseReasons:         load.CloseReasons,
		SessionCloseCount:    load.SessionCloseCount,
		SlowReaderCloseCount: load.SlowReaderCloseCount,
		FailedDialCount:      load.FailedDialCount,
		LostConnectionCount:  load.LostConnectionCount,
		RefusedReplayCount:   load.RefusedReplayCount,
		ReconnectCount:       load.ReconnectCount,
		ReconnectBytes:       load.ReconnectBytes,
		Report:               &load.Report,
		Warnings:             result.Warnings,
	}
	if load.Report.Err() == nil {
		s.Figures = computeFigures(result)
	}
	s.addWarnings(result)
	return s
}

// addWarnings names whatever makes the figures or the verdicts less than they seem.
func (s *summary) addWarnings(result *runResult) {
	warnIf := func(condition bool, format string, args ...any) {
		if condition {
			s.Warnings = append(s.Warnings, fmt.Sprintf(format, args...))
		}
	}
	load := result.Load
	warnIf(len(load.GeneratorIndexes) < load.GeneratorCount, "this covers only %d of %d generators", len(load.GeneratorIndexes), load.GeneratorCount)
	warnIf(load.DisconnectedClientCount > 0, "%d clients had no socket at the end", load.DisconnectedClientCount)
	warnIf(load.UnauditedRoomCount > 0, "the final state of %d rooms could not be read", load.UnauditedRoomCount)
	for _, event := range result.Events {
		warnIf(event.End > load.Duration, "event %q outlasted the load; raise --duration", event.getLabel())
	}
	if f := s.Figures; f != nil {
		warnIf(f.Deliveries.Count > 0 && f.GeneratorLateness.P99 > f.Deliveries.P99/4,
			"the generator's own p99 lateness is %v ms, so it may need more CPUs", f.GeneratorLateness.P99)
	}
}

func computeFigures(result *runResult) *figures {
	load := result.Load
	total := load.SumIntervals(0, load.Duration)
	f := &figures{
		Deliveries:          computePercentiles(&total.Deliveries),
		Edits:               computePercentiles(&load.Edits),
		UnmovedEdits:        computePercentiles(&total.UnmovedEdits),
		MoveEdits:           computePercentiles(&result.Moves.Edits),
		TakeoverEdits:       computePercentiles(&result.Moves.TakeoverEdits),
		MovePauses:          computePercentiles(&result.Moves.Pauses),
		UnplannedMoveCount:  result.Moves.UnplannedCount,
		NearMoveEdits:       computePercentiles(&total.MoveEdits),
		BusyMoveEdits:       computePercentiles(&load.BusyMoveEdits),
		SpectatorDeliveries: computePercentiles(&load.SpectatorDeliveries),
		SessionDeliveries:   computePercentiles(&load.SessionDeliveries),
		Cursors:             computePercentiles(&load.Cursors),
		Joins:               computePercentiles(&load.Joins),
		GeneratorLateness:   computePercentiles(&load.GeneratorLateness),
		MoveCount:           load.MoveCount,
		MovedRoomCount:      load.MovedRoomCount,
		MovesPerRoom:        divideOrZero(float64(load.MoveCount), float64(load.Report.RoomCount)),
		MoveRate:            float64(load.MoveCount) / cmp.Or(sumEventTime(result.Events), load.Duration).Seconds(),
		LongestPause:        latency(load.LongestPause),
		Events:              computeEventFigures(result),
	}
	f.EditRate = float64(f.Edits.Count-f.Edits.UndeliveredCount) / load.Duration.Seconds()
	f.DeliveryRate = float64(f.Deliveries.Count-f.Deliveries.UndeliveredCount) / load.Duration.Seconds()
	for index, minimum := range loadgen.SizeClassMinimums {
		if size := computePercentiles(&load.DeliveriesBySize[index]); size.Count > 0 {
			f.DeliveriesBySize = append(f.DeliveriesBySize, sizeFigures{minimum, size})
		}
	}
	for _, class := range load.Classes {
		f.Classes = append(f.Classes, classFigures{Name: class.Name, Deliveries: computePercentiles(&class.Deliveries)})
	}
	for index := range result.Moves.EditsByClass {
		f.Classes[index].MoveEdits = computePercentiles(&result.Moves.EditsByClass[index])
	}
	if len(load.GeneratorIndexes) == load.GeneratorCount { // or else the servers also did work that is not counted here
		f.Usage = computeUsageFigures(result.Usage, f.EditRate, load.SocketCount)
	}
	return f
}

func divideOrZero(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return dividend / divisor
}

// sumEventTime returns the time during which any event ran. events are sorted by start.
func sumEventTime(events []eventResult) (total time.Duration) {
	var coveredUntil time.Duration
	for _, event := range events {
		total += max(event.End-max(event.Start, coveredUntil), 0)
		coveredUntil = max(coveredUntil, event.End)
	}
	return total
}

// computeEventFigures returns a row for each event, after one for the time before the first.
func computeEventFigures(result *runResult) (rows []eventFigures) {
	events := result.Events
	if len(events) > 0 && events[0].Start >= result.Load.IntervalDuration {
		baseline := eventResult{Action: workload.Action("(before)"), End: events[0].Start.Truncate(result.Load.IntervalDuration) - 1}
		events = append([]eventResult{baseline}, events...)
	}
	for _, event := range events {
		sum := result.Load.SumIntervals(event.Start, event.End)
		rows = append(rows, eventFigures{
			event.getLabel(), event.Start.Seconds(), (event.End - event.Start).Seconds(),
			computePercentiles(&sum.Deliveries), computePercentiles(&sum.UnmovedEdits), computePercentiles(&sum.MoveEdits),
			event.MoveCount, max(event.LastMoveEnd-event.Start, 0).Seconds(),
		})
	}
	return rows
}

// computeUsageFigures returns a row for each role, and one for the servers together.
func computeUsageFigures(usage []roleUsage, editRate float64, socketCount int) (rows []usageFigures) {
	addRow := func(u roleUsage) {
		rows = append(rows, usageFigures{u, divideOrZero(u.Cores*1e6, editRate), divideOrZero(float64(u.RSSGrowth), float64(socketCount))})
	}
	servers := roleUsage{Role: "all servers"}
	for _, role := range usage {
		if role.Role != roleGenerator {
			servers.addUsage(role)
		} else if len(rows) > 0 {
			addRow(servers)
		}
		addRow(role)
	}
	return rows
}
