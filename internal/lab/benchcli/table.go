package benchcli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"

	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
)

// String returns the summary as tables.
func (s *summary) String() string {
	var text strings.Builder
	output := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(output, "Workload %q: %d rooms, %d sockets, %g s\n", s.Workload, s.RoomCount, s.SocketCount, s.DurationSeconds)
	f := s.Figures
	if f == nil {
		fmt.Fprintln(output, "The run violated a promise, so it has no figures.")
	} else {
		fmt.Fprintf(output, "Delivered: %.0f edits/s, %.0f deliveries/s\n", f.EditRate, f.DeliveryRate)
	}
	s.writeCloses(output)
	if f != nil {
		if f.MoveCount > 0 {
			fmt.Fprintf(output, "Moves: %d in %d rooms, %.2f per room, %.0f/s, longest pause %v ms\n",
				f.MoveCount, f.MovedRoomCount, f.MovesPerRoom, f.MoveRate, f.LongestPause)
		}
		if f.UnplannedMoveCount > 0 {
			fmt.Fprintf(output, "  %d after the eviction of a host\n", f.UnplannedMoveCount)
		}
		f.writeLatencies(output)
		f.writeEvents(output)
		f.writeUsage(output)
	}
	if s.Search != nil {
		s.Search.writeSteps(output)
	}
	fmt.Fprintf(output, "\n%v", s.Report)
	for _, warning := range s.Warnings {
		fmt.Fprintf(output, "Warning: %s.\n", warning)
	}
	output.Flush()
	return text.String()
}

func (s *summary) writeCloses(output io.Writer) {
	total := 0
	for _, closes := range s.Closes {
		total += closes.Count
	}
	fmt.Fprintf(output, "Closed: %d sockets and %d slow readers; %d dials failed\n", total, s.SlowReaderCloseCount, s.FailedDialCount)
	if total > 0 {
		fmt.Fprintf(output, "  %d of roomd.v1 clients\n", s.SessionCloseCount)
	}
	for _, code := range slices.Sorted(maps.Keys(s.Closes)) {
		fmt.Fprintf(output, "  %d with code %d, such as %q\n", s.Closes[code].Count, code, s.Closes[code].ExampleReason)
	}
	if len(s.CloseReasons) > len(s.Closes) {
		for _, reason := range slices.Sorted(maps.Keys(s.CloseReasons)) {
			fmt.Fprintf(output, "  %d with the reason %q\n", s.CloseReasons[reason], reason)
		}
	}
	if s.LostConnectionCount > 0 {
		fmt.Fprintf(output, "Lost: the workload dropped %d connections\n", s.LostConnectionCount)
	}
	if s.ReconnectCount > 0 {
		fmt.Fprintf(output, "Reconnected: %d times, with %d bytes on average; %d got a replay, and %d were refused one\n",
			s.ReconnectCount, s.ReconnectBytes/s.ReconnectCount, s.Report.ResumeCount, s.RefusedReplayCount)
	}
}

func (f *figures) writeLatencies(output io.Writer) {
	fmt.Fprintln(output, "\nLATENCY (ms)\tCOUNT\tUNDELIVERED\tP50\tP90\tP99\tP99.9\tMAX")
	writeRow := func(label string, p percentiles) {
		if p.Count > 0 {
			fmt.Fprintf(output, "%s\t%d\t%d\t%v\t%v\t%v\t%v\t%v\n", label, p.Count, p.UndeliveredCount, p.P50, p.P90, p.P99, p.P999, p.Max)
		}
	}
	writeRow("edit to each peer", f.Deliveries)
	for _, size := range f.DeliveriesBySize {
		if len(f.DeliveriesBySize) > 1 {
			writeRow("  rooms of "+formatSizeClass(size.MinSocketCount)+" sockets", size.percentiles)
		}
	}
	writeClassRows := func(indentation string, getRow func(classFigures) percentiles) {
		for _, class := range f.Classes {
			if len(f.Classes) > 1 {
				writeRow(indentation+"class "+class.Name, getRow(class))
			}
		}
	}
	writeClassRows("  ", func(class classFigures) percentiles { return class.Deliveries })
	writeRow("edit to its last socket", f.Edits)
	if f.MoveCount > 0 {
		writeRow("  unmoved rooms", f.UnmovedEdits)
	}
	writeRow("  met a move", f.MoveEdits)
	writeClassRows("    ", func(class classFigures) percentiles { return class.MoveEdits })
	writeRow("  met a takeover", f.TakeoverEdits)
	writeRow("  near a move", f.NearMoveEdits)
	writeRow("  near a move, busy room", f.BusyMoveEdits)
	writeRow("pause of a move", f.MovePauses)
	writeRow("edit to a spectator", f.SpectatorDeliveries)
	writeRow("edit between roomd.v1 clients", f.SessionDeliveries)
	writeRow("cursor to each peer", f.Cursors)
	writeRow("join", f.Joins)
	writeRow("generator lateness", f.GeneratorLateness)
}

func formatSizeClass(minSocketCount int) string {
	for _, next := range loadgen.SizeClassMinimums {
		if next > minSocketCount {
			return fmt.Sprintf("%d-%d", minSocketCount, next-1)
		}
	}
	return fmt.Sprintf("%d+", minSocketCount)
}

func (f *figures) writeEvents(output io.Writer) {
	if len(f.Events) > 0 {
		fmt.Fprintln(output, "\nEVENT\tSTART (s)\tDURATION (s)\tP50 TO EACH PEER\tP99\tMAX\tP99 UNMOVED\tP99 NEAR A MOVE\tMOVES\tWITHIN (s)")
	}
	for _, event := range f.Events {
		fmt.Fprintf(output, "%s\t%.2f\t%.2f\t%v\t%v\t%v\t%v\t%v\t%d\t%.2f\n", event.Label, event.StartSeconds, event.DurationSeconds,
			event.Deliveries.P50, formatP99(event.Deliveries), event.Deliveries.Max, formatP99(event.UnmovedEdits), formatP99(event.NearMoveEdits),
			event.MoveCount, event.MoveSeconds)
	}
}

func formatP99(p percentiles) string {
	if p.Count == 0 {
		return "-"
	}
	return p.P99.String()
}

func (f *figures) writeUsage(output io.Writer) {
	if len(f.Usage) > 0 {
		fmt.Fprintln(output, "\nROLE\tCORES\tCPU PER EDIT (us)\tPEAK RSS\tRSS GROWTH PER SOCKET (KiB)")
	}
	for _, usage := range f.Usage {
		fmt.Fprintf(output, "%s\t%.2f\t%.1f\t%s\t%.1f\n",
			usage.Role, usage.Cores, usage.MicrosecondsPerEdit, humanize.IBytes(uint64(usage.PeakRSS)), usage.RSSGrowthPerSocket/1024)
	}
}

func (s *searchResult) writeSteps(output io.Writer) {
	fmt.Fprintln(output, "\nEDITS/S\tP99 (ms)\tGENERATOR LATENESS P99 (ms)\tPASSED")
	for _, step := range s.Steps {
		fmt.Fprintf(output, "%.0f\t%v\t%v\t%t\n", step.Rate, step.P99, step.LatenessP99, step.HasPassed)
	}
	fmt.Fprintf(output, "Highest rate with p99 within %v ms and no close: %.0f edits/s\n", s.MaxP99, s.HighestRate)
}
