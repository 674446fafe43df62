package main

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func writeTestFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o700))
	return path
}

func TestExampleInventoryGivesEachNodeItsOwnPorts(t *testing.T) {
	v, err := readInventory("inventory.yaml")
	require.NoError(t, err)
	require.Equal(t, "rooms-0.internal:8100,rooms-1.internal:8100,rooms-2.internal:8100", v.formatControllers())
	host := v.listByRole(roleHost)[3]
	require.Equal(t, []string{"host-39-3", "a", "rooms-39.internal:8203", "127.0.0.1:8703"},
		[]string{host.getID(), host.machine.zone, v.getAddress(host), v.getMonitoringAddress(host)})
}

func TestInvalidInventoryNamesTheValue(t *testing.T) {
	for content, expectedError := range map[string]string{
		`machines: 3`:               "field machines not found",
		`base_port: 65000`:          "base_port is 65000",
		`flags: {hosts: []}`:        `role "hosts"`,
		`groups: [{machines: 3-1}]`: `machines is "3-1"`,
		`groups: [{machines: 1}]`:   "no group has a controller",

		`groups: [{machines: 1, processes: {host: 1}}]`:   "machine 1 has no address",
		`groups: [{machines: 1, processes: {host: 101}}]`: "processes.host of machine 1 is 101",
	} {
		_, err := readInventory(writeTestFile(t, content))
		require.ErrorContains(t, err, expectedError)
	}
}

func TestRestartsOfOneMachineAreFarApart(t *testing.T) {
	v, err := readInventory("inventory.yaml")
	require.NoError(t, err)
	hosts := v.listByRole(roleHost)
	order := orderRestarts(hosts)
	for index, host := range hosts {
		require.Equal(t, host, order[index/6+51*host.slot])
	}
}

func TestRestartWaitsForEarlierAndUnavailableHosts(t *testing.T) {
	r, status := rollout{initialView: 10}, &admin.Status{}
	for index, node := range []admin.NodeStatus{
		{State: admin.NodeActive, JoinedView: 11},
		{State: admin.NodeDraining, JoinedView: 3},
		{State: admin.NodeActive, JoinedView: 10},
		{State: admin.NodeDown, JoinedView: 3},
		{State: admin.NodeActive, JoinedView: 3},
		{State: admin.NodeJoining},
	} {
		host := process{machine: &machine{index: index}, role: roleHost}
		node.ID = protocol.NodeID(host.getID())
		r.hosts, status.Nodes = append(r.hosts, host), append(status.Nodes, node)
	}
	require.Equal(t, []string{"host-1-0", "host-2-0", "host-5-0"}, r.listBlockers(status, 3))
}

func TestDegradedHostBlocksOnlyUntilItHasRestarted(t *testing.T) {
	r, status := rollout{initialView: 10}, &admin.Status{}
	for index, joinedView := range []protocol.ViewVersion{11, 3, 3, 3} {
		host := process{machine: &machine{index: index}, role: roleHost}
		r.hosts = append(r.hosts, host)
		status.Nodes = append(status.Nodes, admin.NodeStatus{ID: protocol.NodeID(host.getID()), State: admin.NodeDegraded, JoinedView: joinedView})
	}
	require.Equal(t, []string{"host-1-0"}, r.listBlockers(status, 2))
}

