package e2e

import (
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestCommandsNameARoomThatAContinuousBackupOmits(t *testing.T) {
	t.Parallel()
	cluster, path, directory := startTreeCluster(t), newBackupPath(t), filepath.Join(t.TempDir(), "backup")
	cluster.fillLargeTree("large", "a")
	cluster.runAdmin("export", "tree/large", path).requireSuccess()
	expected := cluster.fillLargeTree("large", "b")
	interrupted := cluster.startAdmin("import", "tree/large", path, "--overwrite", "--max-rate=1KB")
	cluster.waitUntilRestoring("tree/large")
	interrupted.endWithSignal(syscall.SIGKILL)

	cluster.startAdmin("backup", "--continuous", directory)
	waitForBackup(t, directory)
	omittedTime := formatRestoreTime(time.Now())
	require.Contains(t, runCommand(t, "check-backup", directory).stdout, `It omits room "tree/large"`)
	runCommand(t, "check-backup", directory).requireFailure(`["tree/large"]`)
	cluster.runAdmin("restore", directory).requireFailure(`["tree/large"]`)

	cluster.runAdmin("import", "tree/large", path, "--abort").requireSuccess()
	waitForBackup(t, directory)
	runCommand(t, "check-backup", directory).requireSuccess()
	cluster.runAdmin("import", "tree/copy", directory, "--from", "tree/large", "--at", omittedTime).requireFailure(`["tree/large"]`)
	cluster.runAdmin("import", "tree/copy", directory, "--from", "tree/large").requireSuccess()
	cluster.requireLargeTree("copy", expected)
}

func TestRestartedBackupReportsItsLagBeforeItConnects(t *testing.T) {
	t.Parallel()
	cluster, directory := startCluster(t), filepath.Join(t.TempDir(), "backup")
	backup := cluster.startAdmin("backup", "--continuous", directory)
	waitForBackup(t, directory)
	backup.endWithSignal(syscall.SIGKILL)
	stopTime := time.Now()
	for _, controller := range cluster.GetManifest().ListNodes(protocol.RoleController) {
		require.NoError(t, cluster.KillNode(controller.ID))
	}

	address := "127.0.0.1:" + strconv.Itoa(reservePorts(t))
	cluster.startAdmin("backup", "--continuous", directory, "--monitoring-listen", address)
	waitUntil(t, func() error {
		downtime := time.Since(stopTime)
		page, err := getMonitoringPage(devcluster.Node{MonitoringAddress: address}, "/metrics")
		if err != nil {
			return err
		}
		_, sample, _ := strings.Cut(page, "\nroomd_backup_lag_seconds ")
		lag, err := strconv.ParseFloat(strings.Fields(sample)[0], 64)
		require.NoError(t, err)
		require.GreaterOrEqual(t, lag, downtime.Seconds())
		return nil
	})
}
