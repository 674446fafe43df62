package main

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
)

// loadPhase is a phase in which a load measures.
type loadPhase struct {
	phase
	// timelineStart and timelineEnd are offsets in the load's timeline, at boundaries of its intervals.
	timelineStart, timelineEnd time.Duration
}

func (p loadPhase) sumIntervals(result *loadgen.Result) *loadgen.Interval {
	return result.SumIntervals(p.timelineStart, p.timelineEnd-1)
}

// listLoadPhases gives an interval that spans two phases to the later one, whose fault it contains.
func (t *timetable) listLoadPhases(d load, result *loadgen.Result) (phases []loadPhase) {
	start, end := t.getOffsets(d.span)
	alignOffset := func(offset time.Duration) time.Duration {
		if offset == end {
			return result.Duration
		}
		return (offset - start).Truncate(result.IntervalDuration)
	}
	for _, p := range t.Phases {
		if first, last := alignOffset(p.start), alignOffset(p.end); p.start >= start && p.end <= end && first < last {
			phases = append(phases, loadPhase{phase: p, timelineStart: first, timelineEnd: last})
		}
	}
	return phases
}

// mergeResults writes the summary of "roomd bench merge". After a violation it returns both the result and an error.
func (l *launcher) mergeResults(w io.Writer, pattern, mergedPath string) (*loadgen.Result, error) {
	paths, _ := filepath.Glob(pattern)
	if len(paths) == 0 {
		return nil, fmt.Errorf("no file matches %s", pattern)
	}
	merge := exec.Command(l.binary, slices.Concat([]string{"bench", "merge", "--result=" + mergedPath}, paths)...)
	merge.Stdout, merge.Stderr = w, w
	mergeErr := merge.Run()
	result, err := readResult(mergedPath)
	return result, errors.Join(mergeErr, err)
}

// checkPromises returns an error for each violated promise, which names the generators that saw it.
func (r *report) checkPromises(d load, result *loadgen.Result) error {
	var failures []error
	start, end := r.timetable.getOffsets(d.span)
	for index, verdict := range result.Report.Verdicts {
		if verdict.ViolatedRoomCount > 0 {
			machines := r.describeGenerators(d, start, end, func(part *loadgen.Result) int { return part.Report.Verdicts[index].ViolatedRoomCount })
			failures = append(failures, fmt.Errorf("promise P%d was violated in %d rooms%s", index+1, verdict.ViolatedRoomCount, machines))
		}
	}
	return errors.Join(failures...)
}

func checkCompleteness(result *loadgen.Result) error {
	missingCount := result.GeneratorCount - len(result.GeneratorIndexes)
	if missingCount+result.DisconnectedClientCount+result.UnauditedRoomCount+result.Report.IncompleteRoomCount == 0 {
		return nil
	}
	return fmt.Errorf("%d generators have no result, %d clients had no socket at the end, %d rooms were not read, and %d had an open socket that lacked a frame",
		missingCount, result.DisconnectedClientCount, result.UnauditedRoomCount, result.Report.IncompleteRoomCount)
}

// writePhases returns an error for each phase in which clients saw an unexpected close.
func (r *report) writePhases(w io.Writer, d load, result *loadgen.Result) error {
	var failures []error
	var disconnectedCount int
	fmt.Fprintln(w, "\nPHASE\tDELIVERIES/S\tP50 (ms)\tP99\tMAX\tP99/FLOOR\tEDITS NEAR A MOVE\tP99\tMAX\tP99/FLOOR\tCLOSES\tDISCONNECTED AT END")
	for _, p := range r.timetable.listLoadPhases(d, result) {
		sum, seconds := p.sumIntervals(result), (p.timelineEnd - p.timelineStart).Seconds()
		disconnectedCount += sum.DisconnectedChange
		if sum.CloseCount > 0 && p.Closes == "" {
			machines := r.describeGenerators(d, p.start, p.end, func(part *loadgen.Result) int { return p.sumIntervals(part).CloseCount })
			failures = append(failures, fmt.Errorf("%d sockets closed in phase %s%s", sum.CloseCount, p.Name, machines))
		}
		all, moved, floor := &sum.Deliveries, &sum.MoveEdits, r.floors[p.Name]
		fmt.Fprintf(w, "%s\t%.0f\t%s\t%s\t%s\t%s\t", p.Name, float64(all.GetCount())/seconds,
			formatQuantile(all, 0.5), formatQuantile(all, 0.99), formatQuantile(all, 1), formatFloorRatio(all, floor))
		fmt.Fprintf(w, "%d\t%s\t%s\t%s\t", moved.GetCount(), formatQuantile(moved, 0.99), formatQuantile(moved, 1), formatFloorRatio(moved, floor))
		fmt.Fprintf(w, "%d\t%d\n", sum.CloseCount, disconnectedCount)
	}
	outsideCount := -result.SumIntervals(0, result.Duration).CloseCount
	for _, closes := range result.Closes {
		outsideCount += closes.Count
	}
	if outsideCount > 0 && r.timetable.findPhase(d.Through).Closes == "" {
		failures = append(failures, fmt.Errorf("%d sockets closed during the setup or the final read", outsideCount))
	}
	return errors.Join(failures...)
}

func formatQuantile(h *loadgen.Histogram, fraction float64) string {
	switch latency := h.GetQuantile(fraction); latency {
	case 0:
		return "-"
	case loadgen.Infinite:
		return "inf"
	default:
		return fmt.Sprintf("%.0f", 1000*latency.Seconds())
	}
}

// formatFloorRatio returns the p99 of h divided by that of floor.
func formatFloorRatio(h *loadgen.Histogram, floor distribution) string {
	latency := h.GetQuantile(0.99)
	if floor == nil || latency == 0 || latency == loadgen.Infinite {
		return "-"
	}
	return fmt.Sprintf("%.2f", latency.Seconds()/floor.getQuantile(0.99))
}
