package cli

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// A probe that leaked its connections would take the descriptors that a gateway keeps for its links.
func TestMonitoringServerKeepsNoIdleConnection(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	startMonitoringServer(listener, http.NotFoundHandler())
	response, err := http.Get("http://" + listener.Addr().String())
	require.NoError(t, err)
	defer response.Body.Close()
	require.True(t, response.Close)
}
