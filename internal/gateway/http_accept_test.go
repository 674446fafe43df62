package gateway

import (
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/pires/go-proxyproto"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/env/simenv"
	"github.com/mabrook-studio/roomd/internal/gateway/auth"
	"github.com/mabrook-studio/roomd/internal/gateway/httpwire"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

const proxyLine = "PROXY TCP4 192.0.2.7 192.0.2.1 4711 443\r\n"

func encodeBinaryProxyHeader(t *testing.T, command proxyproto.ProtocolVersionAndCommand, size int) string {
	const sizeWithoutPadding = 16 + 36 + 3
	address := &net.TCPAddr{IP: net.ParseIP("2001:db8::7"), Port: 4711}
	header := proxyproto.HeaderProxyFromAddrs(2, address, address)
	header.Command = command
	require.NoError(t, header.SetTLVs([]proxyproto.TLV{{Type: proxyproto.PP2_TYPE_NOOP, Value: make([]byte, size-sizeWithoutPadding)}}))
	encoded, err := header.Format()
	require.NoError(t, err)
	require.Len(t, encoded, size)
	return string(encoded)
}

func TestTrustedProxyMustNameTheClient(t *testing.T) {
	c := startCluster(t, Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}})
	getClientAddress := func(header string, splitOffset int) string {
		r := c.sendRaw(header[:splitOffset])
		defer r.Abort()
		r.Write([]byte(header[splitOffset:] + upgradeHead))
		c.RunFor(settleTime)
		require.Contains(t, r.received, "101 Switching Protocols")
		events := c.host.getLastAttachment().events
		return events[len(events)-1].Request.RemoteAddr
	}
	for offset := range len(proxyLine) + 1 {
		assert.Equal(t, "192.0.2.7:4711", getClientAddress(proxyLine, offset))
		assert.Equal(t, "[2001:db8::7]:4711", getClientAddress(encodeBinaryProxyHeader(t, proxyproto.PROXY, httpwire.MaxProxyHeaderSize), offset))
	}
	assert.NotContains(t, getClientAddress(encodeBinaryProxyHeader(t, proxyproto.LOCAL, 100), 0), "2001:db8")

	for _, header := range []string{"", "PROXY TCP4 x\r\n", "PROXY" + strings.Repeat(" ", httpwire.MaxProxyHeaderSize), encodeBinaryProxyHeader(t, proxyproto.PROXY, httpwire.MaxProxyHeaderSize+1)} {
		r := c.sendRaw(header + upgradeHead)
		assert.True(t, r.isClosed)
		assert.Empty(t, r.received)
	}
	assert.Contains(t, c.sendRaw(proxyLine+proxyLine+upgradeHead).received, "400 Bad Request", "a client's own header behind the proxy's")
}

func TestUntrustedPeerCannotSendProxyHeader(t *testing.T) {
	c := startCluster(t, Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("203.0.113.0/24")}})
	assert.Contains(t, c.sendRaw(proxyLine+upgradeHead).received, "400 Bad Request")
	assert.True(t, c.openSocket(testRoom).isOpen)
}

func TestStalledHandshakesAreBoundedAndKeepNobodyOut(t *testing.T) {
	c := startCluster(t, Config{MaxPendingHandshakes: 2})
	established, oldest, newer := c.openSocket(testRoom), c.sendRaw("GET"), c.sendRaw("")
	assert.False(t, oldest.isClosed)
	assert.True(t, c.openSocket(testRoom).isOpen)
	assert.True(t, oldest.isClosed)
	assert.False(t, newer.isClosed)
	assert.True(t, established.isOpen)
}

func TestUnavailableKeyIsRetryable(t *testing.T) {
	c := startCluster(t, Config{Authorize: func(protocol.RoomID, *http.Request, *protocol.Request) error { return auth.ErrUnavailable }})
	expectRetryAfter(t, c.openSocket(testRoom))
	assert.Empty(t, c.host.attachments)
}

func TestExcessPendingAuthorizationsAreRefused(t *testing.T) {
	checkCount := 0
	c := startCluster(t, Config{MaxJoinRate: 1 << 20, Authorize: func(protocol.RoomID, *http.Request, *protocol.Request) error {
		checkCount++
		return auth.ErrUnavailable
	}})
	c.process.DiskLatency = simenv.Latency{Min: 2 * time.Second, Max: 2 * time.Second}
	clients := c.openSockets(testRoom, maxPendingAuthorizations)
	assert.Zero(t, countClosed(clients))
	expectRetryAfter(t, c.openSocket(testRoom))
	c.RunFor(2 * time.Second)
	assert.Equal(t, maxPendingAuthorizations, checkCount)

	c.waitUntil(c.openSocket(testRoom).isClosed)
	assert.Equal(t, maxPendingAuthorizations+1, checkCount, "finished checks no longer count")
}

func TestConnectionWithOnlyPreflightsCountsAsHandshake(t *testing.T) {
	const preflight = "OPTIONS / HTTP/1.1\r\nHost: a\r\nAccess-Control-Request-Headers: authorization\r\n\r\n"
	c := startCluster(t, Config{MaxPendingHandshakes: 2})
	oldest, newer := c.sendRaw(preflight+preflight), c.sendRaw(preflight)
	assert.False(t, oldest.isClosed)
	c.sendRaw(preflight)
	assert.True(t, oldest.isClosed)
	assert.False(t, newer.isClosed)
}
