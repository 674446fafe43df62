package controller

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/controller/membership"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var (
	tenPercent   = admin.StartRolloutRequest{Percent: 10}
	failingTurns = protocol.TurnHealth{
		TurnCount: 90, FailedTurnCount: 40, RoomCounts: []uint32{9}, FailingRoomCount: 4, FailingRooms: []protocol.RoomID{"board/a", "board/b", "board/c"},
	}
)

// startBuild starts a host of build, and waits for its admission.
func (c *testCluster) startBuild(id protocol.NodeID, build string, isCanary bool, roomTypes ...protocol.RoomType) *testNode {
	host := c.startNode(protocol.RoleHost, id, func(config *membership.Config) {
		config.Build, config.IsCanary = build, isCanary
		if roomTypes != nil {
			config.RoomTypes = roomTypes
		}
	})
	c.waitUntilAllJoined(5 * time.Second)
	return host
}

// requireRefusedHost starts a regular host of build, which must stay unready.
func (c *testCluster) requireRefusedHost(id protocol.NodeID, build, expectedNotice string) {
	c.t.Helper()
	host := c.startNode(protocol.RoleHost, id, func(config *membership.Config) { config.Build = build })
	c.RunFor(time.Second)
	require.ErrorContains(c.t, host.agent.CheckReady(), expectedNotice)
}

func requireCallError[Request, Result any](c *testCluster, method admin.Method[Request, Result], request Request, expected string) {
	c.t.Helper()
	_, err := callMethod(c, method, request)
	require.ErrorContains(c.t, err, expected)
}

func (c *testCluster) waitForAbort(timeout time.Duration) (reason string) {
	c.t.Helper()
	c.waitUntil(timeout, "the rollout is aborted", func() bool { return c.view.Rollout.State == protocol.RolloutAborted })
	return c.view.Rollout.AbortReason
}

func TestRolloutSurvivesControllersUntilItFinishes(t *testing.T) {
	c := startCluster(t, 1, 2)
	c.startBuild("canary-0", "new", true)
	started := mustCall(c, admin.StartRollout, admin.StartRolloutRequest{Percent: 0.25, Prefixes: []string{"board/staff-"}})
	for index, controller := range c.controllers {
		controller.Kill()
		c.startController(index)
	}
	c.waitUntil(5*time.Second, "a controller is active", func() bool { return c.findActive() != nil })
	require.Equal(t, &started, mustCall(c, admin.GetStatus, struct{}{}).Rollout)
	require.Equal(t, started, mustCall(c, admin.StartRollout, admin.StartRolloutRequest{Percent: 0.25, Prefixes: []string{"board/staff-"}}))
	c.startBuild("canary-other", "other", true)
	require.True(t, c.view.FindByID("canary-0").IsCanary)
	c.requireRefusedHost("canary-1", "new", "whose rollout is running")
	requireCallError(c, admin.StartRollout, admin.StartRolloutRequest{Build: "other", Percent: 1}, "abort or finish it first")
	for range 2 {
		require.Equal(t, admin.RolloutFinished, mustCall(c, admin.FinishRollout, struct{}{}).State)
	}
	requireCallError(c, admin.AbortRollout, struct{}{}, "has finished")
	c.waitUntilAllJoined(time.Second)
	require.Equal(t, "other", mustCall(c, admin.StartRollout, tenPercent).Build)
	c.startBuild("canary-2", "new", true)
	for _, id := range []protocol.NodeID{"canary-0", "canary-1", "canary-2"} {
		require.False(t, c.view.FindByID(id).IsCanary, id)
	}
}

