package gateway

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

var remoteSocket = protocol.SocketKey{Gateway: 99, ID: 2}

func TestOutputsApplyInOrderOfAcceptTagsAndClose(t *testing.T) {
	c := startCluster(t, Config{})
	alice := c.openSocket(testRoom)
	c.host.isHolding = true
	bob := c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	bobKey := a.getSocket(1)
	a.committedCount++
	a.sendOutputs(
		newBroadcast("before accept"),
		protocol.Output{Kind: protocol.OutputAccept, Socket: bobKey},
		newSend(bobKey, "snapshot"),
		newBroadcast("before tag", "red"),
		protocol.Output{Kind: protocol.OutputSetTags, Socket: bobKey, Tags: []string{"red"}},
		newBroadcast("tagged", "blue", "red"),
		protocol.Output{Kind: protocol.OutputSetTags, Socket: bobKey},
		newBroadcast("after tag", "red"),
		protocol.Output{Kind: protocol.OutputBroadcast, Socket: bobKey, Payload: []byte("from bob"), Binary: true},
		protocol.Output{Kind: protocol.OutputBroadcast, Socket: protocol.SocketKey{Gateway: 99, ID: bobKey.ID}, Payload: []byte("remote")},
		protocol.Output{Kind: protocol.OutputClose, Socket: bobKey, Code: 4000, Payload: []byte("kicked")},
		newBroadcast("after close"),
	)
	c.RunFor(settleTime)
	c.expectClose(bob, 4000, "kicked")
	assert.Equal(t, []string{"snapshot", "tagged", "remote"}, bob.messages)
	assert.Equal(t, []string{"before accept", "from bob", "remote", "after close"}, alice.messages)
	assert.Equal(t, 1, alice.binaryCount)
}

func TestHotRoomIsSlicedAndBatchesFramesPerWrite(t *testing.T) {
	const socketCount = 2000
	c := startCluster(t, Config{})
	clients := c.openSockets(testRoom, socketCount)
	hot := c.getStream(testRoom)
	w := hot.worker
	var small *stream
	for index := 0; small == nil || small.worker != w; index++ {
		c.openSocket(fmt.Sprint("board/", index))
		small = c.getStream(protocol.RoomID(fmt.Sprint("board/", index)))
	}
	w.sweepTimer.Reset(time.Second) // a sweep resets the counters
	w.counters = trafficCounters{}
	for _, st := range []*stream{hot, hot, hot, small} {
		st.applyOutput(new(newBroadcast("edit")))
	}
	assert.Equal(t, 3*(len("edit")+queuedOverhead), hot.output.Used, "a broadcast is stored once")

	c.waitUntil(func() bool { return small.output.Used == 0 })
	assert.Less(t, w.counters.writeCount, 50, "the small room is done after one iteration")
	c.waitUntil(func() bool { return hot.output.Used == 0 })
	assert.Equal(t, socketCount+1, w.counters.writeCount)
	c.RunFor(settleTime)
	for _, client := range clients {
		require.Len(t, client.messages, 3)
	}
}

func TestEditsAndCursorsOfLargeRoomStayWithinPacketRate(t *testing.T) {
	for name, sendOutput := range map[string]func(*attachment, uint64){
		"edits":   func(a *attachment, version uint64) { a.sendOutputs(newBroadcast(fmt.Sprint(version))) },
		"cursors": func(a *attachment, version uint64) { a.sendPresence(remoteSocket, version, fmt.Sprint(version)) },
	} {
		c := startCluster(t, Config{})
		viewers, large := c.openSockets(testRoom, 500), c.host.getLastAttachment()
		bystander, small := c.openSocket("board/small"), c.host.getLastAttachment()
		c.Network.SetPacketRate("gateway", 5000, 500)
		for index := range 200 {
			sendOutput(large, uint64(index+1))
			small.sendOutputs(newBroadcast("edit"))
			c.RunFor(5 * time.Millisecond)
			require.GreaterOrEqual(t, len(bystander.messages), index-3, "%s: the small room is over 25 ms behind", name)
		}
		c.RunFor(150 * time.Millisecond)
		for _, viewer := range viewers {
			require.Equal(t, "200", viewer.messages[len(viewer.messages)-1], name)
		}
	}
}

func TestClosesDuringRoundSkipNoSocket(t *testing.T) {
	c := startCluster(t, Config{})
	clients := c.openSockets(testRoom, 500)
	a := c.host.getLastAttachment()
	for round := range 10 {
		outputs := []protocol.Output{newBroadcast("edit")}
		for range 40 {
			outputs = append(outputs, protocol.Output{Kind: protocol.OutputClose, Socket: a.getSocket(c.Rand().IntN(len(clients))), Code: 4000})
		}
		a.sendOutputs(outputs...)
		c.RunFor(60 * time.Millisecond)
		for _, client := range clients {
			require.Len(t, client.messages, round+1)
		}
		clients = slices.DeleteFunc(clients, (*client).isClosed)
	}
}

