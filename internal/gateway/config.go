package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/netip"
	"syscall"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/env/node"
	"github.com/mabrook-studio/roomd/internal/gateway/pacing"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Config configures a gateway. A zero limit means that of [DefaultConfig]. Sizes are
// in bytes, and the byte limits for the whole gateway are divided equally among its loops.
type Config struct {
	node.Config

	// Listen replaces the [env.Loop.Listen] of the first loop, unless it is nil.
	Listen func(address string, accept func(env.Conn) env.ConnHandler) (env.Listener, error)

	// MaxFrameSize bounds a client's message and an HTTP request body, unless the room's type has a limit.
	MaxFrameSize int
	// MaxFrameRate is the frames per second above which a socket is read more slowly.
	MaxFrameRate int
	// MaxSockets bounds client connections. The default and maximum is 90% of the
	// descriptor limit, which leaves the rest for links. If they need more, linkReserve refuses clients earlier.
	MaxSockets int
	// MaxRoomSockets bounds one room's sockets on this gateway.
	MaxRoomSockets int
	// MaxAddressSockets bounds those of one IPv4 address or IPv6 /64 network. Zero means a
	// quarter of MaxRoomSockets for a public address, and no further limit for any other.
	MaxAddressSockets int
	// MaxSubjectSockets keeps one token subject from taking all of MaxSockets. It is zero, which means
	// no limit, by default, because an application may give one subject to all its anonymous users.
	MaxSubjectSockets uint
	// MaxJoinRate bounds upgrades per second.
	MaxJoinRate int
	// MaxPendingJoins bounds the upgrades whose open event has not committed.
	MaxPendingJoins int
	// MaxHandshakeRate bounds TLS handshakes per second.
	MaxHandshakeRate int
	// MaxPendingHandshakes bounds a loop's connections that have yet to send a request
	// header. All new connections are on the first loop.
	MaxPendingHandshakes int

	// SocketInputLimit, RoomInputLimit and InputLimit are the amounts of uncommitted
	// input at which reading stops. For frames, RoomInputLimit is divided among the gateways that the room uses.
	SocketInputLimit, RoomInputLimit, InputLimit int
	// RoomReassemblyLimit and ReassemblyLimit are the same for partially received
	// messages.
	RoomReassemblyLimit, ReassemblyLimit int
	// LargeMessageLimit is the same for messages above MaxFrameSize, until they have committed. Those
	// of one room have another RoomReassemblyLimit.
	LargeMessageLimit int
	// SocketOutputLimit, RoomOutputLimit and OutputLimit are the amounts of queued
	// output at which slow readers are closed.
	SocketOutputLimit, RoomOutputLimit, OutputLimit int

	// HandshakeTimeout bounds the wait for a request header: from the accept, or on a
	// keep-alive connection from the header's first byte.
	HandshakeTimeout time.Duration
	// KeepAliveTimeout bounds the time between a response and the next request. It must be above
	// the idle timeout of a proxy, which could otherwise send a request while the gateway closes.
	KeepAliveTimeout time.Duration
	// PeerTimeout is how long a client may send nothing, or take to transfer one message
	// or HTTP body. It is pinged after half that time.
	PeerTimeout time.Duration
	// DrainDuration is the time over which Shutdown spreads its closes, or for which the gateway keeps its sockets
	// after Retire. If it is zero, Shutdown is as fast as minRemovalRate allows, and takes at most defaultMaxDrainDuration.
	DrainDuration time.Duration
	// FanoutDelay is the latency that a busy room gives up to keep the network's queues short
	// for other rooms. Only a standing queue delays its output for longer.
	FanoutDelay time.Duration

	// Compression accepts offers of permessage-deflate, which shrinks a board of JSON to a quarter. It is off by default, because the size
	// of a compressed message can reveal a secret in it, and some clients fail on it. Turn it on if bandwidth
	// matters and neither applies. See journal/safe-defaults.md.
	Compression bool

	// KeepExpiredSockets leaves a socket open after its token has expired, if its client cannot be asked for another.
	KeepExpiredSockets bool

	// TLS, if set, secures every client connection.
	TLS *tls.Config
	// TrustedProxies are the peers that must send a PROXY protocol header. No other peer may.
	TrustedProxies []netip.Prefix
	// Authorize, if set, checks a request before any room wakes. It may set the
	// fields of forwarded that describe a token, and remove credentials from it. The client
	// gets an error's text with close code 1008 or status 403, or for
	// auth.ErrUnavailable, status 503. It is called concurrently, and may block.
	Authorize func(room protocol.RoomID, request *http.Request, forwarded *protocol.Request) error
}

