package gateway

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

func TestOneAddressCannotTakeAllSocketsOfARoom(t *testing.T) {
	const failure = "the room has no open from the second address"
	const maxRoomSockets = 20
	c := startCluster(t, Config{MaxRoomSockets: maxRoomSockets, TrustedProxies: []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}})
	for range maxRoomSockets {
		c.sendRaw("PROXY TCP4 192.0.2.1 192.0.2.100 1000 80\r\n" + upgradeHead)
	}
	c.sendRaw("PROXY TCP4 192.0.2.2 192.0.2.100 1000 80\r\n" + upgradeHead)
	var addresses []string
	for _, message := range c.host.getLastAttachment().messages {
		for _, event := range message.Events {
			if event.Kind == protocol.EventOpen {
				addresses = append(addresses, event.Request.RemoteAddr)
			}
		}
	}
	require.Contains(t, addresses, "192.0.2.1:1000")
	require.Contains(t, addresses, "192.0.2.2:1000", failure)
}

func startProxiedCluster(t *testing.T, config Config) *cluster {
	config.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0")}
	return startCluster(t, config)
}

func (c *cluster) sendUpgradeFrom(address, head string) *rawClient {
	if strings.Contains(address, ":") {
		return c.sendRaw("PROXY TCP6 " + address + " 2001:db8::ffff 1000 80\r\n" + head)
	}
	return c.sendRaw("PROXY TCP4 " + address + " 192.0.2.100 1000 80\r\n" + head)
}

func (c *rawClient) isRefusedForItsAddress() bool {
	return strings.Contains(c.received, refuseAddressFull.reason)
}

func TestDefaultAddressLimitAppliesOnlyToPublicAddresses(t *testing.T) {
	for address, expectedCount := range map[string]int{
		"192.0.2.1": 2, "2001:db8::1": 2, "127.0.0.1": 8, "::1": 8, "10.0.0.1": 8, "100.64.0.1": 8, "169.254.0.1": 8, "fd00::1": 8,
	} {
		c := startProxiedCluster(t, Config{MaxRoomSockets: 8})
		for range 10 {
			c.sendUpgradeFrom(address, upgradeHead)
		}
		require.Equal(t, expectedCount, c.getStream(testRoom).openSocketCount, address)
	}
}

func TestAddressLimitIsPerRoomAndNetwork(t *testing.T) {
	c := startProxiedCluster(t, Config{MaxAddressSockets: 2})
	first := c.sendUpgradeFrom("fd00::1", upgradeHead)
	require.False(t, c.sendUpgradeFrom("fd00::2", upgradeHead).isRefusedForItsAddress())
	refused := c.sendUpgradeFrom("fd00::3", upgradeHead)
	require.True(t, refused.isRefusedForItsAddress())
	require.Contains(t, refused.received, "HTTP/1.1 503")
	require.False(t, c.sendUpgradeFrom("fd00:0:0:1::1", upgradeHead).isRefusedForItsAddress(), "another network")
	otherRoomHead := strings.Replace(upgradeHead, " HTTP/1.1", "-other HTTP/1.1", 1)
	require.False(t, c.sendUpgradeFrom("fd00::3", otherRoomHead).isRefusedForItsAddress(), "another room")

	first.Abort()
	c.RunFor(settleTime)
	require.False(t, c.sendUpgradeFrom("fd00::3", upgradeHead).isRefusedForItsAddress(), "a closed socket does not count")
	require.True(t, c.sendUpgradeFrom("fd00::3", upgradeHead).isRefusedForItsAddress())
}

func TestWaitingJoinsCountTowardTheAddressLimit(t *testing.T) {
	const limit = 2 * maxPendingOpens
	c := startProxiedCluster(t, Config{MaxAddressSockets: limit})
	c.sendUpgradeFrom("192.0.2.2", upgradeHead)
	c.host.isHolding = true
	for range limit {
		c.clientProcess.Dial(gatewayAddress, new(rawClient)).Write([]byte("PROXY TCP4 192.0.2.1 192.0.2.100 1000 80\r\n" + upgradeHead))
	}
	c.RunFor(settleTime)
	st := c.getStream(testRoom)
	require.Positive(t, st.waitingJoins.Len())
	require.Equal(t, 1+limit, st.openSocketCount+st.waitingJoins.Len())
	require.True(t, c.sendUpgradeFrom("192.0.2.1", upgradeHead).isRefusedForItsAddress())
	c.RunFor(time.Minute)
	require.Empty(t, st.addressCounts, "all sockets and joins have timed out")
}