func TestJoinDuringRoundSkipsNoSocket(t *testing.T) {
	c := startCluster(t, Config{})
	viewers := c.openSockets(testRoom, 3)
	a := c.host.getLastAttachment()
	a.sendOutputs(newBroadcast("first")) // the next round starts behind the viewers
	c.RunFor(settleTime)
	c.host.isHolding = true
	c.openSockets(testRoom, maxPendingOpens+1)
	a.commitEvents(newBroadcast("second")) // also admits the waiting join
	c.RunFor(settleTime)
	for _, viewer := range viewers {
		assert.Equal(t, []string{"first", "second"}, viewer.messages)
	}
}

func TestOutputLimitsCloseOnlySlowReader(t *testing.T) {
	for _, config := range []Config{{SocketOutputLimit: 1 << 20}, {RoomOutputLimit: 1 << 20}, {OutputLimit: 2 << 20}} {
		c := startCluster(t, config)
		slow, fast := c.openSocket(testRoom), c.openSocket(testRoom)
		slow.Conn().SetReadPaused(true)
		a := c.host.getLastAttachment()
		for index := range 20 {
			a.sendOutputs(newBroadcast(fmt.Sprintf("%0100000d", index)))
			c.RunFor(settleTime)
			assert.LessOrEqual(t, c.getStream(testRoom).output.Used, 1<<20)
		}
		assert.Equal(t, []string{"open", "open", "close 1013"}, a.describeEvents())
		slow.Conn().SetReadPaused(false)
		c.expectClose(slow, protocol.CloseTryAgainLater, "slow reader")
		assert.Len(t, fast.messages, 20)
		assert.True(t, slices.Equal(fast.messages[:len(slow.messages)], slow.messages), "no gap before the close")
	}
}

func TestPresenceDeliversLatestValueOnce(t *testing.T) {
	c := startCluster(t, Config{})
	alice, slow := c.openSocket(testRoom), c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	slow.Conn().SetReadPaused(true)
	a.sendOutputs(newSend(a.getSocket(1), strings.Repeat("x", 100_000)))
	for _, version := range []uint64{1, 3, 3, 2, 4} {
		a.sendPresence(remoteSocket, version, fmt.Sprint("remote ", version))
		c.RunFor(settleTime)
	}
	a.sendPresence(a.getSocket(0), 7, "alice")
	late := c.openSocket(testRoom)
	slow.Conn().SetReadPaused(false)
	c.RunFor(time.Second)

	assert.Equal(t, []string{"remote 1", "remote 3", "remote 4"}, alice.messages)
	assert.Equal(t, []string{"remote 4", "alice"}, slow.messages[1:])
	assert.Equal(t, []string{"remote 4", "alice"}, late.messages)
	assert.EqualValues(t, 7, a.messages[len(a.messages)-1].PresenceAck)

	target := c.addHost()
	a.sendRedirect(target)
	c.RunFor(settleTime)
	assert.Equal(t, []protocol.PresenceValue{{Source: a.getSocket(0), Version: 7, Payload: []byte("alice")}}, target.getLastAttachment().Presence)
}

func TestScopedPresenceWaitsForTagsOfChildSocket(t *testing.T) {
	c := startCluster(t, Config{})
	root, child := c.openSocket(testRoom), c.openSocket(testRoom+"/child")
	a := c.host.getLastAttachment()
	values := []protocol.PresenceValue{{Source: remoteSocket, Version: 1, Scope: "child", Payload: []byte("cursor")}}
	a.link.Send(&protocol.Presence{StreamHeader: a.getHeader(), Values: values})
	c.RunFor(settleTime)
	a.sendOutputs(protocol.Output{Kind: protocol.OutputSetTags, Socket: a.getSocket(1), Tags: []string{"child"}})
	c.RunFor(settleTime)
	assert.Empty(t, root.messages)
	assert.Equal(t, []string{"cursor"}, child.messages)
}

func TestPresenceNeverFollowsLeave(t *testing.T) {
	c := startCluster(t, Config{})
	alice, slow := c.openSocket(testRoom), c.openSocket(testRoom)
	a := c.host.getLastAttachment()
	slow.Conn().SetReadPaused(true)
	a.sendOutputs(newSend(a.getSocket(1), strings.Repeat("x", 100_000)))
	a.sendPresence(a.getSocket(0), 3, "undelivered")
	c.RunFor(settleTime)
	alice.Abort()
	c.RunFor(settleTime)
	a.sendPresence(a.getSocket(0), 4, "delayed")
	a.sendOutputs(protocol.Output{Kind: protocol.OutputClearPresence, Socket: a.getSocket(0)}, newBroadcast("leave"))
	c.RunFor(settleTime)
	slow.Conn().SetReadPaused(false)
	c.RunFor(time.Second)
	assert.Equal(t, []string{"leave"}, slow.messages[1:])
}

