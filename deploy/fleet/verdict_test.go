package main

import (
	"bytes"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/history"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
)

func newSliceReport(t *testing.T) *report {
	table, err := (&launcher{timetablePath: "timetable-slice.yaml"}).readTimetable()
	require.NoError(t, err)
	v, err := readInventory("inventory-slice.yaml")
	require.NoError(t, err)
	return &report{directory: t.TempDir(), timetable: table, inventory: v, startTime: time.Unix(1000, 0)}
}

func TestOtherTimetablesAreValid(t *testing.T) {
	for _, path := range []string{"timetable-rates.yaml", "timetable-slice-short.yaml", "timetable-slow-machines.yaml"} {
		_, err := (&launcher{timetablePath: path}).readTimetable()
		require.NoError(t, err, path)
	}
}

func TestDeployMustRestartEveryHostInTimeAtItsMoveRate(t *testing.T) {
	checkDeploy := func(hostCount int, duration time.Duration, moveRate float64) error {
		r := newSliceReport(t)
		d := r.timetable.Deploys[0]
		start, end := r.timetable.getOffsets(d.span)
		var restarts []restart
		for _, host := range r.inventory.listByRole(roleHost)[:hostCount] {
			restarts = append(restarts, restart{Host: host.getID(), ReadyTime: r.startTime.Add(start + duration)})
		}
		require.NoError(t, (&launcher{outputDirectory: r.directory}).writeMachineFile(getRestartSuffix(r.startTime.Add(start)), restarts))
		r.snapshots = map[time.Duration]map[string]sample{}
		for _, offset := range []time.Duration{start, end} {
			series := map[string]float64{transferSeries: moveRate * offset.Seconds()}
			r.snapshots[offset] = map[string]sample{"store-0-0": {Role: roleStore, Time: r.startTime.Add(offset), Series: series}}
		}
		return r.writeDeploy(io.Discard, d)
	}
	require.NoError(t, checkDeploy(54, 45*time.Second, 2000))
	require.NoError(t, checkDeploy(54, 36*time.Second, 1600))
	require.EqualError(t, checkDeploy(53, 45*time.Second, 2000), "1 of 54 hosts did not restart, such as host-14-5")
	require.EqualError(t, checkDeploy(54, 46*time.Second, 2000), "the last host was ready after 46.0 s; expected at most 45 s")
	require.EqualError(t, checkDeploy(54, 45*time.Second, 368), "368 rooms moved per second; expected at least 2000")
}

func TestZoneCutVerdict(t *testing.T) {
	// Of 10,000 clients, 3,000 lose their sockets when the heal is due. The keys of later are seconds from then.
	checkZoneCut := func(probe job, later map[int]loadgen.Interval) error {
		r := newSliceReport(t)
		d := r.timetable.Loads[0]
		start, end := r.timetable.getOffsets(d.span)
		probe.Phase, probe.Command = "healed", healProbeCommand
		r.jobs = []job{probe, {Phase: probe.Phase, Command: probe.Command, Duration: time.Second}}
		timeline := make([]loadgen.Interval, (end-start)/time.Second)
		afterHeal := timeline[(r.timetable.findPhase("healed").start-start)/time.Second:]
		afterHeal[0] = loadgen.Interval{CloseCount: 3000, DisconnectedChange: 3000}
		for index, interval := range later {
			afterHeal[index] = interval
		}
		return r.writeZoneCut(io.Discard, d, &loadgen.Result{SocketCount: 10_000, Duration: end - start, IntervalDuration: time.Second, Timeline: timeline})
	}
	recovery := map[int]loadgen.Interval{27: {DisconnectedChange: -2990}}
	require.NoError(t, checkZoneCut(job{Duration: 8 * time.Second}, recovery))
	require.ErrorContains(t, checkZoneCut(job{Duration: 7 * time.Second}, recovery), "served 21.0 s after the verified heal; expected at most 20 s")
	require.ErrorContains(t, checkZoneCut(job{Machine: 4, Error: "timeout"}, recovery), "not verified: check-network failed on machine 4")
	require.ErrorContains(t, checkZoneCut(job{}, map[int]loadgen.Interval{5: {DisconnectedChange: -2989}}), "the load ended before 99.9%")

	lateCloses := map[int]loadgen.Interval{5: {DisconnectedChange: -3000}, 30: {CloseCount: 11}}
	require.ErrorContains(t, checkZoneCut(job{}, lateCloses), "served 30.0 s after")
	closeOutsideZone := map[int]loadgen.Interval{5: {DisconnectedChange: -3000, CloseCount: 1, UnaffectedCloseCount: 1}}
	require.EqualError(t, checkZoneCut(job{}, closeOutsideZone), "1 sockets outside zone c closed in phase healed")
}

