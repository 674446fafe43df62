package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

var revertibleBoard = protocol.RoomType{Name: "board", Schema: 2, Settings: (&protocol.TypeSettings{CanRevert: true}).Encode()}

func TestRolloutWithAHigherSchemaSurvivesItsController(t *testing.T) {
	c := startCluster(t, 1, 2)
	c.startBuild("canary-0", "new", true, revertibleBoard)
	require.True(t, mustCall(c, admin.StartRollout, tenPercent).RaisesSchema)
	c.findActive().Kill()
	c.startBuild("canary-1", "new", true, revertibleBoard)
	rollout := mustCall(c, admin.GetStatus, struct{}{}).Rollout
	require.Equal(t, admin.RolloutRunning, rollout.State)
	require.True(t, rollout.RaisesSchema)
	require.Nil(t, rollout.RoomsLeft, "no store has reported a count")
}

func TestRolloutWithAHigherSchemaNeedsFormat6(t *testing.T) {
	c := startCluster(t, 1, 1)
	c.startBuild("canary-0", "new", true, revertibleBoard)
	c.findActive().cluster.view.Format = protocol.FormatEpochPrefixes
	mustCall(c, admin.Isolate, admin.IsolateRequest{Room: "board/a"}) // publishes a view with that format
	c.RunFor(time.Second)
	requireCallError(c, admin.StartRollout, tenPercent, "needs stored format 6")
}

func TestHostWithALowerSchemaAbortsARolloutThatTracksNoRooms(t *testing.T) {
	c := startCluster(t, 1, 1)
	regular := protocol.RoomType{Name: "chart", Schema: 2}
	canary := revertibleBoard
	canary.Name = regular.Name
	c.startBuild("regular", "old", false, regular)
	c.startBuild("canary-0", "new", true, canary)
	require.False(t, mustCall(c, admin.StartRollout, tenPercent).RaisesSchema)
	c.startBuild("older", "older", false, protocol.RoomType{Name: regular.Name, Schema: 1})
	require.Contains(t, c.view.Rollout.AbortReason, "has joined with a lower schema")
}

func TestFinishedSchemaIsNeverReverted(t *testing.T) {
	c := startCluster(t, 1, 2)
	promoted := c.startBuild("canary-0", "new", true, revertibleBoard)
	mustCall(c, admin.StartRollout, tenPercent)
	mustCall(c, admin.FinishRollout, struct{}{})
	promoted.Kill()
	c.waitUntilRemoved(5*time.Second, "canary-0")

	c.startBuild("canary-1", "newer", true, revertibleBoard)
	require.False(t, c.view.MayRevert(c.view.FindByID("canary-1"), "board/a", revertibleBoard.Schema))
	require.Nil(t, c.view.PlaceRoom("board/a", revertibleBoard.Schema))

	c.startBuild("canary-2", "new", true, revertibleBoard)
	require.False(t, c.view.FindByID("canary-2").IsCanary)
}

func TestOtherBuildWaitsForTheRoomsOfAnAbortedSchema(t *testing.T) {
	c := startCluster(t, 1, 2)
	c.startBuild("canary-0", "new", true, revertibleBoard)
	mustCall(c, admin.StartRollout, tenPercent)
	mustCall(c, admin.AbortRollout, struct{}{})
	c.startBuild("canary-1", "other", true, revertibleBoard)
	request := tenPercent
	request.Build, request.IsRetry = "other", true
	requireCallError(c, admin.StartRollout, request, "rooms may still have the schema of build new")
	request.Build = "new"
	mustCall(c, admin.StartRollout, request)
}
