package sim

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/controller/admin"
	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/lab/probe"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func (c *mailboxCluster) requestCopyState(room string, command *probe.CopyCommand) (state probe.CopyState) {
	method, body, isDone := http.MethodGet, []byte(nil), false
	if command != nil {
		method, body = http.MethodPost, must(json.Marshal(command))
	}
	probe.RequestJSON(c.clients, c.cluster.listAddresses(protocol.RoleGateway), method, "/rooms/"+room, body, func(result probe.CopyState, err error) {
		require.NoError(c.t, err)
		state, isDone = result, true
	})
	require.True(c.t, c.world.RunUntil(time.Minute, func() bool { return isDone }))
	require.Empty(c.t, state.Defect)
	return state
}

// runCopyWithFault calls stopHosts at delay after the call has committed, and then sends the two rooms no request.
// It returns the results of the call, and the version of the target.
func (c *mailboxCluster) runCopyWithFault(
	name string, isRestore bool, delay time.Duration, stopHosts func(source, target *machine) []*machine,
) (results []probe.CopyRecord, targetVersion int) {
	source, target := "copyable/source-"+name, "copyable/target-"+name
	for range 3 {
		c.requestCopyState(source, new(probe.CopyCommand))
	}
	c.requestCopyState(target, nil)
	sourceHost, targetHost := c.findOwner(source), c.findOwner(target)
	caller, command := source, probe.CopyCommand{Address: target}
	if isRestore {
		caller, command = target, probe.CopyCommand{Address: source, IsRestore: true}
	}
	c.requestCopyState(caller, &command)
	c.world.RunFor(delay)
	stopped := stopHosts(sourceHost, targetHost)
	c.world.RunFor(3 * time.Second)
	for _, m := range stopped {
		if !m.isRunning() {
			m.startProcess()
		}
	}
	c.world.RunFor(5 * time.Second)
	results = slices.DeleteFunc(c.requestCopyState("copyable/"+probe.CopyLogID, nil).Log, func(record probe.CopyRecord) bool {
		return !record.IsResult || record.Address != command.Address
	})
	return results, c.requestCopyState(target, nil).Version
}

func startCopyCluster(t *testing.T) *mailboxCluster {
	size := shape{storeCount: 1, shardCount: 2, hostCount: 3, gatewayCount: 1, hasNoDiskFaults: true, hasCopyableRooms: true}
	c := &mailboxCluster{countedCluster: startCountedCluster(t, size), t: t}
	c.clients = c.world.NewProcess("clients")
	return c
}

// listCopyFaultDelays returns delays that span a copy, from its call to its result.
func listCopyFaultDelays() (delays []time.Duration) {
	for delay := time.Duration(0); delay < 40*time.Millisecond; delay += 4 * time.Millisecond {
		delays = append(delays, delay)
	}
	return delays
}

func killSourceHost(source, _ *machine) []*machine {
	source.killProcess()
	return []*machine{source}
}

func TestCopyHasOneResultWheneverAHostStops(t *testing.T) {
	skipLargeScenario(t)
	t.Parallel()
	for name, stopHosts := range map[string]func(source, target *machine) []*machine{
		"source crashes": killSourceHost,
		"target crashes": func(source, target *machine) []*machine { return killSourceHost(target, source) },
		"target drains": func(_, target *machine) []*machine {
			target.stopGracefully(func() {})
			return []*machine{target}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCopyCluster(t)
			for _, delay := range listCopyFaultDelays() {
				for isRestore, expectedVersion := range []int{23, 22} { // The source's own call is an edit.
					results, version := c.runCopyWithFault(fmt.Sprint(delay, "-", isRestore), isRestore == 1, delay, stopHosts)
					require.Len(t, results, 1, "delay %v", delay)
					require.Empty(t, results[0].Error)
					require.Equal(t, expectedVersion, version)
				}
			}
		})
	}
}

func TestCopyFinishesAlthoughItsTargetIsOrderedToMoveWithoutPause(t *testing.T) {
	t.Parallel()
	c := startCopyCluster(t)
	const source, target = "copyable/source", "copyable/target"
	c.requestCopyState(source, new(probe.CopyCommand))
	c.requestCopyState(target, nil)
	c.world.Network.Latency = simenv.Latency{Min: 2 * time.Millisecond, Max: 2 * time.Millisecond}
	moveCount := 0
	var moveTarget func()
	moveTarget = func() {
		admin.Start(c.cluster.operator, admin.Move, admin.MoveRequest{Room: target}, time.Minute, func(_ admin.MoveResult, err error) {
			if err == nil {
				moveCount++
			}
			c.cluster.operator.Loop.AfterFunc(time.Millisecond, moveTarget)
		})
	}
	moveTarget()
	c.requestCopyState(target, &probe.CopyCommand{Address: source, IsRestore: true})
	c.world.RunFor(3 * time.Second)
	log := c.requestCopyState("copyable/"+probe.CopyLogID, nil).Log
	require.Contains(t, log, probe.CopyRecord{Address: source, IsRestore: true, IsResult: true})
	require.Greater(t, moveCount, 20)
}
