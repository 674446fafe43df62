package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/roomisolation"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const faultyRoom = "board/faulty"

// startMonitor returns the reporter of a host's monitor, and evidence that it has not sent yet.
func (c *testCluster) startMonitor(id protocol.NodeID) (*roomisolation.Reporter, protocol.CrashEvidence) {
	return c.startMonitorWithID(id, id)
}

func (c *testCluster) startMonitorWithID(id, monitorID protocol.NodeID) (*roomisolation.Reporter, protocol.CrashEvidence) {
	reporter, host := roomisolation.StartReporter(c.NewProcess(string(id)), c.buildNodeConfig(monitorID)), c.nodes[id].agent.Incarnation()
	reporter.SetEvidence(protocol.CrashEvidence{Host: host})
	c.RunFor(100 * time.Millisecond)
	return reporter, protocol.CrashEvidence{Host: host, Rooms: []protocol.IsolatedRoom{{Room: faultyRoom, Cause: "exit"}}}
}

func TestViewThatRemovesACrashedHostIsolatesItsSuspects(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, seed, 3)
		reporter, evidence := c.startMonitor("host-0")
		c.nodes["host-0"].Kill()
		if seed%2 == 0 {
			c.findActive().Kill()
		}
		c.RunFor(time.Duration(seed) * 25 * time.Millisecond)
		require.NotNil(t, c.view.FindByID("host-0"))
		reporter.SetEvidence(evidence)
		reporter.Close()
		c.waitUntilRemoved(2*time.Second, "host-0")
		require.NotNil(t, c.view.FindIsolatedRoom(faultyRoom))
		require.NotContains(t, fmt.Sprint(mustCall(c, admin.GetStatus, struct{}{}).Problems), faultyRoom)
	})
}

func TestMonitorIsAwaitedBeforeItKnowsTheIncarnationOfItsHost(t *testing.T) {
	for _, reported := range []protocol.Incarnation{0, 1} { // The monitor has seen no incarnation, or an earlier one.
		c := startCluster(t, 1, 3)
		reporter, evidence := c.startMonitor("host-0")
		reporter.SetEvidence(protocol.CrashEvidence{Host: reported})
		c.nodes["host-0"].Kill()
		c.RunFor(250 * time.Millisecond)
		require.NotNil(t, c.view.FindByID("host-0"))
		reporter.SetEvidence(evidence)
		reporter.Close()
		c.waitUntilRemoved(100*time.Millisecond, "host-0")
		require.NotNil(t, c.view.FindIsolatedRoom(faultyRoom))
	}
}

func TestMonitorWithAnotherIDIsAwaitedOnceItKnowsTheIncarnationOfItsHost(t *testing.T) {
	c := startCluster(t, 1, 3)
	reporter, evidence := c.startMonitorWithID("host-0", "host-0-in-another-process")
	reporter.SetEvidence(protocol.CrashEvidence{Host: evidence.Host})
	c.nodes["host-0"].Kill()
	c.RunFor(250 * time.Millisecond)
	require.NotNil(t, c.view.FindByID("host-0"))
	reporter.SetEvidence(evidence)
	reporter.Close()
	c.waitUntilRemoved(100*time.Millisecond, "host-0")
	require.NotNil(t, c.view.FindIsolatedRoom(faultyRoom))
}

func TestSilentMonitorDelaysRemovalOnlyUntilTheHostTimeout(t *testing.T) {
	c := startCluster(t, 1, 3)
	reporter, evidence := c.startMonitor("host-0")
	c.nodes["host-0"].Kill()
	c.waitUntilRemoved(700*time.Millisecond, "host-0")
	reporter.SetEvidence(evidence)
	c.waitUntil(time.Second, "late evidence applies", func() bool { return len(c.view.IsolatedRooms) == 1 })
}

func TestEvidenceAboutAStallAppliesOnlyIfTheHostIsRemoved(t *testing.T) {
	c := startCluster(t, 1, 3)
	reporter, evidence := c.startMonitor("host-0")
	reporter.SetEvidence(evidence)
	c.assertViewIsStable(time.Second)
	c.nodes["host-0"].Pause()
	c.waitUntilRemoved(time.Second, "host-0")
	require.NotNil(t, c.view.FindIsolatedRoom(faultyRoom))
}

func TestRefutedCauseReleasesOnlyItsSuspects(t *testing.T) {
	c := startCluster(t, 1, 3)
	reporter, evidence := c.startMonitor("host-0")
	evidence.Rooms = []protocol.IsolatedRoom{
		{Room: "board/confirmed", Cause: "growth", IsConfirmed: true}, {Room: "board/healthy", Cause: "growth"}, {Room: "board/other", Cause: "exit"},
	}
	reporter.SetEvidence(evidence)
	c.nodes["host-0"].Pause()
	c.waitUntilRemoved(time.Second, "host-0")
	require.Len(t, c.view.IsolatedRooms, 3)

	reporter.SetEvidence(protocol.CrashEvidence{Host: evidence.Host, RefutedCause: "growth"})
	c.waitUntil(time.Second, "the suspect is released", func() bool { return c.view.FindIsolatedRoom("board/healthy") == nil })
	require.Len(t, c.view.IsolatedRooms, 2)
}

func TestIsolationSurvivesControllersUntilItIsReleased(t *testing.T) {
	c := startCluster(t, 1, 3)
	_, err := callMethod(c, admin.Isolate, admin.IsolateRequest{Room: "board"})
	require.ErrorContains(t, err, "TYPE/ID")
	mustCall(c, admin.Isolate, admin.IsolateRequest{Room: faultyRoom, Cause: "stack overflow"})
	for index, controller := range c.controllers {
		controller.Kill()
		c.startController(index)
	}
	c.waitUntil(5*time.Second, "a controller is active", func() bool { return c.findActive() != nil })
	status := mustCall(c, admin.GetStatus, struct{}{})
	require.Contains(t, status.Problems, `room "board/faulty" is isolated until it is released (1 in total): stack overflow`)

	require.True(t, mustCall(c, admin.Release, admin.ReleaseRequest{Room: faultyRoom}).WasIsolated)
	require.False(t, mustCall(c, admin.Release, admin.ReleaseRequest{Room: faultyRoom}).WasIsolated)
	require.Empty(t, mustCall(c, admin.GetStatus, struct{}{}).IsolatedRooms)
	require.NotContains(t, c.rooms[protocol.SystemRoom].Values, "isolated/"+faultyRoom)
}
