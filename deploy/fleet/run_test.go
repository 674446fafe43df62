package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const testTimetable = `
variables: {rooms: 10, pause: 2s}
loads: [{name: board, connect: connect, warmup: 1s, from: steady, through: cut, flags: "--rooms=${rooms}"}]
probe: {from: steady, through: steady}
phases:
  - {name: connect, duration: 3s, jobs: ["snapshot first --at={end}"]}
  - {name: steady, duration: "${pause}"}
  - {name: cut, duration: 1s, closes: any}
`

func TestExampleTimetableEndsWithAHeal(t *testing.T) {
	var output bytes.Buffer
	command := newRootCommand()
	command.SetOut(&output)
	command.SetArgs([]string{"faults", "--set=isolated_zone=b"})
	require.NoError(t, command.Execute())
	require.Regexp(t, `\n\d+ isolate b\n\d+ heal\n$`, output.String())
}

func TestJobsGetTheirTimesFromThePhases(t *testing.T) {
	table, err := parseTimetable([]byte(testTimetable), map[string]string{"pause": "5s"})
	require.NoError(t, err)
	require.Equal(t, []job{
		{Phase: "connect", Command: "probe --start-at=103 --duration=5s"},
		{Phase: "connect", Load: "board", Command: "bench --start-at=102 -- --warmup=1s --duration=6s --rooms=10"},
		{Phase: "connect", Command: "snapshot first --at=103"},
	}, table.listJobs(table.Phases[0], time.Unix(100, 0)))
}

func TestInvalidTimetableNamesTheValue(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedError string }{
		{"${rooms}", "${room}", `variables has no "room"`},
		{"pause: 2s", "pause: 1.5s", `phase "steady" lasts 1.5s`},
		{"name: cut", "name: steady", "expected a unique name"},
		{"through: cut", "through: heal", `through "heal"`},
		{"warmup: 1s", "warmup: 3s", "warms up for 3s"},
		{"closes: any", "closes: true", `closes is "true"`},
		{"jobs:", "job:", "field job not found"},
	} {
		_, err := parseTimetable(bytes.Replace([]byte(testTimetable), []byte(test.original), []byte(test.replacement), 1), nil)
		require.ErrorContains(t, err, test.expectedError)
	}
	_, err := parseTimetable([]byte(testTimetable), map[string]string{"sockets": "1"})
	require.ErrorContains(t, err, `variables has no "sockets"`)
}

func newTestReport(t *testing.T) *report {
	table, err := parseTimetable([]byte(testTimetable), nil)
	require.NoError(t, err)
	return &report{directory: t.TempDir(), timetable: table}
}

func TestReportRejectsClosesOutsideTheirPhases(t *testing.T) {
	result := &loadgen.Result{
		Duration: 3 * time.Second, IntervalDuration: 1500 * time.Millisecond,
		Timeline: []loadgen.Interval{{CloseCount: 2, DisconnectedChange: 1}, {CloseCount: 40, DisconnectedChange: 8}},
		Closes:   map[protocol.CloseCode]loadgen.Closes{protocol.CloseAbnormal: {Count: 45}},
	}
	result.Timeline[1].Deliveries.Add(loadgen.Infinite)
	var output bytes.Buffer
	r := newTestReport(t)
	require.EqualError(t, r.writePhases(&output, r.timetable.Loads[0], result), "2 sockets closed in phase steady")
	require.Contains(t, output.String(), "steady\t0\t-\t-\t-\t-\t0\t-\t-\t-\t2\t1\ncut\t1\tinf\tinf\tinf\t-\t0\t-\t-\t-\t40\t9\n")

	r.timetable.findPhase("cut").Closes = ""
	require.ErrorContains(t, r.writePhases(&output, r.timetable.Loads[0], result), "3 sockets closed during the setup or the final read")
}

func TestGatewayClosesOmitThoseOfClients(t *testing.T) {
	newSnapshot := func(count float64) map[string]sample {
		return map[string]sample{"gateway-0-0": {Series: map[string]float64{
			`roomd_gateway_closes_total{cause="client"}`: 10 * count, `roomd_gateway_closes_total{cause="handoff_timeout"}`: count,
			`roomd_gateway_closes_total{cause="stall_timeout"}`: 4, `roomd_gateway_closes_total{cause="transferred"}`: count,
		}}}
	}
	byCause, _ := countGatewayCloses(newSnapshot(1), newSnapshot(3))
	require.Equal(t, map[string]int{"handoff_timeout": 2}, byCause)
}

func TestReportRejectsFailedAndMissingJobs(t *testing.T) {
	r := newTestReport(t)
	l := &launcher{outputDirectory: r.directory, inventoryPath: "missing.yaml", machineIndex: 7}
	require.ErrorIs(t, l.runJob(r.timetable.listJobs(r.timetable.Phases[0], r.startTime)[0], jobSuffix), os.ErrNotExist)
	require.ErrorContains(t, r.readFiles(), "has no file named *.3.snapshot.json")
	err := r.writeJobs(new(bytes.Buffer))
	require.ErrorContains(t, err, "probe failed in phase connect on 1 machines, such as machine 7: open missing.yaml")
	require.ErrorContains(t, err, `no machine ran "wait`)
}

func TestOnlyARepeatedRunMayBeginLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		timetablePath := filepath.Join(directory, "timetable.yaml")
		require.NoError(t, os.WriteFile(timetablePath, []byte(testTimetable), 0o600))
		startTime := time.Now().Add(-time.Minute)
		var output bytes.Buffer
		runTimetable := func() error {
			command := newRootCommand()
			command.SetErr(&output)
			command.SetArgs([]string{"run", "--machine=0", "--timetable", timetablePath, "--output-dir", directory, fmt.Sprint("--start-at=", startTime.Unix())})
			return command.Execute()
		}
		require.ErrorContains(t, runTimetable(), "--start-at was 1m0s ago")

		l := launcher{outputDirectory: directory}
		require.NoError(t, l.recordRunStart(startTime.Add(-time.Hour), 0))
		require.Error(t, runTimetable(), "the machine has begun only another run")

		require.NoError(t, l.recordRunStart(startTime, 0))
		require.NoError(t, runTimetable())
		require.Contains(t, output.String(), "omitting the jobs of phase connect")
	})
}

func TestPacketRateOmitsTheLoopbackDevice(t *testing.T) {
	interval := roleInterval{series: map[string]distribution{}}
	for device, rate := range map[string]float64{loopbackDevice: 1500, "eth0": 1000, "tun0": 900} {
		interval.series[formatDeviceSeries(sentPacketsSeries, device)] = distribution{rate, rate}
	}
	require.InDelta(t, 2000, interval.getDeviceRate(sentPacketsSeries), 0)
}
