package e2e

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
)

// expectFailure is [knownissue.ExpectFailure], whose child process must not run as roomd. The test cannot be parallel.
func expectFailure(t *testing.T, pattern string) bool {
	t.Setenv(mainVariable, "")
	defer t.Setenv(mainVariable, "1")
	return knownissue.ExpectFailure(t, pattern)
}

// See journal/bugs/erase-leaves-backups-and-room-ids.md.
func TestEraseRemovesTheRoomIDFromEveryFile(t *testing.T) {
	const failure, roomName = "files still have the room's ID", "x7Qm2Lp9Vt4Rk8Zc"
	if expectFailure(t, failure) {
		return
	}
	cluster := startTreeCluster(t)
	secret := cluster.putSecret(roomName, "key")
	cluster.runAdmin("delete", "tree/"+roomName).requireSuccess()
	cluster.runAdmin("erase", "tree/"+roomName).requireSuccess()
	require.Empty(t, cluster.findFilesWith(secret))
	isOutsideTables := func(path string) bool { return filepath.Ext(path) != ".sst" }
	require.Empty(t, slices.DeleteFunc(cluster.findFilesWith([]byte(roomName)), isOutsideTables), failure)
}
