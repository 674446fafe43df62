package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/reactor"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestObjectModelSurvivesHibernation(t *testing.T) {
	t.Parallel()
	cluster := startProbeCluster(t, flagsByRole{protocol.RoleHost: "--idle-timeout 200ms"})
	verifyObjectModel(cluster, func(*probeSocket) { cluster.waitForHibernation(1) })
}

func TestObjectModelSurvivesMove(t *testing.T) {
	t.Parallel()
	cluster := startProbeCluster(t, nil)
	verifyObjectModel(cluster, interruptTask(func() {
		target := "host-0"
		if cluster.inspectRoom("probe/room").Owner == target {
			target = "host-1"
		}
		cluster.runAdmin("move", "probe/room", "--to", target).requireSuccess()
	}))
}

func TestObjectModelSurvivesHostCrash(t *testing.T) {
	t.Parallel()
	cluster := startProbeCluster(t, nil)
	verifyObjectModel(cluster, interruptTask(func() { require.NoError(t, cluster.KillNode(cluster.inspectRoom("probe/room").Owner)) }))
}

// interruptTask returns a disturbance that calls changeHost while a task runs.
func interruptTask(changeHost func()) func(*probeSocket) {
	return func(socket *probeSocket) {
		start := socket.commitCommand(probe.Command{Kind: probe.KindStartEndlessTask, Token: "endless", Child: "b"})
		changeHost()
		require.Greater(socket.t, socket.waitForEvent(probe.KindTaskInterrupted).Epoch, start.Epoch)
	}
}

// verifyObjectModel creates state of every kind before disturb, and uses it afterwards.
func verifyObjectModel(cluster *testCluster, disturb func(*probeSocket)) {
	t := cluster.t
	root, child := cluster.openProbeSocket(0, "room", "root"), cluster.openProbeSocket(1, "room/a/a", "child")
	observer := cluster.openProbeSocket(1, "room", "observer")
	child.commitCommand(probe.Command{Kind: probe.KindSetTag, Token: "attachment", Tag: "red"})
	dueTime := time.Now().Add(3 * time.Second).UnixMilli()
	for _, path := range []string{"", "a/a"} {
		root.commitCommand(probe.Command{Kind: probe.KindSetAlarm, Token: "alarm/" + path, Child: path, DueTime: dueTime})
	}

	disturb(root)

	alarmObjects := []string{observer.waitForEvent(probe.KindAlarm).Object, observer.waitForEvent(probe.KindAlarm).Object}
	require.ElementsMatch(t, []string{"", "a/a"}, alarmObjects)
	root.sendCommand(probe.Command{Kind: probe.KindBroadcast, Token: "tagged", Tag: "red"})
	root.sendCommand(probe.Command{Kind: probe.KindBroadcast, Token: "untagged"})
	require.Equal(t, "tagged", child.waitForEvent(probe.KindBroadcast).Token)
	require.Equal(t, "untagged", observer.waitForEvent(probe.KindBroadcast).Token)
	require.Equal(t, "attachment", child.commitCommand(probe.Command{Kind: probe.KindStartTask, Token: "task"}).Attachment)
	require.Equal(t, "a/a", child.waitForEvent(probe.KindTaskResult).Object)

	root.sendCommand(probe.Command{Kind: probe.KindDelete, Token: "delete-child", Child: "a"})
	require.Equal(t, websocket.StatusNormalClosure, child.waitForClose())
	require.Equal(t, 1, root.commitCommand(probe.Command{Kind: probe.KindAbort, Token: "successor", Child: "a/a"}).ObjectNumber)
	root.sendCommand(probe.Command{Kind: probe.KindFail})
	require.Equal(t, websocket.StatusInternalError, root.waitForClose())
	require.Len(t, cluster.auditProbeRoom("room")[probe.KindClose], 2)

	require.NoError(t, cluster.callProbeRoom(http.MethodPost, "room", probe.Command{Kind: probe.KindDelete}, &probe.Event{}))
	require.Equal(t, websocket.StatusNormalClosure, observer.waitForClose())
	require.Empty(t, cluster.auditProbeRoom("room"))
}