func (a *attachment) sendBlob(key protocol.SocketKey, data []byte) {
	blob := &protocol.Blob{Host: a.host.Incarnation, Address: a.host.Address, ID: uint64(key.ID), Size: uint64(len(data))}
	a.host.blobs[blob.ID] = data
	a.sendOutputs(protocol.Output{Kind: protocol.OutputSend, Socket: key, Blob: blob})
}

func TestBlobAboveOutputLimitHoldsBackOnlyItsSocket(t *testing.T) {
	c := startCluster(t, Config{SocketOutputLimit: 256 << 10})
	joining, other := c.openSocket(testRoom), c.openSocket(testRoom)
	snapshot := bytes.Repeat([]byte("0123456"), 1<<20)
	a := c.host.getLastAttachment()
	joining.Conn().SetReadPaused(true)
	a.sendBlob(a.getSocket(0), snapshot)
	a.sendOutputs(newBroadcast("update"))
	a.sendRedirect(c.addHost())
	c.RunFor(time.Second)
	assert.Equal(t, []string{"update"}, other.messages)

	joining.Conn().SetReadPaused(false)
	c.RunFor(5 * time.Second)
	assert.True(t, slices.Equal([]string{string(snapshot), "update"}, joining.messages))
	assert.Empty(t, c.host.blobs, "released")
}

func TestManySocketsShareBulkLinkWindow(t *testing.T) {
	c := startCluster(t, Config{})
	clients := c.openSockets(testRoom, 2*maxBlobReads)
	a, snapshot := c.host.getLastAttachment(), bytes.Repeat([]byte("x"), 2*fragmentsPerBlobChunk*maxFragmentSize)
	for index := range clients {
		a.sendBlob(a.getSocket(index), snapshot)
	}
	clients[0].Abort()
	c.RunFor(5 * time.Second)
	for _, client := range clients[1:] {
		require.Equal(t, 1, len(client.messages))
	}
	assert.Zero(t, len(c.host.blobs))
}

func TestPingOvertakesSlowBlob(t *testing.T) {
	c := startCluster(t, Config{PeerTimeout: 2 * time.Second})
	c.Network.WindowSize = 64 << 20 // The socket never blocks, so only a pong shows that it is alive.
	joining, a := c.openSocket(testRoom), c.host.getLastAttachment()
	c.Network.Latency.Min, c.Network.Latency.Max = 100*time.Millisecond, 101*time.Millisecond
	a.sendBlob(a.getSocket(0), make([]byte, 4<<20))
	c.RunFor(15 * time.Second)
	assert.True(t, joining.isOpen)
	assert.Equal(t, 1, len(joining.messages))
}

func TestPongsOvertakeSlowBlob(t *testing.T) {
	const blobSize = 4 << 20
	c := startCluster(t, Config{})
	joining, a := c.sendRaw(upgradeHead), c.host.getLastAttachment()
	c.Network.Latency.Min, c.Network.Latency.Max = 100*time.Millisecond, 101*time.Millisecond
	a.sendBlob(a.getSocket(0), make([]byte, blobSize))
	c.RunFor(2 * time.Second)
	joining.Write([]byte("\x89\x81\x00\x00\x00\x00a\x89\x81\x00\x00\x00\x00b"))
	c.RunFor(time.Second)
	assert.Positive(t, strings.Index(joining.received, "\x00\x8a\x01a\x8a\x01b"))
	assert.Less(t, len(joining.received), blobSize)
}

func TestLostBlobClosesOnlyItsSocket(t *testing.T) {
	for _, loseBlob := range []func(*cluster){
		func(c *cluster) { clear(c.host.blobs) },
		func(c *cluster) { c.host.process.Pause(); c.controller.RemoveMember(c.host.ID) },
	} {
		c := startCluster(t, Config{})
		joining, other := c.openSocket(testRoom), c.openSocket(testRoom)
		a := c.host.getLastAttachment()
		joining.Conn().SetReadPaused(true)
		a.sendBlob(a.getSocket(0), make([]byte, 1<<20))
		a.sendOutputs(newBroadcast("update"))
		c.addHost()
		loseBlob(c)
		c.RunFor(settleTime)
		joining.Conn().SetReadPaused(false)
		start := c.Now()
		c.expectClose(joining, protocol.CloseTryAgainLater, "lost output")
		assert.Less(t, c.Now().Sub(start), protocol.HandoffDeadline)
		assert.Empty(t, joining.messages)
		assert.True(t, other.isOpen)
	}
}
