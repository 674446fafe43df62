package host

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestShutdownWaitsForADownloadWhileItMakesProgress(t *testing.T) {
	const readInterval = 10 * time.Second
	c := newCluster(t)
	source, g := c.addHost(Config{}), c.addGateway()
	c.addHost(Config{})
	s := g.join(testRoom, source)
	s.commit("blob")
	marker, shutdown := s.listOutputs(protocol.OutputSend)[0].Blob, c.startShutdown(source)
	for offset := range uint64(6) {
		c.RunFor(readInterval)
		require.False(t, shutdown.isDone)
		require.NotEmpty(t, g.readBlob(marker, offset, 1))
	}
	c.RunFor(source.config.ShutdownTimeout - time.Second)
	g.readBlob(marker, 0, 0)
	c.RunFor(2 * time.Second)
	require.True(t, shutdown.isDone, "the renewal for a stalled client is no progress")
	require.NoError(t, shutdown.err)
}
