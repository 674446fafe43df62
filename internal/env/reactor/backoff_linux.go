package reactor

import (
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const (
	maxRetransmissionInterval = 2 * time.Second
	// defaultRetransmissionInterval is the kernel's own maximum.
	defaultRetransmissionInterval = 2 * time.Minute
	// These timeouts are about the kernel's defaults, which it would otherwise derive from the interval.
	openRetransmissionTimeout   = 15 * time.Minute
	closedRetransmissionTimeout = 100 * time.Second
)

// limitBackoff lets the connections that the listener fd accepts resume soon after a partition. With
// exponential backoff, a peer would wait as long again for its output, and twice that for each lost packet.
func limitBackoff(fd int) {
	setRetransmission(fd, maxRetransmissionInterval, openRetransmissionTimeout)
}

// limitBackoffAfterClose does the same for the socket fd, which is about to be closed with unacknowledged output.
func limitBackoffAfterClose(fd int) {
	if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil && info.Retransmits > 0 {
		setRetransmission(fd, maxRetransmissionInterval, closedRetransmissionTimeout)
		return
	}
	// With a short interval, the kernel would stop waiting for a peer that is only slow to read.
	setRetransmission(fd, defaultRetransmissionInterval, 0)
}

func setRetransmission(fd int, maxInterval, timeout time.Duration) {
	// Linux before 6.15 refuses TCP_RTO_MAX_MS.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, int(maxInterval.Milliseconds()))
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// SetLinearRetransmission implements [env.SetLinearRetransmission].
func (c *conn) SetLinearRetransmission() {
	if c.state != stateOpen {
		return
	}
	// The option has no effect in the initial slow start, which BBR never leaves on a connection with little data. Reno needs no privilege.
	if name, _ := unix.GetsockoptString(c.fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION); strings.HasPrefix(name, "bbr") {
		_ = unix.SetsockoptString(c.fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
	}
	_ = unix.SetsockoptInt(c.fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
}
