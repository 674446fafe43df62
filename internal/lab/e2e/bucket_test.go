package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/s3test"
)

func TestBucketHoldsBackupsAndExports(t *testing.T) {
	s3test.StartServer(t)
	const backupURL, exportURL = "s3://" + s3test.Bucket + "/rooms.backup", "s3://" + s3test.Bucket + "/exports/large"
	source := startTreeCluster(t)
	large := source.fillLargeTree("large", "a")
	source.runAdmin("backup", "s3://missing/rooms.backup").requireFailure("NoSuchBucket")
	source.runAdmin("backup", "s3://"+s3test.Bucket).requireFailure("lacks a file's name")
	source.runAdmin("restore", backupURL).requireFailure("does not exist")
	source.runAdmin("backup", backupURL).requireSuccess()
	source.runAdmin("backup", backupURL).requireFailure("pass --overwrite")
	source.runAdmin("backup", backupURL, "--overwrite").requireSuccess()
	source.runAdmin("export", "tree/large", exportURL).requireSuccess()
	source.runAdmin("backup", "--continuous", "s3://"+s3test.Bucket).requireFailure("neither empty nor a continuous backup")
	source.Stop()

	runCommand(t, "check-backup", backupURL).requireSuccess()
	target := startTreeCluster(t)
	target.runAdmin("restore", backupURL).requireSuccess()
	target.runAdmin("import", "tree/copy", exportURL).requireSuccess()
	target.requireLargeTree("large", large)
	target.requireLargeTree("copy", large)
}

func TestBucketRequestIsRepeatedWithoutATimeout(t *testing.T) {
	server := s3test.StartServer(t)
	var requestCount atomic.Int64
	server.SetFault(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if requestCount.Add(1) <= 3 {
			s3test.DropRequest(w, r, server)
		}
		server.ServeHTTP(w, r)
	})
	startTreeCluster(t).runAdmin("backup", "s3://"+s3test.Bucket+"/rooms.backup", "--timeout", "0").requireSuccess()
}

func TestBucketOutageAtTheStartDoesNotEndAContinuousBackup(t *testing.T) {
	server := s3test.StartServer(t)
	const url = "s3://" + s3test.Bucket + "/continuous"
	cluster := startTreeCluster(t)
	var firstRequestTime atomic.Pointer[time.Time]
	server.SetFault(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		if firstRequestTime.CompareAndSwap(nil, new(time.Now())); time.Since(*firstRequestTime.Load()) < 7*time.Second {
			http.NotFound(w, r)
		} else {
			server.ServeHTTP(w, r)
		}
	})
	cluster.startAdmin("backup", "--continuous", url, "--timeout", "5s")
	require.Eventually(t, func() bool { return firstRequestTime.Load() != nil }, time.Minute, statusPollInterval)
	waitForBackup(t, url)
}

func TestBucketRestoresADestroyedClusterAfterAnOutageAndATakeover(t *testing.T) {
	server := s3test.StartServer(t)
	const url = "s3://" + s3test.Bucket + "/continuous"
	source := startTreeCluster(t)
	large := source.fillLargeTree("large", "a")
	histories, stop := make([]counterHistory, 4), make(chan struct{})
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
	paused := source.startAdmin("backup", "--continuous", url)
	waitForBackup(t, url)

	var droppedCount atomic.Int64
	server.SetFault(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		droppedCount.Add(1)
		s3test.DropRequest(w, r, server)
	})
	require.Eventually(t, func() bool { return droppedCount.Load() >= 8 }, time.Minute, statusPollInterval)
	outageTime := time.Now()
	server.SetFault(nil)
	waitForBackup(t, url)

	require.NoError(t, paused.Process.Signal(syscall.SIGSTOP))
	backup := source.startAdmin("backup", "--continuous", url)
	waitForBackup(t, url)
	require.Equal(t, 1, paused.endWithSignal(syscall.SIGCONT))
	waitForBackup(t, url)

	lossTime := time.Now()
	backup.endWithSignal(syscall.SIGKILL)
	stopWriters()
	source.Stop()

	target := startTreeCluster(t)
	target.runAdmin("restore", url, "--at", formatRestoreTime(outageTime)).requireSuccess()
	for index := range histories {
		histories[index].requireStateAt(t, target.getTree(fmt.Sprint("counter", index)), outageTime, 10*time.Second)
	}
	target.runAdmin("restore", url+"/", "--overwrite").requireSuccess()
	target.requireLargeTree("large", large)
	for index := range histories {
		histories[index].requireStateAt(t, target.getTree(fmt.Sprint("counter", index)), lossTime, 10*time.Second)
	}
}
