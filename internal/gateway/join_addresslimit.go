package gateway

import (
	"hash/crc32"
	"net/netip"

	"github.com/mabrook-studio/roomd/internal/protocol"
)

// defaultAddressShare is the divisor of Config.MaxRoomSockets that gives the default limit of a public address.
const defaultAddressShare = 4

// sharedAddressSpace is that of RFC 6598, which overlay networks and clusters use like a private one.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// getClientAddress returns the IPv4 address of request, or its /64 network, all of which one machine can use.
func getClientAddress(request *protocol.Request) netip.Addr {
	remote, _ := netip.ParseAddrPort(request.RemoteAddr) // An invalid one counts as the zero address.
	address := remote.Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, 64).Masked().Addr()
	}
	return address
}

// hashAddress is distinct for all IPv4 addresses, because a CRC of four bytes is a bijection.
func hashAddress(request *protocol.Request) uint32 {
	return crc32.ChecksumIEEE(getClientAddress(request).AsSlice())
}

// getAddressLimit returns the most sockets that address may have in one room. By default a
// private address has no limit of its own, because it may be a load balancer with all clients behind it.
func (c *Config) getAddressLimit(address netip.Addr) int {
	switch {
	case c.MaxAddressSockets > 0:
		return c.MaxAddressSockets
	case address.IsGlobalUnicast() && !address.IsPrivate() && !sharedAddressSpace.Contains(address):
		return max(1, c.MaxRoomSockets/defaultAddressShare)
	}
	return c.MaxRoomSockets
}

// addressCounts has a stream's open sockets and waiting joins by [hashAddress].
// It is nil until the room is large enough for an address to reach its limit, so small rooms need no memory for it.
type addressCounts map[uint32]int

func (c addressCounts) addSockets(addressHash uint32, socketCount int) {
	if c == nil {
		return
	}
	if c[addressHash] += socketCount; c[addressHash] == 0 {
		delete(c, addressHash)
	}
}

// isAddressFull reports whether the address of request has reached its limit in this room.
func (st *stream) isAddressFull(request *protocol.Request) bool {
	limit := st.worker.config.getAddressLimit(getClientAddress(request))
	if st.openSocketCount+st.waitingJoins.Len() < limit {
		return false
	}
	if st.addressCounts == nil {
		st.addressCounts = addressCounts{}
		for _, s := range st.sockets.sockets {
			if !s.hasQueuedClose() {
				st.addressCounts.addSockets(s.addressHash, 1)
			}
		}
		for index := range st.waitingJoins.Len() {
			st.addressCounts.addSockets(hashAddress(st.waitingJoins.At(index).forwarded), 1)
		}
	}
	return st.addressCounts[hashAddress(request)] >= limit
}
