package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol/subprotocol"
)

func TestEachLivenessTimeoutDoublesTheNextUntilAllMessagesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor livenessMonitor
		monitor.isReading.Store(true)
		measureTimeout := func() time.Duration {
			startTime := time.Now()
			require.Equal(t, errLivenessTimeout, monitor.waitForTimeout(t.Context(), 30*time.Second, nil))
			return time.Since(startTime)
		}
		for _, expected := range []time.Duration{30 * time.Second, time.Minute, 2 * time.Minute} {
			require.Equal(t, expected, measureTimeout())
		}
		monitor.resetTimeout()
		require.Equal(t, 30*time.Second, measureTimeout())
	})
}

func TestLivenessTimeoutResetsAlthoughTheBufferNeverEmpties(t *testing.T) {
	socket := &Socket{sessionID: "id", buffer: sendBuffer{maxCost: 1 << 20}}
	sendMessage := func() {
		require.NoError(t, socket.buffer.addMessage(pendingMessage{encoded: []byte("m"), receipt: &Receipt{done: make(chan struct{})}}))
		for found := true; found; {
			_, found = socket.buffer.takeNextMessage(1)
		}
	}
	sendMessage()
	sendMessage()
	socket.liveness.timeoutCount.Store(3)
	c := &connection{socket: socket, welcome: &subprotocol.Welcome{Session: "id", Resumed: true}}
	require.NoError(t, c.handleWelcome())
	for index, expectedCount := range []int32{3, 0} {
		sendMessage()
		require.NoError(t, c.acknowledgeMessages(uint64(index+1)))
		require.Equal(t, expectedCount, socket.liveness.timeoutCount.Load())
	}
}
