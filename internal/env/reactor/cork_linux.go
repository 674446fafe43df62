package reactor

import "golang.org/x/sys/unix"

// Cork implements [env.Cork].
func (c *conn) Cork() {
	if c.state == stateOpen {
		_ = unix.SetsockoptInt(c.fd, unix.IPPROTO_TCP, unix.TCP_CORK, 1)
	}
}
