package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
)

// listedMachineCount is how many machines of a role, or of a failure, the report names.
const listedMachineCount = 5

// cpuModes divide a machine's cores. The kernel's time is mostly that of sending and receiving.
var cpuModes = []string{"user", "kernel", "iowait", "steal", "idle"}

func formatCPUModeSeries(mode string) string { return "machine_" + mode + "_seconds_total" }

// machineColumn is one figure of every machine that has it, by the machine's index.
type machineColumn struct {
	title, format string
	values        map[int]float64
}

func (c machineColumn) formatValue(value float64, exists bool) string {
	if !exists {
		return "-"
	}
	return fmt.Sprintf(c.format, value)
}

// writeMachines writes, for each role and deploy, the typical machine and the slowest ones.
func (r *report) writeMachines(w io.Writer) {
	for _, d := range r.timetable.Deploys {
		start, end := r.timetable.getOffsets(d.span)
		medians, tails := r.measureRoundTrips(start, end)
		columns := slices.Concat(r.measureCPUModes(start, end), []machineColumn{medians, tails}, r.measureLoads(start, end))
		fmt.Fprintf(w, "\nMachines in the deploy from phase %s, with their cores by mode. The slowest have the highest round-trip p99.\nROLE\tMACHINE", d.From)
		for _, column := range columns {
			fmt.Fprint(w, "\t", column.title)
		}
		fmt.Fprintln(w)
		for _, role := range pathRoles {
			var indexes []int
			for _, p := range selectOnePerMachine(r.inventory.listByRole(role)) {
				indexes = append(indexes, p.machine.index)
			}
			slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(tails.values[b], tails.values[a]) })
			writeMachineRows(w, role, indexes, columns)
		}
	}
}

func writeMachineRows(w io.Writer, role string, indexes []int, columns []machineColumn) {
	writeRow := func(name string, getValue func(machineColumn) (float64, bool)) {
		fmt.Fprint(w, role, "\t", name)
		for _, column := range columns {
			fmt.Fprint(w, "\t", column.formatValue(getValue(column)))
		}
		fmt.Fprintln(w)
	}
	for _, percentile := range []float64{50, 90} {
		writeRow(fmt.Sprint("p", percentile), func(column machineColumn) (float64, bool) {
			var values distribution
			for _, index := range indexes {
				if value, exists := column.values[index]; exists {
					values = append(values, value)
				}
			}
			slices.Sort(values)
			return values.getQuantile(percentile / 100), len(values) > 0
		})
	}
	for _, index := range indexes[:min(len(indexes), listedMachineCount)] {
		writeRow(strconv.Itoa(index), func(column machineColumn) (float64, bool) {
			value, exists := column.values[index]
			return value, exists
		})
	}
}

func (r *report) measureCPUModes(start, end time.Duration) (columns []machineColumn) {
	for _, mode := range cpuModes {
		column := machineColumn{strings.ToUpper(mode), "%.2f", map[int]float64{}}
		for id, last := range r.snapshots[end] {
			if last.Role != roleMachine {
				continue
			}
			for _, cores := range computeInterval(roleMachine, r.snapshots[start], map[string]sample{id: last}).series[formatCPUModeSeries(mode)] {
				column.values[parseMachineIndex(id)] = cores
			}
		}
		columns = append(columns, column)
	}
	return columns
}

// measureRoundTrips describes the probe's round trips of which a machine is either end.
func (r *report) measureRoundTrips(start, end time.Duration) (medians, tails machineColumn) {
	roundTrips := map[int]distribution{}
	for _, m := range r.measurements {
		if offset := m.Time.Sub(r.startTime); m.Step != stepSync && offset >= start && offset < end {
			roundTrips[m.Machine] = append(roundTrips[m.Machine], 1000*m.Seconds)
			roundTrips[m.Peer] = append(roundTrips[m.Peer], 1000*m.Seconds)
		}
	}
	medians, tails = machineColumn{"ROUND TRIP P50 (ms)", "%.1f", map[int]float64{}}, machineColumn{"P99", "%.0f", map[int]float64{}}
	for index, values := range roundTrips {
		slices.Sort(values)
		medians.values[index], tails.values[index] = values.getQuantile(0.5), values.getQuantile(0.99)
	}
	return medians, tails
}

// measureLoads returns the p99 of each load's deliveries to the generators of a machine.
func (r *report) measureLoads(start, end time.Duration) (columns []machineColumn) {
	for _, d := range r.timetable.Loads {
		column := machineColumn{"P99 OF " + strings.ToUpper(d.Name), "%.0f", map[int]float64{}}
		for index, result := range r.results[d.Name] {
			var deliveries loadgen.Histogram
			for _, p := range r.timetable.listLoadPhases(d, result) {
				if p.start >= start && p.end <= end {
					deliveries.Merge(&p.sumIntervals(result).Deliveries)
				}
			}
			if p99 := deliveries.GetQuantile(0.99); p99 == loadgen.Infinite {
				column.values[index] = math.Inf(1)
			} else if p99 > 0 {
				column.values[index] = 1000 * p99.Seconds()
			}
		}
		columns = append(columns, column)
	}
	return columns
}

// parseMachineIndex returns the index in a name such as "host-12-0" or "machine-12.result.json".
func parseMachineIndex(name string) (index int) {
	_, suffix, _ := strings.Cut(name, "-")
	_, _ = fmt.Sscanf(suffix, "%d", &index) // The names are this program's own.
	return index
}

func (r *report) getResultPattern(d load) string {
	return filepath.Join(r.directory, "*", d.Name, "*"+resultExtension)
}

// readMachineResults returns the sum of each machine's results of d.
func (r *report) readMachineResults(d load) (map[int]*loadgen.Result, error) {
	results := map[int]*loadgen.Result{}
	paths, _ := filepath.Glob(r.getResultPattern(d))
	for _, path := range paths {
		result, err := readResult(path)
		if index := parseMachineIndex(filepath.Base(path)); err == nil && results[index] == nil {
			results[index] = result
		} else if err == nil {
			err = results[index].Merge(result)
		}
		if err != nil {
			return results, fmt.Errorf("%s: %w", path, err)
		}
	}
	return results, nil
}

func readResult(path string) (*loadgen.Result, error) {
	var file struct{ Load *loadgen.Result }
	content, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(content, &file)
	}
	return file.Load, err
}

// describeGenerators names the machines whose results of d have the highest counts.
func (r *report) describeGenerators(d load, start, end time.Duration, getCount func(*loadgen.Result) int) string {
	counts := map[int]int{}
	for index, result := range r.results[d.Name] {
		counts[index] = getCount(result)
	}
	return r.describeMachines(counts, start, end)
}

// describeMachines names the machines with the highest counts, with their steal between two snapshots.
// The result is empty, or continues a message.
func (r *report) describeMachines(counts map[int]int, start, end time.Duration) string {
	maps.DeleteFunc(counts, func(_, count int) bool { return count == 0 })
	if len(counts) == 0 {
		return ""
	}
	steal := r.measureCPUModes(start, end)[slices.Index(cpuModes, "steal")]
	indexes := slices.SortedFunc(maps.Keys(counts), func(a, b int) int { return cmp.Or(counts[b]-counts[a], a-b) })
	var texts []string
	for _, index := range indexes[:min(len(indexes), listedMachineCount)] {
		cores, exists := steal.values[index]
		texts = append(texts, fmt.Sprintf("%d on machine %d (steal %s)", counts[index], index, steal.formatValue(cores, exists)))
	}
	return fmt.Sprintf("; on %d machines: %s", len(counts), strings.Join(texts, ", "))
}
