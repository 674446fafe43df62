package controller

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// The old disk has the higher term, so it would be the default source.
func TestForcedRecoveryOfTwoHistoriesNeedsAnExplicitSource(t *testing.T) {
	var cluster clusterState
	for id, term := range map[protocol.NodeID]uint64{"old": 1000, "current": 2} {
		p := &peer{Member: protocol.Member{ID: id, Role: protocol.RoleStore}, session: &session{}}
		p.RecordHeartbeat(0)
		p.store.Replicas = []protocol.ReplicaStatus{{State: protocol.ReplicaDiverged, LastTerm: term}}
		cluster.directory.stores = append(cluster.directory.stores, p)
	}
	_, err := cluster.chooseRecoverySource(admin.ForceRecoverRequest{})
	require.ErrorContains(t, err, "two histories")

	source, err := cluster.chooseRecoverySource(admin.ForceRecoverRequest{Store: "current"})
	require.NoError(t, err)
	require.Equal(t, protocol.NodeID("current"), source.ID)
}
