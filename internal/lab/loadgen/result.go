package loadgen

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const (
	// The timeline has at most maxIntervalCount intervals, each a multiple of minIntervalDuration.
	maxIntervalCount    = 240
	minIntervalDuration = 250 * time.Millisecond
	maxTraceCount       = 16
)

// SizeClassMinimums has the lowest socket count of each class of room sizes.
var SizeClassMinimums = [...]int{1, 10, 100, 1000}

func getSizeClass(socketCount int) int {
	index, _ := slices.BinarySearch(SizeClassMinimums[:], socketCount+1)
	return index - 1
}

// Result has the measurements and verdicts of one or more generators. Its size
// depends on neither the rate nor the duration. Latencies cover the frames that
// were scheduled during the measurement. Closes and verdicts cover the whole run.
type Result struct {
	Workload string `json:"workload"`
	// RunHash identifies the workload and the room prefix, which merged results must share.
	RunHash          string        `json:"run_hash"`
	GeneratorCount   int           `json:"generator_count"`
	GeneratorIndexes []int         `json:"generator_indexes"`
	Duration         time.Duration `json:"duration_ns"`
	SocketCount      int           `json:"socket_count"`

	// DeliveriesBySize has a sample per edit and receiving socket, by [SizeClassMinimums].
	DeliveriesBySize [len(SizeClassMinimums)]Histogram `json:"deliveries_by_size"`
	// Classes has an element per class of the workload.
	Classes []ClassResult `json:"classes"`
	// Edits has a sample per edit: the time until the last socket, sender included, had it.
	Edits Histogram `json:"edits"`
	// BusyMoveEdits is the part of [Interval.MoveEdits] whose room was busy when it moved.
	BusyMoveEdits Histogram `json:"busy_move_edits"`
	// SpectatorDeliveries has a sample per edit and spectator in the generator of its room. They are in no other histogram.
	SpectatorDeliveries Histogram `json:"spectator_deliveries,omitzero"`
	// SessionDeliveries is the part of the deliveries between two roomd.v1 clients. It omits those that a close left undelivered.
	SessionDeliveries Histogram `json:"session_deliveries,omitzero"`
	Cursors           Histogram `json:"cursors"`
	// Joins has the times from a dial to its snapshot.
	Joins Histogram `json:"joins"`
	// GeneratorLateness has the times from schedule to send of the frames that nothing blocked.
	GeneratorLateness Histogram `json:"generator_lateness"`

	IntervalDuration time.Duration `json:"interval_duration_ns"`
	Timeline         []Interval    `json:"timeline"`

	MoveCount      int `json:"move_count"`
	MovedRoomCount int `json:"moved_room_count"`
	// LongestPause is the longest time that a moving room had an edit outstanding and gave no output.
	LongestPause time.Duration `json:"longest_pause_ns"`

	// EditSpans lists the edits of [Interval.MoveEdits], up to a limit, if Config.KeepsEditSpans is set.
	EditSpans []EditSpan `json:"edit_spans,omitempty"`

	// Closes counts the sockets that the cluster closed, except those of slow readers.
	Closes map[protocol.CloseCode]Closes `json:"closes"`
	// CloseReasons divides Closes by their reasons. Those beyond maxCloseReasonCount count as otherCloseReason.
	CloseReasons map[string]int `json:"close_reasons,omitempty"`
	// SessionCloseCount is the part of Closes whose clients speak roomd.v1.
	SessionCloseCount    int `json:"session_close_count"`
	SlowReaderCloseCount int `json:"slow_reader_close_count"`
	FailedDialCount      int `json:"failed_dial_count"`
	// LostConnectionCount counts the connections that the workload dropped, and RefusedReplayCount the cursors that got a new socket.
	LostConnectionCount int `json:"lost_connection_count,omitempty"`
	RefusedReplayCount  int `json:"refused_replay_count,omitempty"`
	// ReconnectBytes is what ReconnectCount joins after a close or a lost connection received, up to the end of their snapshot or replay.
	ReconnectCount uint64 `json:"reconnect_count,omitempty"`
	ReconnectBytes uint64 `json:"reconnect_bytes,omitempty"`
	// These count the clients without a socket at the end, and the rooms whose final state was not read.
	DisconnectedClientCount int `json:"disconnected_client_count"`
	UnauditedRoomCount      int `json:"unaudited_room_count"`

	Report history.Report `json:"report"`
	Traces []Trace        `json:"traces,omitempty"`
}