// DefaultConfig returns the default limits. MaxSockets depends on the process, so it stays zero.
func DefaultConfig() Config {
	return Config{
		MaxFrameSize:         1<<20 + 4<<10,
		MaxFrameRate:         20_000,
		MaxRoomSockets:       20_000,
		MaxJoinRate:          20_000,
		MaxPendingJoins:      16_384,
		MaxHandshakeRate:     2_000,
		MaxPendingHandshakes: 8_192,
		SocketInputLimit:     512 << 10,
		RoomInputLimit:       2 << 20,
		InputLimit:           256 << 20,
		RoomReassemblyLimit:  16 << 20,
		ReassemblyLimit:      256 << 20,
		LargeMessageLimit:    512 << 20,
		SocketOutputLimit:    8 << 20,
		RoomOutputLimit:      64 << 20,
		OutputLimit:          1 << 30,
		HandshakeTimeout:     10 * time.Second,
		KeepAliveTimeout:     620 * time.Second,
		PeerTimeout:          time.Minute,
		FanoutDelay:          105 * time.Millisecond,
	}
}

func (c *Config) applyDefaults() error {
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return fmt.Errorf("get the descriptor limit: %w", err)
	}
	socketLimit := int(min(descriptors.Cur, math.MaxInt32)) / 10 * 9
	if c.MaxSockets > socketLimit {
		return fmt.Errorf("MaxSockets is %d, but the descriptor limit of %d allows %d", c.MaxSockets, descriptors.Cur, socketLimit)
	}
	if c.MaxFrameSize > protocol.MaxFrameSize {
		return fmt.Errorf("MaxFrameSize is %d, above the maximum of %d", c.MaxFrameSize, protocol.MaxFrameSize)
	}
	if c.FanoutDelay > pacing.MaxRoundDuration {
		return fmt.Errorf("FanoutDelay is %v, above the maximum of %v", c.FanoutDelay, pacing.MaxRoundDuration)
	}
	defaults := DefaultConfig()
	return errors.Join(
		node.ApplyDefault("MaxFrameSize", &c.MaxFrameSize, defaults.MaxFrameSize),
		node.ApplyDefault("MaxFrameRate", &c.MaxFrameRate, defaults.MaxFrameRate),
		node.ApplyDefault("MaxSockets", &c.MaxSockets, socketLimit),
		node.ApplyDefault("MaxRoomSockets", &c.MaxRoomSockets, defaults.MaxRoomSockets),
		node.ApplyDefault("MaxAddressSockets", &c.MaxAddressSockets, 0),
		node.ApplyDefault("MaxJoinRate", &c.MaxJoinRate, defaults.MaxJoinRate),
		node.ApplyDefault("MaxPendingJoins", &c.MaxPendingJoins, defaults.MaxPendingJoins),
		node.ApplyDefault("MaxHandshakeRate", &c.MaxHandshakeRate, defaults.MaxHandshakeRate),
		node.ApplyDefault("MaxPendingHandshakes", &c.MaxPendingHandshakes, defaults.MaxPendingHandshakes),
		node.ApplyDefault("SocketInputLimit", &c.SocketInputLimit, defaults.SocketInputLimit),
		node.ApplyDefault("RoomInputLimit", &c.RoomInputLimit, defaults.RoomInputLimit),
		node.ApplyDefault("InputLimit", &c.InputLimit, defaults.InputLimit),
		node.ApplyDefault("RoomReassemblyLimit", &c.RoomReassemblyLimit, defaults.RoomReassemblyLimit),
		node.ApplyDefault("ReassemblyLimit", &c.ReassemblyLimit, defaults.ReassemblyLimit),
		node.ApplyDefault("LargeMessageLimit", &c.LargeMessageLimit, defaults.LargeMessageLimit),
		node.ApplyDefault("SocketOutputLimit", &c.SocketOutputLimit, defaults.SocketOutputLimit),
		node.ApplyDefault("RoomOutputLimit", &c.RoomOutputLimit, defaults.RoomOutputLimit),
		node.ApplyDefault("OutputLimit", &c.OutputLimit, defaults.OutputLimit),
		node.ApplyDefault("HandshakeTimeout", &c.HandshakeTimeout, defaults.HandshakeTimeout),
		node.ApplyDefault("KeepAliveTimeout", &c.KeepAliveTimeout, defaults.KeepAliveTimeout),
		node.ApplyDefault("PeerTimeout", &c.PeerTimeout, defaults.PeerTimeout),
		node.ApplyDefault("DrainDuration", &c.DrainDuration, 0),
		node.ApplyDefault("FanoutDelay", &c.FanoutDelay, defaults.FanoutDelay),
	)
}
