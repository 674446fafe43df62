package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/examples/whiteboard"
	"github.com/mabrook-studio/roomd/internal/app"
	"github.com/mabrook-studio/roomd/internal/controller/roomisolation"
	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/host"
	"github.com/mabrook-studio/roomd/internal/lab/loadgen"
	"github.com/mabrook-studio/roomd/internal/lab/workload"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// interceptedApplication calls beforeTurn for each turn.
type interceptedApplication struct {
	app.Application
	beforeTurn func(protocol.RoomID)
}

type interceptedRoom struct {
	app.Room
	beforeTurn func()
}

func (a interceptedApplication) NewRoom(config app.RoomConfig) app.Room {
	return interceptedRoom{a.Application.NewRoom(config), func() { a.beforeTurn(config.ID) }}
}

func (r interceptedRoom) RunTurn(event *app.Event, effects *app.Effects) error {
	r.beforeTurn()
	return r.Room.RunTurn(event, effects)
}

// startMonitoredHost starts a host that dies in a turn for which shouldCrash is true, unless it isolates that room.
func (c *countedCluster) startMonitoredHost(name string, monitorDelay time.Duration, shouldCrash func(protocol.RoomID) bool) *simenv.Process {
	config := node.Config{
		ID: protocol.NodeID(name), ListenAddress: name + ":7000", Machine: name,
		Controllers: c.cluster.listAddresses(protocol.RoleController), Logger: c.logger,
	}
	process, monitor := c.world.NewProcess(name), c.world.NewProcess(name)
	reporter := roomisolation.StartReporter(monitor, config)
	var incarnation protocol.Incarnation
	var isolatedRooms map[protocol.RoomID]bool
	must(host.Start(process, host.Config{
		Config:           config,
		SetIsolatedRooms: func(rooms map[protocol.RoomID]bool) { isolatedRooms = rooms },
		RecordHeartbeat: func(current protocol.Incarnation) {
			incarnation = current
			monitor.Post(func() { reporter.SetEvidence(protocol.CrashEvidence{Host: current}) })
		},
		Application: interceptedApplication{must(roomd.NewApplication(whiteboard.Type)), func(room protocol.RoomID) {
			if _, isIsolated := isolatedRooms[room]; isIsolated || process.IsDead() || !shouldCrash(room) {
				return
			}
			process.Kill()
			monitor.AfterFunc(monitorDelay, func() {
				reporter.SetEvidence(protocol.CrashEvidence{Host: incarnation, Rooms: []protocol.IsolatedRoom{{Room: room}}})
				reporter.Close()
			})
		}},
	}))
	return process
}

func TestCrashingRoomEndsOneHostAtAnyCommitLatency(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 150 * time.Millisecond, 400 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			c := startCountedCluster(t, shape{storeCount: 3, shardCount: 2, hostCount: 1, gatewayCount: 2})
			var hosts []*simenv.Process
			var faultyRoom, lastRoom protocol.RoomID
			for index := range 3 {
				hosts = append(hosts, c.startMonitoredHost(fmt.Sprint("host-monitored-", index), min(delay, 200*time.Millisecond), func(room protocol.RoomID) bool {
					lastRoom = room
					return room == faultyRoom
				}))
			}
			c.cluster.findMachine("host-0").killProcess()
			c.world.RunFor(time.Second)
			generator := must(loadgen.Start([]env.Loop{c.world.NewProcess("clients")}, loadgen.Config{
				Workload: must(workload.Parse([]byte("{duration: 10s, classes: [{rooms: 20, sockets: 2, edit_rate: 100, edit_size: 128}]}"))),
				Gateways: c.listGatewayURLs(),
			}))
			require.True(t, c.world.RunUntil(recoveryTimeout, generator.IsReady))
			for _, store := range c.cluster.listMachines(protocol.RoleStore) {
				store.process.DiskLatency = simenv.Latency{Min: delay, Max: delay}
			}
			generator.BeginLoad(0)
			c.world.RunFor(time.Second)
			faultyRoom = lastRoom
			require.True(t, c.world.RunUntil(2*time.Minute, generator.IsDone))

			require.Len(t, slices.DeleteFunc(hosts, (*simenv.Process).IsDead), 2)
			result := generator.GetResult()
			require.NoError(t, result.Report.Err())
			require.NotContains(t, result.Closes, protocol.CloseHandlerFailed)
			if delay < 100*time.Millisecond { // slower commits exceed the handoff deadline in any failover
				require.Empty(t, result.Closes)
			}
		})
	}
}