// ClassResult has the figures of the rooms of one class.
type ClassResult struct {
	Name       string    `json:"name"`
	Deliveries Histogram `json:"deliveries"`
}

// Interval has the figures of the edits that were scheduled in one part of the measurement.
type Interval struct {
	Deliveries Histogram `json:"deliveries,omitzero"`
	// MoveEdits are the edits that may have met a move, and UnmovedEdits those of
	// rooms that had not moved yet. Both are parts of [Result.Edits].
	MoveEdits    Histogram `json:"move_edits,omitzero"`
	UnmovedEdits Histogram `json:"unmoved_edits,omitzero"`
	// MoveCount counts the moves that a client first noticed in the interval.
	MoveCount  int `json:"move_count,omitempty"`
	CloseCount int `json:"close_count,omitempty"`
	// DisconnectedChange, summed up to an interval, counts the clients that have yet to join after a close or a failed dial.
	DisconnectedChange int `json:"disconnected_change,omitempty"`
	// UnaffectedDeliveries is the part of Deliveries between two sockets to [Config.UnaffectedGateways]
	// that were open when the edit was scheduled. It omits the edits that a close left undelivered.
	UnaffectedDeliveries Histogram `json:"unaffected_deliveries,omitzero"`
	// UnaffectedCloseCount is the part of CloseCount at those gateways.
	UnaffectedCloseCount int `json:"unaffected_close_count,omitempty"`
}

// Closes counts the closes with one code.
type Closes struct {
	Count         int    `json:"count"`
	ExampleReason string `json:"example_reason"`
}

// Trace has the last records of a room up to its violation.
type Trace struct {
	Room       string               `json:"room"`
	Violations []*history.Violation `json:"violations,omitempty"`
	Records    []history.Record     `json:"records"`
}

func newResult(config *Config) *Result {
	duration := config.Workload.Duration
	intervalDuration := divideRoundingUp(duration, maxIntervalCount*minIntervalDuration) * minIntervalDuration
	identity, _ := json.Marshal([]any{config.Workload, config.RoomPrefix})
	var classes []ClassResult
	for _, class := range config.Workload.Classes {
		classes = append(classes, ClassResult{Name: class.Name})
	}
	return &Result{
		Classes:          classes,
		Workload:         config.Workload.Name,
		RunHash:          fmt.Sprintf("%016x", xxhash.Sum64(identity)),
		GeneratorCount:   config.Count,
		Duration:         duration,
		IntervalDuration: intervalDuration,
		Timeline:         make([]Interval, divideRoundingUp(duration, intervalDuration)),
		Closes:           map[protocol.CloseCode]Closes{},
	}
}

func divideRoundingUp(dividend, divisor time.Duration) time.Duration {
	return (dividend + divisor - 1) / divisor
}

// Merge adds the result of other generators of the same run.
func (r *Result) Merge(other *Result) error {
	if other.RunHash != r.RunHash || other.GeneratorCount != r.GeneratorCount || len(other.Timeline) != len(r.Timeline) || len(other.Classes) != len(r.Classes) {
		return fmt.Errorf("run_hash is %s with generator_count %d, expected %s with %d: the results are of different runs",
			other.RunHash, other.GeneratorCount, r.RunHash, r.GeneratorCount)
	}
	for _, index := range other.GeneratorIndexes {
		if slices.Contains(r.GeneratorIndexes, index) {
			return fmt.Errorf("the result of generator %d is given twice", index)
		}
	}
	r.addResult(other)
	return nil
}

