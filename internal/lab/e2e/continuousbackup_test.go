package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// waitForBackup returns once the continuous backup in directory has every commit that was acknowledged before the call.
func waitForBackup(t *testing.T, directory string) {
	t.Helper()
	now := time.Now()
	waitUntil(t, func() error {
		time.Sleep(statusPollInterval)
		var coverage struct {
			EndTime time.Time `json:"end_time"`
		}
		result := runCommand(t, "check-backup", directory, "--json")
		if json.Unmarshal([]byte(result.stdout), &coverage) != nil || coverage.EndTime.Before(now) {
			return fmt.Errorf("the backup has not reached %s:\n%s%s", now, result.stdout, result.stderr)
		}
		return nil
	})
}

func formatRestoreTime(at time.Time) string { return at.Format(time.RFC3339Nano) }

// counterHistory has, for each value of a room's counter, when it was first sent and when it was acknowledged.
type counterHistory struct{ sendTimes, ackTimes []time.Time }

// writeCounter stores each number in the child and then in the root, so every committed state has the child at most one ahead.
func (c *testCluster) writeCounter(name string, history *counterHistory, stop <-chan struct{}) {
	for number := 0; ; number++ {
		history.sendTimes = append(history.sendTimes, time.Now())
		for _, target := range []string{name + "/child", name} {
			for err := os.ErrInvalid; err != nil; {
				select {
				case <-stop:
					return
				case <-time.After(10 * time.Millisecond):
					_, err = c.tryTreeRequest(http.MethodPut, target+"?key=key", strconv.Itoa(number))
				}
			}
		}
		history.ackTimes = append(history.ackTimes, time.Now())
	}
}

func (h *counterHistory) requireStateAt(t *testing.T, node treeNode, at time.Time, maxAge time.Duration) {
	t.Helper()
	root, err := strconv.Atoi(node.Values["key"])
	require.NoError(t, err)
	child, err := strconv.Atoi(node.Children["child"].Values["key"])
	require.NoError(t, err)
	require.Contains(t, []int{root, root + 1}, child)
	require.True(t, h.sendTimes[child].Before(at), "number %d was sent after %s", child, at)
	if root+1 < len(h.ackTimes) {
		require.True(t, h.ackTimes[root+1].After(at.Add(-maxAge)), "number %d was acknowledged at %s, and is missing at %s", root+1, h.ackTimes[root+1], at)
	}
}

func TestContinuousBackupRestoresTheClientsHistoryAfterMovesAndCrashes(t *testing.T) {
	t.Parallel()
	source, directory := startTreeCluster(t), filepath.Join(t.TempDir(), "backup")
	large := source.fillLargeTree("large", "a")
	source.putTreeValue("deleted", "value")
	histories, stop := make([]counterHistory, 6), make(chan struct{})
	var writers sync.WaitGroup
	stopWriters := sync.OnceFunc(func() {
		close(stop)
		writers.Wait()
	})
	defer stopWriters()
	for index := range histories {
		source.putTreeValue(fmt.Sprint("counter", index, "/child"), "0")
		source.putTreeValue(fmt.Sprint("counter", index), "0")
		writers.Go(func() { source.writeCounter(fmt.Sprint("counter", index), &histories[index], stop) })
	}
	backup := source.startAdmin("backup", "--continuous", directory)
	waitForBackup(t, directory)
	source.runAdmin("backup", "--continuous", directory).requireFailure("another backup")

	times := []time.Time{time.Now()}
	waitForBackup(t, directory)
	source.sendTreeRequest(http.MethodDelete, "deleted", "")
	source.sendTreeRequest(http.MethodPut, "large?key=00", "edited")
	source.runAdmin("move", "tree/counter0").requireSuccess()
	leader := source.waitForLeader(source.inspectRoom("tree/counter0").Shard)
	require.NoError(t, source.KillNode(leader))
	waitForBackup(t, directory)
	times = append(times, time.Now())
	require.NoError(t, source.StartNode(newContext(t), leader, ""))
	backup.endWithSignal(syscall.SIGKILL)
	backup = source.startAdmin("backup", "--continuous", directory)
	waitForBackup(t, directory)

	source.runAdmin("import", "tree/preview", directory, "--from", "tree/large", "--at", formatRestoreTime(times[0])).requireSuccess()
	source.requireLargeTree("preview", large)
	source.runAdmin("import", "tree/deleted", directory, "--at", formatRestoreTime(times[0]), "--overwrite").requireSuccess()
	require.Equal(t, map[string]string{"key": "value"}, source.getTree("deleted").Values)
	source.runAdmin("import", "tree/other", directory, "--at", "0s ago").requireFailure("does not have room")
	source.runAdmin("restore", directory, "--at", "1h ago").requireFailure("the backup starts at")
	source.runAdmin("restore", directory, "--at", "yesterday").requireFailure("invalid --at")
	stopWriters()
	waitForBackup(t, directory)
	require.Zero(t, backup.endWithSignal(syscall.SIGTERM))
	source.Stop()

	target := startTreeCluster(t)
	target.runAdmin("backup", "--continuous", directory).requireFailure("use a new directory")
	for _, at := range times {
		target.runAdmin("restore", directory, "--at", formatRestoreTime(at), "--overwrite").requireSuccess()
		for index := range histories {
			histories[index].requireStateAt(t, target.getTree(fmt.Sprint("counter", index)), at, 10*time.Second)
		}
	}
	require.Empty(t, target.getTree("deleted").Values)
	large.Values["00"] = "edited"
	target.requireLargeTree("large", large)
	target.runAdmin("restore", directory, "--overwrite").requireSuccess()
	for index := range histories {
		histories[index].requireStateAt(t, target.getTree(fmt.Sprint("counter", index)), time.Now(), 0)
	}
}

func TestContinuousBackupRefusesADirectoryWithOtherFiles(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "1.segment"), nil, 0o600))
	startCluster(t).runAdmin("backup", "--continuous", directory).requireFailure("neither empty nor a continuous backup")
	require.FileExists(t, filepath.Join(directory, "1.segment"))
	runCommand(t, "check-backup", directory).requireFailure("not a continuous backup")
}
