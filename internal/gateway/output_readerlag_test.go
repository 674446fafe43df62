package gateway

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestStreamReportsWhetherOnlyOneClientLags(t *testing.T) {
	c := startCluster(t, Config{SocketOutputLimit: 1 << 20, TrustedProxies: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}})
	openSocketFrom := func(address string) *rawClient {
		return c.sendRaw("PROXY TCP4 " + address + " 192.0.2.100 1000 80\r\n" + upgradeHead)
	}
	for range 3 {
		openSocketFrom("192.0.2.1").SetReadPaused(true)
	}
	a := c.host.getLastAttachment()
	a.sendOutputs(newBroadcast(strings.Repeat("x", 300<<10)))
	hasSoleLaggingClient := func() bool {
		c.RunFor(time.Second)
		report := a.messages[len(a.messages)-1]
		require.Positive(t, report.LaggingSocketCount)
		return report.Clients.HasSoleLaggingClient(report.SocketCount, report.LaggingSocketCount)
	}
	assert.False(t, hasSoleLaggingClient(), "the room has no other client")

	other := openSocketFrom("192.0.2.2")
	assert.True(t, hasSoleLaggingClient())

	other.SetReadPaused(true)
	a.sendOutputs(newBroadcast(strings.Repeat("x", 300<<10)))
	assert.False(t, hasSoleLaggingClient(), "both clients lag")
	other.Abort()
	assert.False(t, hasSoleLaggingClient(), "the other client has left")
}

func TestClientIsIdentifiedBySubjectAndNetworkAddress(t *testing.T) {
	getHash := func(subject, address string) uint32 {
		return hashClient(&protocol.Request{Subject: subject, RemoteAddr: address})
	}
	assert.Equal(t, getHash("a", "192.0.2.1:1"), getHash("a", "[::ffff:192.0.2.1]:2"))
	assert.Equal(t, getHash("a", "[2001:db8::1]:1"), getHash("a", "[2001:db8::2]:1"))
	assert.NotEqual(t, getHash("a", "192.0.2.1:1"), getHash("b", "192.0.2.1:1"))
	assert.NotEqual(t, getHash("a", "192.0.2.1:1"), getHash("a", "192.0.2.2:1"))
}
