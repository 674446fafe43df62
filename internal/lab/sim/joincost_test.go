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

func TestJoinNeedsOneLinkWriteInEachDirection(t *testing.T) {
	t.Parallel()
	const joinCount = 40
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 1})
	clientProcess := c.world.NewProcess("clients")
	for index := range joinCount {
		client := new(recordingClient)
		options := websocket.DialOptions{Address: c.cluster.listAddresses(protocol.RoleGateway)[0], Target: fmt.Sprint("/rooms/whiteboard/", index)}
		client.Client = websocket.Dial(clientProcess, options, client)
		c.world.RunFor(50 * time.Millisecond)
		require.NotEmpty(t, client.messages)
	}
	// The network splits a few writes, and each part then counts as one.
	assert.Less(t, c.writeCounts["gateway to host: *protocol.Attach"], joinCount/4)
	assert.Less(t, c.writeCounts["host to gateway: *protocol.Attached"], joinCount/4)
}

func TestCloseNoticeWaitsForAWriteOnlyIfItsLinkQueues(t *testing.T) {
	t.Parallel()
	const promptDelay, keepaliveDelay = 60 * time.Millisecond, 400 * time.Millisecond
	c := startCountedCluster(t, shape{storeCount: 1, shardCount: 1, hostCount: 1, gatewayCount: 2})
	r := countedRoom{countedCluster: c, clientProcess: c.world.NewProcess("clients")}
	viewer := r.dialClient("")
	r.gatewayIndex = 1
	editor := r.dialClient("")
	countMessages := func(kind string) int {
		return slicesx.Count(viewer.messages, func(message string) bool { return strings.HasPrefix(message, `{"type":"`+kind) })
	}
	sendEdit := func() {
		updateCount := countMessages("update")
		editor.Send([]byte(`{"op":"put","id":1,"key":"k","value":1}`), false)
		c.world.RunFor(promptDelay)
		require.Equal(t, updateCount+1, countMessages("update"), "an edit never waits")
	}
	closeOneSocket := func() {
		client := r.dialClient("")
		c.world.RunFor(2 * time.Second)
		sendEdit() // The next keepalive is then a whole interval away.
		client.Close(1000, "")
		c.world.RunFor(promptDelay)
	}

	closeOneSocket()
	require.Equal(t, 1, countMessages("leave"))

	c.world.Network.SetLatency("host-0", "gateway-0", simenv.Latency{Min: 10 * time.Millisecond, Max: 10 * time.Millisecond})
	closeOneSocket()
	require.Equal(t, 1, countMessages("leave"))
	sendEdit()
	require.Equal(t, 2, countMessages("leave"))

	closeOneSocket()
	require.Equal(t, 2, countMessages("leave"))
	c.world.RunFor(keepaliveDelay)
	require.Equal(t, 3, countMessages("leave"))
}