func TestFinishedBuildIsACanaryAgainOnlyBesideAnotherBuild(t *testing.T) {
	c := startCluster(t, 1, 1)
	stopHost := func(id protocol.NodeID) {
		c.nodes[id].Kill()
		c.waitUntilRemoved(10*time.Second, id)
	}
	c.startBuild("canary-0", "new", true)
	mustCall(c, admin.StartRollout, tenPercent)
	mustCall(c, admin.FinishRollout, struct{}{})
	stopHost("canary-0")
	c.startBuild("canary-1", "new", true)
	require.True(t, c.view.FindByID("canary-1").IsCanary, "the build was rolled back after its rollout")
	stopHost("host-0")
	c.startBuild("canary-2", "new", true)
	require.False(t, c.view.FindByID("canary-1").IsCanary)
	require.False(t, c.view.FindByID("canary-2").IsCanary)
}

func TestStartRefusesABuildWhoseRoomsCouldNotReturn(t *testing.T) {
	for expected, roomTypes := range map[string][]protocol.RoomType{
		`build new declares schema 2 for room type "board", and host "host-0" of build  reads only schema 1`: {{Name: "board", Schema: 2}},
		`build new reads only schema 0 of room type "board"`:                                                 {{Name: "board"}},
		`build new adds room type "chat"`:                                                                    {{Name: "board", Schema: 1}, {Name: "chat"}},
	} {
		c := startCluster(t, 1, 1)
		c.startBuild("canary", "new", true, roomTypes...)
		requireCallError(c, admin.StartRollout, tenPercent, expected)
		require.Nil(t, c.view.Rollout)
		require.Empty(t, mustCall(c, admin.Drain, admin.DrainRequest{Host: "canary"}).WaitReason)
	}
}

func TestHostWithAHigherSchemaAbortsTheRolloutAsItJoins(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.startBuild("canary-0", "new", true)
	mustCall(c, admin.StartRollout, tenPercent)
	c.startBuild("canary-1", "new", true, protocol.RoomType{Name: "board", Schema: 2})
	require.Contains(t, c.view.Rollout.AbortReason, "declares schema 2")
}

func TestStartChecksItsRequest(t *testing.T) {
	c := startCluster(t, 1, 1)
	requireCallError(c, admin.AbortRollout, struct{}{}, "no rollout")
	requireCallError(c, admin.FinishRollout, struct{}{}, "no rollout")
	requireCallError(c, admin.StartRollout, tenPercent, "no canary host")
	c.startBuild("canary-0", "new", true)
	requireCallError(c, admin.StartRollout, admin.StartRolloutRequest{Build: "unknown", Percent: 1}, "no canary host runs build unknown")
	for _, percent := range []float64{-1, 0, 0.001, 101} {
		requireCallError(c, admin.StartRollout, admin.StartRolloutRequest{Percent: percent}, "expected 0.01 to 100")
	}
	requireCallError(c, admin.StartRollout, admin.StartRolloutRequest{Prefixes: []string{"staff-"}}, `must start with "TYPE/"`)
	c.startBuild("canary-1", "other", true)
	requireCallError(c, admin.StartRollout, tenPercent, "select one with --build")
}

func TestCanaryDoesNotJoinAClusterWithAnEarlierFormat(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.findActive().cluster.view.Format = protocol.FormatTombstones
	mustCall(c, admin.Isolate, admin.IsolateRequest{Room: "board/a"}) // publishes a view with that format
	c.RunFor(time.Second)
	host := c.startNode(protocol.RoleHost, "canary", func(config *membership.Config) { config.IsCanary = true })
	c.assertViewIsStable(time.Second)
	require.ErrorContains(t, host.agent.CheckReady(), "a canary host needs stored format")
	requireCallError(c, admin.StartRollout, tenPercent, "rollouts need stored format")
}