func (r *Result) addResult(other *Result) {
	r.GeneratorIndexes = append(r.GeneratorIndexes, other.GeneratorIndexes...)
	r.SocketCount += other.SocketCount
	for index := range r.DeliveriesBySize {
		r.DeliveriesBySize[index].Merge(&other.DeliveriesBySize[index])
	}
	for index := range r.Classes {
		r.Classes[index].Deliveries.Merge(&other.Classes[index].Deliveries)
	}
	r.Edits.Merge(&other.Edits)
	r.BusyMoveEdits.Merge(&other.BusyMoveEdits)
	r.SpectatorDeliveries.Merge(&other.SpectatorDeliveries)
	r.SessionDeliveries.Merge(&other.SessionDeliveries)
	r.Cursors.Merge(&other.Cursors)
	r.Joins.Merge(&other.Joins)
	r.GeneratorLateness.Merge(&other.GeneratorLateness)
	for index := range r.Timeline {
		r.Timeline[index].addInterval(&other.Timeline[index])
	}
	r.EditSpans = append(r.EditSpans, other.EditSpans...)
	r.MoveCount += other.MoveCount
	r.MovedRoomCount += other.MovedRoomCount
	r.LongestPause = max(r.LongestPause, other.LongestPause)
	for code, closes := range other.Closes {
		r.addCloses(code, closes)
	}
	for _, reason := range slices.Sorted(maps.Keys(other.CloseReasons)) {
		r.addCloseReason(reason, other.CloseReasons[reason])
	}
	r.SessionCloseCount += other.SessionCloseCount
	r.LostConnectionCount += other.LostConnectionCount
	r.RefusedReplayCount += other.RefusedReplayCount
	r.ReconnectCount += other.ReconnectCount
	r.ReconnectBytes += other.ReconnectBytes
	r.SlowReaderCloseCount += other.SlowReaderCloseCount
	r.FailedDialCount += other.FailedDialCount
	r.DisconnectedClientCount += other.DisconnectedClientCount
	r.UnauditedRoomCount += other.UnauditedRoomCount
	r.Report.Merge(&other.Report)
	for _, trace := range other.Traces {
		r.addTrace(trace)
	}
}

const (
	maxCloseReasonCount = 32
	otherCloseReason    = "other"
)

func (r *Result) addCloseReason(reason string, count int) {
	if r.CloseReasons == nil {
		r.CloseReasons = map[string]int{}
	}
	if r.CloseReasons[reason] == 0 && len(r.CloseReasons) >= maxCloseReasonCount {
		reason = otherCloseReason
	}
	r.CloseReasons[reason] += count
}

func (r *Result) addCloses(code protocol.CloseCode, closes Closes) {
	r.Closes[code] = Closes{r.Closes[code].Count + closes.Count, cmp.Or(r.Closes[code].ExampleReason, closes.ExampleReason)}
}

// addTrace keeps the first traces, and those of the rooms that r.Report quotes.
func (r *Result) addTrace(trace Trace) {
	isQuoted := slices.ContainsFunc(r.Report.Verdicts[:], func(verdict history.Verdict) bool {
		return verdict.Counterexample != nil && verdict.Counterexample.Room == trace.Room
	})
	if isQuoted || len(r.Traces) < maxTraceCount {
		r.Traces = append(r.Traces, trace)
	}
}

// SumIntervals returns the sum of the intervals that overlap the part of the measurement from start to end.
func (r *Result) SumIntervals(start, end time.Duration) *Interval {
	sum := &Interval{}
	for index := range r.Timeline {
		if offset := time.Duration(index) * r.IntervalDuration; offset <= end && offset+r.IntervalDuration > start {
			sum.addInterval(&r.Timeline[index])
		}
	}
	return sum
}

// CompactIntervals moves the latencies of the intervals that begin from start until before end
// into the first of them. That shrinks the encoded result, and keeps their sum and each one's counts.
func (r *Result) CompactIntervals(start, end time.Duration) {
	var targets []*Histogram
	for index := range r.Timeline {
		if offset := time.Duration(index) * r.IntervalDuration; offset < start || offset >= end {
			continue
		}
		histograms := r.Timeline[index].listHistograms()
		if targets == nil {
			targets = histograms
			continue
		}
		for kind, histogram := range histograms {
			targets[kind].Merge(histogram)
			*histogram = Histogram{}
		}
	}
}

func (i *Interval) listHistograms() []*Histogram {
	return []*Histogram{&i.Deliveries, &i.MoveEdits, &i.UnmovedEdits, &i.UnaffectedDeliveries}
}

func (i *Interval) addInterval(other *Interval) {
	targets := i.listHistograms()
	for kind, histogram := range other.listHistograms() {
		targets[kind].Merge(histogram)
	}
	i.UnaffectedCloseCount += other.UnaffectedCloseCount
	i.MoveCount += other.MoveCount
	i.CloseCount += other.CloseCount
	i.DisconnectedChange += other.DisconnectedChange
}
