package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestForceRecoverAllIncludesShardsWhoseLostLeaderWasStillListed(t *testing.T) {
	status := admin.Status{Shards: []admin.ShardStatus{{Shard: 0, State: admin.ShardUnavailable}, {Shard: 1}, {Shard: 2}}}
	var recovered []protocol.ShardID
	require.NoError(t, recoverUnavailableShards(func() (admin.Status, error) { return status, nil }, func(shards []protocol.ShardID) error {
		recovered = append(recovered, shards...)
		status.Shards[1].State = admin.ShardUnavailable
		return nil
	}))
	require.Equal(t, []protocol.ShardID{0, 1}, recovered)
}
