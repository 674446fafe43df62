package controller

import (
	"fmt"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// A sole voter promotes its learners only once every majority of the controllers includes one that has synced their addition.

func isGrowing(shard admin.ShardStatus) bool {
	return len(shard.Voters) == 1 && len(shard.Learners) > 0
}

// explainGrowthWaits adds a wait reason to each of shards that cannot add voters for lack of controllers.
func (c *clusterState) explainGrowthWaits(shards []admin.ShardStatus) {
	for index := range shards {
		if shard := &shards[index]; isGrowing(*shard) && c.describeGrowthWait() != "" {
			shard.WaitReasons = append(shard.WaitReasons, c.describeGrowthWait())
		}
	}
}

func (c *clusterState) listGrowthProblems(shards []admin.ShardStatus) []string {
	count, reason := slicesx.Count(shards, isGrowing), c.describeGrowthWait()
	if count == 0 || reason == "" {
		return nil
	}
	return []string{fmt.Sprintf("%d of %d shards acknowledge writes from one disk: %s", count, len(shards), reason)}
}

// describeGrowthWait returns "" if enough controllers are connected to record a growth.
func (c *clusterState) describeGrowthWait() string {
	connectedCount, neededCount := len(c.listOtherRecords())+1, (c.controllerCount+1)/2
	if c.view.Format < protocol.Format6 || connectedCount >= neededCount {
		return ""
	}
	return fmt.Sprintf("%d of the %d controllers must record new voters, and only %d can; start the others, with empty directories if their disks are lost",
		neededCount, c.controllerCount, connectedCount)
}