func TestReportRejectsAnOpenSocketThatLacksAFrame(t *testing.T) {
	require.NoError(t, checkCompleteness(&loadgen.Result{}))
	require.ErrorContains(t, checkCompleteness(&loadgen.Result{Report: history.Report{IncompleteRoomCount: 2}}), "2 had an open socket that lacked a frame")
}

func TestEvictionsAreSummedOverControllersAndTheirRestarts(t *testing.T) {
	newSample := func(startTime, count float64) sample {
		return sample{Series: map[string]float64{
			startTimeSeries: startTime,
			`roomd_controller_evictions_total{reason="silence",role="host"}`: count,
		}}
	}
	before := map[string]sample{"steady": newSample(1, 4), "restarted": newSample(1, 9)}
	after := map[string]sample{"steady": newSample(1, 10), "restarted": newSample(2, 1)}
	require.Equal(t, "7 silence", formatEvictions(roleHost, before, after))
	require.Equal(t, "0", formatEvictions(roleGateway, before, after))
}

func TestFloorOmitsSlowMachines(t *testing.T) {
	measurements := []measurement{{Step: roleHost, Machine: 7, Seconds: 100}, {Step: roleGateway, Peer: 7, Seconds: 100}}
	for _, step := range []string{roleGenerator, roleGateway, roleHost, roleStore, stepSync} {
		measurements = append(measurements, measurement{Step: step, Seconds: 1})
	}
	require.EqualValues(t, 5, computeFloor(measurements, time.Time{}, time.Unix(0, 0), 7).getQuantile(1))
}

func TestCompactionKeepsTheFiguresOfEachPhase(t *testing.T) {
	r := newSliceReport(t)
	d := r.timetable.Loads[0]
	start, end := r.timetable.getOffsets(d.span)
	result := &loadgen.Result{Duration: end - start, IntervalDuration: 1250 * time.Millisecond}
	for offset := time.Duration(0); offset < result.Duration; offset += result.IntervalDuration {
		interval := loadgen.Interval{DisconnectedChange: 1}
		interval.Deliveries.Add(offset)
		interval.MoveEdits.Add(2 * offset)
		result.Timeline = append(result.Timeline, interval)
	}
	var expected, actual bytes.Buffer
	require.NoError(t, r.writePhases(&expected, d, result))
	for _, p := range r.timetable.listLoadPhases(d, result) {
		result.CompactIntervals(p.timelineStart, p.timelineEnd)
	}
	require.Equal(t, loadgen.Interval{DisconnectedChange: 1}, result.Timeline[1])
	require.NoError(t, r.writePhases(&actual, d, result))
	require.Equal(t, expected.String(), actual.String())
}

func TestSampledLogKeepsRareMessagesAndStackTraces(t *testing.T) {
	const frequent, rare = "level=WARN msg=\"lost a link\" peer=a\n", "{\"msg\":\"evicted a node\"}\npanic: 1\n\tmain.go:1\n\tmain.go:2\n"
	require.Equal(t, frequent+frequent+rare+"fleet pack omitted 7 lines of the messages that occurred more than 2 times.\n",
		string(sampleLog([]byte(strings.Repeat(frequent, 9)+rare), 2)))
}
