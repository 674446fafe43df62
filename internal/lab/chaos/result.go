package chaos

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// result is the output of a run. Offsets count from StartTime.
type result struct {
	Seed        uint64                                `json:"seed"`
	Profile     string                                `json:"profile"`
	StartTime   time.Time                             `json:"start_time"`
	Rounds      []roundResult                         `json:"rounds"`
	Closes      map[protocol.CloseCode]loadgen.Closes `json:"closes,omitempty"`
	Report      *history.Report                       `json:"report"`
	ObjectModel objectModelResult                     `json:"object_model"`
	Messages    messageResult                         `json:"messages"`
	Copies      copyResult                            `json:"copies"`
	// Failures is empty if the run passed.
	Failures []string `json:"failures,omitempty"`
}

// messageResult is the verdict of [probe.MessageClient].
type messageResult struct {
	IsViolated bool `json:"violated"`
	Count      int  `json:"count"`
}

func (r messageResult) String() string {
	if r.IsViolated {
		return "VIOLATED"
	}
	return fmt.Sprintf("%d had one outcome each, in order", r.Count)
}

// copyResult is the verdict of [probe.CopyClient].
type copyResult messageResult

func (r copyResult) String() string {
	if r.IsViolated {
		return "VIOLATED"
	}
	return fmt.Sprintf("%d were whole, with one result each", r.Count)
}

// objectModelResult is the verdict of package probe.
type objectModelResult struct {
	IsViolated  bool               `json:"violated"`
	EventCounts map[probe.Kind]int `json:"event_counts"`
}

func (r objectModelResult) String() string {
	if r.IsViolated {
		return "VIOLATED"
	}
	total := 0
	for _, count := range r.EventCounts {
		total += count
	}
	return fmt.Sprintf("%d events verified, including %d alarms, %d task results and %d closes",
		total, r.EventCounts[probe.KindAlarm], r.EventCounts[probe.KindTaskResult], r.EventCounts[probe.KindClose])
}

type roundResult struct {
	Start  time.Duration `json:"start_ns"`
	End    time.Duration `json:"end_ns"`
	Faults []faultResult `json:"faults"`
	// Recovery is the time from the end of the last fault until the cluster was healthy.
	Recovery time.Duration `json:"recovery_ns"`
	// Load is nil if the run ended before its clients did.
	Load *roundLoad `json:"load,omitempty"`
}

// roundLoad describes the edits that were scheduled during a round. Latencies are those of completed deliveries.
type roundLoad struct {
	P50              time.Duration `json:"p50_ns"`
	P99              time.Duration `json:"p99_ns"`
	Max              time.Duration `json:"max_ns"`
	UndeliveredCount int64         `json:"undelivered_count"`
	MoveCount        int           `json:"move_count"`
	CloseCount       int           `json:"close_count"`
}

type faultResult struct {
	Kind        string        `json:"kind"`
	Node        string        `json:"node"`
	Detail      string        `json:"detail,omitempty"`
	HandoffStep string        `json:"handoff_step,omitempty"`
	Start       time.Duration `json:"start_ns"`
	// IsIncomplete says that a step timed out, as on a starved machine, so the fault may have had no effect.
	IsIncomplete bool `json:"incomplete,omitempty"`
	// End is when the fault was repaired and any restarted node was ready.
	End time.Duration `json:"end_ns"`
}

func (r *result) addFailure(err error) {
	if err != nil {
		r.Failures = append(r.Failures, err.Error())
	}
}

// addLoad adds the measurements, and the failures that are no violation of a promise.
func (r *result) addLoad(load *loadgen.Result, p *profile) {
	r.Closes = load.Closes
	for index, round := range r.Rounds {
		sum := load.SumIntervals(round.Start, round.End)
		delivered := sum.Deliveries
		delivered.InfiniteCount = 0
		r.Rounds[index].Load = &roundLoad{
			P50: delivered.GetQuantile(0.5), P99: delivered.GetQuantile(0.99), Max: delivered.MaxFinite,
			UndeliveredCount: sum.Deliveries.InfiniteCount, MoveCount: sum.MoveCount, CloseCount: sum.CloseCount,
		}
	}
	if load.DisconnectedClientCount+load.UnauditedRoomCount+load.Report.IncompleteRoomCount > 0 {
		r.addFailure(fmt.Errorf("after the faults, %d clients are disconnected, %d rooms cannot be read and %d rooms lack frames %s",
			load.DisconnectedClientCount, load.UnauditedRoomCount, load.Report.IncompleteRoomCount, load.Report.IncompleteExample))
	}
	if p.keepsSocketsOpen && len(load.Closes) > 0 {
		r.addFailure(fmt.Errorf("sockets were closed, which --profile %s forbids", r.Profile))
	}
	if p.keepsSessionsOpen && load.SessionCloseCount > 0 {
		r.addFailure(fmt.Errorf("%d roomd.v1 sockets were closed, which --profile %s forbids", load.SessionCloseCount, r.Profile))
	}
}

// String returns the timeline and the verdicts.
func (r *result) String() string {
	var text strings.Builder
	output := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(output, "Seed %d, profile %s, started at %s\n\n", r.Seed, r.Profile, r.StartTime.Format("15:04:05.000"))
	fmt.Fprintln(output, "ROUND\tP50 (ms)\tP99 (ms)\tMAX (ms)\tUNDELIVERED\tMOVES\tCLOSES\tRECOVERY (s)\tTIME (s)\tFAULT")
	for index, round := range r.Rounds {
		round.writeRows(output, index+1)
	}
	fmt.Fprintln(output)
	for _, code := range slices.Sorted(maps.Keys(r.Closes)) {
		fmt.Fprintf(output, "%d sockets closed with code %d, such as %q\n", r.Closes[code].Count, code, r.Closes[code].ExampleReason)
	}
	fmt.Fprintf(output, "%vObject model: %v.\nMessages between rooms: %v.\nCopies of rooms: %v.\n", r.Report, r.ObjectModel, r.Messages, r.Copies)
	if len(r.Failures) == 0 {
		fmt.Fprintf(output, "\nPassed: no violation, and the cluster recovered from each of %d rounds.\n", len(r.Rounds))
	}
	output.Flush()
	return text.String()
}

func (r *roundResult) writeRows(output io.Writer, number int) {
	load := "-\t-\t-\t-\t-\t-"
	if l := r.Load; l != nil {
		load = fmt.Sprintf("%.1f\t%.1f\t%.1f\t%d\t%d\t%d",
			1000*l.P50.Seconds(), 1000*l.P99.Seconds(), 1000*l.Max.Seconds(), l.UndeliveredCount, l.MoveCount, l.CloseCount)
	}
	cells := fmt.Sprintf("%d\t%s\t%.1f\t", number, load, r.Recovery.Seconds())
	for _, f := range r.Faults {
		description := strings.TrimSpace(f.Kind + " " + f.Node + " " + f.Detail)
		if f.HandoffStep != "" {
			description += fmt.Sprintf(", at handoff step %q", f.HandoffStep)
		}
		if f.IsIncomplete {
			description += ", incomplete"
		}
		fmt.Fprintf(output, "%s%.1f-%.1f\t%s\n", cells, f.Start.Seconds(), f.End.Seconds(), description)
		cells = strings.Repeat("\t", strings.Count(cells, "\t"))
	}
}
