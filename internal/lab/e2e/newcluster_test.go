package e2e

import (
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNewClusterContinuesAboveTheEpochsAndTaskIDsOfALostOne(t *testing.T) {
	t.Parallel()
	taskIDs, epochs := map[string][]uint64{}, map[string][]uint64{}
	startTask := func(cluster *testCluster, name string) {
		var body []byte
		waitUntil(t, func() (err error) {
			body, err = cluster.tryTreeRequest(http.MethodPatch, name, "")
			return err
		})
		id, err := strconv.ParseUint(string(body), 10, 53)
		require.NoError(t, err)
		taskIDs[name] = append(taskIDs[name], id)
		epochs[name] = append(epochs[name], uint64(cluster.inspectRoom("tree/"+name).Epoch))
	}
	lost, path := startTreeCluster(t), newBackupPath(t)
	startTask(lost, "saved")
	lost.runAdmin("backup", path).requireSuccess()
	lost.runAdmin("restore", path, "--overwrite").requireSuccess()
	startTask(lost, "saved")
	startTask(lost, "later")
	lost.runAdmin("delete", "tree/later").requireSuccess()
	startTask(lost, "later")
	startTask(lost, "early")
	lost.Stop()

	successor := startTreeCluster(t)
	startTask(successor, "early") // before the restore
	successor.runAdmin("restore", path).requireSuccess()
	startTask(successor, "saved")
	startTask(successor, "later")
	for _, name := range []string{"saved", "later", "early"} {
		require.IsIncreasing(t, taskIDs[name], name)
		require.IsIncreasing(t, epochs[name], name)
	}
}
