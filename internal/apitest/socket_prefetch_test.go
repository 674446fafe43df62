package apitest_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestLoadsOfALargeRoomWithoutACacheDoNotGrowWithItsSenders(t *testing.T) {
	const socketCount, senderCount = 5000, 50
	host, handler := newHost()
	frameCount := 0
	handler.onFrame = func(root roomd.Object, _ roomd.Socket) error {
		frameCount++
		return root.Broadcast(roomd.Text("frame"))
	}
	for socket := range protocol.SocketID(socketCount) {
		host.RunTurn(newOpenEvent(1+socket, protocol.Request{Session: fmt.Sprintf("%032x", socket)}))
	}
	host.CrashRoom()
	initialLoadCount := host.Store.LoadCount
	for index := range protocol.SocketID(senderCount) { // In descending order, no page contains the next sender's record.
		host.RunTurn(newFrameEvent(socketCount-index*socketCount/senderCount, ""))
	}
	require.Equal(t, senderCount, frameCount)
	// The pages start at the room's record, the first sender's record, the first record that is not cached, and the root's record.
	assert.LessOrEqual(t, host.Store.LoadCount-initialLoadCount, 4)
}
