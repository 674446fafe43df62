package main

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	cpuSeries              = "process_cpu_seconds_total"
	rssSeries              = "process_resident_memory_bytes"
	sentPacketsSeries      = "machine_sent_packets_total"
	sentBytesSeries        = "machine_sent_bytes_total"
	receivedBytesSeries    = "machine_received_bytes_total"
	startTimeSeries        = "process_start_time_seconds"
	viewVersionSeries      = "roomd_node_view_version"
	viewTimeSeries         = "roomd_node_view_timestamp_seconds"
	activeControllerSeries = "roomd_controller_active"
)

var (
	cumulativePattern = regexp.MustCompile(`^\w+_(total|sum|count|bucket)($|\{)`)
	countPattern      = regexp.MustCompile(`^(\w+)_count($|\{.*)`)
	bucketPattern     = regexp.MustCompile(`^(\w+)_bucket\{(.*?),?le="(.+)"\}$`)
)

// distribution has one value per process, in increasing order.
type distribution []float64

func (d distribution) getSum() (sum float64) {
	for _, value := range d {
		sum += value
	}
	return sum
}

func (d distribution) getQuantile(quantile float64) float64 {
	if len(d) == 0 {
		return 0
	}
	return d[max(int(math.Ceil(quantile*float64(len(d))))-1, 0)]
}

// roleInterval describes the processes of one role between two snapshots.
type roleInterval struct {
	processCount, restartCount, missingCount int
	// series has rates per second for cumulative series, and final values for gauges.
	series map[string]distribution
}

// readMachineFiles returns the records of all files with suffix below directory.
func readMachineFiles[T any](directory, suffix string) (records []T, err error) {
	err = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		var fileRecords []T
		if err := json.Unmarshal(content, &fileRecords); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		records = append(records, fileRecords...)
		return nil
	})
	return records, err
}

// readSnapshot returns the samples, by ID, of the files of snapshot name below directory.
func readSnapshot(directory, name string) (map[string]sample, error) {
	records, err := readMachineFiles[sample](directory, getSnapshotSuffix(name))
	samples := map[string]sample{}
	for _, s := range records {
		samples[s.ID] = s
	}
	if err == nil && len(samples) == 0 {
		err = fmt.Errorf("%s has no file named *%s", directory, getSnapshotSuffix(name))
	}
	return samples, err
}

func computeIntervals(before, after map[string]sample) map[string]roleInterval {
	intervals := map[string]roleInterval{}
	for _, role := range sampleRoles {
		intervals[role] = computeInterval(role, before, after)
	}
	return intervals
}

// computeInterval measures a process that restarted from its start, because its
// earlier counters are lost.
func computeInterval(role string, before, after map[string]sample) roleInterval {
	interval := roleInterval{series: map[string]distribution{}}
	for id, first := range before {
		if _, exists := after[id]; first.Role == role && !exists {
			interval.missingCount++
		}
	}
	for id, last := range after {
		if last.Role != role {
			continue
		}
		first, exists := before[id]
		if !exists {
			interval.missingCount++
			continue
		}
		interval.processCount++
		seconds := last.Time.Sub(first.Time).Seconds()
		if startTime := last.Series[startTimeSeries]; startTime != first.Series[startTimeSeries] {
			interval.restartCount++
			first, seconds = sample{}, float64(last.Time.UnixMilli())/1000-startTime
		}
		for name, value := range last.Series {
			if cumulativePattern.MatchString(name) {
				value = (value - first.Series[name]) / seconds
			}
			interval.series[name] = append(interval.series[name], value)
		}
	}
	for _, values := range interval.series {
		slices.Sort(values)
	}
	return interval
}

// findBucketBound returns the lowest bound of a histogram that covers rate observations per second.
func (r roleInterval) findBucketBound(name, labels string, rate float64) float64 {
	lowest := math.Inf(1)
	for series, values := range r.series {
		match := bucketPattern.FindStringSubmatch(series)
		if match != nil && match[1] == name && match[2] == strings.Trim(labels, "{}") && values.getSum() >= rate {
			bound, _ := strconv.ParseFloat(match[3], 64)
			lowest = min(lowest, bound)
		}
	}
	return lowest
}

// computeViewDelays returns the newest view, and the seconds from its first receipt
// to each other one. It omits the nodes that started after the first receipt.
func computeViewDelays(samples map[string]sample) (version float64, delays distribution) {
	firstReceipt := math.Inf(1)
	for _, s := range samples {
		version = max(version, s.Series[viewVersionSeries])
	}
	for _, s := range samples {
		if s.Series[viewVersionSeries] == version {
			firstReceipt = min(firstReceipt, s.Series[viewTimeSeries])
		}
	}
	for _, s := range samples {
		if s.Series[viewVersionSeries] == version && s.Series[startTimeSeries] < firstReceipt {
			delays = append(delays, s.Series[viewTimeSeries]-firstReceipt)
		}
	}
	slices.Sort(delays)
	return version, delays
}
