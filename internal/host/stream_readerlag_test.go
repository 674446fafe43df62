package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestEveryGatewayIsThrottledWhileMostSocketsLag(t *testing.T) {
	c := newCluster(t)
	h := c.addHost(Config{})
	sender, readers := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
	c.RunFor(time.Second)
	for _, step := range []struct{ socketCount, laggingCount, expectedInterval uint32 }{
		{1, 1, 0}, {100, 50, 0}, {100, 51, 2 * throttledIntervalMilliseconds}, {100, 3, 0},
	} {
		readers.link.Send(&protocol.Events{Stream: readers.attach.Stream, SocketCount: step.socketCount, LaggingSocketCount: step.laggingCount})
		c.RunFor(10 * time.Millisecond)
		sender.commit("add")
		require.Equal(t, step.expectedInterval, sender.eventIntervalMilliseconds, "%+v", step)
		c.RunFor(10 * time.Millisecond)
	}
}

func TestLaggingSocketsThrottleNoClientThatKeepsUp(t *testing.T) {
	const senderHash, firstHash, secondHash = 0xfffffff1, 0xf0000001, 0xf0000003
	c := newCluster(t)
	h := c.addHost(Config{})
	sender, first, second := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
	c.RunFor(time.Second)
	reportSockets := func(s *testStream, clientHash uint32, socketCount, laggingCount int) {
		report := &protocol.Events{Stream: s.attach.Stream, SocketCount: uint32(socketCount), LaggingSocketCount: uint32(laggingCount)}
		report.Clients.AddSockets(clientHash, socketCount)
		report.Clients.AddLaggingSockets(clientHash, laggingCount)
		s.link.Send(report)
		c.RunFor(10 * time.Millisecond)
	}
	for _, step := range []struct {
		firstHash, secondHash uint32
		senderLaggingCount    int
		isThrottled           bool
	}{
		{firstHash, firstHash, 0, false},
		{firstHash, secondHash, 0, false},
		{firstHash, secondHash, 1, true},
		{secondHash, secondHash, 0, false},
		{senderHash, senderHash, 0, true},
		{senderHash, firstHash, 0, false},
	} {
		reportSockets(sender, senderHash, 1, step.senderLaggingCount)
		reportSockets(first, step.firstHash, 50, 50)
		reportSockets(second, step.secondHash, 50, 50)
		require.Equal(t, step.isThrottled, h.roomsByID[testRoom].isThrottled, "%+v", step)
	}
}

func TestSlowReaderWithTwoAddressesThrottlesNoSender(t *testing.T) {
	const failure = "the sender's events are limited"
	c := newCluster(t)
	h := c.addHost(Config{})
	sender, reader := c.addGateway().join(testRoom, h), c.addGateway().join(testRoom, h)
	c.RunFor(time.Second)
	senderReport := &protocol.Events{Stream: sender.attach.Stream, SocketCount: 1}
	senderReport.Clients.AddSockets(0xfffffff1, 1)
	sender.link.Send(senderReport)
	readerReport := &protocol.Events{Stream: reader.attach.Stream, SocketCount: 100, LaggingSocketCount: 100}
	for _, clientHash := range []uint32{0xf0000001, 0xf0000003} {
		readerReport.Clients.AddSockets(clientHash, 50)
		readerReport.Clients.AddLaggingSockets(clientHash, 50)
	}
	reader.link.Send(readerReport)
	c.RunFor(10 * time.Millisecond)
	sender.commit("add")
	require.Zero(t, sender.eventIntervalMilliseconds, failure)
}
