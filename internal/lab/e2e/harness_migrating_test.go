package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/cli/devcluster"
	"github.com/mabrook-studio/roomd/internal/lab"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Under the name migratingBinaryPrefix + BUILD, the test binary serves that build of the type "tree".
const (
	migratingBinaryPrefix = "roomd-migrating-"
	computeLogMessage     = "computing in a turn"
	slowMigrationDuration = 250 * time.Millisecond
)

// migratedValue is above what a full disk accepts without a delete.
var migratedValue = strings.Repeat("x", 4096)

// childMigrations has the Migrate function of the children for each build with the new schema.
var childMigrations = map[string]func(roomd.Object, uint32) error{
	"correct": putMigratedValue,
	"failing": func(roomd.Object, uint32) error { return errors.New("the migration failed") },
	"hanging": func(roomd.Object, uint32) error { select {} },
	"slow": func(object roomd.Object, fromSchema uint32) error {
		time.Sleep(slowMigrationDuration)
		return putMigratedValue(object, fromSchema)
	},
}

func putMigratedValue(object roomd.Object, _ uint32) error {
	return object.Storage().Put("migrated", []byte(migratedValue))
}

// runMigratingMainIfNamed serves the old schema for a build that is not in childMigrations.
func runMigratingMainIfNamed() {
	build, isNamed := strings.CutPrefix(filepath.Base(os.Args[0]), migratingBinaryPrefix)
	if !isNamed {
		return
	}
	construct := func(roomd.Object) (roomd.Handler, error) { return migratingHandler{}, nil }
	child := &roomd.Type{Name: "node", New: construct, Migrate: childMigrations[build]}
	root := &roomd.Type{Name: "tree", New: construct, ChildTypes: []*roomd.Type{child}}
	if child.Migrate != nil {
		root.Schema, root.Migrate = 1, putMigratedValue
	}
	lab.Main(root)
}

// migratingHandler is a treeHandler whose OnClose and OnAlarm store their results in the child "log", if that exists.
// It echoes the frames "compute MILLISECONDS", "sleep MILLISECONDS" and "alarm" after it has spent that time or set its alarm,
// and never returns from "block".
type migratingHandler struct{ treeHandler }

func (migratingHandler) OnChildOpen(roomd.Object, string, *roomd.Request) error { return nil }

// OnRequest calls DiscardChild if the query has the parameter "discard".
func (h migratingHandler) OnRequest(object roomd.Object, request *roomd.Request) (roomd.Response, error) {
	if name := request.Query.Get("discard"); name != "" {
		return roomd.Response{}, object.DiscardChild(name)
	}
	return h.treeHandler.OnRequest(object, request)
}

func (migratingHandler) OnClose(object roomd.Object, _ roomd.Socket, status roomd.CloseStatus) error {
	return putLogEntry(object, "close", status.Code)
}

func (migratingHandler) OnAlarm(object roomd.Object, alarm roomd.Alarm) error {
	return putLogEntry(object, "retry_count", alarm.RetryCount)
}

func putLogEntry(object roomd.Object, key string, value int) error {
	log, err := object.GetChild("log")
	if errors.Is(err, roomd.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return log.Storage().Put(key, []byte(strconv.Itoa(value)))
}

func (migratingHandler) OnFrame(object roomd.Object, socket roomd.Socket, frame roomd.Frame) (err error) {
	switch command, argument, _ := bytes.Cut(frame.Data, []byte(" ")); string(command) {
	case "alarm":
		err = object.SetAlarm(object.Now())
	case "block":
		select {}
	case "sleep":
		milliseconds, _ := strconv.Atoi(string(argument))
		time.Sleep(time.Duration(milliseconds) * time.Millisecond)
	case "compute":
		milliseconds, _ := strconv.Atoi(string(argument))
		slog.Info(computeLogMessage, "pid", os.Getpid())
		useCPUTime(time.Duration(milliseconds) * time.Millisecond)
	}
	return errors.Join(err, socket.Send(frame))
}

func useCPUTime(duration time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	getThreadTime := func() time.Duration {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)
		return time.Duration(now.Nano())
	}
	for end := getThreadTime() + duration; getThreadTime() < end; {
		for index := range 100_000 {
			runtime.KeepAlive(index)
		}
	}
}

// startMigratingCluster starts the build with the old schema, with disk faults.
func startMigratingCluster(t *testing.T, turnTimeout time.Duration, options ...func(*devcluster.Config)) *testCluster {
	t.Helper()
	return startCluster(t, append(options, enableDiskFaults, func(config *devcluster.Config) {
		config.Binary, config.RestartOnExit = linkBinary(t, migratingBinaryPrefix+"old"), true
		getStoreArgs := config.ExtraArgs
		config.ExtraArgs = func(node devcluster.Node) []string {
			if node.Role == protocol.RoleHost {
				return []string{fmt.Sprint("--turn-timeout=", turnTimeout)}
			}
			return getStoreArgs(node)
		}
	})...)
}

func (c *testCluster) deployBuild(build string) {
	c.t.Helper()
	for _, host := range c.GetManifest().ListNodes(protocol.RoleHost) {
		require.NoError(c.t, c.RestartNode(newContext(c.t), host.ID, linkBinary(c.t, migratingBinaryPrefix+build)))
	}
}
