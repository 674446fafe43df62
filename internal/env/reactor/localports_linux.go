package reactor

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// useAllLocalPorts lets connect choose odd and even ephemeral ports alike. By default it first tries every even
// one, so each connection to an address after the first 14,000 costs milliseconds of CPU time.
// A range of the socket's own disables that preference since Linux 6.8, and the system's range still bounds it.
func useAllLocalPorts(_, _ string, socket syscall.RawConn) error {
	const allPorts = 0xffff<<16 | 1 // the upper and the lower bound
	return socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, allPorts) // Older kernels lack the option.
	})
}