func TestFailingCohortIsAbortedAlsoByANewController(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		c := startCluster(t, seed, 2)
		canary := c.startBuild("canary-0", "new", true)
		mustCall(c, admin.StartRollout, tenPercent)
		canary.turns = protocol.TurnHealth{TurnCount: 9000, FailedTurnCount: 9000, RoomCounts: []uint32{1}, FailingRoomCount: 1, FailingRooms: []protocol.RoomID{"board/a"}}
		c.RunFor(20 * time.Second)
		require.Equal(t, protocol.RolloutRunning, c.view.Rollout.State, "one room is no evidence")

		if seed%2 == 0 {
			c.findActive().Kill()
		}
		canary.turns = failingTurns
		require.Contains(t, c.waitForAbort(2*time.Second), "turns failed in 4 of 9 rooms")
		status := mustCall(c, admin.GetStatus, struct{}{})
		require.Contains(t, fmt.Sprint(status.ApplicationProblems), "on build new, turns failed in 4 of 9 rooms")
		require.Contains(t, fmt.Sprint(status.Problems), "the rollout of build new was aborted")

		canary.turns = protocol.TurnHealth{}
		c.requireRefusedHost("canary-1", "new", "whose rollout is aborted")
		requireCallError(c, admin.FinishRollout, struct{}{}, "was aborted")
		requireCallError(c, admin.StartRollout, admin.StartRolloutRequest{Percent: 50}, "pass --retry")
		require.Equal(t, admin.RolloutRunning, mustCall(c, admin.StartRollout, admin.StartRolloutRequest{Percent: 50, IsRetry: true}).State)
	})
}

func TestSlowCohortIsAbortedUnlessThatIsDisabled(t *testing.T) {
	c := startCluster(t, 1, 1)
	canary := c.startBuild("canary", "new", true)
	c.nodes["host-0"].turns.RoomCounts = []uint32{100}
	canary.turns.RoomCounts = append(make([]uint32, protocol.GetTurnTimeClass(20*time.Millisecond)), 10)
	mustCall(c, admin.StartRollout, admin.StartRolloutRequest{Percent: 10, DisablesAutomaticAbort: true})
	c.RunFor(2 * slowCohortTimeout)
	mustCall(c, admin.StartRollout, tenPercent)
	c.assertViewIsStable(slowCohortTimeout - time.Second)
	require.Contains(t, c.waitForAbort(2*time.Second), "over 4ms in 10 of 10 rooms")
}

func TestCanaryReplacesNoRegularHost(t *testing.T) {
	c := startCluster(t, 1, 1)
	canary := c.startBuild("canary", "new", true)
	mustCall(c, admin.StartRollout, admin.StartRolloutRequest{Prefixes: []string{"board/staff-"}})
	requireCallError(c, admin.Drain, admin.DrainRequest{Host: "host-0"}, "is the last host")
	requireCallError(c, admin.Move, admin.MoveRequest{Room: "board/a", Target: "canary"}, "is a canary")
	requireCallError(c, admin.Move, admin.MoveRequest{Room: "board/staff-a", Target: "host-0"}, "is in the cohort")

	// The fake hosts execute no orders, so shedding between the builds would panic.
	c.nodes["host-0"].host = protocol.HostReport{RoomCount: 1000, CPUPermille: 800}
	c.assertViewIsStable(30 * time.Second)

	canary.Kill()
	c.waitUntilRemoved(2*time.Second, "canary")
	require.Contains(t, mustCall(c, admin.GetStatus, struct{}{}).Problems, "no canary host of build new is active, so the regular hosts run its cohort")
}

func TestRejoinedCanaryOfAFinishedBuildIsPromotedWhenItIsNeeded(t *testing.T) {
	for name, trigger := range map[string]func(*testCluster){
		"the last regular host fails": func(c *testCluster) { c.nodes["host-0"].Kill() },
		"the last regular host stops": func(c *testCluster) { c.nodes["host-0"].agent.RequestDrain() },
		"finish is repeated":          func(c *testCluster) { mustCall(c, admin.FinishRollout, struct{}{}) },
	} {
		c := startCluster(t, 1, 1)
		c.startBuild("canary-0", "new", true)
		mustCall(c, admin.StartRollout, tenPercent)
		mustCall(c, admin.FinishRollout, struct{}{})
		c.nodes["canary-0"].Kill()
		c.waitUntilRemoved(10*time.Second, "canary-0")
		c.startBuild("canary-1", "new", true)
		trigger(c)
		c.waitUntil(10*time.Second, "the canary is regular after "+name, func() bool { return !c.view.FindByID("canary-1").IsCanary })
	}
}
