package gateway

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mabrook-studio/roomd/internal/lab/knownissue"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// See journal/bugs/one-slow-client-throttles-its-room.md.
func TestOneAddressCannotTakeAllSocketsOfARoom(t *testing.T) {
	const failure = "the room has no open from the second address"
	if knownissue.ExpectFailure(t, failure) {
		return
	}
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
