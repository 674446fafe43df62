package gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/gateway/budget"
	"github.com/mabrook-studio/roomd/internal/gateway/hocuspocus"
	"github.com/mabrook-studio/roomd/internal/protocol"
	"github.com/mabrook-studio/roomd/internal/protocol/websocket"
)

func (c *cluster) stallRequestBody(room string, size int) {
	c.sendRaw(fmt.Sprintf("POST /rooms/%s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n", room, size))
}

// findRoomOnLoopOf returns another room that shares the budgets of the loop of room.
func (c *cluster) findRoomOnLoopOf(room protocol.RoomID) string {
	for index := 0; ; index++ {
		if name := fmt.Sprint("large/", index); c.gateway.selectWorker(protocol.RoomID(name)) == c.gateway.selectWorker(room) {
			return name
		}
	}
}

func (a *attachment) getLastPayloadSize() int { return len(a.events[len(a.events)-1].Payload) }

func TestStalledUploadsBeyondTheBudgetEndTogether(t *testing.T) {
	const stalledCount, messageSize, sentSize = 40, 4_000_000, 110_000
	for _, roomCount := range []int{1, 4, stalledCount} {
		c := startCluster(t, Config{MaxFrameSize: 100_000, ReassemblyLimit: 3_000_000, LargeMessageLimit: 6_000_000})
		frame := encodeFrames(messageSize, 1)
		for index := range stalledCount {
			c.openSocket(fmt.Sprint("large/", index%roomCount)).Conn().Write(frame[:sentSize])
		}
		c.openSocket("large/other").Conn().Write(frame)
		waiting := c.host.getLastAttachment()
		c.RunFor(2 * (budget.UploadStallTimeout + time.Second))
		assert.Equal(t, messageSize, waiting.getLastPayloadSize(), "roomCount %d", roomCount)
	}
}

func TestStalledUploadsHoldOnlyWhatTheySentAndDoNotDeadlock(t *testing.T) {
	const stalledCount = 8
	for _, sizes := range []struct{ message, sent int }{{90_000, 2_000}, {largeMessageSize, 110_000}} {
		// PeerTimeout prevents a ping, whose pong the client would write inside its partial frame.
		c := startCluster(t, Config{MaxFrameSize: 100_000, ReassemblyLimit: 600_000, LargeMessageLimit: 3 * largeMessageSize, PeerTimeout: 100 * time.Second})
		frame := encodeFrames(sizes.message, 1)
		var clients []*client
		attachments := c.host.attachments[:0:0]
		for index := range stalledCount {
			clients = append(clients, c.openSocket(fmt.Sprint("large/", index)))
			attachments = append(attachments, c.host.getLastAttachment())
			clients[index].Conn().Write(frame[:sizes.sent])
			c.stallRequestBody(fmt.Sprint("large/", index), sizes.message)
		}
		c.RunFor(time.Second)
		c.openSocket("large/other").Conn().Write(frame)
		waiting := c.host.getLastAttachment()
		c.RunFor(time.Second)
		assert.Equal(t, sizes.message, waiting.getLastPayloadSize())

		c.RunFor(20 * time.Second) // Nobody waits, so they stay open.
		for _, client := range clients {
			client.Conn().Write(frame[sizes.sent:])
		}
		c.RunFor(3 * time.Second)
		for _, a := range attachments {
			assert.Equal(t, sizes.message, a.getLastPayloadSize())
		}
	}
}

func TestStalledUploadEndsWhenAnotherWaits(t *testing.T) {
	for _, isHTTP := range []bool{false, true} {
		c := startCluster(t, Config{MaxFrameSize: 100_000, LargeMessageLimit: 1})
		stalled := c.openSocket(c.findRoomOnLoopOf("large/waiting"))
		if isHTTP {
			c.stallRequestBody(c.findRoomOnLoopOf("large/waiting"), largeMessageSize)
		} else {
			stalled.sendRawFrame(websocket.OpText, false, strings.Repeat("x", 200_000))
		}
		c.RunFor(time.Second)
		c.openSocket("large/waiting").Conn().Write(encodeFrames(largeMessageSize, 1))
		waiting := c.host.getLastAttachment()
		c.RunFor(budget.UploadStallTimeout + 2*time.Second)
		assert.Equal(t, largeMessageSize, waiting.getLastPayloadSize())
		if !isHTTP {
			c.expectClose(stalled, protocol.CloseTryAgainLater, "timeout while receiving")
		}
	}
}

func TestSlowUploadContinuesWhileAnotherWaits(t *testing.T) {
	const partSize, partCount = 20_000, 30
	c := startCluster(t, Config{MaxFrameSize: 100_000, LargeMessageLimit: 1})
	slow, a := c.openSocket(c.findRoomOnLoopOf("large/waiting")), c.host.getLastAttachment()
	slow.sendRawFrame(websocket.OpText, false, strings.Repeat("x", 200_000))
	c.RunFor(time.Second)
	c.openSocket("large/waiting").Conn().Write(encodeFrames(largeMessageSize, 1))
	for index := range partCount {
		slow.sendRawFrame(websocket.OpContinuation, index == partCount-1, strings.Repeat("x", partSize))
		c.RunFor(time.Second)
	}
	assert.Equal(t, 200_000+partCount*partSize, a.getLastPayloadSize())
}

func TestMessagesThatWaitForTheLargeBudgetDoNotBlockOtherRooms(t *testing.T) {
	const waitingCount, mediumSize = 12, 50_000
	c := startCluster(t, Config{MaxFrameSize: 100_000, ReassemblyLimit: 600_000, LargeMessageLimit: 1, PeerTimeout: 100 * time.Second})
	room := c.findRoomOnLoopOf("large/medium")
	slow := c.openSocket(room)
	slow.sendRawFrame(websocket.OpText, false, strings.Repeat("x", 200_000))
	c.RunFor(time.Second)
	for range waitingCount {
		c.openSocket(room).Conn().Write(encodeFrames(largeMessageSize, 1))
	}
	c.RunFor(time.Second)
	c.openSocket("large/medium").Conn().Write(encodeFrames(mediumSize, 1))
	medium := c.host.getLastAttachment()
	for range 60 {
		slow.sendRawFrame(websocket.OpContinuation, false, strings.Repeat("x", budget.MinProgressSize))
		c.RunFor(time.Second)
	}
	assert.Equal(t, mediumSize, medium.getLastPayloadSize())
	assert.False(t, slow.isClosed())
}

func TestStoredYjsUploadGetsTheEchoBelowFormat5(t *testing.T) {
	c := startCluster(t, Config{})
	c.controller.ApplyDelta(protocol.ViewDelta{Format: protocol.FormatRollouts})
	author := c.openSocket("large/a")
	author.Send(hocuspocus.AppendField([]byte("\x00\x02"), strings.Repeat("x", 1400<<10)), true)
	// The scripted host commits the frame without deferring it, as a host of this release does only if the update is stored.
	c.waitUntil(func() bool { return c.host.getLastAttachment().committedCount == 2 })
	author.Close(protocol.CloseNormal, "")
	c.waitUntil(author.isClosed)
	require.Equal(t, protocol.CloseNormal, author.code, author.reason)
}
