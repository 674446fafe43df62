package gateway

import (
	"errors"
	"fmt"
	"math"
	"net/http"
	"syscall"
	"time"

	"github.com/mabrook-studio/roomd/internal/env"
	"github.com/mabrook-studio/roomd/internal/node"
	"github.com/mabrook-studio/roomd/internal/protocol"
)

// Config configures a gateway. A zero limit means its default. Sizes are in
// bytes, and the limits for the whole gateway are divided equally among its loops.
type Config struct {
	node.Config

	// MaxFrameSize bounds a client's message and an HTTP request body. Default: 1 MiB + 4 KiB.
	MaxFrameSize int
	// MaxFrameRate is the frames per second above which a socket is read more slowly. Default: 20,000.
	MaxFrameRate int
	// MaxSockets bounds client connections. The default and maximum is 90% of the
	// descriptor limit, which leaves the rest for links.
	MaxSockets int
	// MaxRoomSockets bounds one room's sockets on this gateway. Default: 20,000.
	MaxRoomSockets int
	// MaxJoinRate bounds upgrades per second. Default: 20,000.
	MaxJoinRate int
	// MaxPendingJoins bounds the upgrades whose open event has not committed. Default: 16,384.
	MaxPendingJoins int

	// SocketInputLimit, RoomInputLimit and InputLimit are the amounts of uncommitted
	// input at which reading stops. Defaults: 512 KiB, 2 MiB and 256 MiB.
	SocketInputLimit, RoomInputLimit, InputLimit int
	// RoomReassemblyLimit and ReassemblyLimit are the same for partially received
	// messages. Defaults: 16 MiB and 256 MiB.
	RoomReassemblyLimit, ReassemblyLimit int
	// SocketOutputLimit, RoomOutputLimit and OutputLimit are the amounts of queued
	// output at which slow readers are closed. Defaults: 8 MiB, 64 MiB and 1 GiB.
	SocketOutputLimit, RoomOutputLimit, OutputLimit int

	// HandshakeTimeout bounds the wait for a request header, also on a keep-alive connection. Default: 10 s.
	HandshakeTimeout time.Duration
	// PeerTimeout is how long a client may be silent, or take to transfer one message
	// or HTTP body. It is pinged after half that time. Default: 60 s.
	PeerTimeout time.Duration
	// DrainDuration is the longest time over which Shutdown spreads its closes. Default: 15 s.
	DrainDuration time.Duration

	// WrapConn, if set, adds layers such as PROXY protocol and TLS below HTTP. It
	// returns the handler of conn, and calls serve with the wrapped connection, at once
	// or later, to get that one's handler. serve returns nil to refuse the connection.
	// The wrapped connection must support MoveTo.
	WrapConn func(loop env.Loop, conn env.Conn, serve func(env.Conn) env.ConnHandler) env.ConnHandler
	// Authorize, if set, checks a request before any room wakes. It may set the
	// Subject and Claims of forwarded, and remove credentials from it. The client
	// gets an error's text with close code 1008 or status 403. It is called on any
	// loop and must not block.
	Authorize func(room protocol.RoomID, request *http.Request, forwarded *protocol.Request) error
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
	return errors.Join(
		setDefault("MaxFrameSize", &c.MaxFrameSize, 1<<20+4<<10),
		setDefault("MaxFrameRate", &c.MaxFrameRate, 20_000),
		setDefault("MaxSockets", &c.MaxSockets, socketLimit),
		setDefault("MaxRoomSockets", &c.MaxRoomSockets, 20_000),
		setDefault("MaxJoinRate", &c.MaxJoinRate, 20_000),
		setDefault("MaxPendingJoins", &c.MaxPendingJoins, 16_384),
		setDefault("SocketInputLimit", &c.SocketInputLimit, 512<<10),
		setDefault("RoomInputLimit", &c.RoomInputLimit, 2<<20),
		setDefault("InputLimit", &c.InputLimit, 256<<20),
		setDefault("RoomReassemblyLimit", &c.RoomReassemblyLimit, 16<<20),
		setDefault("ReassemblyLimit", &c.ReassemblyLimit, 256<<20),
		setDefault("SocketOutputLimit", &c.SocketOutputLimit, 8<<20),
		setDefault("RoomOutputLimit", &c.RoomOutputLimit, 64<<20),
		setDefault("OutputLimit", &c.OutputLimit, 1<<30),
		setDefault("HandshakeTimeout", &c.HandshakeTimeout, 10*time.Second),
		setDefault("PeerTimeout", &c.PeerTimeout, time.Minute),
		setDefault("DrainDuration", &c.DrainDuration, 15*time.Second),
	)
}

func setDefault[T int | time.Duration](name string, value *T, defaultValue T) error {
	if *value < 0 {
		return fmt.Errorf("%s is %v, but must not be negative", name, *value)
	}
	if *value == 0 {
		*value = defaultValue
	}
	return nil
}
