package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// One reader has two client hashes if it has two addresses or subjects. See journal/bugs/one-slow-client-throttles-its-room.md.
func TestSlowReaderWithTwoAddressesThrottlesNoSender(t *testing.T) {
	const failure = "the sender's events are limited"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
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

// See journal/bugs/host-deploy-closes-downloading-socket.md.
func TestShutdownWaitsForADownloadOfOverTenMinutes(t *testing.T) {
	const failure = "the host has exited during a download that makes progress"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
	const readInterval, downloadDuration = 10 * time.Second, 11 * time.Minute
	c := newCluster(t)
	source, g := c.addHost(Config{}), c.addGateway()
	c.addHost(Config{})
	s := g.join(testRoom, source)
	s.commit("blob")
	marker, shutdown := s.listOutputs(protocol.OutputSend)[0].Blob, c.startShutdown(source)
	for offset := range uint64(downloadDuration / readInterval) {
		c.RunFor(readInterval)
		if shutdown.isDone {
			require.GreaterOrEqual(t, time.Duration(offset+1)*readInterval, protocol.MaxShutdownTransferTime)
			require.FailNow(t, failure)
		}
		require.NotEmpty(t, g.readBlob(marker, offset, 1))
	}
}
