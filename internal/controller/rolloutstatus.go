package controller

import (
	"fmt"
	"slices"
	"time"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

func describeRollout(rollout *protocol.Rollout) admin.Rollout {
	return admin.Rollout{
		Build: rollout.Build, State: admin.RolloutStates[rollout.State], Time: time.UnixMilli(rollout.Time).UTC(),
		Percent: float64(rollout.Cohort.BasisPoints) * 100 / protocol.MaxBasisPoints, Prefixes: rollout.Cohort.Prefixes,
		DisablesAutomaticAbort: rollout.DisablesAutomaticAbort, AbortReason: rollout.AbortReason,
		RaisesSchema: rollout.RaisesSchema,
	}
}

// countRoomsLeft returns the number of rooms that rollout tracks, or nil until every shard's leader has reported it.
func (c *clusterState) countRoomsLeft(rollout *protocol.Rollout) *uint64 {
	countsByShard := map[protocol.ShardID]uint64{}
	for _, store := range c.peers.members[protocol.RoleStore] {
		if rooms := store.rolloutRooms; rooms != nil && store.isAlive() && rooms.RolloutTime == rollout.Time {
			for _, shard := range rooms.Shards {
				countsByShard[shard.Shard] = max(countsByShard[shard.Shard], shard.RoomCount) // A deposed leader may still report.
			}
		}
	}
	if !rollout.TracksRooms() || len(countsByShard) < c.view.DataShardCount() {
		return nil
	}
	var roomCount uint64
	for _, count := range countsByShard {
		roomCount += count
	}
	return &roomCount
}

// describeBuilds adds the hosts' builds, the rollout and their problems to status.
func (c *clusterState) describeBuilds(status *admin.Status) {
	hosts := slicesx.Filter(c.peers.members[protocol.RoleHost], (*peer).isAlive)
	var builds []string
	for _, host := range hosts {
		builds = append(builds, host.Build)
	}
	slices.Sort(builds)
	for _, build := range slices.Compact(builds) {
		describeBuild(status, filterByBuild(hosts, build))
	}
	rollout := c.view.Rollout
	if rollout == nil {
		return
	}
	description := describeRollout(rollout)
	description.RoomsLeft = c.countRoomsLeft(rollout)
	if rollout.TracksRooms() {
		description.RegularSchemas = c.view.GetRegularSchemas()
	}
	status.Rollout = &description
	hasRoomsLeft := description.RoomsLeft != nil && *description.RoomsLeft > 0
	switch {
	case hasRoomsLeft && !slices.ContainsFunc(hosts, (*peer).isCanary):
		status.Problems = append(status.Problems, fmt.Sprintf("%d rooms may have the schema of build %s, and need a canary host of that build or of a correction",
			*description.RoomsLeft, rollout.Build))
	case rollout.State == protocol.RolloutAborted && rollout.RaisesSchema && slices.Contains(builds, rollout.Build):
		status.Problems = append(status.Problems, fmt.Sprintf("the rollout of build %s was aborted, so stop its hosts once no room is left: %s",
			rollout.Build, rollout.AbortReason))
	case rollout.State == protocol.RolloutRunning && !c.view.HasActiveCanary():
		status.Problems = append(status.Problems, fmt.Sprintf("no canary host of build %s is active, so the regular hosts run its cohort", rollout.Build))
	case rollout.State == protocol.RolloutAborted && slices.Contains(builds, rollout.Build):
		status.Problems = append(status.Problems, fmt.Sprintf("the rollout of build %s was aborted, so stop its hosts: %s", rollout.Build, rollout.AbortReason))
	}
}

// describeBuild adds the build of hosts to status. Either all hosts of a build are canaries, or none is.
func describeBuild(status *admin.Status, hosts []*peer) {
	turns := summarizeTurns(hosts)
	build := admin.BuildStatus{
		Build: hosts[0].Build, IsCanary: hosts[0].isCanary(), HostCount: len(hosts),
		TurnCount: turns.TurnCount, FailedTurnCount: turns.FailedTurnCount,
		BusyRoomCount: turns.RoomCount, FailingRoomCount: turns.FailingRoomCount,
		MedianTurnTime: turns.GetTurnTime(50), P99TurnTime: turns.GetTurnTime(99),
	}
	for _, host := range hosts {
		build.RoomCount += host.host.RoomCount
	}
	status.Builds = append(status.Builds, build)
	if failures := turns.DescribeFailures(); failures != "" {
		status.ApplicationProblems = append(status.ApplicationProblems, fmt.Sprintf("on build %s, %s", build.Build, failures))
	}
}
