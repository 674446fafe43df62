package main

import (
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
)

var evictionPattern = regexp.MustCompile(`^roomd_controller_evictions_total\{reason="(\w+)",role="(\w+)"\}$`)

// writeEvictions writes the controllers' decisions in each phase. The first phase includes the cluster's start.
func (r *report) writeEvictions(w io.Writer) {
	fmt.Fprintln(w, "\nPHASE\tHOSTS EVICTED\tGATEWAYS EVICTED\tAT END: DEGRADED HOSTS\tDEGRADED STORES\tISOLATED ROOMS")
	for _, p := range r.timetable.Phases {
		before, after := r.snapshots[p.start], r.snapshots[p.end]
		var active map[string]float64
		for _, s := range after {
			if s.Series[activeControllerSeries] == 1 {
				active = s.Series
			}
		}
		fmt.Fprintf(w, "%s\t%s\t%s\t%.0f\t%.0f\t%.0f\n", p.Name, formatEvictions(roleHost, before, after), formatEvictions(roleGateway, before, after),
			active[`roomd_controller_nodes{role="host",state="degraded"}`], active[`roomd_controller_nodes{role="store",state="degraded"}`],
			active[`roomd_controller_isolated_rooms{state="suspected"}`]+active[`roomd_controller_isolated_rooms{state="confirmed"}`])
	}
}

// formatEvictions lists by reason the evictions of nodes with role between two snapshots.
func formatEvictions(role string, before, after map[string]sample) string {
	counts := map[string]float64{}
	for id, last := range after {
		first := before[id]
		if first.Series[startTimeSeries] != last.Series[startTimeSeries] {
			first = sample{} // A restart has reset the counters.
		}
		for name, value := range last.Series {
			if match := evictionPattern.FindStringSubmatch(name); match != nil && match[2] == role && value > first.Series[name] {
				counts[match[1]] += value - first.Series[name]
			}
		}
	}
	if len(counts) == 0 {
		return "0"
	}
	var elements []string
	for _, reason := range slices.Sorted(maps.Keys(counts)) {
		elements = append(elements, fmt.Sprintf("%.0f %s", counts[reason], reason))
	}
	return strings.Join(elements, ", ")
}
