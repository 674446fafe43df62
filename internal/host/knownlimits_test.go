package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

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
