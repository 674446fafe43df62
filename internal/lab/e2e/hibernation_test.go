package e2e

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/mabrook-studio/roomd/internal/lab/longtest"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestMemoryPressureEvictsRoomsAndKeepsTheirSockets(t *testing.T) {
	t.Parallel()
	cluster := startProbeCluster(t, flagsByRole{protocol.RoleHost: "--idle-timeout 1h --max-cache-bytes 16KiB"})
	sockets := make([]*probeSocket, 60)
	for index := range sockets {
		sockets[index] = cluster.openProbeSocket(index%2, fmt.Sprintf("%d/a", index), "open")
		sockets[index].commitCommand(probe.Command{Kind: probe.KindSetTag, Token: "attachment", Tag: "red"})
	}
	waitUntil(t, func() error {
		if cluster.sumHostMetric("cache_evictions_total") < 40 || cluster.sumHostMetric("cache_bytes") > 3*16<<10 {
			return errors.New("the caches exceed --max-cache-bytes")
		}
		return nil
	})
	for index, socket := range sockets {
		socket.commitCommand(probe.Command{Kind: probe.KindBroadcast, Token: "tagged", Tag: "red"})
		cluster.auditProbeRoom(strconv.Itoa(index))
	}
}

func TestPingsAndAutoResponsesDoNotWakeRoom(t *testing.T) {
	t.Parallel()
	cluster := startProbeCluster(t, flagsByRole{protocol.RoleHost: "--idle-timeout 200ms"})
	socket := cluster.openProbeSocket(0, "room", "open")
	cluster.waitForHibernation(1)
	turnCount := cluster.sumHostMetric("turns_total")
	for range 15 {
		require.NoError(t, socket.Ping(newContext(t)))
		require.NoError(t, socket.Write(newContext(t), websocket.MessageText, []byte(probe.AutoRequest)))
		require.Equal(t, probe.AutoResponse, string(socket.readFrame()))
		time.Sleep(100 * time.Millisecond)
		require.Zero(t, cluster.sumHostMetric("awake_rooms"))
	}
	require.Zero(t, cluster.sumHostMetric("turns_total")-turnCount)
}

// The default keeps the rate far below what any machine can activate, so that the test fails without the limiter.
var overdueAlarmCount = flag.Int("overdue-alarm-count", 1000, "the number of rooms in the test of overdue alarms")

func TestOverdueAlarmsFireOnceAtBoundedRateAfterFullRestart(t *testing.T) {
	longtest.SkipUnlessEnabled(t)
	t.Parallel()
	const storeCount = 3
	roomCount := *overdueAlarmCount
	activationRate := roomCount * 7 / 100
	cluster := startProbeCluster(t, flagsByRole{
		protocol.RoleHost:  "--idle-timeout 200ms",
		protocol.RoleStore: fmt.Sprint("--activation-rate ", activationRate),
	})
	callRooms := func(method string, command probe.Command) []probe.Log {
		var group errgroup.Group
		group.SetLimit(probeRequestConcurrency)
		logs := make([]probe.Log, roomCount)
		for index := range logs {
			group.Go(func() error { return cluster.callProbeRoom(method, strconv.Itoa(index), command, &logs[index]) })
		}
		require.NoError(t, group.Wait())
		return logs
	}
	// On a slow machine, a second pass with a later time is needed to finish before the alarms are due.
	var dueTime time.Time
	for delay := 4 * time.Second; time.Until(dueTime) < time.Second; {
		start := time.Now()
		dueTime = start.Add(delay)
		callRooms(http.MethodPost, probe.Command{Kind: probe.KindSetAlarm, Token: delay.String(), Child: "a", DueTime: dueTime.UnixMilli()})
		delay = time.Since(start)*5/4 + 2*time.Second
	}
	nodes := cluster.GetManifest().Nodes
	for _, node := range nodes {
		require.NoError(t, cluster.KillNode(node.ID))
	}
	time.Sleep(time.Until(dueTime))

	restartTime := time.Now()
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error { return cluster.StartNode(newContext(t), node.ID, "") })
	}
	require.NoError(t, group.Wait())
	cluster.waitForHibernation(float64(roomCount))

	readTime, lastAlarmTime := time.Now().UnixMilli(), int64(0)
	for _, log := range callRooms(http.MethodGet, probe.Command{}) {
		model, err := probe.ReplayEvents(log.Events)
		require.NoError(t, err)
		require.NoError(t, model.CheckSettled())
		require.NotEmpty(t, log.Events)
		lastAlarmTime = max(lastAlarmTime, log.Events[len(log.Events)-1].Time)
	}
	require.Less(t, lastAlarmTime, readTime, "an alarm waited for a request")
	duration := time.UnixMilli(lastAlarmTime).Sub(restartTime)
	t.Logf("the last alarm fired %v after the restart", duration)
	require.Less(t, float64(roomCount)/duration.Seconds(), 1.05*storeCount*float64(activationRate))
}
