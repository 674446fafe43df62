package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
	"github.com/mabrook-studio/roomd/internal/slicesx"
)

// A load balancer drops 9,000 connections at once. Their closes cross the same limited interfaces as the other clients' edits.
func TestMassDisconnectBarelyDelaysOtherRooms(t *testing.T) {
	t.Parallel()
	const roomCount, socketsPerRoom = 3000, 3
	c := startCountedCluster(t, shape{storeCount: 3, shardCount: 6, hostCount: 6, gatewayCount: 6, zoneCount: 3, hasNoDiskFaults: true})
	c.world.Network.Tap = nil
	balancer, addresses := c.world.NewProcess("balancer"), c.cluster.listAddresses(protocol.RoleGateway)
	for index := range roomCount * socketsPerRoom {
		client := new(recordingClient)
		options := websocket.DialOptions{Address: addresses[index%len(addresses)], Target: fmt.Sprint("/rooms/whiteboard/dropped", index/socketsPerRoom)}
		client.Client = websocket.Dial(balancer, options, client)
	}
	require.True(t, c.world.RunUntil(recoveryTimeout, func() bool { return c.countSockets() == roomCount*socketsPerRoom }))
	steady := c.startLoad("steady", "{duration: 8s, classes: [{rooms: 60, sockets: 2, edit_rate: 100, edit_size: 128}]}")
	require.True(t, c.world.RunUntil(recoveryTimeout, steady.IsReady))
	steady.BeginLoad(0)
	c.limitInterfaces(protocol.RoleHost, 300_000)
	c.world.RunFor(2 * time.Second)

	before := c.cluster.status.Nodes
	balancer.Kill()
	require.True(t, c.world.RunUntil(recoveryTimeout, steady.IsDone))
	result := steady.GetResult()
	t.Logf("edits: p99 %v, slowest %v", result.Edits.GetQuantile(0.99), result.Edits.GetQuantile(1))
	require.NoError(t, result.Report.Err())
	assert.Empty(t, result.Closes)
	assert.Empty(t, c.listEvictedNodes(before))
	assert.Less(t, result.Edits.GetQuantile(0.99), 400*time.Millisecond)
}

// The virtual clock ignores the time to encode output, so the bytes that one step of the host writes stand for its duration.
func TestClosesInALargeRoomAreSentOverManyIterations(t *testing.T) {
	t.Parallel()
	skipLargeScenario(t)
	const gatewayCount, socketCount, maxStepBytes = 60, 2400, 1 << 20
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: gatewayCount, hasNoDiskFaults: true})
	network := c.world.Network
	network.Tap = nil
	leaving := countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("balancer")}
	staying := countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
	var viewers []*recordingClient
	for index := range socketCount {
		leaving.gatewayIndex, staying.gatewayIndex = index%gatewayCount, index%gatewayCount
		leaving.dialClient("")
		if index < gatewayCount {
			viewers = append(viewers, staying.dialClient(""))
		}
	}
	require.True(t, c.world.RunUntil(recoveryTimeout, func() bool { return c.countSockets() == socketCount+gatewayCount }))
	c.limitInterfaces(protocol.RoleHost, 1<<40)
	c.world.RunFor(time.Second)

	c.cluster.findMachine("host-0").process.BatchLatency = simenv.Latency{} // Each iteration then ends with its own writes.
	leaving.clientProcess.Kill()
	sentBytes, largestStep := network.CountSentBytes("host-0"), 0
	c.world.RunUntil(2*time.Second, func() bool {
		previous := sentBytes
		sentBytes = network.CountSentBytes("host-0")
		largestStep = max(largestStep, sentBytes-previous)
		return false
	})
	t.Logf("largest step: %d of %d bytes", largestStep, sentBytes)
	assert.Greater(t, sentBytes, 4*maxStepBytes)
	assert.Less(t, largestStep, maxStepBytes)
	for _, viewer := range viewers {
		require.Equal(t, socketCount, slicesx.Count(viewer.messages, func(message string) bool { return strings.HasPrefix(message, `{"type":"leave`) }))
	}
}