func TestJobsAffectOnlyTheProcessesThatWereStarted(t *testing.T) {
	outputDirectory := t.TempDir()
	flags := []string{
		"--machine=0", "--output-dir", outputDirectory,
		"--binary", writeTestFile(t, "#!/bin/sh\nexec sleep 60\n"),
		"--inventory", writeTestFile(t, `{address: 127.0.0.1, groups: [{machines: 0-1, processes: {controller: 1, host: 1}}]}`),
	}
	runJob := func(args ...string) error {
		command := newRootCommand()
		command.SilenceErrors = true
		command.SetArgs(append(args, flags...))
		return command.Execute()
	}
	findPID := func(role string) int {
		pid, err := (&launcher{outputDirectory: outputDirectory}).findPID(process{machine: &machine{}, role: role})
		require.NoError(t, err)
		return pid
	}
	t.Cleanup(func() { require.NoError(t, runJob("stop", "--kill")) })

	// A stale file names a running process: this one.
	require.NoError(t, os.WriteFile(filepath.Join(outputDirectory, "host-0-0.pid"), []byte(strconv.Itoa(os.Getpid())), 0o600))
	require.Zero(t, findPID(roleHost))

	require.NoError(t, runJob("start"))
	controllerPID, hostPID := findPID(roleController), findPID(roleHost)
	require.NoFileExists(t, filepath.Join(outputDirectory, "host-1-0.pid"))
	require.ErrorContains(t, runJob("rolling-restart", "--start-at=1"), "not restarted")
	require.Equal(t, hostPID, findPID(roleHost))

	require.NoError(t, runJob("stop", "--role=host"))
	require.Zero(t, findPID(roleHost))
	require.NoError(t, runJob("start"))
	require.NotContains(t, []int{0, hostPID}, findPID(roleHost))
	require.Equal(t, controllerPID, findPID(roleController))
}

func TestSummaryMeasuresARestartedProcessFromItsStart(t *testing.T) {
	newSample := func(seconds int64, startTime, cpuSeconds, turnCount, viewTime float64) sample {
		return sample{Role: roleHost, Time: time.Unix(seconds, 0), Series: map[string]float64{
			startTimeSeries: startTime, cpuSeries: cpuSeconds, "roomd_host_turns_total": turnCount, viewVersionSeries: 7, viewTimeSeries: viewTime,
		}}
	}
	first := newSample(100, 50, 20, 9000, 60)
	before := map[string]sample{"steady": first, "restarted": first, "lost": first}
	after := map[string]sample{"steady": newSample(110, 50, 25, 19000, 106), "restarted": newSample(110, 105, 1.5, 3000, 106.25)}
	var output bytes.Buffer
	writeSummary(&output, before, after, true)
	require.Contains(t, output.String(), "host\t2\t1\t1\t0.80\t")
	require.Contains(t, output.String(), "turns/s per busy core of nodes\t2000.00\n")
	require.Contains(t, output.String(), "view 7\t2 nodes, median 0 ms, max 250 ms")
}

func TestPacketsAreCountedByDialerAndPeerRole(t *testing.T) {
	const links = `State Recv-Q Send-Q Local Address:Port Peer Address:Port Process
ESTAB 0 0 10.0.0.1:40000 10.0.0.2:8200 users:(("roomd",pid=7,fd=9)) cubic bytes_sent:300 bytes_acked:301 bytes_received:700 segs_out:20 segs_in:30 data_segs_out:9
ESTAB 0 0 [::1]:40001 [::1]:8299 users:(("roomd",pid=7,fd=10)) cubic segs_out:4 segs_in:6 data_segs_in:5
ESTAB 0 0 10.0.0.1:40002 10.0.0.3:8100 users:(("roomd",pid=7,fd=11)) cubic segs_out:2 segs_in:3
ESTAB 0 0 10.0.0.1:40003 10.0.0.2:8200 users:(("roomd",pid=77,fd=9)) cubic segs_out:1000
`
	last := sample{Role: roleGateway, Time: time.Unix(2, 0), Series: map[string]float64{}}
	(&inventory{BasePort: 8000}).addLinkSeries(last.Series, links, 7)
	var output bytes.Buffer
	writeEditCosts(&output, map[string]sample{"g": {Time: time.Unix(0, 0)}}, map[string]sample{"g": last}, 5)
	require.Contains(t, output.String(), "gateway-controller\t0.50\t0\ngateway-host\t6.00\t100\nall links\t6.50\t100\n")
}

func TestFloorSumsThePathAndAQuorum(t *testing.T) {
	startTime, endTime := time.Unix(1, 0), time.Unix(2, 0)
	measurements := []measurement{{Step: roleHost, Time: endTime, Seconds: 100}}
	for index, step := range []string{roleGenerator, roleGateway, roleHost, roleStore, stepSync} {
		require.Nil(t, computeFloor(measurements, startTime, endTime))
		measurements = append(measurements, measurement{Step: step, Time: startTime, Seconds: float64(int(1) << index)})
	}
	require.Equal(t, distribution{31}, slices.Compact(computeFloor(measurements, startTime, endTime)))
}