func TestProbeFindsNoViolationDuringCrashes(t *testing.T) {
	t.Parallel()
	cluster := startProbeCluster(t, flagsByRole{protocol.RoleHost: "--idle-timeout 100ms"})
	loop, err := reactor.Start()
	require.NoError(t, err)
	t.Cleanup(loop.Stop)
	gateways := cluster.GetManifest().ListNodes(protocol.RoleGateway)
	var client *probe.Client
	loop.Call(func() { client = probe.Start(loop, []string{gateways[0].Address, gateways[1].Address}) })
	t.Cleanup(func() {
		loop.Call(func() { err = client.Verify() })
		require.NoError(t, err)
	})
	for _, id := range []string{"host-0", "gateway-0", "host-1", "gateway-1", "host-2"} {
		time.Sleep(500 * time.Millisecond)
		require.NoError(t, cluster.KillNode(id))
		require.NoError(t, cluster.StartNode(newContext(t), id, ""))
	}
	cluster.waitUntilHealthy()
	loop.Call(client.Finish)
	waitUntil(t, func() (err error) {
		loop.Call(func() {
			if !client.IsDone() {
				err = errors.New("the probe is not done")
			}
		})
		return err
	})
}

func TestRollingDeployMigratesOnceAndNeverRunsOlderSchema(t *testing.T) {
	t.Parallel()
	cluster := startProbeCluster(t, nil)
	sockets := make([]*probeSocket, 40)
	for index := range sockets {
		sockets[index] = cluster.openProbeSocket(index%2, fmt.Sprintf("%d/a", index), "open")
	}
	// useRooms returns the number of rooms that run under each schema.
	useRooms := func(token string) (roomCounts [2]int) {
		for _, socket := range sockets {
			roomCounts[socket.commitCommand(probe.Command{Kind: probe.KindBroadcast, Token: token}).Schema]++
		}
		return roomCounts
	}
	restartHost := func(id string, schema int) {
		require.NoError(t, cluster.RestartNode(newContext(t), id, linkProbeBinary(t, schema)))
	}
	restartHost("host-0", 1)
	restartHost("host-1", 1)
	roomCounts := useRooms("mixed")
	require.NotContains(t, roomCounts, 0)

	// The rooms of a crashed new host must avoid the old one.
	require.NoError(t, cluster.KillNode("host-0"))
	require.GreaterOrEqual(t, useRooms("crash")[1], roomCounts[1])
	restartHost("host-2", 0)
	require.Equal(t, [2]int{0, len(sockets)}, useRooms("migrated"))

	// With only old code left, the rooms are unavailable.
	require.NoError(t, cluster.KillNode("host-1"))
	require.Equal(t, websocket.StatusTryAgainLater, sockets[0].waitForClose())
	require.ErrorContains(t, cluster.callProbeRoom(http.MethodGet, "0", probe.Command{}, &probe.Log{}), "status 504")
	epoch := cluster.inspectRoom("probe/0").Epoch
	require.Error(t, cluster.callProbeRoom(http.MethodGet, "0", probe.Command{}, &probe.Log{}))
	require.Equal(t, epoch, cluster.inspectRoom("probe/0").Epoch)
	hasSchemaProblem := func(status clusterStatus) bool {
		return status.hasProblem(`can run rooms of type "probe" with schema 1`)
	}
	cluster.waitForStatus(hasSchemaProblem)

	require.NoError(t, cluster.StartNode(newContext(t), "host-1", ""))
	cluster.waitForStatus(func(status clusterStatus) bool { return !hasSchemaProblem(status) })
	for index := range sockets {
		require.Len(t, cluster.auditProbeRoom(strconv.Itoa(index))[probe.KindMigrate], 2, "the root and its child")
	}
}

func TestImportReportsASavedTaskOnlyUnderTheSameID(t *testing.T) {
	t.Parallel()
	cluster := startProbeCluster(t, nil)
	source := cluster.openProbeSocket(0, "source", "client")
	source.commitCommand(probe.Command{Kind: probe.KindStartEndlessTask, Token: "endless"})
	path := newBackupPath(t)
	cluster.runAdmin("export", "probe/source", path).requireSuccess()
	cluster.runAdmin("import", "probe/copy", path).requireSuccess()
	cluster.runAdmin("import", "probe/source", path, "--overwrite").requireSuccess()
	require.Equal(t, websocket.StatusTryAgainLater, source.waitForClose())
	waitUntil(t, func() error {
		if len(cluster.auditProbeRoom("source")[probe.KindTaskInterrupted]) != 1 {
			return errors.New("the restored room has not reported its task")
		}
		return nil
	})

	// The copy's timers run in order, so this alarm follows the check of its tasks.
	socket := cluster.openProbeSocket(0, "copy", "other")
	socket.commitCommand(probe.Command{Kind: probe.KindSetAlarm, Token: "alarm", DueTime: time.Now().Add(2 * time.Second).UnixMilli()})
	socket.waitForEvent(probe.KindAlarm)
	events := cluster.auditProbeRoom("copy")
	require.Len(t, events[probe.KindStartEndlessTask], 1, "the copy has the source's data")
	require.Empty(t, events[probe.KindTaskInterrupted])
}
