package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// In each case, the leaders still report store-0 as a current voter.
func TestCheckStopCountsOnlyWritableVoters(t *testing.T) {
	for name, editReport := range map[string]func(*protocol.Report){
		"unready":          func(report *protocol.Report) { report.IsUnready = true },
		"corrupt database": func(report *protocol.Report) { report.HasCorruptState = true },
		"full disk":        func(report *protocol.Report) { report.Store.IsDiskFull = true },
		"no replicas": func(report *protocol.Report) {
			report.Store.Replicas = slicesx.Filter(report.Store.Replicas, isLeaderReplica)
		},
	} {
		c := startStoreCluster(t, 3)
		c.nodes["store-0"].editReport = editReport
		c.RunFor(time.Second)
		assert.False(t, mustCall(c, admin.CheckStop, admin.NodeRequest{Node: "store-1"}).IsSafe, name)
		assert.True(t, mustCall(c, admin.CheckStop, admin.NodeRequest{Node: "store-0"}).IsSafe, name)
	}
}

func isLeaderReplica(replica protocol.ReplicaStatus) bool {
	return replica.State == protocol.ReplicaLeader
}
